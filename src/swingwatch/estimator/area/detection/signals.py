"""The signals that are watched, at two speeds.

The fast view is the window with its lead. The slow view has as many samples at a tenth of the
rate, so one set of filters, in cycles a sample, serves 0.02 to 5 Hz.
"""

from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import LEAD_S, RATE_HZ, WINDOW_S, Flags, Floats, Ints, Terminals, bridged
from swingwatch.estimator.area.conditioning import Conditioned
from swingwatch.estimator.model import SWING_BAND_HZ
from swingwatch.estimator.tuning.detection import NOISY_WEIGHT, OWN_SWING_HZ, OWN_SWING_SHARE

SAMPLES = (LEAD_S + WINDOW_S) * RATE_HZ
SLOWER = 10
MAX_TERMINALS = 64
MHZ, MW, MVAR = range(3)

# A triangle, twice over: what would fold into the slow band is 60 dB down.
_TRIANGLE = np.convolve(np.ones(SLOWER), np.ones(SLOWER)) / SLOWER**2
_SLOW_TAPS = np.pad(np.convolve(_TRIANGLE, _TRIANGLE), (2, 1)).reshape(-1, SLOWER) * SLOWER


@dataclass(frozen=True)
class Channels:
    """Each has its own ambient level: the area's frequency, then each terminal's MW and Mvar."""

    names: tuple[str, ...]
    quantities: Ints


@dataclass(frozen=True)
class View:
    rate_hz: float
    changes: Floats  # [row, sample], from each sample to the next; 0 where nothing is known
    sensors: int  # the first rows, which together are channel 0; each further row is a channel
    known: Floats  # [channel, sample]: 1 or 0

    def channel_of(self, row: int) -> int:
        return max(row - self.sensors + 1, 0)

    def by_channel(self, sizes: Floats) -> Floats:
        """The frequency channel is its loudest sensor, as a swing may show at one plant alone."""
        return np.concatenate([sizes[: self.sensors].max(0, keepdims=True), sizes[self.sensors :]])


def fast_view(conditioned: Conditioned, terminals: Terminals | None) -> tuple[Channels, View]:
    rows = [1000 * conditioned.deviations_hz[_watched(conditioned)]]
    known = [~conditioned.holes[None]]
    names, quantities = ["frequency"], [MHZ]
    if terminals is not None:
        metered = terminals.names[:MAX_TERMINALS]
        names += [f"{unit} {name}" for unit in ("MW", "Mvar") for name in metered]
        quantities += [MW] * len(metered) + [MVAR] * len(metered)
        power = np.concatenate([terminals.mw[:MAX_TERMINALS], terminals.mvar[:MAX_TERMINALS]])
        known.append(np.isfinite(power))
        rows.append(_filled(power, known[-1]))
    signals = np.ascontiguousarray(np.concatenate(rows))
    changes = np.empty_like(signals)
    # As one row, which is several times as fast.
    np.subtract(signals.ravel()[1:], signals.ravel()[:-1], out=changes.ravel()[1:])
    changes[:, 0] = 0
    view = View(RATE_HZ, changes, len(rows[0]), np.concatenate(known, dtype=np.float64))
    return Channels(tuple(names), np.array(quantities)), view


def _watched(conditioned: Conditioned) -> Flags:
    """All but the noisy sensors. One that swings alone is rough too, but at one frequency."""
    watched = conditioned.weights >= NOISY_WEIGHT
    if not watched.all():
        changes = np.diff(conditioned.deviations_hz)
        own = changes[~watched] - changes[watched].mean(0)
        below = (abs(np.fft.rfft(own, SAMPLES)) ** 2).cumsum(1)
        width, top = (round(hz * SAMPLES / RATE_HZ) for hz in (OWN_SWING_HZ, SWING_BAND_HZ[1]))
        within = below[:, width : top + width] - below[:, :top]
        watched[~watched] = within.max(1) > OWN_SWING_SHARE * below[:, -1]
    return watched


def _filled(signals: Floats, known: Flags) -> Floats:
    for row in np.flatnonzero(~known.all(1)):
        signals[row] = bridged(signals[row], known[row]) if known[row].any() else 0
    return signals


class SlowHistory:
    """The last 280 s of each channel. It is rebuilt after a restart."""

    def __init__(self, channels: int) -> None:
        self._changes, self._known = np.zeros((2, channels, SAMPLES), np.float32)
        self._end = 0

    def view(self, fast: View, end: int, is_new: bool) -> View:
        """Takes in the window that ends at `end`. An old one, for a revision, is only read."""
        ahead = (end - self._end) * RATE_HZ // SLOWER
        changes, known = _shifted(self._changes, ahead), _shifted(self._known, ahead)
        sensors = fast.changes[: fast.sensors].mean(0, keepdims=True)
        fresh = _decimated(np.concatenate([sensors, fast.changes[fast.sensors :]]))
        changes[:, -fresh.shape[1] :] = fresh
        known[:, -fresh.shape[1] :] = fast.known[:, ::SLOWER][:, -fresh.shape[1] :]
        if is_new:
            self._changes, self._known, self._end = changes, known, end
        return View(RATE_HZ / SLOWER, changes.astype(np.float64), 1, known.astype(np.float64))

    def keep(self, places: list[int | None]) -> None:
        """Follows a change of channels: each new one's old place, if it had one."""
        blank = np.zeros(SAMPLES, np.float32)
        self._changes, self._known = (
            np.array([blank if place is None else old[place] for place in places])
            for old in (self._changes, self._known)
        )


def _decimated(changes: Floats) -> Floats:
    parts = changes.reshape(len(changes), -1, SLOWER) @ _SLOW_TAPS.T
    count = parts.shape[1] - len(_SLOW_TAPS) + 1
    return np.asarray(sum(parts[:, at : at + count, at] for at in range(len(_SLOW_TAPS))))


def _shifted(history: np.ndarray, ahead: int) -> np.ndarray:
    shifted, kept = np.zeros_like(history), SAMPLES - abs(ahead)
    if kept > 0 and ahead >= 0:
        shifted[:, :kept] = history[:, ahead:]
    elif kept > 0:
        shifted[:, -kept:] = history[:, :kept]
    return shifted
