"""What an area spends on one stream: reading a second of frames, and cutting out a window."""

import argparse
import asyncio
import socket
import time
from collections import defaultdict
from collections.abc import Callable
from typing import TypeVar

import numpy as np

from swingwatch.arrays import LEAD_S, WINDOW_S
from swingwatch.config import Stream
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import (
    ALL_FLOAT_POLAR,
    POLAR,
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.streams import StreamReader

Result = TypeVar("Result")

ORIGIN_S = 1_800_000_000
SPAN_S = LEAD_S + WINDOW_S
SEND_BYTES = 1 << 15  # loopback takes this much without a reader
STEPS = "drain", "add", "samples", "terminals", "quality"
PHASORS = Phasor("V1"), Phasor("I1", is_current=True)
# Stations, frames a second, number format.
CASES = (
    (1, 30, ALL_FLOAT_POLAR),
    (30, 30, ALL_FLOAT_POLAR),
    (300, 30, ALL_FLOAT_POLAR),
    (30, 30, POLAR),
    (30, 50, ALL_FLOAT_POLAR),
    (30, 120, ALL_FLOAT_POLAR),
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seconds", type=int, default=300, help="of frames in each case")


def run(options: argparse.Namespace) -> None:
    print("Median CPU time in microseconds. Drain and add are for one second of frames.\n")
    print("| PMUs | Frames/s | Numbers | " + " | ".join(STEPS) + " | Worst error, mHz |")
    print("|---" * (len(STEPS) + 4) + "|")
    for count, rate, number_format in CASES:
        stations = tuple(Station(f"PMU {n}", n, 60, number_format, PHASORS) for n in range(count))
        layout = Layout(Configuration(1, stations, rate))
        costs_us, error_mhz = asyncio.run(_measure(layout, max(options.seconds, SPAN_S)))
        numbers = "float" if number_format == ALL_FLOAT_POLAR else "integer"
        cells = [count, rate, numbers, *(f"{np.median(costs_us[step]):.0f}" for step in STEPS)]
        print("| " + " | ".join(map(str, cells)) + f" | {error_mhz:.3f} |", flush=True)


def _swing(times_s: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """20 mHz at 0.5 Hz: the frequency and the angle."""
    return 60 + 0.02 * np.cos(np.pi * times_s), 0.04 * np.sin(np.pi * times_s)


async def _measure(layout: Layout, seconds: int) -> tuple[dict[str, list[float]], float]:
    costs_us: dict[str, list[float]] = defaultdict(lambda: [0.0] * seconds)
    buffer, worst_hz, rate = SampleBuffer(60), 0.0, layout.configuration.rate

    def timed(step: str, function: Callable[..., Result], *arguments: object) -> Result:
        started_ns = time.thread_time_ns()
        result = function(*arguments)
        costs_us[step][second] += (time.thread_time_ns() - started_ns) / 1000
        return result

    with socket.create_server(("127.0.0.1", 0)) as server:
        server.setblocking(False)
        reader = StreamReader([Stream(host="127.0.0.1", port=server.getsockname()[1], idcode=1)])
        connecting = asyncio.create_task(reader.run())
        device, _ = await asyncio.get_running_loop().sock_accept(server)
    with device:
        await asyncio.get_running_loop().sock_recv(device, 18)  # the reader is connected
        device.setblocking(True)
        device.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        device.sendall(encode_configuration(layout.configuration))
        for second in range(seconds):
            times_s = second + np.arange(rate) / rate
            frames, end_s = layout.encode(ORIGIN_S + times_s, *_swing(times_s)), second + 1
            while not buffer.complete_until(ORIGIN_S + end_s):
                device.sendall(frames[:SEND_BYTES])
                frames = frames[SEND_BYTES:]
                for received in timed("drain", reader.drain, ORIGIN_S + end_s):
                    timed("add", buffer.add, received)
            samples = timed("samples", buffer.samples, ORIGIN_S + end_s - SPAN_S, ORIGIN_S + end_s)
            timed("terminals", buffer.terminals, ORIGIN_S + end_s - SPAN_S, ORIGIN_S + end_s)
            timed("quality", buffer.quality)
            if end_s >= SPAN_S:
                true_hz, _ = _swing(end_s - SPAN_S + np.arange(samples.shape[1]) / 30)
                worst_hz = float(np.maximum(worst_hz, np.abs(samples - true_hz).max()))
        connecting.cancel()
    return costs_us, 1000 * worst_hz
