"""Runs a cluster under faults, records what clients saw, and checks each promise."""

import argparse
import asyncio
import logging
import shutil
import tempfile
from contextlib import closing
from itertools import chain
from pathlib import Path

import msgspec

from drill import sandbox, upgrade
from drill.centres import LAYOUTS
from drill.faults import KINDS
from drill.judge import judge
from drill.observations import HistoryFile, load_history
from drill.pairs import PAIR_KINDS
from drill.planted import PLANTS
from drill.report import DrillReport, describe, summarize
from drill.runner import HISTORY_FILE, record_only, run_drill, schedule
from swingwatch.cli.arguments import between
from swingwatch.cluster.description import Simulated
from swingwatch.cluster.preflight import operator_of
from swingwatch.cluster.readiness import require_operator
from swingwatch.cluster.scripted_faults import load_playable
from swingwatch.config import ClusterConfig, Node, load_config
from swingwatch.errors import UserError
from swingwatch.net.addresses import is_loopback
from swingwatch.simulator.grid import MAX_AREAS
from swingwatch.simulator.setup import load_simulation

log = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = (
        f"Kinds of fault: {', '.join([*KINDS, *PAIR_KINDS, *chain(*LAYOUTS.values())])}."
    )
    add = parser.add_argument
    add(
        "name",
        nargs="?",
        choices=[
            "short",
            "full",
            *KINDS,
            *LAYOUTS,
            "pairs",
            *PAIR_KINDS,
            "upgrade",
            "record",
            "check",
        ],
        metavar="NAME",
        help="short (the default), full, one kind of fault, pairs, witness, no-witness or upgrade; "
        "for a deployed cluster, `record` and then `check`",
    )
    add("--areas", type=between(10, MAX_AREAS), default=40, metavar="N")
    add("--seed", type=between(0, 2**32 - 1), default=0, metavar="N", help="of grid and faults")
    add("--faults", type=between(1, 10_000), metavar="N", help="default: each kind once")
    add("--standbys", action="store_true", help="give each area one, as `pairs` does")
    add("--scenario", metavar="NAME|FILE", help="default: hostile")
    # It shows that the drill can fail: with late-as-current, three stalls gave four breaches. It is
    # off since it breaks the cluster. Use it after a change to a check: journal/late-estimates.md.
    add("--plant", choices=PLANTS, help="break the cluster on purpose: the drill must then fail")
    add("--dir", type=Path, help="a new folder to keep; to record or check, the operator's bundle")
    add("--history", type=Path, metavar="FILE", help=f"to record or check; default: {HISTORY_FILE}")
    add("--duration", type=between(4.0, 86400.0), default=120.0, metavar="S", help="to record for")
    # It excuses what only one machine's failure is promised not to cost, so it is off. It has no
    # gain to measure. Use it if your faults overlap: journal/drill.md.
    add("--several-machines", action="store_true", help="will fail at once while it records")
    add("--old", metavar="PYTHON", help="for upgrade: an installation to upgrade from")
    add("--json", action="store_true", help="the report as one JSON object")


def run(options: argparse.Namespace) -> int:
    if options.name == "upgrade":
        return _upgrade(options)
    if options.name not in ("record", "check"):
        return _drill(options)
    if options.dir is None:
        raise UserError(f"`drill {options.name}` needs --dir")
    context = operator_of(options.dir)
    load_simulation(options.dir)
    path = options.history or options.dir / HISTORY_FILE
    if options.name == "check":
        return _check(options.dir, path, options)
    require_operator(context)
    if not all(
        _serves_others(context.config, node) for node in context.config.with_role("gateway")
    ):
        raise UserError('recording needs every gateway: set api = "network" in the description')
    with closing(HistoryFile(path)) as history:
        several = options.several_machines
        asyncio.run(record_only(context, history, options.duration, several_machines=several))
    return 0


def _serves_others(config: ClusterConfig, gateway: Node) -> bool:
    """False if it listens on the loopback of some other machine."""
    return bool(config.gateway.tls_certificate) or is_loopback(gateway.host)


def _upgrade(options: argparse.Namespace) -> int:
    if options.old and not shutil.which(options.old):
        raise UserError(f"{options.old} is not a program: name an installation's bin/python")
    if options.faults or options.plant or options.standbys:
        raise UserError("`drill upgrade` takes neither --faults nor --plant nor --standbys")
    grid = _grid(options, "hostile")
    root = _new_folder(options)
    log.info("upgrading %d areas, in %s", grid.areas, root)
    return _keep_if_failed(root, _show(upgrade.roll_out(options.old, root, grid), options), options)


def _drill(options: argparse.Namespace) -> int:
    plant = PLANTS.get(options.plant)
    grid = _grid(options, plant.scenario if plant else "hostile")
    if reason := sandbox.why_unavailable():
        log.warning("no partitions or full disks: %s", reason)
    name = options.name or (plant.shown_by if plant else "short")
    count = options.faults or (plant.faults if plant else None)
    kinds = schedule(name, count, options.seed, sandboxed=not reason)
    root = _new_folder(options)
    log.info("%d faults on %d areas, in %s", len(kinds), grid.areas, root)
    run_drill(root, grid, kinds, plant, sandboxed=not reason)
    return _keep_if_failed(root, _check(root, root / HISTORY_FILE, options), options)


def _grid(options: argparse.Namespace, usual_scenario: str) -> Simulated:
    scenario = options.scenario or usual_scenario
    load_playable(scenario)  # so that a bad one leaves no folder behind
    if Path(scenario).is_file():  # a description would take it from its own folder
        scenario = str(Path(scenario).resolve())
    standbys = options.standbys or options.name in ("pairs", *PAIR_KINDS)
    return Simulated(areas=options.areas, scenario=scenario, seed=options.seed, standbys=standbys)


def _new_folder(options: argparse.Namespace) -> Path:
    if options.dir and options.dir.exists() and any(options.dir.iterdir()):
        raise UserError(f"{options.dir} is not empty, and a drill wipes disks: name a new folder")
    return (options.dir or Path(tempfile.mkdtemp(prefix="swingwatch-drill-"))).resolve()


def _keep_if_failed(root: Path, status: int, options: argparse.Namespace) -> int:
    if status == 0 and options.dir is None:
        shutil.rmtree(root)
    return status


def _check(root: Path, history: Path, options: argparse.Namespace) -> int:
    log.info("checking %s", history)
    config, hostile = load_config(root), load_simulation(root).world.hostile
    paired = {}
    for standby in (node for node in config.with_role("standby") if node.number not in hostile):
        machines = {standby.machine, config.named(f"area-{standby.number}").machine}
        paired[standby.number] = machines | {n.name for n in config.nodes if n.machine in machines}
    report = summarize(judge(root, load_history(history)), len(config.area_ids()), paired)
    return _show(report, options)


def _show(report: DrillReport, options: argparse.Namespace) -> int:
    print(msgspec.json.encode(report).decode() if options.json else "\n".join(describe(report)))
    return 0 if report.passed else 1
