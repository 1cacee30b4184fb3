"""Calls each swing growing, sustained, poorly damped or just oscillating, by its odds.

A network gives those from the swing's history. docs/models.md says what it was fitted to. All odds
here are natural logarithms.
"""

import math
from typing import NamedTuple

import numpy as np

from swingwatch.estimator.area.detection.envelope import SIZES, SeenSwing
from swingwatch.estimator.area.detection.lasting import LargeOnAverage, Reading
from swingwatch.estimator.area.detection.room import share_of_large
from swingwatch.estimator.area.rates import NEAR_IMAGE_HZ
from swingwatch.estimator.learned import network
from swingwatch.estimator.model import (
    DAMPING_PCT,
    ERROR_PCT,
    GROWING,
    HZ,
    OSCILLATING,
    POORLY_DAMPED,
    SUSTAINED,
    SWING,
    SWING_KINDS,
    LocalFit,
    Swings,
    model_holds,
)
from swingwatch.estimator.tuning import warnings as tuning
from swingwatch.signals.swing import (
    POORLY_DAMPED_PCT,
    SLOWEST_HZ,
    SURE_LOG_ODDS,
    WELL_DAMPED_PCT,
    same_swing,
)

# The network scores each kind, and a healthy mode that is WEAK, with 4 to 5% of damping. Then it
# gives each danger's log share.
WEAK = len(SWING_KINDS)
CLASSES = WEAK + 1
JUST_LARGE = 1.01  # so that no rounding takes a size under the limit


class Odds(NamedTuple):
    danger: float  # that it is anything but a healthy mode
    not_well_damped: float  # that it is a danger, if modes under 5% are left out of account
    may_decay: bool  # it may well be a poorly damped mode
    kind: int  # if it is a danger
    share: float  # of its measured size, which is that danger's own. The rest is a swing beside it
    is_known: bool  # its history is like those that the network was fitted to


class _Followed(NamedTuple):
    hz: float
    warned_at: float  # the end of the last window in which it was a warning
    large_from: float  # and of the first since which it has been large
    seen_from: float  # or has been seen at all


def odds_of(swings: list[SeenSwing]) -> list[Odds]:
    if not swings:
        return []
    net, rows = network("swings"), np.array([swing.history for swing in swings])
    return list(map(_odds, net(rows).tolist(), net.knows(rows).tolist()))


def _odds(outputs: list[float], is_known: bool) -> Odds:
    best = max(outputs[:CLASSES])
    chances = [math.exp(score - best) + 1e-9 for score in outputs[:CLASSES]]
    well_damped, poor, sustained, growing, weak = chances
    danger, healthy = poor + sustained + growing, well_damped + weak
    if _log_odds(growing, healthy + poor + sustained) >= tuning.GROWTH_ODDS:
        kind = GROWING
    elif _log_odds(poor, sustained + growing) >= tuning.DECAY_ODDS:
        kind = POORLY_DAMPED
    else:
        kind = SUSTAINED
    log_share = outputs[CLASSES + kind - POORLY_DAMPED]
    share = math.exp(log_share) if abs(log_share) >= tuning.SHARE_DOUBT else 1
    odds = _log_odds(danger, healthy), _log_odds(danger, well_damped)
    may_decay = _log_odds(poor, healthy + sustained + growing) >= tuning.HEALTHY_ODDS
    return Odds(*odds, may_decay, kind, round(min(share, tuning.MOST_SHARE), 2), is_known)


def _log_odds(chance: float, other: float) -> float:
    """Rounding keeps the last bits of one processor's exponentials out of the reports."""
    return round(math.log(chance / other), 2)


