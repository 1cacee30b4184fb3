"""A recording, unpacked so that the sensors nodes can stream it in constant memory."""

from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import numpy as np

from swingwatch.arrays import RATE_HZ, Floats
from swingwatch.phasor.codec.configuration import Phasor, Station
from swingwatch.simulator.delivery import Delivery
from swingwatch.simulator.dynamics import BLOCK, BLOCK_S, block_times_s
from swingwatch.simulator.metering import BlockPhasors

if TYPE_CHECKING:  # its readers are slow to import
    from swingwatch.phasor.recording import Recording

UNPACK_S = 600
STAND_IN_KV = 100
MOST_LOST = RATE_HZ // 2  # samples of power in one piece, for the sake of keeping its true angle
FREQUENCIES, TERMINALS, NAMES = "area-{}.npy", "terminals-{}.npy", "names-{}.json"


class _Names(msgspec.Struct):
    sensors: list[str]
    terminals: list[str]


def unpack(recording: "Recording", folder: Path) -> None:
    """Time is the first axis. It starts on a multiple of BLOCK_S, to keep window ends even."""
    start_s = int(recording.start_s // BLOCK_S * BLOCK_S)
    span_s = start_s, int(-(-recording.end_s // BLOCK_S) * BLOCK_S)
    for number, area in enumerate(recording.area_ids):
        _write(folder / FREQUENCIES.format(number), partial(recording.samples, area), *span_s)
        names = _Names(recording.sensor_names(area), list(recording.terminal_names(area)))
        (folder / NAMES.format(number)).write_bytes(msgspec.json.encode(names))
        if recording.terminal_names(area):
            _write(folder / TERMINALS.format(number), partial(_readings, recording, area), *span_s)


def _readings(recording: "Recording", area: int, start_s: float, end_s: float) -> Floats:
    read = recording.terminals(area, start_s, end_s)
    assert read is not None
    readings = np.array([read.mw, read.mvar, read.voltage_kv, read.angle_rad])
    # Frames carry power only as phasors, so what a table of MW lacks needs a stand-in. Its angle
    # turns faster than any grid's, and so gives neither a frequency nor a flow of energy.
    is_absent = np.isnan(readings)
    is_absent[2] |= readings[2] == 0
    _, no_mvar, no_voltage, _ = is_absent = is_absent & ~is_absent[0]
    readings[1, no_mvar], readings[2, no_voltage] = 0, STAND_IN_KV
    lacking = is_absent.sum(axis=2) > MOST_LOST
    readings[:, is_absent.any(axis=0) & ~lacking.any(axis=0)[:, None]] = np.nan
    readings[3, lacking.any(axis=0)] = (np.arange(readings.shape[2]) % 4 - 1.5) * np.pi / 2
    return readings


def _write(path: Path, read: Callable[[float, float], Floats], start_s: int, end_s: int) -> None:
    shape = (end_s - start_s) * RATE_HZ, *read(start_s, start_s + 1).T.shape[1:]
    samples = np.lib.format.open_memmap(path, "w+", np.float32, shape)
    for at_s in range(start_s, end_s, UNPACK_S):
        part = read(at_s, min(at_s + UNPACK_S, end_s)).T
        samples[(at_s - start_s) * RATE_HZ :][: len(part)] = part
    samples.flush()


class Playback:
    """Stands in for a World as the source of frames. The stream ends with the recording.

    An area's station N has its Nth frequency, and its Nth terminal's voltage and current.
    """

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._names = cache(self._read_names)
        self._station_count = cache(self._count_stations)
        self.duration_s = len(self._load(FREQUENCIES, 0)) / RATE_HZ

    def stations(self, area: int) -> tuple[Station, ...]:
        samples = self._load(FREQUENCIES, area)
        some = samples[:: len(samples) // 1000 + 1]
        nominal_hz = 50 if (np.abs(some - 50) < 5).sum() > (np.abs(some - 60) < 5).sum() else 60
        names, stations = self._names(area), []
        for n in range(self._station_count(area)):
            currents = [Phasor(name, is_current=True) for name in names.terminals[n : n + 1]]
            is_one_device = n < len(names.sensors) and all(
                current.name.startswith(names.sensors[n]) for current in currents
            )
            name = names.sensors[n] if is_one_device else f"REPLAY {area}.{n}"
            stations.append(Station(name, n + 1, nominal_hz, phasors=(Phasor(), *currents)))
        return tuple(stations)

    def mistiming_s(self, area: int) -> tuple[float, float]:
        return 0, 0

    def reported_hz(self, area: int, block: int) -> Floats:
        return self._for_each_station(area, self._block(FREQUENCIES, area, block))

    def phasors(self, area: int, block: int) -> BlockPhasors:
        metered = self._names(area).terminals
        readings = self._block(TERMINALS, area, block) if metered else np.empty((4, 0, BLOCK))
        mw, mvar, voltage_kv, angle_rad = readings
        return BlockPhasors(
            self._for_each_station(area, 1000 * voltage_kv),
            self._for_each_station(area, angle_rad),
            mw + 1j * mvar,
        )

    def delivery(self, area: int, block: int) -> Delivery:
        leaves_s = np.full(BLOCK, np.inf)
        if 0 <= block * BLOCK_S < self.duration_s:
            recorded = np.isfinite(self.reported_hz(area, block)).any(0)
            leaves_s[recorded] = block_times_s(block)[recorded]
        return Delivery(leaves_s, np.zeros(BLOCK, np.bool_))

    def _count_stations(self, area: int) -> int:
        return int(max(self._load(FREQUENCIES, area).shape[1], len(self._names(area).terminals)))

    def _for_each_station(self, area: int, rows: Floats) -> Floats:
        lacking = self._station_count(area) - len(rows)
        return np.pad(rows, ((0, lacking), (0, 0)), constant_values=np.nan)

    def _read_names(self, area: int) -> _Names:
        path = self._folder / NAMES.format(area)
        return msgspec.json.decode(path.read_bytes(), type=_Names)

    def _block(self, pattern: str, area: int, block: int) -> Floats:
        return np.array(self._load(pattern, area)[block * BLOCK :][:BLOCK].T, np.float64)

    def _load(self, pattern: str, area: int) -> np.ndarray:
        samples: np.ndarray = np.load(self._folder / pattern.format(area), mmap_mode="r")
        return samples
