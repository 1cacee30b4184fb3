"""Whether a cluster is healthy, and so can afford to lose another machine."""

import asyncio
import time
from collections.abc import Collection

import aiohttp
from msgspec.structs import replace

from swingwatch.archive.client import Archive
from swingwatch.archive.messages import StoreStatus
from swingwatch.cluster.description import API_CERTIFICATE
from swingwatch.cluster.gateway_check import gateway_problems
from swingwatch.cluster.layout import TOKEN_FILE
from swingwatch.cluster.survey import area_statuses, coordinator_statuses, settings_versions
from swingwatch.config import ClusterConfig, Node, NodeContext
from swingwatch.errors import UserError
from swingwatch.gateway.alarms.statuses import LOST_SHARE
from swingwatch.gateway.follow import open_session
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.first_centre import is_added_witness
from swingwatch.ledger.members import has_quorum, status_of
from swingwatch.ledger.reports import ask_keeper
from swingwatch.phasor.names import printable
from swingwatch.protocol.messages import MAX_STREAMS
from swingwatch.protocol.status import AreaStatus

PATIENCE_S = 90.0
POLL_S = 0.2


def require_operator(context: NodeContext) -> None:
    if not context.credentials().key.exists():
        raise UserError(f"{context.root} has no operator's key: use the bundle named operator")


def operator_session(context: NodeContext) -> aiohttp.ClientSession:
    """With the token and the authority that `init` put in the operator's bundle."""
    token_file = context.root / TOKEN_FILE
    token = token_file.read_text().strip() if token_file.exists() else None
    is_own = context.config.gateway.tls_certificate == API_CERTIFICATE
    return open_session(token, context.credentials().authority if is_own else None)


async def wait_until_healthy(
    context: NodeContext, patience_s: float = PATIENCE_S, *, not_yet: Collection[str] = ()
) -> str | None:
    """Returns the problems that remain after `patience_s`, or None if there are none.

    The machines in `not_yet` have the bundles from before a move, so they cannot find what moved.
    """
    unaware = {node.name for node in context.config.nodes if node.machine in not_yet}
    give_up_s = time.monotonic() + patience_s
    async with (
        Etcd(context) as etcd,
        Archive(context) as archive,
        operator_session(context) as session,
    ):
        while True:
            findings = await asyncio.gather(
                _coordinators(context, unaware),
                _stores(context, archive, unaware),
                *(_member(context, etcd, member) for member in etcd.members),
                gateway_problems(context, session),
            )
            problems = "; ".join(finding for found in findings for finding in found)
            if not problems or time.monotonic() > give_up_s:
                return problems or None
            await asyncio.sleep(POLL_S)


async def wait_until_restartable(
    context: NodeContext,
    patience_s: float,
    not_yet: Collection[str] | None,
    without: Collection[int] = (),
) -> str | None:
    """As `wait_until_healthy`, and until every area can vote and its samples are being kept.

    If `not_yet` is given, all other machines must also have our version of the settings.
    The areas in `without` may lack their PMUs' frames.
    """
    give_up_s, config = time.monotonic() + patience_s, context.config
    if not_yet:  # a moved area's old process may still have its PMUs' only connections
        halves = config.with_role("area", "standby")
        moved = (node.number for node in halves if config.moved_in.get(node.name) == config.version)
        without = {*without, *moved}
    while True:
        versions = {} if not_yet is None else await settings_versions(context)
        known = _known_to_all(context, min(versions.values(), default=context.config.version))
        problems = (
            _outdated(context.config, versions, not_yet or ())
            or await wait_until_healthy(known, 0, not_yet=not_yet or ())
            or (not_yet is not None and _untold(known.config, versions, not_yet))
            or _unready(await _own_areas(known), without)
            or (None if not_yet else await _unreached_stores(known))
        )
        if not problems or time.monotonic() > give_up_s:
            return problems
        await asyncio.sleep(POLL_S)


def falling_behind(areas: list[AreaStatus]) -> str:
    behind = [area.area for area in areas if area.backlog.is_behind]
    more = f" and of {len(behind) - 1} more" * (len(behind) > 1)
    return f"the stores lack samples of area {behind[0]}{more}" if behind else ""


def unreached(stores: list[StoreStatus]) -> str | None:
    """Such a store keeps up by copying from the others, so none of those can be spared."""
    for store in stores:
        if store.unlinked_areas:
            return f"{store.unlinked_areas} areas or standbys do not reach {store.name}"
    return None


def hanging(areas: list[AreaStatus]) -> str | None:
    if hung := [area.area for area in areas if area.hung_s is not None]:
        return f"{len(hung)} of the areas have stopped reporting, such as area {hung[0]}"
    return None


async def _unreached_stores(context: NodeContext) -> str | None:
    async with Archive(context) as archive:
        return unreached((await archive.health()).stores)


def _outdated(config: ClusterConfig, versions: dict[str, int], not_yet: Collection[str]) -> str:
    for node in config.nodes:
        if node.machine not in not_yet and versions.get(node.name) not in (None, config.version):
            return (
                f"{node.name} lacks version {config.version}: `status` on {node.machine} says why"
            )
    return ""


