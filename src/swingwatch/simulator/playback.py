"""A recording, unpacked so that the sensors nodes can stream it in constant memory."""

from collections.abc import Callable, Sequence
from functools import cache
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import numpy as np
from scipy.ndimage import convolve1d

from swingwatch.arrays import RATE_HZ, Floats, bridged
from swingwatch.phasor.codec.configuration import Phasor, Station
from swingwatch.phasor.frequency import MAX_STREAM_RATE
from swingwatch.phasor.power import unwrapped
from swingwatch.signals.resampling import resample
from swingwatch.simulator.delivery import Delivery
from swingwatch.simulator.dynamics import BLOCK, BLOCK_S, block_times_s
from swingwatch.simulator.metering import BlockPhasors

if TYPE_CHECKING:  # its readers are slow to import
    from swingwatch.phasor.recording import Recording

UNPACK_S = 600
SHARPNESS = 5  # so that a slower signal's fast swing leaves no image at its area's rate
STAND_IN_KV, FAINT_MW = 100, 1e-6
# In each frame, and whole turns in a second. No grid turns at even half that pace, so such an angle
# gives neither a frequency nor a flow of energy.
STAND_IN_RAD = 0.8 * np.pi
MOST_LOST, NEARBY_S = RATE_HZ // 2, 11  # samples of power, for the sake of keeping its true angle
FREQUENCIES, TERMINALS, NAMES = "area-{}.npy", "terminals-{}.npy", "names-{}.json"


class _Names(msgspec.Struct):
    sensors: list[str]
    terminals: list[str]
    rate: int = RATE_HZ
    unmetered: list[str] = []  # the sensors that have a voltage, but no terminal


