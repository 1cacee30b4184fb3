"""The bank's reading of one window against the ambient level, and where it says to search."""

import math
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import RATE_HZ, Flags, Floats, Ints
from swingwatch.estimator.area.detection import bank
from swingwatch.estimator.area.detection.ambient_level import FILTERS_HZ, AmbientLevel
from swingwatch.estimator.area.detection.signals import (
    FAST,
    RATES_HZ,
    SAMPLES,
    SLOW,
    SLOWER,
    STEP,
    Signals,
    Singles,
)
from swingwatch.estimator.model import SWING_BAND_HZ, Watch
from swingwatch.estimator.tuning.detection import (
    APART_SHARE,
    BAND_MARGIN,
    COARSEST_MHZ,
    FLICKER_STEPS,
    FULL_COVERAGE,
    LEAST_COVERAGE,
    PEAK_VALLEY_SHARE,
    STIRRED_OVER_AMBIENT,
    SWING_OVER_AMBIENT,
)

HANDOVER_HZ = bank.TURNS[0] * RATE_HZ  # slower swings are sought in the slow view
BANDS_HZ = np.array([[HANDOVER_HZ, SWING_BAND_HZ[1]], [SWING_BAND_HZ[0], HANDOVER_HZ]])
BANDS_HZ *= [1 / BAND_MARGIN, BAND_MARGIN]
_IN_BAND = (BANDS_HZ[:, None, :1] < FILTERS_HZ) & (BANDS_HZ[:, None, 1:] > FILTERS_HZ)
_NOISE_POWERS = np.array([bank.WHITE_POWERS, bank.WHITE_POWERS / SLOWER])[:, None]
# [view, filter]: the oldest stretch whose noise counts. One alone measures it too roughly.
_STRETCHES = (np.outer([1, SLOWER], bank.LENGTHS) // STEP).clip(1, SAMPLES // STEP - 1)
_OCTAVE = int(np.searchsorted(bank.TURNS, 2 * bank.TURNS[0]))  # filters
_WATCH_FILTERS = FILTERS_HZ[FAST, 0] > 0.2  # as `record.Watched` says
WATCHED_CYCLES = 3  # a swing needs two, in samples that have no edge
_BIN_TURNS = np.arange(1, bank.REACH // 4) / bank.REACH
_NEAREST_FILTERS = abs(np.log(_BIN_TURNS[:, None] / bank.TURNS)).argmin(1)


class Lead(NamedTuple):
    """A row that may hold a swing within `reach_hz` of this frequency."""

    row: int
    hz: float
    reach_hz: float


class BankReading:
    """Its arrays are [view, row or channel, filter], and hold squares of amplitudes."""

    def __init__(self, signals: Signals, level: AmbientLevel) -> None:
        self.signals, self._level, sensors = signals, level, signals.sensors
        coverage = self._coverage = bank.coverage(signals.known)
        self._seen = coverage[..., -1] > LEAST_COVERAGE
        # A poor sensor is watched too, but a swing there must stand out from its noise and leaps.
        self._own = signals.excess_noise[:, _STRETCHES].swapaxes(0, 1) * _NOISE_POWERS
        self._own += (signals.leaps_mhz[:, None] / STIRRED_OVER_AMBIENT) ** 2
        if (lacking := level.lacks_floor).any():
            self._learn_floors(lacking)
        self._usual = level.powers()
        channels = np.maximum(np.arange(1 - sensors, len(level.names)), 0)
        self._ambient = self._usual[:, channels]
        self._ambient[:, :sensors] += self._own
        powers = bank.powers(signals.changes)
        # The lines across a fast swing's gaps stray from its mean, which looks like a slow swing.
        strays = powers[FAST, :, _OCTAVE:].max(1) * (1 - coverage[FAST, :, 0]) ** 2
        self._ambient[SLOW] += strays[:, None]
        readable = (coverage > LEAST_COVERAGE) & ~level.lacks_floor[:, channels, None]
        # A filter that lacks samples, as a slow one does after a restart, reads that much less.
        self._ratios = (
            powers / (self._ambient * np.maximum(coverage, LEAST_COVERAGE) ** 2) * readable
        )
        self._stirred = (self._ratios > STIRRED_OVER_AMBIENT**2) & _IN_BAND
        self.is_stirred: list[bool] = self._stirred.any((1, 2)).tolist()  # in each view

    @property
    def grid_is_stirred(self) -> bool:
        """One sensor's leap stirs its slow view for minutes, so there it takes half of them.

        Voltages do not count, as every switching stirs them.
        """
        fast, slow = self._stirred[:, : self.signals.first_voltage].any(2)
        if fast.any() or not slow.any():
            return bool(fast.any())
        sensors = self.signals.sensors
        is_most = 2 * slow[:sensors].sum() >= max(self._seen[SLOW, :sensors].sum(), 1)
        return bool(is_most or slow[sensors:].any())

    def watch(self) -> Watch:
        """Of the median signal of each quantity."""
        signals, ambient = self.signals, self._ambient[FAST][:, _WATCH_FILTERS].max(1)
        flickers = (signals.steps_mhz * (FLICKER_STEPS / SWING_OVER_AMBIENT)) ** 2
        ambient[: signals.sensors] = np.maximum(ambient[: signals.sensors], flickers)
        is_live = self._seen[FAST] & (self._ratios[FAST].max(1) > 1e-9)
        mw_end = (signals.sensors + signals.first_voltage) // 2
        sizes = []
        for rows in (
            np.s_[: signals.sensors],
            np.s_[signals.sensors : mw_end],
            np.s_[signals.first_voltage :],
        ):
            seen = np.sort(ambient[rows][is_live[rows]])
            sizes.append(
                SWING_OVER_AMBIENT * math.sqrt(seen[len(seen) // 2]) if len(seen) else math.nan
            )
        known_s = max(signals.known[view].sum(1).max() / RATES_HZ[view] for view in (FAST, SLOW))
        return Watch(
            max(WATCHED_CYCLES / max(known_s, 1), SWING_BAND_HZ[0]), SWING_BAND_HZ[1], *sizes
        )

    def ambient(self, view: int, row: int) -> Floats:
        """The row's amplitude at each filter."""
        return np.asarray(np.sqrt(self._ambient[view, row]))

    def usual_at(self, view: int, row: int, hz: float) -> float:
        """Its channel's ambient amplitude, without any noise of its own."""
        usual = self._usual[view, self.signals.channel_of(row)]
        return float(np.interp(hz, FILTERS_HZ[view, 0], np.sqrt(usual)))

    def noise_at(self, view: int, hz: float) -> Floats:
        """[sensor]: the amplitude that each one's own faults may give."""
        return np.asarray(np.sqrt(self._own[view, :, abs(FILTERS_HZ[view, 0] - hz).argmin()]))

    def leads(self, view: int) -> list[Lead]:
        """The clearest row at each peak of the bank, or a row of an earlier lead that will do.

        In a ringdown all rows show much the same, and each further one costs a search.
        """
        if not self.is_stirred[view]:
            return []
        ratios, hz = self._ratios[view] * self._stirred[view], FILTERS_HZ[view, 0].tolist()
        leads: list[Lead] = []
        for clearest, at in _peaks(ratios):
            enough = max(ratios[clearest, at] / 4, SWING_OVER_AMBIENT**2)  # half the amplitude
            row = next((old.row for old in leads if ratios[old.row, at] > enough), clearest)
            leads.append(Lead(row, hz[at], hz[at] / bank.CYCLES))
        return leads

    def fine_leads(self) -> list[Lead]:
        """From a spectrum of each row, which parts swings in different rows that the bank blurs."""
        if len(rows := np.flatnonzero(self._stirred[FAST].any(1))) < 2:
            return []
        ratios = bank.spectra(self.signals.changes[FAST, rows], bank.REACH)
        ratios /= self._ambient[FAST, rows][:, _NEAREST_FILTERS]
        valleys = np.maximum(ratios[:, :-4], ratios[:, 4:])
        ratios = ratios[:, 2:-2] * self._stirred[FAST, rows][:, _NEAREST_FILTERS[2:-2]]
        ratios *= ratios > np.maximum(valleys / PEAK_VALLEY_SHARE**2, STIRRED_OVER_AMBIENT**2)
        bin_hz = RATE_HZ / bank.REACH
        return [Lead(int(rows[row]), (at + 3) * bin_hz, 2 * bin_hz) for row, at in _peaks(ratios)]

    def row_apart(self, swings_hz: list[float], their_rows: list[int]) -> int | None:
        """The clearest other row whose main swing is none of these, which its filter may hear."""
        ratios = self._ratios[FAST] * self._stirred[FAST]
        ratios[their_rows] = 0
        rows = np.flatnonzero(ratios.max(1) > SWING_OVER_AMBIENT**2)
        filters, left = ratios[rows].argmax(1), np.zeros(len(ratios))
        turns = np.array(swings_hz) / RATE_HZ
        for at in np.unique(filters).tolist():
            own = rows[filters == at]
            shares = bank.shares_left(self.signals.changes[FAST, own], at, turns)
            left[own] = ratios[own, at] * shares * (shares > APART_SHARE**2)
        return int(left.argmax()) if left.max() > SWING_OVER_AMBIENT**2 else None

    def teach(self, swings_hz: list[float], floor_is_due: bool, is_calm: bool) -> None:
        ratios = self.signals.by_channel(self._ratios)
        usable = self.signals.by_channel(self._coverage) > FULL_COVERAGE
        usable &= (ratios > 0) & (ratios < STIRRED_OVER_AMBIENT**2)
        # A terminal's level starts high, so a swing that a disturbance starts may not stir it.
        usable[:, 1:] &= is_calm
        # Nor may one that a sensor's leaps hide be learnt, for it would stay hidden.
        leaping = np.flatnonzero(self.signals.leaps_mhz > COARSEST_MHZ / 2)
        usable[:, 0] &= (self._ratios[:, leaping] < 1).all(1)
        for hz in swings_hz:
            usable &= (hz > 2 * FILTERS_HZ) | (2 * hz < FILTERS_HZ)
        self._level.learn_mean(ratios * self._usual, usable)
        self._forget_past_noise(None if floor_is_due else self.signals.first_voltage)
        if floor_is_due:
            self._learn_floors(np.ones_like(self._level.lacks_floor))

    def _forget_past_noise(self, rows: int | None) -> None:
        """A level that was learnt from noisy sensors would hide swings once they are mended."""
        signals, recent = self.signals, np.arange(SAMPLES) >= SAMPLES - bank.REACH // 2
        known = signals.known[FAST] & recent
        seen = signals.by_channel(known[:, recent].mean(1, keepdims=True))[:, 0] > LEAST_COVERAGE
        if not (seen[0] and known[self._typical(FAST)][:, recent].mean() > LEAST_COVERAGE):
            return  # too few samples for a spectrum
        floors = bank.floor_powers(
            signals.changes[FAST, :rows], known, self._typical(FAST), signals.sensors
        )
        floors = np.pad(floors, ((0, len(seen) - len(floors)), (0, 0)), constant_values=np.inf)
        self._level.forget_if_quieter(floors, seen)

    def _typical(self, view: int) -> Ints:
        """The sensors from which the level is learnt."""
        typical = self._seen[view, : self.signals.sensors] & (self._own[view, :, 0] == 0)
        return np.flatnonzero(typical) if typical.any() else np.arange(self.signals.sensors)

    def _learn_floors(self, wanted: Flags) -> None:
        signals = self.signals
        # A few seconds give a floor far below that of a real grid's slow ambient swings.
        is_old = signals.by_channel(signals.known[FAST, :, : 1 - bank.REACH // 2]).any(1)
        wanted = wanted & is_old & signals.by_channel(self._seen[..., None]).any(2)
        for view in FAST, SLOW:
            if wanted[view].any():
                changes, known = signals.changes[view], signals.known[view]
                sensors = self._typical(view)
                floors = bank.floor_powers(changes, known, sensors, signals.sensors)
                noise = bank.noise_powers(changes[sensors])
                self._level.learn_floor(view, floors, noise, wanted[view])


def _peaks(ratios: Floats | Singles) -> list[tuple[int, int]]:
    """The row and column of each peak of the columns' maxima, highest first."""
    best = np.zeros(ratios.shape[1] + 2)
    inner = best[1:-1] = ratios.max(0)
    tops = np.flatnonzero((inner > best[:-2]) & (inner >= best[2:]))
    tops = tops[np.argsort(-inner[tops])]
    return list(zip(ratios[:, tops].argmax(0).tolist(), tops.tolist(), strict=True))
