import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.estimates import MODES, honest_fits, participants, verdict_of

from bench.consensus.rivals import AlwaysAsking, fixed_rounds, scalar_penalty, solving_with
from bench.notices.forgery import odd_fit
from swingwatch.estimator.consensus.admm import Consensus
from swingwatch.estimator.consensus.participant import answer
from swingwatch.estimator.consensus.plan import Plan, reply_tag
from swingwatch.estimator.in_process import play_round
from swingwatch.estimator.model import LocalFit, hz_and_pct
from swingwatch.estimator.report import REPORT, encode_report
from swingwatch.estimator.solve import Solve
from swingwatch.record import Window
from swingwatch.simulator.liars import make_liar, with_modes_shifted

ExhaustiveSolve = solving_with(fixed_rounds(200))


def with_marks(content):
    """Without them, nothing else of a report would be read."""
    report = bytearray(content)
    for name in "unwatched_mark", "added_mark":
        report[REPORT.fields[name][1]] = 0xC1
    return bytes(report)


RANDOM_BYTES = st.binary(min_size=REPORT.itemsize - 2, max_size=REPORT.itemsize).map(
    lambda rest: b"\x02\x00" + rest
)
RANDOM_REPORTS = RANDOM_BYTES | RANDOM_BYTES.map(with_marks)
# Random bytes never pass validation, and so they cast no vote.
VALID_REPORTS = st.integers(min_value=0).map(
    lambda seed: encode_report(odd_fit(np.random.default_rng(seed), [hz for hz, _ in MODES]))
)


def start(respondents, roster=None, hostile=4, solver=Solve):
    reports = {area: respondent.report for area, respondent in respondents.items()}
    return solver("window", roster or sorted(respondents), hostile, reports, b"")


def finish(solve, respondents):
    while not solve.done:
        play_round(solve, respondents)
    return solve.conclude()


