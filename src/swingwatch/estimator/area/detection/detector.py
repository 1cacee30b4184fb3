"""An area's watch for swings. It needs no model, and is the only way to `quiet`."""

from dataclasses import dataclass

import msgspec
import numpy as np

from swingwatch.arrays import RATE_HZ, Floats, Terminals
from swingwatch.estimator.area.conditioning import Conditioned
from swingwatch.estimator.area.detection import bank
from swingwatch.estimator.area.detection.ambient_level import FLOOR_EVERY_S, AmbientLevel
from swingwatch.estimator.area.detection.envelope import Envelope, Trend, amplitudes, is_alone
from swingwatch.estimator.area.detection.peaks import find_peaks
from swingwatch.estimator.area.detection.signals import (
    MHZ,
    MVAR,
    MW,
    SAMPLES,
    SLOWER,
    Channels,
    SlowHistory,
    View,
    fast_view,
)
from swingwatch.estimator.model import SWING_BAND_HZ
from swingwatch.estimator.tuning.detection import (
    STIRRED_OVER_AMBIENT,
)

LEVELS_FORMAT = 1
HANDOVER_HZ = 0.15  # slower swings are sought in the slow view
SLOW_TREND_HZ = 0.4  # and below this, a trend that fills the fast view is followed into it
LEAST_COVERAGE, FULL_COVERAGE = 0.5, 0.95
MAX_SEARCHED = 3  # rows a view
SAME_SWING_HZ = 0.04
YOUNG_HZ, BLENDS_BELOW_HZ = 1 / 7, 1.5
LEAST_TREND_CYCLES = 4


@dataclass(frozen=True)
class Sighting:
    hz: float
    width_hz: float
    over_ambient: float
    mhz: float  # amplitudes are the loudest sensor's or terminal's, over the last three cycles
    mw: float  # NaN without currents
    mvar: float
    trend: Trend


class _Stored(msgspec.Struct):
    format: int
    channels: tuple[str, ...]
    tables: tuple[bytes, bytes]


class Detector:
    def __init__(self, stored_levels: bytes = b"") -> None:
        self._names: tuple[str, ...] = ()
        self._levels = AmbientLevel(0, RATE_HZ), AmbientLevel(0, RATE_HZ / SLOWER)
        self._restore(stored_levels)
        self._slow = SlowHistory(len(self._names))
        self._end = 0
        self._followed: list[tuple[str, float]] = []  # the last window's swings: channel and Hz

    def look(
        self, end: int, conditioned: Conditioned, terminals: Terminals | None, disturbed: bool
    ) -> tuple[list[Sighting], bool]:
        """The swings, and whether anything at all is above ambient. Only a new window teaches."""
        channels, fast = fast_view(conditioned, terminals)
        self._follow(channels.names)
        views = fast, self._slow.view(fast, end)
        bands = (HANDOVER_HZ, SWING_BAND_HZ[1]), (SWING_BAND_HZ[0], HANDOVER_HZ)
        readings = [
            _Reading(view, level, channels, band)
            for view, level, band in zip(views, self._levels, bands, strict=True)
        ]
        found: list[tuple[int, Sighting]] = []
        for reading in readings:
            for row in reading.rows_to_search(self._followed):
                found += _sightings(
                    reading, row, readings, [sighting for _, sighting in found], disturbed
                )
        stirred = any(reading.stirred.any() for reading in readings)
        if end != self._end and not 0 < self._end - end < SAMPLES:  # or the clock was put right
            self._end = end
            self._followed = [(channels.names[channel], s.hz) for channel, s in found]
            for reading in readings:
                reading.teach([s.hz for _, s in found], end % FLOOR_EVERY_S == 0)
        return [sighting for _, sighting in found], stirred

    def stored_levels(self) -> bytes:
        fast, slow = (level.table.astype("<f4").tobytes() for level in self._levels)
        return msgspec.msgpack.encode(_Stored(LEVELS_FORMAT, self._names, (fast, slow)))

    def _restore(self, content: bytes) -> None:
        """Levels that cannot be read are learnt again."""
        try:
            stored = msgspec.msgpack.decode(content, type=_Stored)
            shape = (len(stored.channels), *self._levels[0].table.shape[1:])
            tables = [np.frombuffer(table, "<f4").reshape(shape) for table in stored.tables]
        except (msgspec.DecodeError, ValueError):
            return
        if stored.format == LEVELS_FORMAT and np.isfinite(tables).all():
            self._names = stored.channels
            for level, table in zip(self._levels, tables, strict=True):
                level.table = table.astype(np.float64)

    def _follow(self, names: tuple[str, ...]) -> None:
        if names != self._names:
            places = [self._names.index(name) if name in self._names else None for name in names]
            for part in (*self._levels, self._slow):
                part.keep(places)
            self._names = names


