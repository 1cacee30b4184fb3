"""The frames that are replayed: a scenario's, or those of a concentrator of real PMUs."""

import binascii
import struct
from collections.abc import Callable
from functools import cache, partial
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import RATE_HZ
from swingwatch.phasor.codec.configuration import Component, Configuration, Phasor, Station
from swingwatch.simulator.outbox import Outbox
from swingwatch.simulator.setup import Simulation

ORIGIN_S = 1_800_000_000
RATE, LOOP_S, PMUS_A_STREAM = 60, 36, 500
MODES = (0.31, 0.07), (0.63, 0.06)  # Hz, damping ratio
TURNS_RAD: dict[Component | None, float] = {
    Component.POSITIVE: 0.0,
    Component.PHASE_A: 0.0,
    Component.PHASE_B: -2.094,
    Component.PHASE_C: 2.094,
}
# A voltage and two lines, each as positive sequence and three phases, make 116 bytes a PMU.
PHASORS = tuple(
    Phasor(name + letter, is_current=" I" in name, component=component)
    for name in ("BUS V", "NORTH I", "SOUTH I")
    for letter, component in zip("1ABC", TURNS_RAD, strict=True)
)
BLOCK = np.dtype(
    [
        ("stat", ">u2"),
        ("phasors", ">f4", (len(PHASORS), 2)),
        ("hz", ">f4"),
        ("rocof", ">f4"),
        ("analogs", ">f4", 2),
        ("bits", ">u2"),
    ]
)


class Source(NamedTuple):
    configuration: Configuration
    take: Callable[[float], bytes]  # the frames before so many seconds, that were not taken yet


def simulated(simulation: Simulation, area: int) -> list[Source]:
    streams = (stream for stream, own in enumerate(simulation.stream_areas) if own == area)
    return [_simulated(simulation, stream) for stream in streams]


def _simulated(simulation: Simulation, stream: int) -> Source:
    outbox = Outbox(simulation, stream, 0)

    def take(until_s: float) -> bytes:
        tick = round(until_s * RATE_HZ) - (simulation.rate(stream) <= RATE_HZ)
        while outbox.ready_until <= tick:
            outbox.prepare_block()
        return outbox.take(tick)

    return Source(simulation.layout(stream).configuration, take)


def real(area: int, pmus: int, rings: bool, streams: int | None = None) -> list[Source]:
    """If it `rings`, a fault comes every LOOP_S."""
    streams = streams or -(-pmus // PMUS_A_STREAM)
    return [_real(area * streams + n + 1, pmus // streams, area, rings) for n in range(streams)]


def _real(idcode: int, pmus: int, area: int, rings: bool) -> Source:
    station = partial(Station, phasors=PHASORS, analogs=("MW", "MVAR"), digital_words=1)
    stations = tuple(station(f"S{idcode}-{n}", n + 1) for n in range(pmus))
    bodies, taken = cache(partial(_bodies, idcode, pmus, area, rings)), 0

    def frame(number: int) -> bytes:
        body = bodies()[number % (RATE * LOOP_S)]
        stamp = ORIGIN_S + number // RATE, round(number % RATE * 1e6 / RATE)
        content = struct.pack(">HHHII", 0xAA01, len(body) + 16, idcode, *stamp) + body
        return content + binascii.crc_hqx(content, 0xFFFF).to_bytes(2)

    def take(until_s: float) -> bytes:
        nonlocal taken
        first, taken = taken, round(until_s * RATE)
        return b"".join(map(frame, range(first, taken)))

    return Source(Configuration(idcode, stations, RATE), take)


def _bodies(idcode: int, pmus: int, area: int, rings: bool) -> list[bytes]:
    """Noise is 0.01% in size, 0.1 mrad in angle and 0.5 mHz."""
    rng, times_s = np.random.default_rng(idcode), np.arange(RATE * LOOP_S) / RATE
    hz, ratios = np.array(MODES).T[..., None]
    poles = 2 * np.pi * hz * (1j - ratios / np.sqrt(1 - ratios**2))
    waves = rings * np.exp(poles * times_s) / (1 - np.exp(poles * LOOP_S)) / hz
    shape = np.random.default_rng([area, 1])
    areas_sizes = shape.choice([-1, 1], len(MODES)) * shape.uniform(0.02, 0.04, len(MODES))
    rows = np.zeros((len(times_s), pmus), BLOCK)
    for row in rows.T:
        sizes = areas_sizes * rng.uniform(0.7, 1.3, len(MODES))
        swing = sizes @ waves.imag
        angle = swing + 2 * np.pi * times_s / LOOP_S + rng.uniform(-0.3, 0.3)  # 28 mHz off nominal
        noise = rng.standard_normal((2 * len(PHASORS) + 3, len(times_s)))
        row["hz"] = 60 + 1 / LOOP_S + sizes @ (poles * waves).imag / (2 * np.pi) + 5e-4 * noise[-1]
        row["rocof"] = np.gradient(row["hz"].astype(float), 1 / RATE)
        row["analogs"] = (150 * (1 + swing) + 0.05 * noise[-3:-1]).T
        for k, phasor in enumerate(PHASORS):
            size = 400 * (1 + 0.5 * swing) if phasor.is_current else 132_790
            turn = TURNS_RAD[phasor.component] - 0.2 * phasor.is_current + 1e-4 * noise[2 * k + 1]
            row["phasors"][:, k, 0] = size * (1 + 1e-4 * noise[2 * k])
            row["phasors"][:, k, 1] = (angle + turn + np.pi) % (2 * np.pi) - np.pi
    return [row.tobytes() for row in rows]
