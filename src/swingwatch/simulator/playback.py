"""A recording, unpacked so that the sensors nodes can stream it in constant memory."""

from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from swingwatch.arrays import RATE_HZ, Floats
from swingwatch.phasor.codec.configuration import Station
from swingwatch.simulator.delivery import Delivery
from swingwatch.simulator.dynamics import BLOCK, BLOCK_S, block_times_s
from swingwatch.simulator.metering import BlockPhasors

if TYPE_CHECKING:  # its readers are slow to import
    from swingwatch.phasor.recording import Recording

UNPACK_S = 600


def unpack(recording: "Recording", folder: Path) -> None:
    """Writes each area's [sample, sensor] from a multiple of BLOCK_S, to keep window ends even."""
    start_s = int(recording.start_s // BLOCK_S * BLOCK_S)
    end_s = int(-(-recording.end_s // BLOCK_S) * BLOCK_S)
    for number, area in enumerate(recording.area_ids):
        shape = (end_s - start_s) * RATE_HZ, len(recording.samples(area, start_s, start_s + 1))
        path = _path(folder, number)
        samples = np.lib.format.open_memmap(path, "w+", np.float32, shape)
        for at_s in range(start_s, end_s, UNPACK_S):
            part = recording.samples(area, at_s, min(at_s + UNPACK_S, end_s)).T
            samples[(at_s - start_s) * RATE_HZ :][: len(part)] = part
        samples.flush()


def _path(folder: Path, area: int) -> Path:
    return folder / f"area-{area}.npy"


class Playback:
    """Stands in for a World as the source of frames. The stream ends with the recording."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.duration_s = len(self._samples(0)) / RATE_HZ

    def stations(self, area: int) -> tuple[Station, ...]:
        samples = self._samples(area)
        some = samples[:: len(samples) // 1000 + 1]
        nominal_hz = 50 if (np.abs(some - 50) < 5).sum() > (np.abs(some - 60) < 5).sum() else 60
        return tuple(Station(f"REPLAY {area}.{n}", n + 1, nominal_hz) for n in range(some.shape[1]))

    def mistiming_s(self, area: int) -> tuple[float, float]:
        return 0, 0

    def reported_hz(self, area: int, block: int) -> Floats:
        hz: Floats = self._samples(area)[block * BLOCK :][:BLOCK].T.astype(np.float64)
        return hz

    def phasors(self, area: int, block: int) -> BlockPhasors:
        missing = np.full((self._samples(area).shape[1], BLOCK), np.nan)
        return BlockPhasors(missing, missing, np.empty((0, BLOCK), complex))

    def delivery(self, area: int, block: int) -> Delivery:
        leaves_s = np.full(BLOCK, np.inf)
        if 0 <= block * BLOCK_S < self.duration_s:
            recorded = np.isfinite(self.reported_hz(area, block)).any(0)
            leaves_s[recorded] = block_times_s(block)[recorded]
        return Delivery(leaves_s, np.zeros(BLOCK, np.bool_))

    def _samples(self, area: int) -> np.ndarray:
        samples: np.ndarray = np.load(_path(self._folder, area), mmap_mode="r")
        return samples
