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
    GROWING,
    OSCILLATING,
    POORLY_DAMPED,
    SUSTAINED,
    SWING,
    SWING_KINDS,
    Swings,
)
from swingwatch.estimator.tuning import warnings as tuning
from swingwatch.swing import POORLY_DAMPED_PCT, SURE_LOG_ODDS, same_swing

KINDS = len(SWING_KINDS)  # the network scores each kind, and then gives each danger's log share
JUST_LARGE = 1.01  # so that no rounding takes a size under the limit


class Odds(NamedTuple):
    danger: float  # that it is anything but a healthy mode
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
    scores, log_shares = np.hsplit(net(rows), [KINDS])
    chances = np.exp(scores - scores.max(1, keepdims=True)) + 1e-9
    # Rounding keeps the last bits of one processor's exponentials out of the reports.
    odds = np.log(chances / (chances.sum(1, keepdims=True) - chances)).round(2)
    is_kind = [odds[:, GROWING] >= tuning.GROWTH_ODDS, odds[:, POORLY_DAMPED] >= tuning.DECAY_ODDS]
    kinds = np.select(is_kind, [GROWING, POORLY_DAMPED], SUSTAINED)
    log_share = log_shares[np.arange(len(swings)), kinds - POORLY_DAMPED]
    log_share[abs(log_share) < tuning.SHARE_DOUBT] = 0
    shares = np.exp(log_share).clip(max=tuning.MOST_SHARE).round(2)
    columns = -odds[:, OSCILLATING], kinds, shares, net.knows(rows)
    return [Odds(*own) for own in zip(*(each.tolist() for each in columns), strict=True)]


class Classifier:
    """A warning begins once the odds of danger are sure, and goes on while they are over even.

    Among many `areas`, some would be sure by chance, so each needs higher odds to begin.
    """

    def __init__(self, areas: int) -> None:
        crowd = max(math.log(areas / tuning.FEW_AREAS), 0)
        self._sure = SURE_LOG_ODDS + tuning.CROWD_WEIGHT * crowd
        self._followed: list[_Followed] = []
        self._end = 0

    def swings(self, end: int, seen_swings: list[SeenSwing]) -> Swings:
        """The gravest first, and of those the clearest."""
        slow = [each for each in seen_swings if each.history is not None]
        rows = [_row(each, each.kind) for each in seen_swings if each.history is None]
        followed = []
        for swing, odds in zip(slow, odds_of(slow), strict=True):
            _, warned_at, large_from = self._past(end, swing)
            is_standing = end - warned_at <= tuning.WARNING_MEMORY_S
            is_warning = odds.danger >= (tuning.STANDING_ODDS if is_standing else self._sure)
            if end - large_from >= max(tuning.LARGE_FOR_S, tuning.LARGE_FOR_CYCLES / swing.hz):
                rows += _warning_rows(swing, _by_size_alone(swing, odds, is_warning))
            else:
                rows += _warning_rows(swing, odds) if is_warning else [_row(swing, OSCILLATING)]
            if is_warning:
                warned_at = end
            elif odds.danger < tuning.HEALTHY_ODDS:
                warned_at = -math.inf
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
    swing: SeenSwing, kind: int, odds: float = math.nan, share: float = 1
) -> tuple[float, ...]:
    """A warning has its envelope's damping, if that bears it out."""
    mhz, mw, mvar, voltage_pct = (share * getattr(swing, size) for size in SIZES)
    pct = -100 * swing.trend.growth_per_s / (math.tau * swing.hz)
    pct = pct if kind != OSCILLATING and pct < POORLY_DAMPED_PCT else math.nan
    sizes = mhz, mw, mvar, share * swing.over_ambient
    return swing.hz, swing.width_hz, *sizes, odds, pct, kind, voltage_pct, swing.image_hz
