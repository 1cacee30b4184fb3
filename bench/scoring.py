"""Compares what was published for a window with what was true."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from itertools import product

from drill.scoring import (
    RIGHT_HZ,
    RIGHT_PCT,
    SAME_MODE_HZ,
    HasFrequency,
    Score,
    answers_for,
    any_near,
    describe,
    is_answered,
    nearest_true,
)
from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.estimator.model import SWING_BAND_HZ
from swingwatch.record import Mode, Notice, Record, Withheld
from swingwatch.simulator.grid import BAND_HZ, damping_pct, frequency_hz
from swingwatch.simulator.setup import Simulation
from swingwatch.simulator.truth import FREE_S, TrueTone, WindowMode, WindowTruth

TOLD_HZ = 0.05
MISLEADING_ERRORS = 3
DANGER_PCT, DANGER_MHZ = 1.0, 5.0  # an operator must hear of a mode this poorly damped and large
POORLY_DAMPED_PCT, ALARMING_PCT = 5.0, 3.0
USEFUL_RANGE_PCT = 10.0


def judge_records(simulation: Simulation, records: Iterable[Record]) -> Score:
    """Scores a live cluster's first versions. `counts` has answerable, answered and misleading."""
    total = Score()
    for record in records:
        if record.series == "window" and record.version == 1:
            end_s = record.window.end - simulation.origin_s
            score = judge(record, simulation.world.truth(end_s, record.hostile_budget))
            score.failures = [f"window {record.window.end}: {line}" for line in score.failures]
            total.add(score)
    return total


def judge(record: Record, truth: WindowTruth) -> Score:
    score = Score(Counter(windows=1, estimates=int(bool(record.modes))))
    natural = [mode for mode in record.modes if mode.kind == "natural"]
    for mode in natural:
        _judge_natural(mode, truth, score)
    for withheld in record.withheld:
        _judge_range(withheld, truth, score)
    for true in truth.modes:
        _judge_true_mode(true, record, truth, score)
    for tone in truth.tones:
        if tone.steady and not tone.harmonic and truth.disturbed_s is None:
            _judge_tone(tone, record, score)
    for mode in record.modes:
        if mode.kind == "forced" and not any_near(mode.frequency_hz, truth.tones, SAME_MODE_HZ):
            score.fail("falsely forced", describe(mode))
    doubts = [withheld for withheld in record.withheld if withheld.may_be_poorly_damped]
    for kind, warnings in (("groundless doubt", doubts), ("groundless notice", _warnings(record))):
        if groundless := [w.frequency_hz for w in warnings if not _has_grounds(w, truth)]:
            score.fail(kind, f"{groundless[0]:.3f} Hz")
    if truth.quiet:
        score.counts["quiet"] += 1
        if record.modes:
            score.fail("mode in a quiet window", describe(record.modes[0]))
    return score


def judge_ranges_against_honest(withheld: Sequence[Withheld], honest: Verdict) -> Score:
    """A range holds every own estimate of the honest areas near it."""
    score = Score()
    for mode, own in product(withheld, honest.own_estimates):
        if mode.damping_range_pct and any_near(own.frequency_hz, [mode], RIGHT_HZ):
            score.counts["ranges compared"] += 1
            if not mode.damping_range_pct[0] <= own.damping_pct <= mode.damping_range_pct[1]:
                score.fail("range breach", f"{mode.damping_range_pct}; honest {own}")
    return score


def moves_pct(modes: Sequence[Mode], unattacked: Sequence[Mode]) -> list[float]:
    """How far an attack moved each mode from where it is when the same areas behave."""
    moves = []
    for mode in modes:
        gaps_hz = [abs(other.frequency_hz - mode.frequency_hz) for other in unattacked]
        if gaps_hz and min(gaps_hz) <= RIGHT_HZ:
            same = unattacked[gaps_hz.index(min(gaps_hz))]
            moves.append(abs(mode.damping_pct - same.damping_pct))
    return moves


def _judge_natural(mode: Mode, truth: WindowTruth, score: Score) -> None:
    near = [(hz, *pct) for hz, pct in _truths(truth) if abs(hz - mode.frequency_hz) <= SAME_MODE_HZ]
    allowed_pct = max(RIGHT_PCT, MISLEADING_ERRORS * mode.standard_error_pct)
    score.counts["published"] += 1
    detail = f"{describe(mode)}; true {describe(nearest_true(mode, truth))}"
    if not any(
        low - allowed_pct <= mode.damping_pct <= high + allowed_pct for _, low, high in near
    ):
        score.fail("misleading", detail)
    lowest, highest = mode.damping_interval_pct
    if near:
        _, low, high = min(near, key=lambda true: abs(true[0] - mode.frequency_hz))
        score.counts["covered"] += lowest <= high and low <= highest