@pytest.mark.slow
@settings(max_examples=20, deadline=None, derandomize=True)
@given(st.integers(0, 2**32), st.integers(20, 60), st.integers(1, 3))
def test_with_no_attack_admm_reaches_the_central_least_squares_fit(seed, areas, modes):
    respondents = participants(honest_fits(areas, MODES[:modes], 0.15, seed))
    for solver, within_pct in ((ExhaustiveSolve, 1e-4), (Solve, 0.01)):
        solve = start(respondents, hostile=areas // 10, solver=solver)
        curvatures, slopes = zip(
            *(r.quadratic(solve.plan) for r in respondents.values()), strict=True
        )
        central = np.linalg.solve(sum(curvatures), sum(slopes))
        hz, pct = hz_and_pct(Plan.decode(solve.plan).roots(central))
        found = finish(solve, respondents).modes
        assert [mode.damping_pct for mode in found] == pytest.approx(pct, abs=within_pct)
        assert [mode.frequency_hz for mode in found] == pytest.approx(hz, abs=1e-4)


@pytest.mark.parametrize("areas", [1, 4, 10, 40, 180])
def test_rosters_of_any_size_are_answered(areas):
    record = verdict_of(honest_fits(areas), areas // 10).as_record(Window(0, 20))
    assert record.status == "estimate"
    assert [m.damping_pct for m in record.modes] == pytest.approx([m[1] for m in MODES], abs=0.6)
    assert record.contributing == list(range(areas))


def test_a_quiet_window_needs_no_rounds():
    solve = start(participants({area: LocalFit("quiet") for area in range(40)}))
    assert solve.done
    assert solve.targets() == {}
    assert solve.conclude().reason == "quiet"


def test_a_resumed_solve_ends_exactly_as_an_unbroken_one():
    respondents = participants(honest_fits(40))
    respondents[3] = make_liar("slow_poisoning", None, 3, [3], 0)(honest_fits(40)[3])
    solve = start({a: r for a, r in respondents.items() if a != 7}, roster=range(40))
    checkpoints, played = [solve.checkpoint()], []
    solve.admit(7, respondents[7].report)
    while not solve.done:
        played.append(
            {
                a: answer(respondents[a], solve.plan, t, solve.probes)
                for a, t in solve.targets().items()
            }
        )
        close_with(solve, played[-1])
        checkpoints.append(solve.checkpoint())
    unbroken = solve.conclude()
    assert [exclusion.area for exclusion in unbroken.excluded] == [3]
    for kept in range(1, len(checkpoints) + 1):
        heir = Solve.resume(checkpoints[:kept])
        assert heir.round == (unbroken.rounds if kept == len(checkpoints) else kept - 1)
        heir.admit(7, respondents[7].report)
        for replies in played[heir.round :]:
            close_with(heir, replies)
        assert heir.conclude() == unbroken
        assert Solve.resume([*checkpoints[:kept], heir.checkpoint()]).conclude() == unbroken


def close_with(solve, replies):
    for area, reply in replies.items():
        solve.accept(area, solve.round, reply)
    solve.advance()


@pytest.mark.parametrize("checkpoints", [[], [b"junk"], [b"\x92\x02\x90"], [b"\x92\x01\x90"]])
def test_resuming_from_anything_else_is_an_error(checkpoints):
    with pytest.raises(ValueError, match="checkpoint"):
        Solve.resume(checkpoints)


@settings(max_examples=25, deadline=None, derandomize=True)
@given(st.integers(0, 2**32))
def test_late_repeated_and_lost_replies_cost_no_area_its_place(seed):
    rng, respondents = np.random.default_rng(seed), participants(honest_fits(40, seed=seed))
    solve, in_flight = start(respondents), []
    while not solve.done:
        for area, target in solve.targets().items():
            in_flight += [(area, solve.round, respondents[area].respond(solve.plan, target))] * 2
        rng.shuffle(in_flight)
        for message in in_flight[: len(in_flight) // 2]:
            solve.accept(*message)
        del in_flight[: 2 * len(in_flight) // 3]
        solve.advance()
    verdict = solve.conclude()
    assert verdict.excluded == []
    assert [m.damping_pct for m in verdict.modes] == pytest.approx([m[1] for m in MODES], abs=0.3)


def test_an_area_that_restarts_with_other_samples_is_not_blamed():
    respondents = participants(honest_fits(40))
    solve = start(respondents)
    play_round(solve, respondents)
    respondents[5] = participants(honest_fits(40, seed=1))[5]
    assert finish(solve, respondents).excluded == []


def test_late_reports_can_certify_a_mode():
    respondents = participants(honest_fits(40))
    early = {area: respondents[area] for area in range(20)}
    assert finish(start(early, roster=range(40)), early).reason == "too_few_areas"
    solve = start(early, roster=range(40))
    play_round(solve, early)
    for area, respondent in respondents.items():
        solve.admit(area, respondent.report)
    verdict = finish(solve, respondents)
    assert (len(verdict.modes), verdict.silent) == (len(MODES), [])


def test_an_area_of_the_last_release_answers_no_probe_and_counts_all_the_same():
    respondents = participants(honest_fits(40))
    solve = start(respondents)
    while not solve.done:
        for area, target in solve.targets().items():
            probe = solve.probes if area % 2 and not solve.round else b""
            solve.accept(area, solve.round, answer(respondents[area], solve.plan, target, probe))
        solve.advance()
    mixed, usual = solve.conclude(), finish(start(respondents), respondents)
    assert mixed.contributing == list(range(40))
    assert [m.damping_pct for m in mixed.modes] == pytest.approx(
        [m.damping_pct for m in usual.modes], abs=0.01
    )


def test_a_faint_poisoner_that_joins_in_the_second_round_is_named_all_the_same():
    fits = honest_fits(40)
    respondents = participants(fits) | {3: make_liar("slow_poisoning", 0.001, 3, [3], 0)(fits[3])}
    solve = start(respondents)
    for joining in (range(10, 40), range(10)):
        for area, target in solve.targets().items():
            if solve.round or area in joining:
                probes = solve.probes if area in joining else b""
                solve.accept(
                    area, solve.round, answer(respondents[area], solve.plan, target, probes)
                )
        solve.advance()
    assert [(e.area, e.reason) for e in solve.conclude().excluded] == [(3, "inconsistent_updates")]


def test_working_ahead_changes_no_verdict():
    def solved(works_ahead):
        solve = start({area: respondents[area] for area in range(20)}, roster=range(40))
        for arrivals in (range(20, 25), range(25, 40)):
            if works_ahead:
                solve.work_ahead(may_count=True)
            for area in arrivals:
                solve.admit(area, respondents[area].report)
            play_round(solve, respondents)
        return solve.conclude()

    respondents = participants(honest_fits(40))
    assert solved(True) == solved(False) and len(solved(True).modes) == len(MODES)


def test_a_solve_that_runs_out_of_time_follows_the_boxes_that_late_reports_have_moved():
    fits = honest_fits(40, MODES[:1], 0.05)
    for area in range(19, 40):
        fits[area] = with_modes_shifted(fits[area], 0.6)
    respondents = participants(fits)
    solve = start({area: respondents[area] for area in range(30)}, roster=range(40), hostile=1)
    play_round(solve, respondents)
    for area in range(30, 40):
        solve.admit(area, respondents[area].report)
    verdict = solve.conclude(out_of_time=True)
    assert (len(verdict.modes), verdict.silent) == (1, [])


def test_nothing_is_published_without_replies():
    solve = start(participants(honest_fits(40)))
    assert solve.conclude().modes == []
    while not solve.done:
        solve.advance()
    assert solve.conclude().reason == "too_few_areas"


@settings(max_examples=60, deadline=None, derandomize=True)
@given(st.binary(max_size=60), RANDOM_REPORTS | VALID_REPORTS)
def test_arbitrary_bytes_from_one_area_change_nothing_else(reply, report):
    respondents = participants(honest_fits(10))
    reports = {area: r.report for area, r in respondents.items()} | {0: report}
    solve = Solve("window", range(10), 1, reports, reputation=reply)
    while not solve.done:
        tag = reply_tag(respondents[0].report, solve.plan, solve.targets()[0])
        for area, round_ in ((0, solve.round), (99, 0), (1, -1), (1, 99)):
            solve.accept(area, round_, tag + reply)
        play_round(solve, respondents)
    verdict = solve.conclude()
    assert len(verdict.modes) == len(MODES)
    assert verdict.contributing[-9:] == list(range(1, 10))


def test_an_area_declines_a_plan_or_target_that_makes_no_sense():
    respondents = participants(honest_fits(10))
    solve = start(respondents, hostile=1)
    target = solve.targets()[0]
    for plan, target_ in ((b"", b""), (b"\xff" * 48, target), (solve.plan, target[:-8])):
        assert respondents[0].respond(plan, target_) is None
    assert respondents[0].respond(solve.plan, bytes(len(target))) is None


def test_rounds_after_the_second_need_no_area_and_end_where_asking_would():
    def solved(stopping):
        class Slow(stopping, scalar_penalty(3.0)):
            settled = property(lambda self: self.round >= (2 if stopping is cut else 8))

        verdict = finish(start(respondents, solver=solving_with(Slow)), respondents)
        return verdict, np.array([mode.damping_pct for mode in verdict.modes])

    class Foreseeing(Consensus):
        pass

    respondents, cut = participants(honest_fits(40)), fixed_rounds(2)
    (ours, foreseen), (asking, exact), (_, cut_short) = map(solved, (Foreseeing, AlwaysAsking, cut))
    assert (ours.rounds_sent, ours.rounds, asking.rounds_sent) == (2, 8, 8)
    assert abs(foreseen - exact).max() < abs(cut_short - exact).max() / 3
