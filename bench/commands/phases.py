"""Says where a window's time goes on a deployed cluster with simulated sensors.

On each machine, run `node` in place of `swingwatch node`, and `machine` beside it. Run `listen` on
the clients' machines. Then gather their `--marks` folders in one, and give that to `table`.

To time the recovery from a fault, also run `probe` on the operator's machine. Give `table` the
`--span` from that fault's start to the next one's, and the time at which it `--healed`."""

import argparse
import asyncio
import os
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import aiohttp
import msgspec

from bench.delay import audience
from bench.phases import machine, marks, recovery, table
from bench.phases.run import Heard, Listener, Run
from swingwatch.arrays import DEADLINE_S
from swingwatch.cluster.certificates import OPERATOR
from swingwatch.cluster.layout import own_machine
from swingwatch.cluster.preflight import check_machine
from swingwatch.cluster.supervisor import Supervisor
from swingwatch.cluster.survey import gateway_urls
from swingwatch.config import NodeContext, load_config
from swingwatch.gateway.follow import open_session
from swingwatch.nodes import Runner
from swingwatch.nodes.lying_area import scripts
from swingwatch.simulator.setup import load_simulation

SETTLE_S, SETTLE_A_CLIENT_S = 10, 0.01  # for the clients to connect


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("action", choices=("node", "machine", "listen", "probe", "table"))
    add("--dir", type=Path, required=True, help="the machine's bundle, or else the operator's")
    add("--marks", type=Path, required=True, metavar="FOLDER")
    add("--port", type=int, default=7409, help="at which each machine tells its clock's time")
    add("--clients", type=int, default=1000, help="they take their token from SWINGWATCH_TOKEN")
    add("--brief", action="store_true", help="they ask for the brief stream")
    add("--plain", action="store_true", help="they do not offer to take it in gzip")
    add("--duration", type=float, default=144, metavar="S", help="to listen or probe for")
    add("--span", type=float, nargs=2, metavar="UNIX_S", help="of the windows in the table")
    add("--healed", type=float, metavar="UNIX_S", help="when the fault in that span ended")


def run(options: argparse.Namespace) -> int:
    context = NodeContext(options.dir, load_config(options.dir), OPERATOR)
    if options.action == "table":
        print(table.describe(marked := Run(context, options.marks, options.span)))
        if options.healed:
            print(f"\n{recovery.describe(marked, options.marks, options.healed)}")
        return 0
    if options.action == "probe":
        options.marks.mkdir(parents=True, exist_ok=True)
        asyncio.run(recovery.probe(context, options.marks, options.duration))
        return 0
    return _listen(context, options) if options.action == "listen" else _node(context, options)


def _node(context: NodeContext, options: argparse.Namespace) -> int:
    root, config, name = context.root, context.config, own_machine(context.root)
    nodes = [node for node in config.nodes if node.bundle == name]
    folder = (options.marks / name).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    if options.action == "machine":
        machine.watch(context, nodes[0].host, options.port, folder)
    lies = scripts(load_simulation(root))
    runners: dict[str, Runner] = {}
    for node in nodes:
        if node.role == "area":
            runners[node.name] = partial(marks.run_area, lies.get(node.number), folder)
        elif node.role == "coordinator":
            runners[node.name] = partial(marks.run_coordinator, folder)
    with check_machine(root, config, nodes):
        return Supervisor(root, config, nodes, runners).run()


def _connect(authority: Path, is_plain: bool) -> aiohttp.ClientSession:
    session = open_session(os.environ["SWINGWATCH_TOKEN"], authority)
    if is_plain:
        session.headers["Accept-Encoding"] = "identity"
    return session


def _listen(context: NodeContext, options: argparse.Namespace) -> int:
    hosts = {node.bundle: node.host for node in context.config.nodes}
    with ThreadPoolExecutor(len(hosts)) as pool:
        found = pool.map(partial(machine.clock_of, port=options.port), hosts.values())
        clocks = {name: clock for name, clock in zip(hosts, found, strict=True) if clock}
    urls = gateway_urls(context.config)
    from_s = time.time() + SETTLE_S + options.clients * SETTLE_A_CLIENT_S
    clients = [[urls[n % len(urls)]] for n in range(options.clients)]
    connect = partial(_connect, context.credentials().authority, options.plain)
    until_s = from_s + options.duration
    with audience.listening(clients, until_s + DEADLINE_S, options.brief, connect) as deliveries:
        pass
    heard = [Heard(got.times_s, sorted(got.bodies)) for got in deliveries.values()]
    options.marks.mkdir(parents=True, exist_ok=True)
    listener = Listener(options.clients, from_s, until_s, clocks, heard)
    (options.marks / "listener.msgpack").write_bytes(msgspec.msgpack.encode(listener))
    return 0
