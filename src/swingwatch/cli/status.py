"""Lists a cluster's nodes and streams, and says what is wrong."""

import argparse
import asyncio
import logging
from collections import Counter
from pathlib import Path

import msgspec

from swingwatch.archive.client import Archive
from swingwatch.archive.messages import StoreStatus
from swingwatch.archive.placement import fewest_machines
from swingwatch.cli.arguments import between
from swingwatch.cluster.certificates import OPERATOR
from swingwatch.cluster.cores import shortage
from swingwatch.cluster.in_force import InForce
from swingwatch.cluster.layout import own_machine
from swingwatch.cluster.placement import unpaired_warning
from swingwatch.cluster.preflight import operator_of
from swingwatch.cluster.readiness import (
    falling_behind,
    hanging,
    require_operator,
    unreached,
    wait_until_healthy,
    wait_until_restartable,
)
from swingwatch.cluster.store_disks import share_a_disk
from swingwatch.cluster.survey import (
    OTHER_SETTINGS,
    NodeStatus,
    area_statuses,
    coordinator_statuses,
    survey,
    troubles,
)
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.ledger.losses import warn_of_losses
from swingwatch.net.certificates import first_expiry, renewal_notice
from swingwatch.phasor.names import printable
from swingwatch.protocol.status import AreaStatus, clocks_problem

log = logging.getLogger(__name__)

_LEADS = {True: "yes", False: "", None: "?"}
MOST_STREAMS = 20
MANY = "area", "standby"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--dir", type=Path, required=True, help="the cluster's folder")
    parser.add_argument("--json", action="store_true", help="every node, as one JSON object")
    # It keeps a rolling change from taking a second machine down. Its gain was not measured. It is
    # off so that a plain look is quick. Use it between restarts: journal/switches.md.
    parser.add_argument(
        "--wait",
        type=between(0.0, 86400.0),
        metavar="S",
        help="first wait this long until the cluster can afford to lose a machine, or fail",
    )
    # Without it, no wait can pass in the middle of a move. It has no gain to measure, and is off as
    # it excuses a store that is behind. Use it while you install bundles: journal/live-settings.md.
    parser.add_argument(
        "--not-yet",
        nargs="*",
        metavar="MACHINE",
        help="with --wait: all machines but these must have the new bundle in force",
    )
    parser.add_argument(
        "--without",
        nargs="+",
        type=int,
        default=[],
        metavar="AREA",
        help="with --wait: these areas' PMUs are known to be out",
    )


def run(options: argparse.Namespace) -> None:
    kept = (in_force := InForce(options.dir)).kept()
    context = NodeContext(options.dir, kept.config, OPERATOR) if kept else operator_of(options.dir)
    if notice := renewal_notice(first_expiry(in_force.folder if kept else options.dir)):
        log.warning("a certificate %s", notice)
    if unknown := set(options.not_yet or ()) - {node.machine for node in context.config.nodes}:
        raise UserError(f"the cluster has no machine named {min(unknown)!r}")
    if options.wait is not None:
        require_operator(context)
        waiting = wait_until_restartable(context, options.wait, options.not_yet, options.without)
        if problems := asyncio.run(waiting):
            raise UserError(f"the cluster is not healthy: {problems}")
    nodes = asyncio.run(survey(context))
    if options.json:
        print(msgspec.json.encode({"nodes": nodes}).decode())
    elif context.credentials().key.exists():
        print(_table(nodes), *asyncio.run(_health(context, options.wait is not None)), sep="\n")
    else:
        print(_own_nodes(context, nodes))
    running = (context.config.named(node.name) for node in nodes if node.pid)
    if warning := shortage(context.config, running):
        log.warning("%s", warning)