def _untold(config: ClusterConfig, versions: dict[str, int], not_yet: Collection[str]) -> str:
    """A machine may have come up, on its old bundle, only after it was asked for its version."""
    told = {node.bundle for node in config.nodes if node.name in versions}
    due = {node.machine for node in config.with_role("coordinator", "ledger", "store", "gateway")}
    silent = due - told - set(not_yet)
    return f"no node on {min(silent)} has told its version of the settings" if silent else ""


def _known_to_all(context: NodeContext, oldest_version: int) -> NodeContext:
    """A new node cannot work fully until every machine knows of it, unless etcd introduces it.
    Nor can a coordinator that has moved, as it gets the time from those who dial it."""
    config = context.config
    moves = [(n.name, config.moved_in.get(n.name, 0)) for n in config.with_role("coordinator")]
    new = {name for name, version in (*config.added_in.items(), *moves) if version > oldest_version}
    new -= {node.name for node in config.with_role("ledger") if not is_added_witness(config, node)}
    nodes = [node for node in config.nodes if node.name not in new]
    return NodeContext(context.root, replace(config, nodes=nodes), context.name)


async def _own_areas(context: NodeContext) -> list[AreaStatus]:
    """The leader may have a roster with more areas and standbys."""
    names = {node.name for node in context.config.nodes}
    return [
        area if f"standby-{area.area}" in names else replace(area, absent_half="", short_half="")
        for area in await area_statuses(context)
        if f"area-{area.area}" in names
    ]


def _unready(areas: list[AreaStatus], without: Collection[int] = ()) -> str | None:
    if not areas:
        return "no coordinator lists the areas"
    if fault := falling_behind(areas) or hanging(areas):
        return fault
    if absent := [area.absent_half for area in areas if area.absent_half]:
        return f"{len(absent)} areas run on one machine of their two, as {absent[0]} is not ready"
    if count := sum(area.is_starting or not area.connected for area in areas):
        return f"{count} areas have only just started, and cannot vote yet"
    lacks = {a.area: lack for a in areas if a.area not in without and (lack := _frames_lacked(a))}
    if not lacks:
        return None
    return (
        f"{lacks[min(lacks)]}. If the PMUs of these areas are known to be out, "
        f"go on with `--without {' '.join(map(str, lacks))}`"
    )


def _frames_lacked(area: AreaStatus) -> str:
    if not area.usable_sensors:
        return f"no usable samples reach area {area.area}"
    dead = [each.name for each in area.streams if each.latency_ms is None and not each.is_redundant]
    # A full list has only the worst streams.
    due = len(area.streams) if len(area.streams) < MAX_STREAMS else len(dead) + area.usable_sensors
    if dead and len(dead) >= LOST_SHARE * due:
        return f"area {area.area} gets nothing from {printable(dead[0])}"
    return area.short_half and f"{area.short_half} lacks frames that its partner gets"


async def _coordinators(context: NodeContext, unaware: set[str]) -> list[str]:
    statuses = {status.name: status for status in await coordinator_statuses(context)}
    leaders, areas = sum(s.leading for s in statuses.values()), len(context.config.area_ids())
    # One that is being moved may lead from its old address. The gateways' records show if it does.
    asked = {node.name for node in context.config.nodes}
    is_moving = any(
        name.startswith("coordinator") for name in context.config.moved_in.keys() - asked
    )
    problems = [] if (leaders or is_moving) == 1 else [f"{leaders} coordinators lead"]
    aware_areas = sum(node.name not in unaware for node in context.config.with_role("area"))
    for node in context.config.with_role("coordinator"):
        if node.name not in statuses:
            problems.append(f"{node.name} does not answer")
            continue
        status = statuses[node.name]
        due = areas if status.leading or node.name in unaware else aware_areas
        if (heard := status.areas_connected) < due:
            problems.append(f"{node.name} hears {heard} of {areas} areas")
        elif not status.reaches_ledger:
            problems.append(f"{node.name} does not reach the ledger")
    return problems


async def _member(context: NodeContext, etcd: Etcd, member: Node) -> list[str]:
    status = await status_of(etcd, member)
    votes = status and not status.is_learner and await has_quorum(etcd, member)
    if not votes:
        return [f"{member.name} does not vote"]
    report = await ask_keeper(context, member)
    is_damaged = report and report.outlook and report.outlook.is_damaged
    return [f"{member.name} has a damaged copy of the ledger"] if is_damaged else []


async def _stores(context: NodeContext, archive: Archive, unaware: set[str]) -> list[str]:
    health, names = await archive.health(), {n.name for n in context.config.with_role("store")}
    problems = [f"{name} does not answer" for name in health.unreachable]
    for store in health.stores:
        is_behind = not store.current or names - {store.name, *store.caught_up_with}
        if store.room_bytes <= 0:
            problems.append(f"{store.name} is full")
        elif is_behind and store.name not in unaware:
            problems.append(f"{store.name} has not caught up")
        elif unknown := sorted(set(context.config.archive.retiring) - set(store.retiring)):
            problems.append(
                f"{store.name} does not know that {unknown[0]} is retiring, and has not taken "
                "over its samples: install the stores' bundles"
            )
    return problems
