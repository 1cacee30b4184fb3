"""The signals that are watched: each sensor's frequency, each terminal's MW and Mvar, each voltage.

They are seen at two speeds. The fast view is the window with its lead. The slow view has as many
samples at a tenth of the rate, so one set of filters, in cycles a sample, serves 0.02 to 5 Hz.
"""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import maximum_filter1d, median_filter

from swingwatch.arrays import (
    LATE_S,
    LEAD_S,
    RATE_HZ,
    STEP_S,
    WINDOW_S,
    Flags,
    Floats,
    Terminals,
    bridged,
    hann,
)
from swingwatch.estimator.area.algebra import lower_median
from swingwatch.estimator.area.detection.voltage import Voltages, drop_switching
from swingwatch.estimator.area.mending import Mended
from swingwatch.estimator.tuning.detection import (
    COARSEST_MHZ,
    COARSEST_VOLTAGE_PCT,
    FINE_STEP_MHZ,
    FLICKER_SHARE,
    LAG_COST,
    LEAST_AMBIENT_MW,
    LEAST_AMPLITUDE_S,
    LEAST_COVERAGE,
    NOISE_MARGIN,
)
from swingwatch.estimator.tuning.fit import SPIKE
from swingwatch.pace import coarse_steps

SAMPLES = (LEAD_S + WINDOW_S) * RATE_HZ
SLOWER = 10
FAST, SLOW = range(2)
RATES_HZ = RATE_HZ, RATE_HZ / SLOWER  # of each view
MAX_SENSORS, MAX_TERMINALS = 1000, 2000  # in one area; any more count as unwatched
VOLTAGE = "kV "  # the name of such a channel starts with this
STRETCH = round(LEAST_AMPLITUDE_S * RATE_HZ)
LATEST = LATE_S * RATE_HZ + STRETCH  # a row with nothing in so many samples has stopped
STEP = STEP_S * RATE_HZ
STILL_MHZ = 1e-6  # the rounding of a resampled constant
MEAN_BEND = np.sqrt(12 / np.pi)  # of white noise, over its deviation
BEND_POWER = 6  # and the mean square of its bends, over its variance
_BEND_GAINS = (2 * np.sin(np.pi * np.fft.rfftfreq(SAMPLES)[1:])) ** 2
BURST_REACH = 45  # samples: a burst is an outlier among so many

# A triangle, twice over: what would fold into the slow band is 60 dB down.
_TRIANGLE = np.convolve(np.ones(SLOWER), np.ones(SLOWER)) / SLOWER**2
_SLOW_TAPS = np.pad(np.convolve(_TRIANGLE, _TRIANGLE), (2, 1)) * SLOWER
_SLOW_BLOCKS = _SLOW_TAPS.reshape(-1, SLOWER).astype(np.float32)
FRESH = SAMPLES // SLOWER - len(_SLOW_BLOCKS) + 1  # slow samples that a window gives

Singles = NDArray[np.float32]


@dataclass(frozen=True)
class Signals:
    """The first rows are the sensors, which are channel 0 together. Each further row is a channel.

    A channel has one ambient level.
    """

    changes: Singles  # [view, row, sample], from each sample to the next, in mHz, MW, Mvar or %
    known: Flags  # the same; the changes across a gap are those of a straight line
    sensors: int
    first_voltage: int  # its row
    # [sensor, stretch]: the variance of its noise beyond most sensors', in mHz², over the newest
    # stretch of 2 s, then over the newest two, and so on.
    excess_noise: Floats
    leaps_mhz: Floats  # [sensor]: what its own steps can feign, if it is frozen at times or coarse
    steps_mhz: Floats  # [sensor]: of a coarse one, which flickers between two values
    unwatched: int

    def earlier(self, by_s: int) -> "Signals":
        """As they were so many seconds before, without the slow view."""
        changes, known = np.zeros_like(self.changes), np.zeros_like(self.known)
        for now, then in (self.changes, changes), (self.known, known):
            _copy_shifted(now[FAST], then[FAST], -by_s * RATE_HZ)
        return replace(self, changes=changes, known=known)

    def coarse_step(self, row: int) -> float:
        """Of a frequency or a voltage that mostly rests, as far as rounding explains it."""
        if row < self.sensors:
            return float(self.steps_mhz[row])
        step = float(coarse_steps(self.changes[FAST, row : row + 1], self.known[FAST, row])[0])
        return min(step, COARSEST_VOLTAGE_PCT) if row >= self.first_voltage else 0

    def channel_of(self, row: int) -> int:
        return max(row - self.sensors + 1, 0)

    def by_channel(self, sizes: NDArray[Any]) -> Floats:
        """For [..., row, any]. Frequency goes by its loudest sensor, as one plant may swing."""
        loudest = sizes[..., : self.sensors, :].max(-2, keepdims=True)
        return np.concatenate([loudest, sizes[..., self.sensors :, :]], axis=-2)


def channel_names(terminals: Terminals | None, voltages: Voltages | None) -> tuple[str, ...]:
    metered = terminals.names[:MAX_TERMINALS] if terminals else ()
    power = (f"{unit} {name}" for unit in ("MW", "Mvar") for name in metered)
    return "frequency", *power, *(VOLTAGE + name for name in (voltages.names if voltages else ()))


