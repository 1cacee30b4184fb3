"""A real area's code, from its sockets to its replies, on a clock that the replay sets.

It has no links to coordinators or stores, so shipping, TLS and the event loop cost nothing here.
"""

import asyncio
import socket
import sys
from collections.abc import AsyncIterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path
from pkgutil import resolve_name
from typing import Any
from unittest.mock import patch

import msgspec

from bench.cost.frames import ORIGIN_S
from bench.cost.meter import Meter
from swingwatch.cluster.local import lay_out
from swingwatch.config import NodeContext
from swingwatch.estimator.consensus.participant import Participant, answer
from swingwatch.estimator.model import LocalFit
from swingwatch.nodes.area_samples import AreaSamples
from swingwatch.phasor.codec.configuration import Configuration, encode_configuration
from swingwatch.phasor.codec.framing import Command, FrameSplitter, Kind, decode_command
from swingwatch.protocol.area import Fitted
from swingwatch.protocol.messages import Subject

HOST = "127.0.0.1"
CHUNK_BYTES = 500_000  # an area reads a busy stream about so often
# What is in none of these is charged to `report` at a close, and to `health` between two.
STAGES = {
    "decode": ["phasor.streams.StreamReader.read", "nodes.area_samples.AreaSamples._collect"],
    "cut out": [
        "nodes.area_samples.AreaSamples._observe",
        "nodes.area_samples.AreaSamples._samples_until",
    ],
    "mend": ["estimator.area.monitor.mend", "estimator.area.monitor.choose_current"],
    "detect": ["estimator.area.monitor.Monitor.observe"],
    "levels": [
        "estimator.area.detection.detector.Detector.learn",
        "nodes.area_levels.LevelsFile.tend",
    ],
    "fit": ["estimator.turns.Turns.fit", "estimator.turns.Turns.draft"],
    "ambient": ["nodes.area_ambient.AreaAmbient.tend"],
    "report": [],
    "rounds": [],
    "health": [],
}


class _NoShipper:
    is_resting = False

    def __getattr__(self, name: str) -> Any:
        return lambda *_, **__: []


class ReplayedArea:
    """Times are seconds from ORIGIN_S. `frames` has the bytes of each stream."""

    def __init__(self, context: NodeContext, meter: Meter) -> None:
        self.samples, self._meter = AreaSamples(context, self._respondent), meter
        self.samples.shipper = _NoShipper()  # type: ignore[assignment]
        self.devices: list[socket.socket] = []
        self._fit: LocalFit | None = None
        self._fitted: Fitted | None = None

    def draft(self, now_s: float, frames: Sequence[bytes]) -> None:
        self._send(frames)
        self._meter.charging("fit", self.samples.fit_ahead)(ORIGIN_S + now_s)

    def close(self, end: int, now_s: float, frames: Sequence[bytes]) -> bytes:
        self._send(frames)
        end, now_s, self._fit = ORIGIN_S + end, ORIGIN_S + now_s, None
        self._meter.charging("decode", self.samples.complete_until)(end, now_s)
        fit = self._meter.charging("report", self.samples.fit)
        self._fitted = fit(Subject("window", end), now_s, lambda: 0.0)
        return self._fitted.respondent.report if self._fitted else b""

    def reply(self, plan: bytes, target: bytes, probes: bytes) -> Any:
        assert self._fitted
        return self._meter.charging("rounds", answer)(self._fitted.respondent, plan, target, probes)

    def tend(self, now_s: float) -> None:
        self._meter.charging("health", self.samples.between_windows)(ORIGIN_S + now_s)

    def take_spent(self) -> dict[str, float]:
        spent = dict(self._meter.spent)
        self._meter.spent.clear()
        return spent

    def answers(self) -> dict[str, Any]:
        """What it said of the last window, as plain values."""
        if (fit := self._fit) is None:
            return {"state": "silent"}
        return {
            "state": fit.state,
            "stirred": bool(fit.stirred),
            "unwatched": int(fit.unwatched),
            "means_hz": [*fit.means_hz, fit.newest_hz],
            "tones_hz": list(fit.tones_hz),
            "watch": list(map(float, fit.watch)),
            "flows": _numbers(fit.flows),
            **{f"modes, column {n}": own for n, own in enumerate(fit.modes.T.tolist())},
            **{
                f"swings, {name}": fit.swings[name].tolist()
                for name in fit.swings.dtype.names or ()
            },
        }

    def _respondent(self, fit: LocalFit) -> Participant:
        self._fit = fit
        return Participant(fit)

    def _send(self, frames: Sequence[bytes]) -> None:
        for device, content in zip(self.devices, frames, strict=True):
            left = memoryview(content)
            while left:
                with suppress(BlockingIOError):
                    left = left[device.send(left[:CHUNK_BYTES]) :]
                if left or len(content) > CHUNK_BYTES:
                    self.samples.reader.read()


def _numbers(value: Any) -> list[float]:
    plain = msgspec.to_builtins(value, enc_hook=lambda array: array.tolist())
    if isinstance(plain, dict | list | tuple):
        parts = plain.values() if isinstance(plain, dict) else plain
        return [number for part in parts for number in _numbers(part)]
    return [plain] if isinstance(plain, int | float) else []


@asynccontextmanager
async def replayed_area(
    folder: Path, number: int, areas: int, configurations: Sequence[Configuration], meter: Meter
) -> AsyncIterator[ReplayedArea]:
    async with AsyncExitStack() as stack:
        for stage, names in STAGES.items():
            for name in (f"swingwatch.{name}" for name in names):
                try:
                    stack.enter_context(patch(name, meter.charging(stage, resolve_name(name))))
                except AttributeError:
                    if not number:
                        print(f"{name} is gone, so its caller is charged", file=sys.stderr)
        listeners = [stack.enter_context(socket.create_server((HOST, 0))) for _ in configurations]
        listeners.sort(key=socket.socket.getsockname)  # an area orders its streams by address
        config = lay_out(areas, "127.0.0", 0)
        streams = config.named(f"area-{number}").streams
        streams[:] = [
            msgspec.structs.replace(streams[0], host=HOST, port=s.getsockname()[1], idcode=c.idcode)
            for s, c in zip(listeners, configurations, strict=True)
        ]
        area = ReplayedArea(NodeContext(folder, config, f"area-{number}"), meter)
        stack.callback(asyncio.create_task(area.samples.reader.run()).cancel)
        greetings = map(_greet, listeners, configurations)
        area.devices = list(map(stack.enter_context, await asyncio.gather(*greetings)))
        yield area


async def _greet(listener: socket.socket, configuration: Configuration) -> socket.socket:
    """Answers as a device does, until it is told to start."""
    loop, splitter = asyncio.get_running_loop(), FrameSplitter()
    listener.setblocking(False)
    device, _ = await loop.sock_accept(listener)
    device.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while received := await loop.sock_recv(device, 4096):
        for _, command in map(decode_command, splitter.feed(received)):
            if command == Command.START:
                return device
            await loop.sock_sendall(device, encode_configuration(configuration, Kind.CFG3))
    raise ConnectionError("the area hung up before it asked for data")