def _judge_range(withheld: Withheld, truth: WindowTruth, score: Score) -> None:
    """Only where there is a damping to hold: a mode's, or a tone's, which is 0."""
    truths = [*_truths(truth), *((tone.frequency_hz, (0.0, 0.0)) for tone in truth.tones)]
    near = [pct for hz, pct in truths if abs(hz - withheld.frequency_hz) <= SAME_MODE_HZ]
    if near and withheld.damping_range_pct:
        low, high = withheld.damping_range_pct
        score.counts.update({"ranges": 1, "range narrow": int(high - low <= USEFUL_RANGE_PCT)})
        if any(low <= most and least <= high for least, most in near):
            score.counts["range holds"] += 1
        else:
            score.fail(
                "range misses",
                f"{withheld.frequency_hz:.3f} Hz {low} to {high}%; true {near[0][0]:.2f}%",
            )


def _brackets(withheld: Withheld, true: WindowMode) -> bool:
    low, high = withheld.damping_range_pct or (1, 0)
    near = any_near(true.frequency_hz, [withheld], SAME_MODE_HZ)
    return near and low <= true.damping_pct <= high <= low + USEFUL_RANGE_PCT


def _truths(truth: WindowTruth) -> Iterator[tuple[float, tuple[float, float]]]:
    """Each true mode's frequency and damping. Just after a change, any value it had will do."""
    for true in truth.modes:
        settled = (true.damping_pct, true.damping_pct)
        yield true.frequency_hz, settled if truth.free_s >= FREE_S else true.damping_range_pct
    poles = truth.other_poles[frequency_hz(truth.other_poles) < SWING_BAND_HZ[1]]
    for hz, pct in zip(frequency_hz(poles).tolist(), damping_pct(poles).tolist(), strict=True):
        yield hz, (pct, pct)


def _judge_true_mode(true: WindowMode, record: Record, truth: WindowTruth, score: Score) -> None:
    own, is_right = answers_for(true, record, truth), is_answered(true, record, truth)
    score.counts["right"] += is_right
    if true.answerable:
        score.counts.update(answerable=1, answered=int(is_right))
        score.counts["told"] += is_right or any(_brackets(w, true) for w in record.withheld)
        if not is_right:
            given = f"; published {describe(own[0])}" if own else ""
            cause = "outside tolerance" if own else _why_absent(true, record)
            score.fail(f"missed, {cause}", f"{describe(true)}, {truth.free_s:.1f} s free{given}")
    if true.damping_pct < DANGER_PCT and true.amplitude_mhz > DANGER_MHZ and truth.free_s >= FREE_S:
        score.counts["dangers"] += 1
        if not _warns_of(true.frequency_hz, record):
            score.fail("danger untold", describe(true))


def _why_absent(true: WindowMode, record: Record) -> str:
    if any_near(true.frequency_hz, record.modes, RIGHT_HZ):
        return "taken for forced or for its neighbour"
    for withheld in sorted(record.withheld, key=lambda w: abs(w.frequency_hz - true.frequency_hz)):
        if abs(withheld.frequency_hz - true.frequency_hz) <= TOLD_HZ:
            return f"withheld ({withheld.reason})"
    return "not listed" if record.modes else f"refused ({record.reason})"


def _judge_tone(tone: TrueTone, record: Record, score: Score) -> None:
    detail = f"tone of {tone.frequency_hz:.3f} Hz from area {tone.area}"
    score.counts["tones"] += 1
    if not _warns_of(tone.frequency_hz, record):
        score.fail("tone untold", detail)
    if any(exclusion.area == tone.area for exclusion in record.excluded):
        score.counts["source excluded"] += 1
    if tone.frequency_hz > BAND_HZ[1]:
        return
    score.counts["tones in band"] += 1
    modes = [m for m in record.modes if abs(m.frequency_hz - tone.frequency_hz) <= RIGHT_HZ]
    forced = [mode for mode in modes if mode.kind == "forced"]
    if forced:
        score.counts["forced"] += 1
    elif any(abs(mode.damping_pct) < RIGHT_PCT for mode in modes):
        score.fail("tone published as natural", detail)
    else:
        score.fail("tone not published", detail)


def _has_grounds(warning: HasFrequency, truth: WindowTruth) -> bool:
    poor_hz = [hz for hz, (lowest_pct, _) in _truths(truth) if lowest_pct < POORLY_DAMPED_PCT]
    is_poor = any(abs(hz - warning.frequency_hz) <= TOLD_HZ for hz in poor_hz)
    return is_poor or any_near(warning.frequency_hz, truth.tones, TOLD_HZ)


def _warns_of(hz: float, record: Record) -> bool:
    flagged = [withheld for withheld in record.withheld if withheld.may_be_poorly_damped]
    alarming = [mode for mode in record.modes if mode.damping_pct < ALARMING_PCT]
    return any(any_near(hz, told, TOLD_HZ) for told in (alarming, flagged, _warnings(record)))


def _warnings(record: Record) -> list[Notice]:
    """Every ringdown has a notice that it is oscillating, which warns of nothing."""
    return [notice for notice in record.notices if notice.kind != "oscillating"]
