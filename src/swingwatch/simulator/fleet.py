"""A world's sensors as real PMUs send them: large frames, through several concentrators."""

from functools import cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from swingwatch.arrays import RATE_HZ, Floats
from swingwatch.phasor.codec.configuration import (
    ALL_FLOAT_POLAR,
    POLAR,
    Component,
    Configuration,
    Phasor,
    Station,
)
from swingwatch.phasor.codec.data import Layout
from swingwatch.simulator.chance import generator
from swingwatch.simulator.delivery import Delivery
from swingwatch.simulator.metering import BlockPhasors
from swingwatch.simulator.scenario import FleetSettings
from swingwatch.simulator.world import World

# The shares of the number formats, among the PMUs that send floats and among the others.
FLOAT_FORMATS = {ALL_FLOAT_POLAR: 8 / 9, ALL_FLOAT_POLAR ^ POLAR: 1 / 9}
WHOLE_FORMATS = {POLAR: 0.5, 0: 0.5}
PARTS = {
    "1": Component.POSITIVE,
    "A": Component.PHASE_A,
    "B": Component.PHASE_B,
    "C": Component.PHASE_C,
}
PARTS_RAD = np.array([[0], [0], [-2 * np.pi / 3], [2 * np.pi / 3]])
PHASOR_NOISE = 1e-4  # of a size, and in radians
AMPERES_A_COUNT = 0.1
INNER_MVA, INNER_MW_PER_RAD = 200 + 30j, 400  # a line that stays inside its area


class Concentrator(NamedTuple):
    area: int
    sensors: slice
    latency_s: float


class Fleet:
    """Stands in for a World as the source of frames, by stream where that goes by area.

    Stream N is the first of area N, and the further ones follow. A PMU has a voltage and two
    lines, each as its positive sequence and three phases.
    """

    def __init__(self, world: World, settings: FleetSettings) -> None:
        self._world, counts = world, world.sensor_counts.tolist()
        chance = generator(world.seed, "latencies")
        each = settings.pmus_a_stream
        self.concentrators = [
            Concentrator(area, slice(at, at + each), chance.uniform(*settings.latency_s))
            for at in range(0, max(counts), each)
            for area, count in enumerate(counts)
            if count > at
        ]
        self._slow_share = settings.slow_share
        whole = settings.whole_number_share
        self._formats = {code: share * (1 - whole) for code, share in FLOAT_FORMATS.items()}
        self._formats |= {code: share * whole for code, share in WHOLE_FORMATS.items()}
        self.writer = cache(self._make_writer)

    def rate(self, stream: int) -> int:
        is_slow = int((stream + 1) * self._slow_share) > int(stream * self._slow_share)
        return RATE_HZ if is_slow else self._world.scenario.grid.frames_per_s

    def stations(self, stream: int) -> tuple[Station, ...]:
        area, sensors, _ = self.concentrators[stream]
        plain, chance = (
            self._world.stations(area)[sensors],
            generator(self._world.seed, "formats", stream),
        )
        formats = chance.choice(list(self._formats), len(plain), p=list(self._formats.values()))
        return tuple(map(_real, plain, formats.tolist()))

    def mistiming_s(self, stream: int) -> tuple[float, float]:
        area, _, latency_s = self.concentrators[stream]
        early_s, late_s = self._world.mistiming_s(area)
        return early_s, late_s + latency_s

    def delivery(self, stream: int, block: int) -> Delivery:
        area, _, latency_s = self.concentrators[stream]
        own = self._world.delivery(area, block)
        return Delivery(own.leaves_s + latency_s, own.repeated)

    def reported_hz(self, stream: int, block: int) -> Floats:
        area, sensors, _ = self.concentrators[stream]
        return self._world.reported_hz(area, block)[sensors]

    def phasors(self, stream: int, block: int) -> BlockPhasors:
        """A line that leads to no other area leads to the bus of the next PMU, or the last."""
        area, sensors, _ = self.concentrators[stream]
        volts, angle_rad, ties_mva = self._world.phasors(area, block)
        across_rad = [angle_rad - np.roll(angle_rad, step, axis=0) for step in (-1, 1)]
        power_mva = INNER_MVA + INNER_MW_PER_RAD * np.stack([r[sensors] for r in across_rad], 1)
        carriers = self._world.lines(area).sensors - sensors.start
        is_own = (carriers >= 0) & (carriers < len(power_mva))
        power_mva[carriers[is_own], 0] = ties_mva[is_own]
        return BlockPhasors(volts[sensors], angle_rad[sensors], np.concatenate(power_mva))

    def every_phasor(
        self,
        stream: int,
        block: int,
        voltages: tuple[Floats, Floats],
        currents: tuple[Floats, Floats],
    ) -> tuple[tuple[Floats, Floats], tuple[Floats, Floats]]:
        """Sizes and angles for the `writer`, with the phases, and each with noise of its own."""
        pmus, frames = voltages[0].shape
        size, rad = (
            np.concatenate([bus[:, None], lines.reshape(pmus, 2, frames)], 1)[:, :, None]
            for bus, lines in zip(voltages, currents, strict=True)
        )
        chance = generator(self._world.seed, "phasor noise", stream, block)
        noise = PHASOR_NOISE * chance.standard_normal((2, pmus, 3, len(PARTS), frames), np.float32)
        size = (size + size * noise[0]).reshape(pmus, -1, frames)
        rad = (rad + PARTS_RAD + noise[1]).reshape(pmus, -1, frames)
        return (size[:, 0], rad[:, 0]), (np.concatenate(size[:, 1:]), np.concatenate(rad[:, 1:]))

    def _make_writer(self, stream: int) -> Layout:
        """The same frames. It calls every further phasor a line, so that each takes a value."""
        lines = [Phasor(f"LINE {n}0", True, component=Component.POSITIVE) for n in range(1, 12)]

        def as_lines(station: Station) -> Station:
            first, *others = station.phasors
            scaled = (replace(a, scale=b.scale) for a, b in zip(lines, others, strict=True))
            return replace(station, phasors=(first, *scaled))

        return Layout(Configuration(stream + 1, tuple(map(as_lines, self.stations(stream)))))


def _real(station: Station, number_format: int) -> Station:
    """One that meters a tie line sends floats, since its current can be of any size."""
    voltage, *ties = station.phasors
    inner = (Phasor(f"I1 {end}", True, AMPERES_A_COUNT) for end in ("NORTH", "SOUTH")[len(ties) :])
    phasors = tuple(
        replace(whole, name=whole.name.replace("1", letter, 1), component=part)
        for whole in (voltage, *ties, *inner)
        for letter, part in PARTS.items()
    )
    number_format = ALL_FLOAT_POLAR if ties else number_format
    return replace(
        station,
        format=number_format,
        phasors=phasors,
        analogs=("SPARE 1", "SPARE 2"),
        digital_words=1,
    )