class Classifier:
    """A warning begins once a swing is surely not well damped, and lasts while the odds of danger
    are fair. No samples could make sure that a mode has 2.9% and not 4%.

    Two rules hold whatever the odds. A swing that has long been large is sustained, and none is
    called so while a disturbance can still explain it.

    Among many `areas`, some would be sure by chance, so each needs higher odds to begin.
    """

    def __init__(self, areas: int) -> None:
        crowd = max(math.log(areas / tuning.FEW_AREAS), 0)
        self._sure = SURE_LOG_ODDS + tuning.CROWD_WEIGHT * crowd
        self._followed: list[_Followed] = []
        self._sizes = LargeOnAverage()
        self._end, self._disturbed_at = 0, -math.inf

    def swings(self, end: int, seen_swings: list[SeenSwing], fit: LocalFit) -> Swings:
        """The gravest first, and of those the clearest."""
        slow = [each for each in seen_swings if each.history is not None]
        rows = [_row(each, each.kind) for each in seen_swings if each.history is None]
        self._remember(end, slow, fit)
        followed, strayed = [], []
        for swing, odds in zip(slow, odds_of(slow), strict=True):
            past = self._past(end, swing)
            warned_at, large_for_s = past.warned_at, end - past.large_from
            is_standing = end - warned_at <= tuning.WARNING_MEMORY_S
            is_sure = odds.not_well_damped >= self._sure
            if is_sure and odds.kind == SUSTAINED and self._may_be_rung(end, past):
                is_sure = _is_level(swing.hz, fit)
            if odds.danger >= tuning.STANDING_ODDS and (is_standing or is_sure):
                warned_at = end
            elif odds.danger < tuning.HEALTHY_ODDS:
                warned_at = -math.inf
            is_warning = end - warned_at < 1 / swing.hz  # less than a cycle cannot show an end
            pct = _poor_pct(swing.hz, fit) if odds.may_decay and warned_at < end else None
            usual = self._sizes.usual(swing, slow)
            stays_large = large_for_s >= max(tuning.LARGE_FOR_S, tuning.LARGE_FOR_CYCLES / swing.hz)
            if stays_large or (usual and same_swing(usual.hz, swing.hz)):
                rows += _warning_rows(swing, _by_size_alone(swing, odds, is_warning))
            elif pct:
                rows.append(_row(swing, POORLY_DAMPED, pct=pct))
                warned_at = end
            elif is_warning:
                rows += _warning_rows(swing, odds)
            else:
                rows.append(_row(swing, OSCILLATING))
                strayed += [(swing, usual)] if usual else []
            followed.append(past._replace(warned_at=warned_at))
        for swing, usual in strayed:
            rows += _stray_rows(swing, usual, np.array(rows, SWING))
        if not 0 < self._end - end < tuning.REVISED_WITHIN_S:
            self._end, self._followed = end, followed
        swings = np.array(rows, SWING)
        if len(rows) < 2:
            return swings
        return swings[np.lexsort((swings["over_ambient"], swings["kind"]))[::-1]]

    def _past(self, end: int, swing: SeenSwing) -> _Followed:
        own = [each for each in self._followed if same_swing(each.hz, swing.hz)]
        warned_at = max((f.warned_at for f in own if f.warned_at <= end), default=-math.inf)
        is_large = share_of_large(swing) >= 1
        large_from = min([end, *(each.large_from for each in own)]) if is_large else math.inf
        seen_from = min([end, *(each.seen_from for each in own)])
        return _Followed(swing.hz, warned_at, large_from, seen_from)

    def _remember(self, end: int, swings: list[SeenSwing], fit: LocalFit) -> None:
        """Each window counts once, however often it is revised."""
        if abs(end - self._end) >= tuning.REVISED_WITHIN_S:
            self._sizes, self._disturbed_at = LargeOnAverage(), -math.inf
        elif end <= self._end:
            return
        self._sizes.add(swings)
        if fit.state == "disturbance_in_progress":
            self._disturbed_at = end

    def _may_be_rung(self, end: int, swing: _Followed) -> bool:
        """The swing's own age bounds the wait, however many disturbances follow."""
        is_young = end - swing.seen_from < min(tuning.YOUNG_CYCLES / swing.hz, tuning.YOUNG_S)
        is_rung = 0 <= (end - self._disturbed_at) * swing.hz < tuning.RUNG_CYCLES
        return is_young and is_rung and SLOWEST_HZ <= swing.hz < tuning.RUNG_BELOW_HZ


