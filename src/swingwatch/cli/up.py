"""Starts every node on this machine, and shows records as they arrive."""

import argparse
import asyncio
import logging
import math
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from swingwatch.cli.arguments import between
from swingwatch.cli.hints import add_hints, hints_of
from swingwatch.cli.terminal import Terminal
from swingwatch.cluster.changes import note_settings
from swingwatch.cluster.description import OneServer
from swingwatch.cluster.layout import API_PORT
from swingwatch.cluster.local import (
    create_local,
    install_local,
    lay_out_server,
    load_local,
    resume_local,
)
from swingwatch.cluster.maps import attach_maps
from swingwatch.cluster.placement import ambient_warning, shared_source_warning
from swingwatch.cluster.preflight import check_machine, claim_folder, reserve_c37_port
from swingwatch.cluster.presence import holder
from swingwatch.cluster.scripted_faults import act_out, check_targets, load_playable
from swingwatch.cluster.store_disks import ONE_DISK, place_stores, share_a_disk
from swingwatch.cluster.supervisor import Supervisor
from swingwatch.cluster.survey import changes_in_trouble, gateway_urls
from swingwatch.config import (
    CONFIG_FILE,
    ClusterConfig,
    NodeContext,
    load_config,
    load_toml,
    save_config,
)
from swingwatch.errors import UserError
from swingwatch.gateway.follow import Published, follow
from swingwatch.nodes import lying_area
from swingwatch.phasor.recording import Recording, open_recording
from swingwatch.simulator.grid import MAX_AREAS, MIN_AREAS
from swingwatch.simulator.scenario import Scenario, load_scenario, scenario_names
from swingwatch.simulator.setup import Simulation, has_simulation, load_simulation, save_simulation
from swingwatch.system.files import give_to_owner

log = logging.getLogger(__name__)

DEFAULT_AREAS = 40
ONE_SERVER = (
    "this is one server: while it is down there are no estimates or alarms, "
    "and if its disk is lost, so are all records"
)
STARTING_S = 20  # windows are not overdue while the cluster is still starting
APPLIED = (CONFIG_FILE, "authority", "certificates", "run")  # what --apply writes


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add(
        "--areas", type=between(MIN_AREAS, MAX_AREAS), metavar="N", help=f"default: {DEFAULT_AREAS}"
    )
    add("--dir", type=Path, help="made, or resumed with its data; default: swingwatch-data/N-areas")
    add("--port", type=between(1, 65535), help=f"the first gateway's; default: {API_PORT}")
    add("--duration", type=between(0.0, 1e9), default=math.inf, metavar="S", help="seconds to run")
    add("--scenario", metavar="NAME|FILE", help=f"TOML, or one of {', '.join(scenario_names())}")
    add("--seed", type=between(0, 2**32 - 1), metavar="N", help="picks the grid; default: 0")
    add("--play", type=Path, nargs="+", metavar="FILE", help="stream a recording in real time")
    add("--area-map", type=Path, metavar="CSV", help="the recording's areas, as for `analyze`")
    add("--streams", type=Path, metavar="FILE", help="read the real PMUs that this TOML file lists")
    add("--standbys", action="store_true", default=None, help="give each area a standby")
    # It changes settings with no sample lost. It is off so that a second `up` by mistake changes
    # nothing. Use it after you have edited the file: journal/live-settings.md.
    add("--apply", action="store_true", help="give the --streams file to the `up` that is running")
    # Acknowledged samples then survive any one disk. It is off since only you know your disks.
    # Use it on any server that has three: journal/bugs/ad58-one-server-has-one-disk.md.
    add("--store-disks", type=Path, nargs="+", default=[], metavar="FOLDER", help="one a store")
    add("--json", action="store_true", help="print each whole record, as one JSON object a line")
    add_hints(parser)


def run(options: argparse.Namespace) -> int:
    if options.streams:
        return _run_on_streams(options)
    if options.apply:
        raise UserError("--apply needs --streams")
    if options.store_disks:
        raise UserError("--store-disks needs --streams")
    scenario = load_playable(options.scenario) if options.scenario else None
    recording = _open_recording(options)
    areas = len(recording.area_ids) if recording else options.areas
    root = options.dir or Path("swingwatch-data", f"{areas or DEFAULT_AREAS}-areas")
    claim_folder(root)
    config = _configure(root, areas, options.port, bool(options.standbys))
    check_targets(scenario.faults if scenario else [], config)
    with check_machine(root, config, config.nodes):
        was_replay = has_simulation(root) and load_simulation(root).replay
        simulation = _simulate(root, len(config.area_ids()), scenario, options.seed, recording)
        _describe_areas(root, config, simulation, recording, was_replay)
        supervisor = Supervisor(root, config, config.nodes, lying_area.runners(simulation))
        _announce(root, config)
        if simulation.ends_s:
            log.info(
                "the recording plays once, and ends in %.0f s", simulation.ends_s - time.time()
            )
        terminal = Terminal(options.json, "REPLAY " * simulation.replay)
        attend = partial(_attend, simulation, terminal)
        return supervisor.run(options.duration, attend, only_shows=True)


