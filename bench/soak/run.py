"""Runs the soak, and writes down what it sees as lines of JSON."""

import time
from collections.abc import Callable
from contextlib import suppress
from itertools import cycle
from pathlib import Path
from threading import Thread
from urllib.request import urlopen

import msgspec
from msgspec import Struct

from bench.delay import audience
from bench.soak.machines import Machines, ProcessUse, disk_use
from swingwatch.arrays import DEADLINE_S
from swingwatch.cluster.certificates import OPERATOR
from swingwatch.cluster.local import create_local
from swingwatch.cluster.survey import gateway_urls
from swingwatch.config import NodeContext, save_config
from swingwatch.gateway.overdue import has_deadline
from swingwatch.net.addresses import free_port
from swingwatch.record import Record
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.setup import load_simulation, save_simulation

NOTES = "soak.jsonl"
SCENARIO = Path(__file__).with_name("soak.toml")
STARTING_S = 90
READ_EVERY_S = 30
DOWN_S = 10
CLIENTS = 4
HELD_BYTES = 96 << 20  # a few events' worth, so that holds must be given up
LEDGER_QUOTA_MIB = 64  # so that records are sealed several times


class Reading(Struct, tag=True):
    at_s: float
    processes: list[ProcessUse]
    disk: dict[str, tuple[int, int]]
    acknowledged: dict[int, list[tuple[float, float]]]  # of the areas for which a gateway answered


class Restart(Struct, tag=True):
    at_s: float
    machine: str


class Outcome(Struct, tag=True):
    from_s: float
    until_s: float
    delays_s: dict[int, float]  # by its end, of each window that every client got alike
    silent: dict[int, list[int]]


Note = Reading | Restart | Outcome


def prepare(root: Path, areas: int, retention_s: int, seed: int, port: int | None) -> NodeContext:
    config = create_local(root, areas, port or free_port(), standbys=True)
    scenario = load_scenario(str(SCENARIO))
    save_simulation(root, scenario, areas, seed, time.time())
    load_simulation(root).describe_areas(config)
    config.archive.retention_s, config.archive.held_bytes = retention_s, HELD_BYTES
    config.ledger.quota_mib = LEDGER_QUOTA_MIB
    save_config(root, config)
    return NodeContext(root, config, OPERATOR)


def soak(context: NodeContext, duration_s: float, restart_every_s: float) -> None:
    urls = gateway_urls(context.config)
    with (context.root / NOTES).open("ab", buffering=0) as notes, Machines(context) as machines:

        def write(note: Note) -> None:
            notes.write(msgspec.json.encode(note) + b"\n")

        from_s = time.time() + STARTING_S
        until_s = from_s + duration_s
        with audience.listening([urls] * CLIENTS, until_s + DEADLINE_S) as deliveries:
            times_s = range(
                int(from_s + duration_s / 12), int(until_s - duration_s / 4), int(restart_every_s)
            )
            Thread(target=_restart, args=(context, machines, times_s, write), daemon=True).start()
            while time.time() < until_s + READ_EVERY_S:
                time.sleep(READ_EVERY_S - time.time() % READ_EVERY_S + 1)
                uses, disk = list(machines.uses()), disk_use(context.root)
                write(Reading(time.time(), uses, disk, _acknowledged(context, urls[0])))
        write(_outcome(from_s, until_s, list(deliveries.values())))


def _restart(
    context: NodeContext, machines: Machines, times_s: range, write: Callable[[Note], None]
) -> None:
    """Every fourth machine is spared, so that a node of each role lives through the whole run."""
    names = [node.machine for node in context.config.with_role("area")]
    for at_s, machine in zip(times_s, cycle(n for n in names if n not in names[::4])):
        time.sleep(max(0, at_s - time.time()))
        write(Restart(time.time(), machine))
        machines.stop(machine)
        time.sleep(DOWN_S)
        machines.start(machine)


def _acknowledged(context: NodeContext, url: str) -> dict[int, list[tuple[float, float]]]:
    ranges = {}
    for area in context.config.area_ids():
        with suppress(OSError), urlopen(f"{url}/v1/areas/{area}/acknowledged", timeout=5) as answer:
            ranges[area] = msgspec.json.decode(answer.read())["ranges"]
    return ranges


def _outcome(from_s: float, until_s: float, deliveries: list[audience.Delivery]) -> Outcome:
    outcome = Outcome(from_s, until_s, {}, {})
    for delivery in deliveries:
        record = msgspec.json.decode(min(delivery.bodies), type=Record)
        if has_deadline(record) and (delivery.clients, len(delivery.bodies)) == (CLIENTS, 1):
            outcome.delays_s[record.window.end] = delivery.last_at_s - record.window.end
            outcome.silent[record.window.end] = list(record.silent)
    return outcome