class SlowHistory:
    """The last 280 s of each row. It is rebuilt after a restart."""

    def __init__(self, channels: int) -> None:
        self._changes = np.zeros((channels, SAMPLES), np.float32)
        self._known = np.zeros((channels, SAMPLES), np.bool_)
        self._sensors, self._end = 1, 0

    def signals(
        self,
        end: int,
        mended: Mended,
        terminals: Terminals | None,
        voltages: Voltages | None,
        is_new: bool,
    ) -> Signals:
        """Takes in the window that ends at `end`. An old one is only read."""
        sensors = min(len(mended.known), MAX_SENSORS)
        beyond = len(mended.known) - sensors
        beyond += max(len(terminals.names) - MAX_TERMINALS, 0) if terminals else 0
        self._match_sensors(sensors)
        changes = np.zeros((2, *self._changes.shape), np.float32)
        known = np.zeros(changes.shape, np.bool_)
        first_voltage = changes.shape[1] - len(voltages.names if voltages else ())
        if voltages:
            changes[FAST, first_voltage:], known[FAST, first_voltage:] = voltages[1:]
        _fill_fast_view(changes[FAST], known[FAST], mended, sensors, terminals)
        stretches_mhz = _noise_mhz(mended.bends_hz[:sensors])
        noise_mhz = stretches_mhz.max(1)
        watched = (noise_mhz > STILL_MHZ) & np.isinf(mended.slow_rates_hz[:sensors])
        leaps_mhz = _leaps_mhz(changes[FAST, :sensors], mended.known[:sensors], stretches_mhz)
        steps_mhz = np.minimum(1000 * mended.steps_hz[:sensors], COARSEST_MHZ)
        steps_mhz *= steps_mhz > FINE_STEP_MHZ
        leaps_mhz = np.maximum(leaps_mhz, FLICKER_SHARE * steps_mhz)
        most_mhz = NOISE_MARGIN * lower_median(noise_mhz[watched]) if watched.any() else 0.0
        if len(rough := np.flatnonzero(noise_mhz > most_mhz)):
            changes[FAST, rough] = _without_bursts(changes[FAST, rough])
        ahead = (end - self._end) * RATE_HZ // SLOWER
        _copy_shifted(self._changes, changes[SLOW], ahead)
        _copy_shifted(self._known, known[SLOW], ahead)
        changes[SLOW, :, -FRESH:] = _decimated(changes[FAST])
        known[SLOW, :, -FRESH:] = known[FAST, :, -FRESH * SLOWER :: SLOWER]
        if is_new:
            self._changes, self._known, self._end = changes[SLOW].copy(), known[SLOW].copy(), end
        if not known[FAST, :, -STRETCH:].all():
            changes, known = _brought_forward(changes, known)
            watched &= known[FAST, :sensors, -STRETCH:].mean(1) > LEAST_COVERAGE
        usual_mhz = lower_median(noise_mhz[watched]) if watched.any() else 0.0
        excess = np.maximum(noise_mhz**2 - usual_mhz**2, 0)[:, None].repeat(SAMPLES // STEP, 1)
        if len(rough):
            lately = _recent_noise(changes[FAST, rough], known[FAST, rough]) * NOISE_MARGIN**2
            excess[rough] = np.fmin(excess[rough], np.maximum(lately - usual_mhz**2, 0))
        unwatched = beyond + sensors - int(watched.sum())
        return Signals(
            changes, known, sensors, first_voltage, excess, leaps_mhz, steps_mhz, unwatched
        )

    def keep(self, places: list[int | None]) -> None:
        """Follows a change of channels: each new one's old place, if it had one."""
        blank = len(self._changes)
        rows = [blank if place is None else self._sensors - 1 + place for place in places[1:]]
        rows = [*range(self._sensors), *rows]
        self._changes = np.pad(self._changes, ((0, 1), (0, 0)))[rows]
        self._known = np.pad(self._known, ((0, 1), (0, 0)))[rows]

    def _match_sensors(self, count: int) -> None:
        """When sensors come or go, all start from the best known past, which they mostly share."""
        if count != self._sensors:
            best = int(self._known[: self._sensors].sum(1).argmax())
            rows = [*[best] * count, *range(self._sensors, len(self._known))]
            self._changes, self._known = self._changes[rows], self._known[rows]
            self._sensors = count


def _fill_fast_view(
    changes: Singles, known: Flags, mended: Mended, sensors: int, terminals: Terminals | None
) -> None:
    hz = mended.deviations_hz[:sensors]
    np.subtract(hz[:, 1:], hz[:, :-1], out=changes[:sensors, 1:], casting="same_kind")
    changes[:sensors] *= 1000
    known[:sensors] = mended.known[:sensors]
    if terminals is not None:
        power = np.concatenate([terminals.mw[:MAX_TERMINALS], terminals.mvar[:MAX_TERMINALS]])
        rows = slice(sensors, sensors + len(power))
        known[rows] = metered = np.isfinite(power)
        if not metered.all():
            power = bridged(power, metered)
        changes[rows, 1:] = power[:, 1:] - power[:, :-1]
        drop_switching(changes[rows][len(power) // 2 :], LEAST_AMBIENT_MW)
    if not known.all():  # a line across a sample or two is as good as a measurement
        known[:, 1:-2] |= known[:, :-3] & known[:, 3:]
        known[:, 1:-1] |= known[:, :-2] & known[:, 2:]
        known[:sensors] |= mended.measured[:sensors]


def _brought_forward(changes: Singles, known: Flags) -> tuple[Singles, Flags]:
    """Moves each row that is late, or has just had a gap, to end with its newest full stretch.

    The filters read only the last few cycles, and would otherwise never see a late stream.
    """
    rows = np.flatnonzero(~known[FAST, :, -STRETCH:].all(1) & known[FAST, :, -LATEST:].any(1))
    newer = np.zeros((len(rows), SAMPLES + 1), np.int16)  # known samples, back to each lag
    np.cumsum(known[FAST, rows, ::-1], axis=1, out=newer[:, 1:])
    skipped = newer[:, :-STRETCH]
    lags = (newer[:, STRETCH:] - skipped - LAG_COST * skipped).argmax(1)
    moved = changes.copy(), known.copy()
    for view, own_lags in (FAST, lags), (SLOW, lags // SLOWER):
        for lag in np.unique(own_lags[own_lags > 0]).tolist():
            late = rows[own_lags == lag]
            for values in moved:
                values[view, late, lag:], values[view, late, :lag] = values[view, late, :-lag], 0
    return moved


def _noise_mhz(bends_hz: Floats) -> Floats:
    """[sensor, stretch of 2 s]. Swings bend a signal too little to pass for noise here."""
    sums = np.add.reduceat(bends_hz, np.arange(0, SAMPLES, STEP), axis=1)
    return np.asarray(sums * (1000 / STEP / MEAN_BEND))


def _without_bursts(changes: Singles) -> Floats:
    """[sensor, sample], with a straight line across each burst that is over in half a second."""
    bends = abs(np.diff(changes, prepend=changes[:, :1]))
    is_wild = bends > SPIKE * median_filter(bends, (1, BURST_REACH), mode="mirror") + STILL_MHZ
    is_wild &= bends > SPIKE * np.median(bends, axis=1, keepdims=True)
    lines = bridged(changes.cumsum(1, np.float64), ~maximum_filter1d(is_wild, 5))
    return np.diff(lines, prepend=lines[:, :1])


def _recent_noise(changes: Singles, known: Flags) -> Floats:
    """[sensor, stretch]: the variance of its white noise, over ever more of the newest stretches.

    NaN where too few samples are known.
    """
    bends, shape = np.diff(changes, prepend=changes[:, :1]), (len(changes), -1, STEP)
    energies = (bends**2 / BEND_POWER).reshape(shape).sum(2)[:, ::-1].cumsum(1)
    counts = known.reshape(shape).sum(2)[:, ::-1].cumsum(1)
    # A fast tone bends a signal too. The spectrum's median is blind to it.
    powers = abs(np.fft.rfft(bends * hann(SAMPLES))[:, 1:]) ** 2
    white = np.median(powers / _BEND_GAINS**2, axis=1) * (BEND_POWER / np.log(2))
    shares = np.minimum(NOISE_MARGIN * white / (powers.mean(1) + 1e-30), 1)
    return np.asarray(shares[:, None] * energies / np.where(counts > STEP / 2, counts, np.nan))


def _leaps_mhz(changes: Singles, known: Flags, noise_mhz: Floats) -> Floats:
    """A sensor that stands still while others move is frozen or coarse, and so moves by leaps."""
    still = noise_mhz < STILL_MHZ
    if not still.any():
        return np.zeros(len(still))
    measured = known.reshape(len(known), -1, STEP).all(2)
    stalls = (still & measured & (measured & ~still).any(0)).any(1)
    leaps_mhz, sizes = np.zeros(len(still)), np.abs(changes)
    if stalls.any():
        # Sensors that are all as coarse rest by turns, and one step is then no leap.
        moves = sizes[sizes > STILL_MHZ]
        step_mhz = min(np.quantile(moves, 0.1), COARSEST_MHZ)
        leaps_mhz[stalls] = sizes[stalls].max(1)
        leaps_mhz[leaps_mhz < 1.5 * step_mhz] = 0
    return leaps_mhz


def _decimated(changes: Singles) -> Singles:
    parts = (_SLOW_BLOCKS @ changes.reshape(-1, SLOWER).T).reshape(
        -1, len(changes), SAMPLES // SLOWER
    )
    return np.asarray(sum(part[:, at : at + FRESH] for at, part in enumerate(parts)))


def _copy_shifted(history: np.ndarray, into: np.ndarray, ahead: int) -> None:
    kept = SAMPLES - abs(ahead)
    if kept > 0 and ahead >= 0:
        into[:, :kept] = history[:, ahead:]
    elif kept > 0:
        into[:, -kept:] = history[:, :kept]