def _run_on_streams(options: argparse.Namespace) -> int:
    for name in ("areas", "scenario", "seed", "play", "area_map", "map", "standbys"):
        if getattr(options, name) is not None:
            raise UserError(f"--{name.replace('_', '-')} does not go with --streams")
    root = options.dir or Path("swingwatch-data", options.streams.stem)
    config = lay_out_server(
        load_toml(options.streams, OneServer), before := load_local(root), options.port
    )
    attach_maps(config, options.streams.parent)
    if options.apply:
        if options.store_disks:
            raise UserError("--store-disks does not go with --apply: stop `up` first")
        if not holder(root, "supervisor"):
            raise UserError(f"`up` is not running in {root}: start it without --apply")
        claim_folder(root, "init")
        if _c37_port(config) != (before and _c37_port(before)):  # or the next start would fail
            with ExitStack() as briefly:
                reserve_c37_port(config, briefly)
        log.info("the running nodes now take version %d", install_local(root, config).version)
        give_to_owner(root, (root / part for part in APPLIED))
        note_settings(root, before, config)
        return 0
    claim_folder(root)
    place_stores(root, config, options.store_disks)
    with check_machine(root, install_local(root, config), config.nodes) as reserved:
        note_settings(root, before, config)
        reserve_c37_port(config, reserved)
        _announce(root, config)
        log.warning("%s", ONE_SERVER)
        if share_a_disk(root, config):
            log.warning("%s", ONE_DISK)
        log.info("%d of %d areas may lie", config.hostile_budget, len(config.area_ids()))
        for warning in filter(None, (shared_source_warning(config), ambient_warning(config))):
            log.warning("%s", warning)
        show = partial(_show, Terminal(options.json))
        supervisor = Supervisor(root, config, lambda newest: newest.nodes)
        return supervisor.run(options.duration, show, only_shows=True)


def _c37_port(config: ClusterConfig) -> int | None:
    """If it is open to other machines."""
    return output.port if (output := config.gateway.c37) and output.open_addresses() else None


def _announce(root: Path, config: ClusterConfig) -> None:
    log.info("starting %d nodes in %s", len(config.nodes), root)
    log.info("console and API at %s", gateway_urls(config)[0])
    log.info("acknowledging alarms needs a token: see `swingwatch token --help`")
    log.info("the first full window closes in about 20 s; Ctrl-C stops everything")


def _open_recording(options: argparse.Namespace) -> Recording | None:
    if not options.play:
        if options.area_map or options.map:
            raise UserError("--area-map and --map describe a recording, so they need --play")
        return None
    recording = open_recording(options.play, options.area_map, hints_of(options))
    log.info("%s", "; ".join(recording.describe()))
    if options.areas not in (None, len(recording.area_ids)):
        raise UserError(f"the recording has {len(recording.area_ids)} areas, not {options.areas}")
    return recording


def _configure(root: Path, areas: int | None, port: int | None, standbys: bool) -> ClusterConfig:
    if (config := load_local(root)) is None:
        return create_local(root, areas or DEFAULT_AREAS, port or API_PORT, standbys)
    if not config.with_role("sensors"):
        raise UserError(f"{root} reads real PMUs: name their file with --streams")
    present = len(config.area_ids())
    if areas not in (None, present):
        raise UserError(
            f"{root} holds a cluster of {present} areas, not {areas}: use another --dir"
        )
    if standbys and not config.with_role("standby"):
        raise UserError(f"{root} holds a cluster without standbys: use another --dir")
    return resume_local(root, config, port)


def _describe_areas(
    root: Path,
    config: ClusterConfig,
    simulation: Simulation,
    play: Recording | None,
    was_replay: bool,
) -> None:
    """A recording names its areas for as long as it is the source. A simulated grid has lines."""
    simulation.describe_areas(config)
    for node in config.with_role("area", "standby"):
        if play or was_replay:
            node.label = play.area_names[play.area_ids[node.number]] if play else ""
    if config != load_config(root):
        save_config(root, config)


def _simulate(
    root: Path, areas: int, scenario: Scenario | None, seed: int | None, play: Recording | None
) -> Simulation:
    """A resumed grid has gone on swinging in the meantime, unless another one is asked for."""
    if has_simulation(root) and play is None:
        before = load_simulation(root)
        scenario = scenario or (None if before.replay else before.scenario)
        seed = before.seed if seed is None else seed
        if not before.replay and (scenario, seed) == (before.scenario, before.seed):
            return before
    scenario = scenario or (Scenario() if play else load_scenario("default"))
    lead_s = 4 + areas / 100 if play else 0  # a recording plays once, so it waits for the areas
    save_simulation(root, scenario, areas, seed or 0, time.time() + lead_s, play)
    return load_simulation(root)


async def _attend(simulation: Simulation, terminal: Terminal, context: NodeContext) -> None:
    faults = (act_out(context, fault, simulation.origin_s) for fault in simulation.scenario.faults)
    await asyncio.gather(_show(terminal, context), *faults)


async def _show(terminal: Terminal, context: NodeContext) -> None:
    urls = gateway_urls(context.config)
    shown = _show_records(terminal, urls), terminal.follow_alarms(urls), _show_troubles(context)
    await asyncio.gather(*shown)


async def _show_troubles(context: NodeContext) -> None:
    async for trouble in changes_in_trouble(context):
        log.warning("%s", trouble)


async def _show_records(terminal: Terminal, urls: list[str]) -> None:
    logging.getLogger(follow.__module__).setLevel(logging.ERROR)  # the supervisor reports deaths
    started_s = time.time()
    async for item in follow(urls):
        if isinstance(item, Published):
            if item.record.window.end >= started_s:  # not the filling of a gap since the last run
                terminal.show(item)
        elif item.window.end >= started_s + STARTING_S:
            terminal.show(item)
