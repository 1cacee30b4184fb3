"""Compares a window's published modes with the honest areas' and with the true ones."""

from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Protocol

from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.record import Mode, Record
from swingwatch.simulator.truth import WindowMode, WindowTruth

RIGHT_HZ, RIGHT_PCT = 0.02, 1.0  # these are also the bounds of P4
SAME_MODE_HZ = 0.03


class HasFrequency(Protocol):
    @property
    def frequency_hz(self) -> float: ...


@dataclass
class Score:
    """Tallies that add up over windows, and a line for each thing that went wrong."""

    counts: Counter[str] = field(default_factory=Counter)
    failures: list[str] = field(default_factory=list)
    largest_shift_pct: float = 0.0
    moves_pct: list[float] = field(default_factory=list)

    def add(self, other: "Score") -> None:
        self.counts.update(other.counts)
        self.failures += other.failures
        self.moves_pct += other.moves_pct
        self.largest_shift_pct = max(self.largest_shift_pct, other.largest_shift_pct)

    def fail(self, kind: str, detail: str) -> None:
        self.counts[kind] += 1
        self.failures.append(f"{kind}: {detail}")


def judge_against_honest(modes: Sequence[Mode], honest: Verdict) -> Score:
    """P4. Where the honest-only run withholds a mode, its areas' median is the reference."""
    medians = [
        own
        for own in honest.own_estimates
        if not any_near(own.frequency_hz, honest.modes, RIGHT_HZ * 0.75)
    ]
    references = [(m.frequency_hz, m.damping_pct, True) for m in honest.modes]
    references += [(own.frequency_hz, own.damping_pct, False) for own in medians]
    score = Score()
    for mode in modes:
        hz, pct, published = min(
            references, key=lambda r: abs(r[0] - mode.frequency_hz), default=(0.0, 0.0, False)
        )
        score.counts.update(compared=1, tipped=int(not published))
        shift_pct = abs(mode.damping_pct - pct)
        if abs(mode.frequency_hz - hz) <= SAME_MODE_HZ:
            score.largest_shift_pct = max(score.largest_shift_pct, shift_pct)
        if abs(mode.frequency_hz - hz) > RIGHT_HZ or shift_pct > RIGHT_PCT:
            score.fail("breach", f"{describe(mode)}; honest {hz:.3f} Hz {pct:.2f}%")
    return score


def count_answers(record: Record, truth: WindowTruth) -> Counter[str]:
    """Of the true modes: those that are answerable, and those of them that are answered."""
    answerable = [true for true in truth.modes if true.answerable]
    answered = sum(is_answered(true, record, truth) for true in answerable)
    return Counter(answerable=len(answerable), answered=answered)


def is_answered(true: WindowMode, record: Record, truth: WindowTruth) -> bool:
    return any(
        abs(mode.frequency_hz - true.frequency_hz) <= RIGHT_HZ
        and abs(mode.damping_pct - true.damping_pct) <= RIGHT_PCT
        for mode in answers_for(true, record, truth)
    )


def answers_for(true: WindowMode, record: Record, truth: WindowTruth) -> list[Mode]:
    """A published mode answers for the nearest true mode alone."""
    natural = (mode for mode in record.modes if mode.kind == "natural")
    return [mode for mode in natural if nearest_true(mode, truth) is true]


def nearest_true(mode: Mode, truth: WindowTruth) -> WindowMode:
    return min(truth.modes, key=lambda true: abs(true.frequency_hz - mode.frequency_hz))


def any_near(hz: float, others: Iterable[HasFrequency], within_hz: float) -> bool:
    return any(abs(other.frequency_hz - hz) <= within_hz for other in others)


def describe(mode: Mode | WindowMode) -> str:
    text = f"{mode.frequency_hz:.3f} Hz {mode.damping_pct:.2f}%"
    if isinstance(mode, Mode):
        return f"{text} ±{mode.standard_error_pct:.2f} ({mode.witnesses} witnesses)"
    return (
        f"{text} ({mode.amplitude_mhz:.0f} mHz, bound {mode.bound_pct:.2f}, {mode.seen_by} see it)"
    )
