"""An area's watch for swings. It needs no model, and is the only way to `quiet`.

A bank of filters says where to look, spectra place each swing, and its envelope gives the trend.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

import msgspec
import numpy as np

from swingwatch.arrays import RATE_HZ, WINDOW_S, Terminals
from swingwatch.estimator.area.conditioning import Conditioned
from swingwatch.estimator.area.detection.ambient_level import FLOOR_EVERY_S, AmbientLevel
from swingwatch.estimator.area.detection.bank import TURNS
from swingwatch.estimator.area.detection.envelope import EnvelopeTrend, SwingEnvelope, is_alone
from swingwatch.estimator.area.detection.peaks import SpectralPeak
from swingwatch.estimator.area.detection.reading import BankReading
from swingwatch.estimator.area.detection.signals import SAMPLES, SLOWER, SlowHistory, fast_view
from swingwatch.estimator.model import SWING_BAND_HZ
from swingwatch.estimator.tuning.detection import (
    BLENDED_S,
    LEAST_TREND_CYCLES,
    SAME_SWING_HZ,
    STIRRED_OVER_AMBIENT,
)

LEVELS_FORMAT = 1
HANDOVER_HZ = TURNS[0] * RATE_HZ  # slower swings are sought in the slow view
SLOW_TOP_HZ = 0.4  # its filter passes up to here
HISTORY_S = SAMPLES * SLOWER // RATE_HZ


@dataclass(frozen=True)
class SeenSwing:
    hz: float
    width_hz: float
    mhz: float  # amplitudes are the loudest sensor's or terminal's
    mw: float  # NaN without currents
    mvar: float
    over_ambient: float
    trend: EnvelopeTrend
    channel: int  # where it is clearest


class _StoredLevels(msgspec.Struct):
    format: int
    channels: tuple[str, ...]
    tables: tuple[bytes, bytes]


class Detector:
    def __init__(self, stored_levels: bytes = b"") -> None:
        self._names: tuple[str, ...] = ()
        self._levels = AmbientLevel(RATE_HZ), AmbientLevel(RATE_HZ / SLOWER)
        self._restore(stored_levels)
        self._slow = SlowHistory(len(self._names))
        self._end: int | None = None
        self._stirred_end = self._disturbed_end = -HISTORY_S
        self._followed: list[tuple[str, float]] = []  # the last window's swings: channel and Hz
        self._untaught: list[BankReading] = []

    def look(
        self,
        end: int,
        conditioned: Conditioned,
        terminals: Terminals | None,
        is_disturbed: Callable[[], bool],
    ) -> tuple[list[SeenSwing], bool]:
        """The swings, and whether anything was above ambient in the window's later half.

        Only a new window teaches. An old one is a revision, unless the clock was put right.
        """
        self.learn()
        is_new = self._end is None or not 0 <= self._end - end < HISTORY_S
        channels, view = fast_view(conditioned, terminals)
        self._follow(channels.names)
        slow_view = self._slow.view(view, end, is_new)
        fast = BankReading(view, self._levels[0], channels, (HANDOVER_HZ, SWING_BAND_HZ[1]))
        slow = BankReading(slow_view, self._levels[1], channels, (SWING_BAND_HZ[0], HANDOVER_HZ))
        if is_new and fast.is_stirred and is_disturbed():
            self._disturbed_end = end
        calm_s = abs(end - self._disturbed_end)
        found: list[SeenSwing] = []
        for reading in fast, slow:
            for row in reading.rows_to_search(self._followed):
                found += list(self._seen_swings(reading, row, slow, found, calm_s))
        stirred = fast.is_stirred or slow.is_stirred
        if is_new:
            self._end, self._stirred_end = end, end if stirred else self._stirred_end
            self._followed = [(channels.names[s.channel], s.hz) for s in found]
            self._untaught = [fast, slow]
        return found, stirred or 0 <= end - self._stirred_end < WINDOW_S / 2

    def learn(self) -> None:
        """From the last look. The next one needs it, and an area has time for it before then."""
        floor_is_due = (self._end or 0) % FLOOR_EVERY_S == 0
        while self._untaught:
            self._untaught.pop().teach([hz for _, hz in self._followed], floor_is_due)

    def _seen_swings(
        self, reading: BankReading, row: int, slow: BankReading, known: list[SeenSwing], calm_s: int
    ) -> Iterator[SeenSwing]:
        """`calm_s` is the time since the last disturbance was in progress."""
        rate_hz, channel = reading.view.rate_hz, reading.view.channel_of(row)
        for peak in reading.peaks(row):
            hz, width_hz = peak.turns * rate_hz, peak.width * rate_hz
            apart_hz = min(SAME_SWING_HZ, hz / 4)
            if any(abs(hz - s.hz) < max(apart_hz, min(width_hz, s.width_hz)) for s in known):
                continue
            ambient, envelope = reading.ambient_at(row, hz), reading.envelope(row, hz)
            if peak.is_old and envelope.is_over(STIRRED_OVER_AMBIENT * ambient):
                continue
            sizes = reading.amplitudes(peak)
            # One that was there a window ago may be passing the null of a beat.
            if not any(abs(hz - other) < 2 * apart_hz for _, other in self._followed):
                has_ended = sizes[row] < STIRRED_OVER_AMBIENT * ambient / 2
                if has_ended or (not calm_s and _may_be_a_blend(reading, row, peak, ambient)):
                    continue
            if reading is slow:
                # Each disturbance dips the frequency, and a train of dips looks like a swing.
                trend = envelope.trend(ambient, least_cycles=0, most_s=calm_s)
            else:
                trend = _fast_trend(envelope, slow, channel, hz, ambient)
            mhz, mw, mvar = reading.loudest(sizes)
            yield SeenSwing(hz, width_hz, mhz, mw, mvar, sizes[row] / ambient, trend, channel)

    def stored_levels(self) -> bytes:
        self.learn()
        fast, slow = (level.table.astype("<f4").tobytes() for level in self._levels)
        return msgspec.msgpack.encode(_StoredLevels(LEVELS_FORMAT, self._names, (fast, slow)))

    def _restore(self, content: bytes) -> None:
        """Levels that cannot be read are learnt again."""
        try:
            stored = msgspec.msgpack.decode(content, type=_StoredLevels)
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
            for level in self._levels:
                level.keep(places)
            self._slow.keep(places)
            self._names = names


def _may_be_a_blend(reading: BankReading, row: int, peak: SpectralPeak, ambient: float) -> bool:
    """In their first seconds, the modes of a ringdown make a peak where none of them is."""
    if 1 / peak.width > 2 / peak.turns + BLENDED_S * reading.view.rate_hz:
        return False
    return not (peak.is_clearest and is_alone(reading.view.changes[row], peak.turns, ambient))


def _fast_trend(
    envelope: SwingEnvelope, slow: BankReading, channel: int, hz: float, ambient: float
) -> EnvelopeTrend:
    """One that fills the fast view, or has too few cycles there, is followed into the slow one."""
    trend = envelope.trend(ambient, LEAST_TREND_CYCLES)
    if hz > SLOW_TOP_HZ or 0 < trend.span_s < WINDOW_S - 1 / hz:
        return trend
    longer = slow.envelope(channel, hz).trend(ambient, LEAST_TREND_CYCLES)
    return max(trend, longer, key=lambda found: found.span_s)