async def _health(context: NodeContext, has_waited: bool = False) -> list[str]:
    """After a wait, the verdict is that of the wait's last look, as the exit code is."""
    async with Archive(context) as archive:
        areas, coordinators, fault, stored, _ = await asyncio.gather(
            area_statuses(context),
            coordinator_statuses(context),
            asyncio.sleep(0, None) if has_waited else wait_until_healthy(context, 0),
            archive.health(),
            warn_of_losses(context),
        )
    if doubt := clocks_problem(coordinators):
        log.warning("%s", doubt)
    for store in stored.stores:
        for problem in store.problems:
            log.warning("%s: %s", store.name, problem)
    blind = sum(area.is_reporting and not area.usable_sensors for area in areas)
    counts = _counts(areas, len(context.config.area_ids()))
    faults = [f"no usable samples reach {blind} of the areas"] * bool(blind) + [fault] * bool(fault)
    faults += filter(None, [hanging(areas)])
    if behind := sum(area.is_behind for area in areas):
        faults.append(f"{behind} areas have fallen behind in the last minute, for lack of cores")
    faults += filter(None, [falling_behind(areas)])
    problems = [f"  {line}" for line in troubles(areas)]
    if has_waited:
        faults, problems = [], [*(f"  {fault}" for fault in faults), *problems]
    if not faults and (lack := unreached(stored.stores)):
        problems.insert(0, f"  {lack}")
    if faults:
        verdict = f"The cluster is not healthy: {'; '.join(map(str, faults))}."
    elif problems:
        verdict = "Every node works, but areas report problems:"
    else:
        verdict = "The cluster is healthy."
    disks = _disks(stored.stores)
    if fewest_machines(context.config) == 1:
        fate = (
            "may not survive its disk"
            if share_a_disk(context.root, context.config)
            else "survive one of its disks"
        )
        disks += ["", f"Saved samples are on 1 machine, and {fate}."]
    if unpaired := unpaired_warning(context.config):
        disks += ["", f"The {unpaired}."]
    return [*_streams(areas), *disks, "", f"{counts} {verdict}", *problems]


def _counts(areas: list[AreaStatus], configured: int) -> str:
    """Only an area knows its own sensors, so the total can lack those of one that is down."""
    connected = sum(area.connected for area in areas)
    usable, sensors = sum(a.usable_sensors for a in areas), sum(a.sensors for a in areas)
    counts = f"{connected} of {configured} areas are connected."
    if not sensors:
        return counts
    total = str(sensors) if connected == configured else f"at least {sensors}"
    return f"{usable} of {total} sensors are usable. {counts}"


def _disks(stores: list[StoreStatus]) -> list[str]:
    rows = [
        (store.name, *(f"{size / 1e9:.1f} GB" for size in sizes))
        for store in stores
        if (sizes := (store.stored_bytes, max(0, store.room_bytes), store.needed_bytes))[-1]
    ]
    return ["", _aligned([("STORE", "USED", "FREE", "NEEDED AT THIS RATE"), *rows])] * bool(rows)


def _streams(areas: list[AreaStatus]) -> list[str]:
    streams = [(status.area, stream) for status in areas for stream in status.streams]
    if more := max(len(streams) - MOST_STREAMS, 0):
        streams.sort(key=lambda pair: (pair[1].good_pct, -(pair[1].latency_ms or 0)))
    rows = [
        (
            str(area),
            printable(stream.name),
            "-" if stream.latency_ms is None else f"{stream.latency_ms} ms",
            f"{stream.good_pct:g}%",
        )
        for area, stream in streams[:MOST_STREAMS]
    ]
    table = _aligned([("AREA", "STREAM", "LATENCY", "GOOD FRAMES"), *rows])
    return ["", table] * bool(rows) + [f"The other {more} streams do no worse."] * bool(more)


def _own_nodes(context: NodeContext, nodes: list[NodeStatus]) -> str:
    """A machine's bundle has no key with which to ask the other machines."""
    in_force, refusal = InForce(context.root), ""
    machine = kept.machine if (kept := in_force.kept()) else own_machine(context.root)
    names = {node.name for node in context.config.nodes if node.bundle == machine}
    own = [node for node in nodes if node.name in names]
    for node in own:
        node.settings_version = kept.config.version if kept and node.pid else None
    try:
        in_force.offered()
    except UserError as error:
        refusal = f"\nThe bundle that was last copied here is refused: {error}"
    running = sum(node.pid is not None for node in own)
    return (
        f"{_table(own)}\n{running} of the {len(own)} nodes of {machine} are running. "
        f"For the whole cluster, use the operator's bundle.{refusal}"
    )


def _table(nodes: list[NodeStatus]) -> str:
    """A machine's areas share a row for each version of the settings."""

    def version(node: NodeStatus) -> str:
        return {None: "-", OTHER_SETTINGS: "other"}.get(own := node.settings_version, str(own))

    rows: list[tuple[str, ...]] = [("NODE", "MACHINE", "PID", "VERSION", "LEADS", "URL")]
    rows += [
        (n.name, n.machine, str(n.pid or "-"), version(n), _LEADS[n.leader], n.url or "")
        for n in nodes
        if n.role not in MANY
    ]
    alike = Counter((n.role, n.machine, version(n)) for n in nodes if n.role in MANY)
    rows += [(f"{n} {r}{'s' * (n > 1)}", at, "", own, "", "") for (r, at, own), n in alike.items()]
    if all(node.pid is None for node in nodes):  # they run elsewhere, or not at all
        rows = [(*row[:2], *row[3:]) for row in rows]
    return _aligned(rows)


def _aligned(rows: list[tuple[str, ...]]) -> str:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)
