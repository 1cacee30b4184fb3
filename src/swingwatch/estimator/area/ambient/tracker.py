"""Each mode's damping as it is now: a chance for every damping, renewed with each piece.

The damping is taken to drift slowly, and now and then to jump or to slide down. That makes this
Shiryaev's test for a change either way, and also a mean over as long a time as suits.

A warning needs strong evidence, so the usual chain expects a change seldom. A figure must give way
to weak evidence, so a wary chain, which expects one often, says where the damping may be by now.
"""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Flags, Floats, Ints
from swingwatch.estimator.area.ambient.evidence import LOGS, PCTS
from swingwatch.estimator.area.ambient.trace import PIECE_S
from swingwatch.estimator.tuning import ambient as tuning
from swingwatch.native import ambient as native
from swingwatch.swing import WELL_DAMPED_PCT

LOG_STEP = LOGS[1] - LOGS[0]
IS_POOR = PCTS < WELL_DAMPED_PCT
MOST_SHIFT = 0.5  # in rad/s
KEPT_IN_A_SLIDE = 0.75  # of the time that a reading covers, with each piece


def _normalised(weights: Floats) -> Floats:
    return np.asarray(weights / weights.sum(-1, keepdims=True))


def bells(means: Floats, spreads: Floats | float) -> Floats:
    """[mean, PCTS]: normal laws of the logarithm."""
    return _normalised(np.exp(-0.5 * ((LOGS - means[:, None]) / spreads) ** 2) + 1e-30)


class Chain(NamedTuple):
    """The states are each damping while it only drifts, and then each while it slides."""

    links: Ints  # from one piece's state to the next's
    shares: Floats  # their chances, and those without a change
    leaps: Floats  # where a jump lands, its chance, and its chance after a change in the span


def _chain(
    jump_every_s: float, slide_every_s: float, slide_pct_s: float, odd_share: float
) -> Chain:
    count = len(PCTS)
    spread = tuning.DRIFT_AN_HOUR**2 * PIECE_S / 3600 / LOG_STEP**2 / 2
    drift = spread * (np.eye(count, k=1) + np.eye(count, k=-1))
    drift += np.diag(1 - drift.sum(1))
    slid = np.log(np.maximum(PCTS - slide_pct_s * PIECE_S, PCTS * 0.8))
    slide = bells(slid, np.hypot(LOG_STEP, LOGS - slid)[:, None])
    jumps = PIECE_S / jump_every_s
    begins, ends = PIECE_S / slide_every_s, PIECE_S / tuning.SLIDE_LASTS_S
    none = np.zeros((count, count))
    slides = (1 - jumps - ends) * slide
    stays = np.block(
        [[(1 - jumps - begins) * drift, none], [ends * drift, slides * KEPT_IN_A_SLIDE]]
    )
    chain = stays + np.block([[none, begins * slide], [none, slides * (1 - KEPT_IN_A_SLIDE)]])
    usual = bells(np.log([tuning.USUAL_PCT]), tuning.USUAL_SPREAD)[0]
    prior = np.append((1 - odd_share) * usual + odd_share / count, 0 * usual)
    # A mode that has lost its damping is likelier to regain it than one that never had it.
    recoveries = np.tile(IS_POOR, 2) * PIECE_S / tuning.RECOVERY_EVERY_S
    return Chain(
        np.argwhere(linked := chain > 1e-6).copy(),
        np.c_[chain[linked], stays[linked]],
        np.array([prior, np.full(2 * count, jumps), jumps + recoveries]),
    )


# Made once, so that forked areas share them.
USUAL = _chain(tuning.JUMP_EVERY_S, tuning.SLIDE_EVERY_S, tuning.SLIDE_PCT_S, tuning.ODD_SHARE)
WARY = _chain(*tuning.WARY_CHANGES, tuning.WARY_ODD_SHARE)


