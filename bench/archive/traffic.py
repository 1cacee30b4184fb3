"""The simulator's frames, looped and restamped, so that a thousand areas cost little to feed."""

import binascii
import math
from pathlib import Path

from swingwatch.arrays import RATE_HZ
from swingwatch.phasor.codec.configuration import encode_configuration
from swingwatch.phasor.raw import RawRun
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.setup import load_simulation, save_simulation

PATTERNS = 40
LOOP_S = 60
SECOND = slice(6, 10)  # of a frame


class Traffic:
    """Frame number `n` is the one stamped n / 30 in Unix seconds."""

    def __init__(self, folder: Path, seed: int) -> None:
        save_simulation(folder, load_scenario("default"), PATTERNS, seed, origin_s=0)
        simulation = load_simulation(folder)
        layouts = [simulation.layout(area) for area in range(PATTERNS)]
        self.sensors = [len(layout.configuration.stations) for layout in layouts]
        self._configurations = [encode_configuration(layout.configuration) for layout in layouts]
        self._sizes = [layout.frame_bytes for layout in layouts]
        self._loops = [simulation.frames(area, 60, 60 + LOOP_S) for area in range(PATTERNS)]

    def run(self, area: int, first: int, stop: int, arrival_s: float) -> RawRun:
        times_s = [number / RATE_HZ for number in range(first, stop)]
        configuration = self._configurations[area % PATTERNS]
        return RawRun("bench", configuration, arrival_s, self.frames(area, first, stop), times_s)

    def second(self, area: int, second: int) -> RawRun:
        return self.run(area, second * RATE_HZ, (second + 1) * RATE_HZ, second + 1.0)

    def frames(self, area: int, first: int, stop: int) -> bytes:
        loop, size = self._loops[area % PATTERNS], self._sizes[area % PATTERNS]
        parts: list[bytes | bytearray] = []
        for number in range(first, stop):
            at = number * size % len(loop)
            frame = bytearray(loop[at : at + size - 2])
            frame[SECOND] = (number // RATE_HZ).to_bytes(4)
            parts += frame, binascii.crc_hqx(frame, 0xFFFF).to_bytes(2)
        return b"".join(parts)

    def between(self, area: int, from_s: float, to_s: float) -> bytes:
        return self.frames(area, math.ceil(from_s * RATE_HZ), math.ceil(to_s * RATE_HZ))
