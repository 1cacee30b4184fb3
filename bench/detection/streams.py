"""One area's streams as real devices send them: any rate, gaps, lateness, fills and size."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from bench.detection.signals import ambient_mhz
from swingwatch.arrays import LATE_S, LEAD_S, RATE_HZ, STEP_S, WINDOW_S, Flags, Floats
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import LocalFit
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import (
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.raw import RawRun

ORIGIN_S = 1_800_000_000
ONSET_S, SWING_MHZ = 30, 30.0
RATES = (10, 12, 15, 20, 25, 30, 30, 50, 60, 120)
STATIONS = (1, 1, 2, 3, 10, 30, 70, 150)
FILLS = ("absent", "flagged", "held", "held and marked", "interpolated and marked", "zeros")
INVALID, MODIFIED = 0x8000, 0x0200


@dataclass(frozen=True)
class Stream:
    rate: int
    stations: int
    late_s: float
    fill: str  # what is sent in place of a lost sample
    lost_share: float  # of single samples
    gap_s: float
    every_s: float

    @classmethod
    def draw(cls, rng: np.random.Generator) -> "Stream":
        fill = str(rng.choice(FILLS))
        gap_s = rng.choice([0, 0.3, 0.6, 2])
        return cls(
            rate=int(rng.choice(RATES)),
            stations=int(rng.choice(STATIONS)),
            late_s=float(rng.choice([0, 0, 0.7, 3, LATE_S])),
            fill=fill,
            lost_share=float(rng.choice([0, 0.01, 0.05])) * (fill != "held"),
            gap_s=float(gap_s),
            every_s=float(rng.uniform(3 + 3 * gap_s, 15)),
        )


@dataclass(frozen=True)
class Case:
    """The swing, if there is one, is at one sensor of the first stream."""

    seed: int
    streams: tuple[Stream, ...]
    hz: float

    @classmethod
    def draw(cls, seed: int) -> "Case":
        rng = np.random.default_rng(seed)
        streams = tuple(Stream.draw(rng) for _ in range(rng.integers(1, 4)))
        return cls(seed, streams, float(np.exp(rng.uniform(np.log(0.1), np.log(3)))))

    @property
    def due_s(self) -> float:
        """By then the area has had four cycles and 4 s of the swing, beside a gap."""
        return ONSET_S + 4 / self.hz + 4 + self.streams[0].late_s + self.streams[0].gap_s

    def watch(self, swing_mhz: float, until_s: float) -> Iterator[tuple[int, LocalFit | None]]:
        """What the area says as each window closes."""
        seconds, rng = int(until_s) + 1, np.random.default_rng([self.seed, 1])
        grid_mhz = ambient_mhz(seconds, rng, noise_mhz=0)[0]
        sent = [
            _frames(stream, grid_mhz, self.hz, swing_mhz * (place == 0), rng)
            for place, stream in enumerate(self.streams)
        ]
        buffer, monitor, last = SampleBuffer(60), Monitor(), -np.inf
        for end in range(WINDOW_S, seconds, STEP_S):
            for place, (layout, times_s, frames) in enumerate(sent):
                arrivals_s = times_s + self.streams[place].late_s
                if (due := (arrivals_s >= last) & (arrivals_s < end)).any():
                    described, stamps_s = encode_configuration(layout.configuration), times_s[due]
                    content, stamps = frames[due].tobytes(), (ORIGIN_S + stamps_s).tolist()
                    buffer.add(RawRun(str(place), described, ORIGIN_S + end, content, stamps))
            last, span = end, (ORIGIN_S + end - WINDOW_S - LEAD_S, ORIGIN_S + end)
            yield end, monitor.observe(span[1], buffer.samples(*span), buffer.terminals(*span))


def is_calm(fit: LocalFit) -> bool:
    """Whether the record has no mode and no warning, even if it takes this area at its word."""
    verdict = solve_in_process("window", [0], 0, {0: Participant(fit)})
    warnings = [notice for notice in verdict.notices if notice.kind != "oscillating"]
    return not (verdict.modes or warnings or any(w.may_be_poorly_damped for w in verdict.withheld))


def _frames(
    stream: Stream, grid_mhz: Floats, hz: float, swing_mhz: float, rng: np.random.Generator
) -> tuple[Layout, Floats, np.ndarray]:
    """The layout, each frame's time, and the frames [frame, byte]. Each station meters a line."""
    times_s = np.arange(len(grid_mhz) // RATE_HZ * stream.rate) / stream.rate
    shape = stream.stations, len(times_s)
    mhz = 20 + np.interp(times_s, np.arange(len(grid_mhz)) / RATE_HZ, grid_mhz) + np.zeros(shape)
    since_s = np.maximum(times_s - ONSET_S, 0)
    mhz[rng.integers(stream.stations)] += swing_mhz * np.sin(2 * np.pi * hz * since_s)
    angle_rad = 2 * np.pi / 1000 / stream.rate * mhz.cumsum(1) + rng.normal(0, 2e-5, shape)
    mhz += rng.uniform(0.2, 1) * rng.normal(size=shape)
    values = np.array([60 + mhz / 1000, angle_rad, rng.normal(700, 0.3, shape), angle_rad - 0.1])
    lost = _lost(stream, times_s, rng)
    values[..., lost] = _filled(stream.fill, values, lost)
    status = lost * {"flagged": INVALID}.get(stream.fill, MODIFIED * ("marked" in stream.fill))
    phasors = Phasor(), Phasor("I1", is_current=True)
    stations = (Station(f"PMU {n}", n + 1, phasors=phasors) for n in range(stream.stations))
    layout = Layout(Configuration(1, tuple(stations), stream.rate))
    content = layout.encode(
        ORIGIN_S + times_s, values[0], values[1], status=status, currents=(values[2], values[3])
    )
    frames = np.frombuffer(content, np.uint8).reshape(len(times_s), -1)
    kept = ~lost | (stream.fill != "absent")
    return layout, times_s[kept], frames[kept]


def _lost(stream: Stream, times_s: Floats, rng: np.random.Generator) -> Flags:
    lost = (times_s + rng.uniform(0, stream.every_s)) % stream.every_s < stream.gap_s
    lost |= rng.random(len(times_s)) < stream.lost_share
    lost[0] = False
    return np.asarray(lost)


def _filled(fill: str, values: Floats, lost: Flags) -> Floats:
    """What is sent for the lost samples of `values` [quantity, station, sample]."""
    places = np.arange(len(lost))
    if fill.startswith("held"):
        return values[..., np.maximum.accumulate(places * ~lost)[lost]]
    if fill.startswith("interpolated"):
        known = places[~lost]
        return np.apply_along_axis(
            lambda row: np.interp(places[lost], known, row[known]), 2, values
        )
    return np.zeros_like(values[..., lost])
