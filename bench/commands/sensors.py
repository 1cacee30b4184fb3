"""What one sensors node costs, and how long after its timestamp a frame reaches a client."""

import argparse
import selectors
import socket
import tempfile
import time
from contextlib import ExitStack
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import psutil
import uvloop

from swingwatch.arrays import RATE_HZ, STEP_S, Floats
from swingwatch.errors import UserError
from swingwatch.net.addresses import free_port
from swingwatch.nodes.sensors import CACHE_MIB, SensorServer
from swingwatch.phasor.codec.framing import Command, encode_command
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.setup import Simulation, load_simulation, save_simulation

HOST = "127.0.0.1"
RESUMED_AFTER_S = 10 * 3600
SETTLE_S, START_S = 4, 60


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--areas", type=int, default=1000, help="in the grid")
    parser.add_argument("--clients", type=int, default=250, help="areas that this node serves")
    parser.add_argument("--duration", type=float, default=60, metavar="S")


def run(options: argparse.Namespace) -> None:
    if not 0 < options.clients <= options.areas or options.duration < 2 * STEP_S:
        raise UserError("--clients must be from 1 to --areas, and --duration at least 4")
    with tempfile.TemporaryDirectory() as folder:
        root, port, began_s = Path(folder), free_port(), time.time()
        save_simulation(root, load_scenario("hostile"), options.areas, 0, began_s - RESUMED_AFTER_S)
        print(f"{options.areas} areas built and saved in {time.time() - began_s:.2f} s")
        server = get_context("spawn").Process(target=_serve, args=(root, port))
        server.start()
        try:
            _measure(load_simulation(root), psutil.Process(server.pid), port, options)
        finally:
            server.kill()


def _serve(root: Path, port: int) -> None:
    uvloop.run(SensorServer(load_simulation(root, CACHE_MIB)).serve(HOST, port))


def _measure(
    simulation: Simulation, server: psutil.Process, port: int, options: argparse.Namespace
) -> None:
    with ExitStack() as stack:
        selector = stack.enter_context(selectors.DefaultSelector())
        for area in range(options.clients):
            connection = stack.enter_context(_connect(port))
            connection.sendall(encode_command(area + 1, Command.START))
            size = simulation.layout(area).frame_bytes
            selector.register(connection, selectors.EVENT_READ, size)
        _receive(selector, SETTLE_S)
        cpu_s = sum(server.cpu_times()[:2])
        stamps_s, late_ms = _receive(selector, options.duration)
        cores = (sum(server.cpu_times()[:2]) - cpu_s) / options.duration
        mib = server.memory_info().rss >> 20
    print(f"serving {options.clients} of them: {cores:.2f} cores, {mib} MiB")
    closing = np.rint(stamps_s % STEP_S * RATE_HZ) == STEP_S * RATE_HZ - 1
    for name, some in (("every frame", late_ms), ("a window's last frame", late_ms[closing])):
        median, p99, worst = np.percentile(some, [50, 99, 100])
        print(f"{name}: median {median:.1f} ms late, p99 {p99:.1f}, worst {worst:.1f}")


def _connect(port: int) -> socket.socket:
    for _ in range(START_S * 10):
        try:
            return socket.create_connection((HOST, port))
        except ConnectionRefusedError:
            time.sleep(0.1)
    raise UserError(f"the sensors node did not listen within {START_S} s")


def _receive(selector: selectors.BaseSelector, duration_s: float) -> tuple[Floats, Floats]:
    """Each frame's timestamp, and how late it was read."""
    times, until_s = [], time.time() + duration_s
    while time.time() < until_s:
        for key, _ in selector.select(1):
            assert isinstance(key.fileobj, socket.socket)
            frame = key.fileobj.recv(key.data, socket.MSG_WAITALL)
            stamp_s = int.from_bytes(frame[6:10]) + int.from_bytes(frame[11:14]) / 1e6
            times.append((stamp_s, time.time()))
    stamps_s, read_s = np.array(times).T
    return stamps_s, 1000 * (read_s - stamps_s)