def first_frames(rate: int) -> list[int]:
    """In a block: the first frame at or after each of its samples, and the number of all."""
    return [-(-sample * rate // RATE_HZ) for sample in range(BLOCK + 1)]


def unpack(recording: "Recording", folder: Path) -> None:
    """Time is the first axis. It starts on a multiple of BLOCK_S, to keep window ends even."""
    start_s = int(recording.start_s // BLOCK_S * BLOCK_S)
    span_s = start_s, int(-(-recording.end_s // BLOCK_S) * BLOCK_S)
    for number, area in enumerate(recording.area_ids):
        rate = min(recording.rate(area), MAX_STREAM_RATE)
        own = _Readings(recording, area, rate, unmetered := _unmetered(recording, area, *span_s))
        _write(folder / FREQUENCIES.format(number), own.frequencies, rate, *span_s)
        _write(folder / TERMINALS.format(number), own.phasors, rate, *span_s)
        names = _Names(recording.sensor_names(area), list(recording.terminal_names(area)), rate)
        names.unmetered = [names.sensors[at] for at in unmetered]
        (folder / NAMES.format(number)).write_bytes(msgspec.json.encode(names))


def _unmetered(recording: "Recording", area: int, start_s: int, end_s: int) -> list[int]:
    """The sensors whose voltage no terminal carries, in an area that has terminals."""
    metered, found = set(recording.sensor_of_terminals(area)), set[int]()
    others = set(range(len(recording.sensor_names(area)))) - metered
    for at_s in range(start_s, end_s, UNPACK_S):
        if metered and found != others:
            kv = recording.as_given(area, "voltage_kv", at_s, min(at_s + UNPACK_S, end_s), RATE_HZ)
            found |= {at for at in others if np.isfinite(kv[at]).any()}
    return sorted(found)


class _Readings:
    """An area's signals, in pieces of whole seconds that are asked for in order.

    Frames carry power only as phasors, so what a table of MW lacks needs a stand-in. It goes on
    from the last true value, as steps to a fixed one would pass for a swing.
    """

    def __init__(self, recording: "Recording", area: int, rate: int, unmetered: list[int]) -> None:
        self._unmetered = unmetered
        self._recording, self._area, self._rate = recording, area, rate
        self._last = np.full((3, len(recording.terminal_names(area)), 1), np.nan)

    def frequencies(self, start_s: int, end_s: int) -> Floats:
        samples = self._recording.samples(self._area, start_s, end_s)
        return self._with_fast_part(samples, "hz", range(len(samples)), start_s, end_s)

    def phasors(self, start_s: int, end_s: int) -> Floats:
        """[MW, Mvar, kV or rad, row, frame]: the terminals, and then the other voltages."""
        span = start_s, end_s
        kv = self._recording.as_given(self._area, "voltage_kv", *span, RATE_HZ)
        kv = self._with_fast_part(kv, "voltage_kv", range(len(kv)), *span)
        angle_rad = 0 * kv + STAND_IN_RAD * RATE_HZ / self._rate * np.arange(kv.shape[1])
        rows = np.array([kv * np.nan, kv * np.nan, kv, angle_rad])
        if sensors := self._recording.sensor_of_terminals(self._area):
            *slow, angle_rad = self._terminals(start_s, end_s)
            lines = range(len(sensors))
            given = zip(slow, ("mw", "mvar", "voltage_kv"), (lines, lines, sensors), strict=True)
            parts = [self._with_fast_part(*own, *span) for own in given]
            angle_rad = resample(unwrapped(angle_rad), RATE_HZ, self._rate)
            parts[0][abs(parts[0]) < FAINT_MW] = FAINT_MW  # an area takes 0 for a lost current
            rows = np.concatenate([[*parts, angle_rad], rows[:, self._unmetered]], axis=1)
        rows[3] = (rows[3] + np.pi) % (2 * np.pi) - np.pi
        return rows

    def _with_fast_part(
        self, believed: Floats, quantity: str, rows: Sequence[int], start_s: int, end_s: int
    ) -> Floats:
        """What the readers believe of those rows, and the swings that their RATE_HZ has blurred."""
        found = np.full((len(rows), (end_s - start_s) * self._rate), np.nan)
        for places, values, rate in self._recording.given_parts(
            self._area, quantity, start_s, end_s
        ):
            own, at = np.equal.outer(rows, places).nonzero()
            slow = resample(believed[own], RATE_HZ, rate)
            given = np.where(np.isnan(slow), np.nan, values[at])
            whole = slow + (given - resample(resample(given, rate), RATE_HZ, rate))
            found[own] = np.fmax(found[own], resample(whole, rate, self._rate, sharpness=SHARPNESS))
        return np.where(np.isnan(found), resample(believed, RATE_HZ, self._rate), found)

    def _terminals(self, start_s: int, end_s: int) -> Floats:
        read = self._recording.terminals(self._area, start_s, end_s)
        assert read is not None
        true = np.concatenate([self._last, [read.mvar, read.voltage_kv, read.angle_rad]], axis=2)
        true[1:, true[1] == 0] = np.nan
        true[2] = unwrapped(true[2])
        is_known = np.isfinite(true)
        whole = bridged(true, is_known)
        self._last = np.where(is_known.any(axis=2, keepdims=True), whole[..., -1:], np.nan)
        whole[1, ~is_known[1].any(axis=1)] = STAND_IN_KV
        readings = np.concatenate([[read.mw], whole[..., 1:]])
        is_lacking = np.isfinite(read.mw) & ~is_known[..., 1:].all(axis=0)
        lost = is_lacking.reshape(len(is_lacking), -1, RATE_HZ).sum(axis=2)
        is_much = convolve1d(lost, np.ones(NEARBY_S, int), mode="reflect") > MOST_LOST
        stands_in = (is_much & (lost > 0)).repeat(RATE_HZ, axis=1)
        readings[3] += stands_in * STAND_IN_RAD * np.arange(stands_in.shape[1])
        readings[:, is_lacking & ~stands_in] = np.nan
        readings[1:] = np.where(is_known[..., 1:] | stands_in, readings[1:], np.nan)
        return readings


def _write(
    path: Path, read: Callable[[int, int], Floats], rate: int, start_s: int, end_s: int
) -> None:
    shape = (end_s - start_s) * rate, *read(start_s, start_s + BLOCK_S).T.shape[1:]
    samples = np.lib.format.open_memmap(path, "w+", np.float32, shape)
    for at_s in range(start_s, end_s, UNPACK_S):
        part = read(at_s, min(at_s + UNPACK_S, end_s)).T
        samples[(at_s - start_s) * rate :][: len(part)] = part
    samples.flush()


class Playback:
    """Stands in for a World as the source of frames. The stream ends with the recording.

    An area's station N has its Nth frequency, and its Nth terminal's voltage and current.
    """

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._names = cache(self._read_names)
        self._station_count = cache(self._count_stations)
        self.duration_s = len(self._load(FREQUENCIES, 0)) / self.rate(0)

    def rate(self, area: int) -> int:
        return self._names(area).rate

    def stations(self, area: int) -> tuple[Station, ...]:
        samples = self._load(FREQUENCIES, area)
        some = samples[:: len(samples) // 1000 + 1]
        nominal_hz = 50 if (np.abs(some - 50) < 5).sum() > (np.abs(some - 60) < 5).sum() else 60
        names, stations = self._names(area), []
        voltages = names.terminals + names.unmetered
        for n in range(self._station_count(area)):
            currents = [Phasor(name, is_current=True) for name in names.terminals[n : n + 1]]
            is_one_device = n < len(names.sensors) and all(
                own.startswith(names.sensors[n]) for own in voltages[n : n + 1]
            )
            name = names.sensors[n] if is_one_device else f"REPLAY {area}.{n}"
            stations.append(Station(name, n + 1, nominal_hz, phasors=(Phasor(), *currents)))
        return tuple(stations)

    def mistiming_s(self, area: int) -> tuple[float, float]:
        return 0, 0

    def reported_hz(self, area: int, block: int) -> Floats:
        return self._for_each_station(area, self._block(FREQUENCIES, area, block))

    def phasors(self, area: int, block: int) -> BlockPhasors:
        mw, mvar, voltage_kv, angle_rad = self._block(TERMINALS, area, block)
        return BlockPhasors(
            self._for_each_station(area, 1000 * voltage_kv),
            self._for_each_station(area, angle_rad),
            (mw + 1j * mvar)[: len(self._names(area).terminals)],
        )

    def delivery(self, area: int, block: int) -> Delivery:
        leaves_s = np.full(BLOCK, np.inf)
        if 0 <= block * BLOCK_S < self.duration_s:
            recorded = np.isfinite(self.reported_hz(area, block)).any(0)
            recorded |= np.isfinite(self._block(TERMINALS, area, block)[:3]).any((0, 1))
            recorded = np.r_[recorded, False]  # under RATE_HZ, the last samples may have no frame
            recorded = np.logical_or.reduceat(recorded, first_frames(self.rate(area))[:-1])
            leaves_s[recorded] = block_times_s(block)[recorded]
        return Delivery(leaves_s, np.zeros(BLOCK, np.bool_))

    def _count_stations(self, area: int) -> int:
        return int(
            max(self._load(FREQUENCIES, area).shape[1], self._load(TERMINALS, area).shape[1])
        )

    def _for_each_station(self, area: int, rows: Floats) -> Floats:
        lacking = self._station_count(area) - len(rows)
        return np.pad(rows, ((0, lacking), (0, 0)), constant_values=np.nan)

    def _read_names(self, area: int) -> _Names:
        path = self._folder / NAMES.format(area)
        return msgspec.json.decode(path.read_bytes(), type=_Names)

    def _block(self, pattern: str, area: int, block: int) -> Floats:
        count = BLOCK_S * self.rate(area)
        return np.array(self._load(pattern, area)[block * count :][:count].T, np.float64)

    def _load(self, pattern: str, area: int) -> np.ndarray:
        samples: np.ndarray = np.load(self._folder / pattern.format(area), mmap_mode="r")
        return samples
