"""All that an area says about one window: questions 1 to 3, asked in turn."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from swingwatch.arrays import LEAD_S, RATE_HZ, WINDOW_S, Flags, Floats, Terminals, hann
from swingwatch.estimator.area.conditioning import (
    MIN_KNOWN,
    WINDOW,
    Conditioned,
    choose_current,
    is_current,
)
from swingwatch.estimator.area.detection.detector import HISTORY_S, Detector, SeenSwing
from swingwatch.estimator.area.detection.kinds import Classifier
from swingwatch.estimator.area.detection.signals import MAX_SENSORS
from swingwatch.estimator.area.energy_flow import energy_flows
from swingwatch.estimator.area.local import fit_conditioned
from swingwatch.estimator.area.mending import Mended, mend
from swingwatch.estimator.area.pace import filled_rate_hz, has_stalled
from swingwatch.estimator.model import DAMPING_PCT, SUSTAINED, LocalFit, Swings
from swingwatch.estimator.tuning.detection import (
    DEFAULT_AMBIENT_MHZ,
    FULL_COVERAGE,
    MEAN_S,
    SWING_OVER_AMBIENT,
)
from swingwatch.swing import POORLY_DAMPED_PCT

MEAN_TAPER = hann(MEAN_S) / hann(MEAN_S).sum()
SECOND_TAPS = np.full(RATE_HZ, 1 / RATE_HZ)
MOVED_MHZ = 2 * SWING_OVER_AMBIENT * DEFAULT_AMBIENT_MHZ  # a swing's, from peak to peak
CALM_FIT_S = 10  # all areas fit the same calm windows, so that their votes can certify a mode


@dataclass
class _Fitting:
    """Neither step is taken until it is needed."""

    mended: Mended
    fit: Callable[[Conditioned], LocalFit]

    @cached_property
    def conditioned(self) -> Conditioned | None:
        return choose_current(self.mended)

    @cached_property
    def fitted(self) -> LocalFit:
        return self.fit(self.conditioned) if self.conditioned else LocalFit("too_uncertain")


class _Prelude:
    """The swings that were not dying away at the last disturbance. A coordinator may miss them."""

    def __init__(self) -> None:
        self._end, self._ends = 0, range(0)
        self._lasting_hz: tuple[float, ...] = ()  # in the last window, if that was undisturbed
        self._tones_hz: tuple[float, ...] = ()

    def tones_hz(self, end: int, found: LocalFit, swings: Swings) -> tuple[float, ...]:
        if not 0 <= self._end - end < HISTORY_S:  # or else it is a revision
            is_disturbed = found.state == "disturbance_in_progress"
            if is_disturbed and self._lasting_hz:
                self._tones_hz, self._ends = self._lasting_hz, range(end, end + LEAD_S + WINDOW_S)
            lasting = swings["hz"][swings["kind"] >= SUSTAINED].tolist()
            self._end, self._lasting_hz = end, () if is_disturbed else tuple(lasting)
        return self._tones_hz if end in self._ends else ()


class Monitor:
    """It remembers the ambient level and slow swings, so give it each window in order."""

    def __init__(self, stored_levels: bytes = b"", areas: int = 1) -> None:
        """`areas` is the size of the roster."""
        self.detector = Detector(stored_levels)
        self._classifier = Classifier(areas)
        self._prelude, self._moved_end = _Prelude(), 0

    def observe(
        self,
        end: int,
        samples: Floats,
        terminals: Terminals | None,
        fit: Callable[[Conditioned], LocalFit] = fit_conditioned,
    ) -> LocalFit | None:
        """Samples and terminals are for the window with its lead. None: too few new samples.

        `fit` is called once at most, and seldom while the grid is calm.
        """
        if not samples.size:
            return None
        mended = mend(samples)
        window = _Fitting(mended, fit)
        seen_swings, stirred, unwatched = self.detector.look(
            end, mended, terminals, lambda: window.fitted.state == "disturbance_in_progress"
        )
        seen_swings = _without_images(seen_swings, mended)
        seconds_hz = _by_second(mended.deviations_hz) + mended.last_hz[:, None]
        known = _by_second(mended.known)
        if not seen_swings and not _can_tell_quiet(mended):
            return None
        found = LocalFit("quiet")
        moves = stirred or seen_swings or _has_moved(seconds_hz, known)
        # A fit can find a fainter mode than detection does. Around holes it invents them, too.
        is_due = end % CALM_FIT_S == 0 or end <= self._moved_end + CALM_FIT_S
        if moves or (is_due and _is_whole(window.conditioned) and len(window.fitted.modes)):
            found, self._moved_end = window.fitted, max(self._moved_end, end)
        swings = self._classifier.swings(end, seen_swings, found)
        flows = energy_flows(terminals, _driven_hz(swings, found)) if len(swings) else []
        return replace(
            found,
            swings=swings,
            stirred=stirred,
            means_hz=_means_hz(seconds_hz, known),
            flows=flows,
            tones_hz=self._prelude.tones_hz(end, found, swings),
            unwatched=unwatched,
        )


def _can_tell_quiet(mended: Mended) -> bool:
    """Having seen no swing counts only if some sensor has watched the window, up to its end."""
    watching = is_current(mended) & (mended.live_s(WINDOW_S) >= MIN_KNOWN / RATE_HZ)
    return bool(watching.any()) and not has_stalled(mended.deviations_hz[watching])


def _without_images(swings: list[SeenSwing], mended: Mended) -> list[SeenSwing]:
    """The filling of a source's rows mirrors each swing about every multiple of its rate.

    A swing is dropped only where a slower and larger one has such an image.
    """
    rates_hz = mended.slow_rates_hz[:MAX_SENSORS]

    def is_image(swing: SeenSwing) -> bool:
        originals_hz = [each.hz for each in swings if each.hz < swing.hz and each.mhz > swing.mhz]
        if not originals_hz or swing.row >= len(rates_hz):
            return False
        rate_hz = min(rates_hz[swing.row], filled_rate_hz(mended.bends_hz[swing.row]))
        if swing.hz <= rate_hz / 2:
            return False
        own_hz, *others_hz = (abs(math.remainder(hz, rate_hz)) for hz in (swing.hz, *originals_hz))
        return any(abs(own_hz - hz) < 1 / WINDOW_S for hz in others_hz)

    return [swing for swing in swings if not is_image(swing)]


def _driven_hz(swings: Swings, fit: LocalFit) -> list[float]:
    """Only a swing that something drives has a source.

    One with no trend may be driven, unless a disturbance has rung it and no mode is poorly damped.
    """
    is_rung = fit.after_onset or fit.state == "disturbance_in_progress"
    is_ringdown = is_rung and not (fit.modes[:, DAMPING_PCT] < POORLY_DAMPED_PCT).any()
    growths = swings["growth_per_s"]
    may_grow = growths >= 0 if is_ringdown else ~(growths < 0)
    return list(map(float, swings["hz"][may_grow | (swings["kind"] >= SUSTAINED)]))


def _is_whole(conditioned: Conditioned | None) -> bool:
    """Whether the window has no hole, other than at its end."""
    holes = conditioned.holes[-WINDOW:] if conditioned else None
    return holes is not None and not (holes[:-1] & ~holes[1:]).any()


def _has_moved(seconds_hz: Floats, known: Floats) -> bool:
    """By as much as a swing would, in the window's later half. A trip's fall is no swing."""
    total_hz = seconds_hz[:, -WINDOW_S // 2 :].sum(0).tolist()
    live = max(float(known[:, -WINDOW_S // 2].sum()), 1)  # the others' lines are level
    return bool(1000 * (max(total_hz) - min(total_hz)) / live > MOVED_MHZ)


def _means_hz(seconds_hz: Floats, known: Floats) -> tuple[float, float]:
    """Over the last two stretches of MEAN_S.

    NaN where gaps or frozen sensors would make the area seem to leave the others.
    """
    hz, shares = (own[:, -2 * MEAN_S :].reshape(-1, 2, MEAN_S) for own in (seconds_hz, known))
    sound = (shares @ MEAN_TAPER > FULL_COVERAGE) & (hz != hz[..., :1]).any(2)
    means_hz = np.sort(np.where(sound, hz @ MEAN_TAPER, np.nan), axis=0)
    earlier, later = means_hz[(sound.sum(0) - 1) // 2, [0, 1]].tolist()
    return earlier, later


def _by_second(values: Floats | Flags) -> Floats:
    """[sensor, second]: the mean of each."""
    if values.dtype == np.bool_ and values.all():
        return np.ones((len(values), values.shape[1] // RATE_HZ))
    return np.reshape(values.reshape(-1, RATE_HZ) @ SECOND_TAPS, (len(values), -1))
