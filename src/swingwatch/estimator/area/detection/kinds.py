"""Calls each swing growing, sustained, poorly damped or just oscillating, by its odds.

A network gives those from the swing's history. docs/models.md says what it was fitted to. All odds
here are natural logarithms.
"""

import math
from typing import NamedTuple

import numpy as np

from swingwatch.estimator.area.detection.envelope import SIZES, SeenSwing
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
from swingwatch.signals.swing import POORLY_DAMPED_PCT, SURE_LOG_ODDS, WELL_DAMPED_PCT, same_swing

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

    Among many `areas`, some would be sure by chance, so each needs higher odds to begin.
    """

    def __init__(self, areas: int) -> None:
        crowd = max(math.log(areas / tuning.FEW_AREAS), 0)
        self._sure = SURE_LOG_ODDS + tuning.CROWD_WEIGHT * crowd
        self._followed: list[_Followed] = []
        self._end = 0

    def swings(self, end: int, seen_swings: list[SeenSwing], fit: LocalFit) -> Swings:
        """The gravest first, and of those the clearest."""
        slow = [each for each in seen_swings if each.history is not None]
        rows = [_row(each, each.kind) for each in seen_swings if each.history is None]
        followed = []
        for swing, odds in zip(slow, odds_of(slow), strict=True):
            _, warned_at, large_from = self._past(end, swing)
            is_standing = end - warned_at <= tuning.WARNING_MEMORY_S
            is_sure = odds.not_well_damped >= self._sure
            if odds.danger >= tuning.STANDING_ODDS and (is_standing or is_sure):
                warned_at = end
            elif odds.danger < tuning.HEALTHY_ODDS:
                warned_at = -math.inf
            is_warning = end - warned_at < 1 / swing.hz  # less than a cycle cannot show an end
            pct = _poor_pct(swing.hz, fit) if odds.may_decay and warned_at < end else None
            if end - large_from >= max(tuning.LARGE_FOR_S, tuning.LARGE_FOR_CYCLES / swing.hz):
                rows += _warning_rows(swing, _by_size_alone(swing, odds, is_warning))
            elif pct:
                rows.append(_row(swing, POORLY_DAMPED, pct=pct))
                warned_at = end
            else:
                rows += _warning_rows(swing, odds) if is_warning else [_row(swing, OSCILLATING)]
            followed.append(_Followed(swing.hz, warned_at, large_from))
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
        return _Followed(swing.hz, warned_at, large_from)


def _poor_pct(hz: float, fit: LocalFit) -> float | None:
    """The area's own fit of a mode there, if that is under 3%, and surely between 0 and 5%.

    The fit has all the sensors, and models the other modes. So it can tell a faint ringdown's
    damping, where one signal's envelope cannot.
    """
    if fit.state == "disturbance_in_progress":  # so few seconds blend the modes
        return None
    for mode in fit.modes.tolist():
        pct, error_pct = mode[DAMPING_PCT], mode[ERROR_PCT]
        is_poor = max(tuning.DECAY_ERRORS * error_pct, tuning.DECAY_PCT) < pct < POORLY_DAMPED_PCT
        is_sure = pct + tuning.FIT_ERRORS * error_pct < WELL_DAMPED_PCT
        if is_poor and is_sure and same_swing(hz, mode[HZ]) and model_holds(np.array(mode)):
            return float(pct)
    return None


def _by_size_alone(swing: SeenSwing, odds: Odds, is_warning: bool) -> Odds:
    """A swing that has stayed large is a large warning, whatever the network makes of it."""
    if not is_warning:
        return odds._replace(kind=SUSTAINED, share=1, is_known=False)
    return odds._replace(share=max(odds.share, min(JUST_LARGE / share_of_large(swing), 1)))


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