@dataclass(frozen=True)
class Belief:
    chain: Chain
    chances: Floats  # [mode, state]
    ages: Floats  # [mode, state]: the seconds since the last change, times the state's chance
    shifts: Floats  # [mode, 2]: of the decay and the frequency, as the regression sees them
    shift_variances: Floats  # [mode]: of the frequency's
    span_s: int = 0
    has_switched: bool = False

    @classmethod
    def first(cls, modes: int, chain: Chain = USUAL) -> "Belief":
        """Every damping is as likely, since the model's reading has had its prior already."""
        chances = np.tile(np.repeat([1 / len(PCTS), 0], len(PCTS)), (modes, 1))
        zeros = np.zeros((modes, 2))
        return cls(chain, chances, 0 * chances, zeros, np.full(modes, tuning.FIRST_SHIFT**2))

    def switched(self, modes: Flags, has_lasted: bool) -> "Belief":
        """Those modes' frequencies seem to have jumped, and so their dampings may have.

        That ends their figures at once, but they are followed only once it has lasted.
        """
        return replace(
            self,
            chances=self.chances
            + modes[:, None] * tuning.SWITCHED_CHANCE * (self.chain.leaps[0] - self.chances),
            ages=~modes[:, None] * self.ages,
            shift_variances=self.shift_variances + has_lasted * modes * tuning.SWITCHED_SHIFT**2,
            has_switched=bool(modes.all()),
        )

    def through(self, pieces: Floats, decays: Floats, is_struck: Flags) -> "Belief":
        """As `after`, but whatever struck a piece may have left any damping."""
        belief, parts = self, np.split(pieces, np.flatnonzero(is_struck) + 1)
        for part in parts[:-1]:
            belief = belief.after(part, decays)
            jumped = tuning.STRUCK_CHANCE * (self.chain.leaps[0] - belief.chances)
            belief = replace(belief, chances=belief.chances + jumped)
        return belief.after(parts[-1], decays)

    def after(self, pieces: Floats, decays: Floats) -> "Belief":
        """`pieces` are the products of `Predictor.evidence`, and `decays` are its own too.

        What the other unknowns explain is taken out, so a fall does not show in a neighbour.
        """
        masses = np.array([self.chances, self.ages])
        shifts = np.concatenate([self.shifts.ravel(), self.shift_variances])
        span_s, modes = self.span_s + PIECE_S * len(pieces), len(decays)
        fresh_s = tuning.MOST_SHARE * np.arange(self.span_s, span_s, PIECE_S, dtype=float)
        steps = PIECE_S, tuning.FLUKE, tuning.SHIFT_A_PIECE**2
        native.forward(pieces, decays, *self.chain, fresh_s, *steps, masses, shifts)
        moves, variances = shifts[:-modes].reshape(-1, 2), shifts[-modes:]
        return Belief(self.chain, masses[0], masses[1], moves, variances, span_s, self.has_switched)

    @property
    def ages_s(self) -> Floats:
        return np.asarray(self.ages.sum(1))

    @property
    def shifts_hz(self) -> Floats:
        return np.asarray(self.shifts[:, 1].clip(-MOST_SHIFT, MOST_SHIFT) / (2 * np.pi))

    @property
    def is_poor(self) -> Flags:
        return np.asarray(self.chances @ np.tile(IS_POOR, 2) > 0.5)

    @property
    def has_dropped(self) -> Flags:
        """[mode]: it is probably poorly damped, and has changed within the span."""
        return self.is_poor & (self.ages_s < tuning.MOST_SHARE * self.span_s)

    @property
    def is_pulled(self) -> bool:
        """Whether any mode seems to have moved or fallen, as a tone would make it seem."""
        has_moved = self.has_switched or abs(self.shifts_hz).max() > tuning.PULLED_HZ
        return bool(has_moved or self.has_dropped.any())

    def chances_over(self, pct: float) -> Floats:
        return np.asarray(self.chances @ np.tile(pct < PCTS, 2))

    def blurred(self, spreads: Floats, offsets: Floats) -> Floats:
        """[mode, PCTS]: the chances, once each mode is moved and blurred by so much."""
        chances = self.chances.reshape(len(spreads), 2, -1).sum(1)
        apart = np.arange(1 - len(PCTS), len(PCTS)) * LOG_STEP
        blurs = np.exp(-0.5 * ((apart - offsets[:, None]) / spreads[:, None]) ** 2)
        blurred = [np.convolve(*pair, "valid") for pair in zip(blurs, chances, strict=True)]
        return _normalised(np.array(blurred) + 1e-20)


def quantiles_pct(chances: Floats, shares: tuple[float, ...]) -> Floats:
    return np.asarray(np.exp(np.interp(shares, chances.cumsum(), LOGS + LOG_STEP / 2)))


def poor_odds(chances: Floats) -> float:
    """The log odds of a poor damping."""
    under = ((np.log(WELL_DAMPED_PCT) - LOGS) / LOG_STEP + 0.5).clip(0, 1)
    return float(np.log((chances @ under) / (chances @ (1 - under))))


def poorer(chances: Floats, odds: float) -> Floats:
    """With at least those log odds of a poor damping."""
    return _normalised(chances * np.exp(IS_POOR * max(odds - poor_odds(chances), 0)))
