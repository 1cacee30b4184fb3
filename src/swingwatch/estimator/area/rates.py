"""How many values a second each signal of a window really has, and what that does to a size.

A signal's rate comes with it from its reader: that of its rows, or a lower one that the map
states. Its values can only lower it. journal/own-rates.md has the trials.
"""

import math
from collections.abc import Sequence
from functools import cached_property
from statistics import median_low
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import RATE_HZ, WINDOW_S, Flags, Floats, Readings, Terminals, bridged
from swingwatch.estimator.area.detection.envelope import amplitudes, amplitudes_beside
from swingwatch.estimator.area.detection.signals import MAX_SENSORS, MAX_TERMINALS
from swingwatch.estimator.area.detection.voltage import Voltages
from swingwatch.estimator.area.mending import Mended
from swingwatch.estimator.model import AMPLITUDE_MHZ, DAMPING_PCT, HZ, LocalFit
from swingwatch.estimator.tuning.detection import LEAST_AMPLITUDE_S
from swingwatch.signals.pace import LEAST_RATE, SAME, filled_share, is_held, note_beats, own_rates
from swingwatch.signals.resampling import kept_share

NEAR_IMAGE_HZ = 1.0  # a swing that is nearer to its image is measured together with it
BLENDED_HZ = 0.08  # nearer still, the two cannot be parted, and its size is a lower bound
SAME_BEAT, SAME_BEAT_HZ = 0.05, 0.06  # of a rate; and at most, as both are measured that well
# With fewer values a second, a swing under 7 Hz has its image among the grid's modes.
IMAGES_IN_BAND_RATE = 9.0
LASTING_PCT = 1.0  # a mode that is less damped may be a tone


class _Rows(NamedTuple):
    """In the order of detection's rows: the sensors, MW, Mvar and the voltages."""

    values: Floats  # [row, sample], in the unit of its sizes, with a line across each gap
    source: Floats  # the rate of its source's rows, from which it was resampled
    own: Floats  # the rate of its values
    is_guessed: Flags  # only the beat of its values shows that rate
    is_held: Flags  # as its source's rows show, before resampling blurs them

    def first(self, count: int) -> "_Rows":
        return _Rows(*(own[:count] for own in self))  # type: ignore[arg-type]


class Rates:
    """Only the frequencies' rates are needed in a calm window, so the rest wait for a swing."""

    def __init__(
        self,
        readings: Sequence[Readings],
        mended: Mended,
        terminals: Terminals | None,
        voltages: Voltages | None,
    ) -> None:
        self._readings, self._mended = readings, mended
        self._terminals, self._voltages = terminals, voltages
        found = mended.rates_hz.tolist()
        for own in (own for own in readings if own.rate == RATE_HZ and own.hz is not None):
            places = own.places[0] if own.places else range(len(own.stations))
            note_beats(own, "hz", ((row, found[at]) for row, at in enumerate(places)))
        # A stream's signals are filled together, so its frequencies speak for them all.
        self._are_full = min(found) >= RATE_HZ and not any(
            own.rate < RATE_HZ or own.stated_rates or own.is_mixed for own in readings
        )
        # The median sensor's rate; and the same as its reader gives it, where that may be a limit.
        self.usual_hz, self.told_hz = float(RATE_HZ), math.inf
        if not self._are_full:
            told = self._reader_rates("hz", len(found))[1].tolist()
            self.usual_hz = median_low(map(min, told, found))
            self.told_hz = median_low(told) if readings else math.inf

    def of(self, row: int) -> float:
        return RATE_HZ if self._are_full else float(self._rows.own[row])

    def true_sizes(self, sizes: Floats, hz: float) -> Floats:
        """[row]: a swing's size before filling and resampling shrank it. NaN in a row that is too
        slow for it."""
        if self._are_full:
            return sizes
        sizes = sizes.copy()
        for row in np.flatnonzero((self._rows.own < RATE_HZ) & (sizes > 0)).tolist():
            sizes[row] = self._true_size(row, float(sizes[row]), hz)
        return sizes

    def _true_size(self, row: int, size: float, hz: float) -> float:
        values, source, rate, is_guessed, are_held = (each[row] for each in self._rows)
        changes = np.diff(values, prepend=values[0])[None].astype(np.float32)
        apart_hz = rate - 2 * hz
        # A square wave or a train of pulses looks like a source that is held at its own pace.
        off_beat_hz = abs(math.remainder(hz, rate / 2))
        is_own_beat = is_guessed and off_beat_hz < min(SAME_BEAT * rate, SAME_BEAT_HZ)
        if is_own_beat or abs(apart_hz) < BLENDED_HZ:
            return size
        if apart_hz < 0:  # the row holds only an image, which is smaller than what it mirrors
            turns = abs(math.remainder(hz, rate)) / RATE_HZ
            is_image = not is_guessed or amplitudes(changes, turns, WINDOW_S * RATE_HZ)[0] > size
            return math.nan if is_image else size
        share = kept_share(hz, round(source)) if source < RATE_HZ else 1.0
        if rate < 0.9 * RATE_HZ:
            share *= filled_share(are_held, hz, rate, source)
        if apart_hz > min(NEAR_IMAGE_HZ, hz):
            return size / share
        length = round(max(LEAST_AMPLITUDE_S, 1.5 / apart_hz) * RATE_HZ)
        alone = amplitudes_beside(changes, hz / RATE_HZ, (rate - hz) / RATE_HZ, length)
        return max(size, float(alone[0]) / share)

    @cached_property
    def _rows(self) -> _Rows:
        mended, terminals = self._mended, self._terminals
        source, told = self._reader_rates("hz", len(mended.known))
        source = np.where(_is_sparse(mended.known), RATE_HZ, source)
        beats, held = self._beats("hz", len(told))
        for row in np.flatnonzero(np.isinf(beats) & (mended.rates_hz < RATE_HZ)).tolist():
            beats[row] = mended.rates_hz[row]  # as of a frequency that is read from its angle
            held[row] = is_held(mended.deviations_hz[row], beats[row], RATE_HZ)
        rates, mhz = np.minimum(told, beats), 1000 * mended.deviations_hz
        parts = [_Rows(mhz, source, rates, rates < told, held > 0).first(MAX_SENSORS)]
        for quantity in ("mw", "mvar") if terminals else ():
            values = getattr(terminals, quantity)
            beats, held = self._beats(quantity, len(values))
            rows = _lowered(values, beats, held, *self._reader_rates(quantity, len(values)))
            parts.append(rows.first(MAX_TERMINALS))
        if self._voltages:
            kv = self._voltages.kv
            told_kv = [
                (*found, own.rate, own.rate_of("voltage_kv", name))
                for own in self._readings
                if own.voltage_kv is not None
                for name, found in zip(own.stations, _paces(own, "voltage_kv").T, strict=True)
            ]
            rows = _lowered(kv, *np.array(told_kv[: len(kv)], np.float64).T)
            levels_kv = abs(rows.values).mean(1, keepdims=True) + SAME
            parts.append(rows._replace(values=100 * rows.values / levels_kv))
        return _Rows(*map(np.concatenate, zip(*parts, strict=True)))

    def _beats(self, quantity: str, count: int) -> Floats:
        """As `_paces`, for the area's rows."""
        found = np.array([[np.inf], [0]]).repeat(count, axis=1)
        for own in self._readings:
            if (values := getattr(own, quantity)) is not None:
                places = np.array(
                    own.places[quantity != "hz"] if own.places else range(len(values)), int
                )
                is_slower = (paces := _paces(own, quantity))[0] < found[0, places]
                found[:, places[is_slower]] = paces[:, is_slower]
        return found

    def _reader_rates(self, quantity: str, count: int) -> tuple[Floats, Floats]:
        """[row]: the rate of its source, and its own as the reader gives it."""
        source, told = np.zeros((2, count))
        for own in self._readings:
            names = own.stations if quantity == "hz" else own.terminals
            if (values := getattr(own, quantity)) is None:
                continue
            places = np.array(
                own.places[quantity != "hz"] if own.places else range(len(names)), int
            )
            rates = np.full(len(names), float(own.rate))
            if own.stated_rates:
                rates[:] = [own.rate_of(quantity, name) for name in names]
            # A line whose MW and Mvar have different rates is in two parts, with NaN in each.
            has = places < count
            if len(self._readings) > 1:
                has &= np.isfinite(values).any(1)
            source[places[has]] = np.maximum(source[places[has]], own.rate)
            told[places[has]] = np.maximum(told[places[has]], rates[has])
        return np.where(source > 0, source, RATE_HZ), np.where(told > 0, told, RATE_HZ)