class _Reading:
    """The bank's reading of one view, against the ambient level."""

    def __init__(
        self, view: View, level: AmbientLevel, channels: Channels, band_hz: tuple[float, float]
    ) -> None:
        self.view, self.channels, self._level, self._band_hz = view, channels, level, band_hz
        self._hz = bank.TURNS * view.rate_hz
        self._coverage = bank.coverage(view)
        self._seen = self._coverage[:, -1] > LEAST_COVERAGE
        if not level.has_floor:
            level.learn_floor(bank.floor_powers(view), self._seen, calm=False)
        self.ambient = level.amplitudes(channels.quantities)
        self._row_powers = bank.powers(view)
        self._powers = view.by_channel(self._row_powers)
        self._ratios = np.sqrt(self._powers) / self.ambient * (self._coverage > LEAST_COVERAGE)
        self._in_band = (self._hz > 0.9 * band_hz[0]) & (self._hz < 1.1 * band_hz[1])
        self.stirred = (self._ratios > STIRRED_OVER_AMBIENT) & self._in_band

    def rows_to_search(self, followed: list[tuple[str, float]]) -> list[int]:
        """The clearest row at each filter that is stirred, or had a swing in the last window."""
        ratios = self._ratios * self.stirred
        for name, hz in followed:
            if name in self.channels.names and self._band_hz[0] <= hz <= self._band_hz[1]:
                cell = self.channels.names.index(name), abs(np.log(self._hz / hz)).argmin()
                ratios[cell] = max(ratios[cell], STIRRED_OVER_AMBIENT)
        if not ratios.any():
            return []
        best, sensors = ratios.max(0), self.view.sensors
        padded = np.r_[0, best, 0]
        rows: dict[int, int] = {}
        for place in sorted(
            np.flatnonzero((best > padded[:-2]) & (best >= padded[2:])), key=lambda p: -best[p]
        ):
            channel = int(ratios[:, place].argmax())
            loudest = int(self._row_powers[:sensors, place].argmax())
            rows.setdefault(channel, sensors - 1 + channel if channel else loudest)
        return list(rows.values())[:MAX_SEARCHED]

    def band(self) -> tuple[float, float]:
        """In cycles a sample. The two views overlap, so that no swing falls between them."""
        return 0.9 * self._band_hz[0] / self.view.rate_hz, 1.05 * self._band_hz[
            1
        ] / self.view.rate_hz

    def reach(self, channel: int) -> int:
        return SAMPLES - int(self.view.known[channel].argmax())

    def teach(self, swings_hz: list[float], floor_is_due: bool) -> None:
        usable = (self._coverage > FULL_COVERAGE) & (self._ratios < STIRRED_OVER_AMBIENT)
        for hz in swings_hz:
            usable &= abs(np.log2(self._hz / hz)) > 1
        self._level.learn_mean(self._powers, usable)
        if floor_is_due:
            calm = not swings_hz and not self.stirred.any()
            self._level.learn_floor(bank.floor_powers(self.view), self._seen, calm)

    def envelope(self, row: int, hz: float) -> tuple[Envelope, float]:
        """With the ambient amplitude there."""
        view = self.view
        channel = view.channel_of(row)
        envelope = Envelope(view.changes[row], view.known[channel], hz / view.rate_hz, view.rate_hz)
        return envelope, float(np.interp(hz, self._hz, self.ambient[channel]))

    def amplitudes(self, hz: float, width_hz: float) -> Floats:
        """By quantity. A swing younger than three cycles is measured over its own life."""
        view, turns = self.view, hz / self.view.rate_hz
        life = round(1.5 * view.rate_hz / width_hz)
        sizes = view.by_channel(
            amplitudes(view.changes, turns, view.rate_hz, min(life, self.reach(0)))
        )
        quantities = self.channels.quantities
        return np.array(
            [np.fmax.reduce(sizes[quantities == q], initial=np.nan) for q in (MHZ, MW, MVAR)]
        )


def _sightings(
    reading: _Reading, row: int, readings: list[_Reading], known: list[Sighting], disturbed: bool
) -> list[tuple[int, Sighting]]:
    view, (fast, slow) = reading.view, readings
    channel = view.channel_of(row)
    found = []
    for peak in find_peaks(
        view.changes[row], reading.reach(channel), reading.ambient[channel], reading.band()
    ):
        hz, width_hz = peak.turns * view.rate_hz, peak.width * view.rate_hz
        if any(
            abs(hz - s.hz) < max(min(SAME_SWING_HZ, hz / 4), min(width_hz, s.width_hz))
            for s in known
        ):
            continue
        envelope, ambient = reading.envelope(row, hz)
        if peak.is_old and envelope.is_over(STIRRED_OVER_AMBIENT * ambient):
            continue
        young = disturbed and width_hz > YOUNG_HZ and hz < BLENDS_BELOW_HZ
        if young and not (peak.is_clearest and is_alone(view.changes[row], peak.turns, ambient)):
            continue
        if reading is fast:
            trend = envelope.trend(ambient, LEAST_TREND_CYCLES)
            if hz < SLOW_TREND_HZ and not 0 < trend.span_s < 0.6 * SAMPLES / RATE_HZ:
                longer = slow.envelope(channel, hz)[0].trend(ambient, LEAST_TREND_CYCLES)
                trend = max(trend, longer, key=lambda t: t.span_s)
        else:
            trend = envelope.trend(ambient, 0)
        mhz, mw, mvar = reading.amplitudes(hz, width_hz).tolist()
        found.append((channel, Sighting(hz, width_hz, peak.over_ambient, mhz, mw, mvar, trend)))
    return found