def _fitted(hz: float, fit: LocalFit) -> list[tuple[float, float]]:
    """The damping and its error, of each mode there that the area's own fit explains.

    The fit has all the sensors, and models the other modes. So it can tell a faint ringdown's
    damping, where one signal's envelope cannot.
    """
    if fit.state == "disturbance_in_progress":  # so few seconds blend the modes
        return []
    near = (mode for mode in fit.modes.tolist() if same_swing(hz, mode[HZ]))
    return [(mode[DAMPING_PCT], mode[ERROR_PCT]) for mode in near if model_holds(np.array(mode))]


def _poor_pct(hz: float, fit: LocalFit) -> float | None:
    """The fit's damping there, if that is under 3%, and surely between 0 and 5%."""
    for pct, error_pct in _fitted(hz, fit):
        is_poor = max(tuning.DECAY_ERRORS * error_pct, tuning.DECAY_PCT) < pct < POORLY_DAMPED_PCT
        if is_poor and pct + tuning.FIT_ERRORS * error_pct < WELL_DAMPED_PCT:
            return pct
    return None


def _is_level(hz: float, fit: LocalFit) -> bool:
    return any(abs(pct) + 2 * error_pct < tuning.LEVEL_PCT for pct, error_pct in _fitted(hz, fit))


def _by_size_alone(swing: SeenSwing, odds: Odds, is_warning: bool) -> Odds:
    """A swing that has stayed large is a large warning, whatever the network makes of it."""
    if not is_warning:
        return odds._replace(kind=SUSTAINED, share=1, is_known=False)
    return odds._replace(share=max(odds.share, min(JUST_LARGE / share_of_large(swing), 1)))


def _stray_rows(swing: SeenSwing, usual: Reading, told: Swings) -> list[tuple[float, ...]]:
    """A large swing that has strayed warns at its usual frequency, so that its windows add up to
    one alarm. It may be only a ringdown beside that swing, so it has the usual size at most."""
    if any(same_swing(hz, usual.hz) for hz in told["hz"][told["kind"] != OSCILLATING].tolist()):
        return []
    share = min(usual.share / share_of_large(swing), 1)
    return [_row(swing.but(hz=usual.hz), SUSTAINED, share=share)]


def _warning_rows(swing: SeenSwing, odds: Odds) -> list[tuple[float, ...]]:
    """If a ringdown or another swing makes up much of its size, the warning has only its own part,
    and the whole is reported beside it."""
    danger = odds.danger if odds.is_known else math.nan
    if abs(swing.image_hz - swing.hz) < NEAR_IMAGE_HZ:  # its size is already free of their beats
        odds = odds._replace(share=1)
    whole = [_row(swing, OSCILLATING)] * (odds.share < tuning.WHOLE_TOLD_SHARE)
    return [_row(swing, odds.kind, danger, odds.share), *whole]


def _row(
    swing: SeenSwing, kind: int, odds: float = math.nan, share: float = 1, pct: float | None = None
) -> tuple[float, ...]:
    """A warning has the fit's damping or its envelope's, if that bears it out."""
    mhz, mw, mvar, voltage_pct = (share * getattr(swing, size) for size in SIZES)
    pct = pct or -100 * swing.trend.growth_per_s / (math.tau * swing.hz)
    pct = pct if kind != OSCILLATING and pct < POORLY_DAMPED_PCT else math.nan
    sizes = mhz, mw, mvar, share * swing.over_ambient
    return swing.hz, swing.width_hz, *sizes, odds, pct, kind, voltage_pct, swing.image_hz