def without_image_votes(fit: LocalFit, proven_hz: float, usual_hz: float) -> LocalFit:
    """A slow source shows a fast tone as a slow one that lasts, and nothing tells the two apart.
    Its notice names both frequencies, which a vote cannot.

    Rounding can also hide the beat of a slow source whose rows lie on straight lines. Each mode
    then has an image above half of that rate, smaller by the square of their frequencies' ratio.
    Both fade equally fast.
    """
    if usual_hz < IMAGES_IN_BAND_RATE and len(fit.modes):
        fit = fit.but(modes=fit.modes[fit.modes[:, DAMPING_PCT] >= LASTING_PCT])
    if proven_hz >= LEAST_RATE or len(fit.modes) < 2:
        return fit
    hz = fit.modes[:, HZ]
    sizes = fit.modes[:, AMPLITUDE_MHZ] * hz**2
    decays = fit.modes[:, DAMPING_PCT] * hz
    may_mirror = (hz[:, None] > hz) & (hz[:, None] + hz > 0.9 * proven_hz)
    is_small = sizes[:, None] < 2 * sizes
    fades_alike = abs(decays[:, None] - decays) < 0.6 * abs(decays) + 0.3
    return fit.but(modes=fit.modes[~(may_mirror & is_small & fades_alike).any(1)])


def _is_sparse(known: Flags) -> Flags:
    """[row]: whether most of its values stand alone, so that it was not resampled."""
    counts = known.sum(1)
    return np.asarray((counts > 1) & (4 * (known[:, 1:] & known[:, :-1]).sum(1) < counts))


def _paces(readings: Readings, quantity: str) -> Floats:
    """[rate or whether it is held, row]. The rate is infinite where it is its source's own."""
    values = getattr(readings, quantity)
    found = np.array([[np.inf], [0]]).repeat(len(values), axis=1)
    for row, rate in enumerate(own_rates(readings, quantity, range(len(values)))):
        if rate < readings.rate:
            whole = bridged(values[row, None], np.isfinite(values[row, None]))[0]
            found[:, row] = rate, is_held(whole, rate, readings.rate)
    return found


def _lowered(values: Floats, beats: Floats, held: Floats, source: Floats, told: Floats) -> _Rows:
    """By the rows that have a value, and then by the beat of those that were filled."""
    known, sure = np.isfinite(values), told.copy()
    for row in np.flatnonzero(is_sparse := _is_sparse(known)).tolist():
        sure[row] = min(sure[row], RATE_HZ / np.median(np.diff(np.flatnonzero(known[row]))))
    is_guessed = beats < 0.9 * sure
    source = np.where(is_sparse, RATE_HZ, source)
    rates = np.where(is_guessed, beats, sure)
    return _Rows(bridged(values, known), source, rates, is_guessed, held > 0)
