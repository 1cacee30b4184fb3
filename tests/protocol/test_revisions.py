"""No report, late or false, and no failure keeps a swing out of the window's standing version."""

from itertools import pairwise

import pytest

from bench.notices.cluster import START, Conduct, fit_of, play
from swingwatch.estimator import count, solve
from swingwatch.estimator.certify.sources import SourceSearch
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.flows import Flow, SwingFlows
from swingwatch.estimator.model import GROWING, OSCILLATING, SUSTAINED, LocalFit
from swingwatch.protocol import attempt

AREAS, HOSTILE, WINDOWS = 140, 14, 4
LIARS, HONEST = range(HOSTILE), 100


def reporting(*swings, votes=(), flows=()):
    return Participant(fit_of(swings, votes, flows))


SWINGING = reporting((1.13, 200, GROWING))


def played(conducts, windows=WINDOWS):
    """An area's conduct may be a function of the window's number."""

    def script(area, number):
        conduct = conducts.get(area, Conduct())
        return conduct(number) if callable(conduct) else conduct

    outcome = play(range(AREAS), HOSTILE, script, windows)
    assert len(outcome.standing()) == windows
    return outcome


def all_name_the_swing(outcome):
    return all(
        record.reason != "quiet"
        and any(
            (n.kind, n.amplitude_mhz) == ("growing", 200) and HONEST in n.areas
            for n in record.notices
        )
        for record in outcome.standing()
    )


def test_a_tiny_flow_costs_nothing(caplog):
    flows = [SwingFlows(3.0, (Flow("x", 5e-324, False),))]
    lie = Conduct(reporting((3.0, 45, SUSTAINED), flows=flows))
    outcome = played({0: lie, HONEST: Conduct(SWINGING)})
    assert all_name_the_swing(outcome)
    assert {record.reason for record in outcome.records} == {"unmeasured_swing"}
    assert not caplog.records


def test_a_failed_search_for_the_source_costs_only_the_source(monkeypatch):
    monkeypatch.setattr(SourceSearch, "name", lambda *_: 1 / 0)
    ringing = Conduct(reporting(votes=[(0.5, 7, 0.2, 30)]))
    outcome = played(dict.fromkeys(range(AREAS), ringing) | {HONEST: Conduct(SWINGING)})
    assert all_name_the_swing(outcome)
    assert all(len(record.modes) == 1 for record in outcome.records)


def test_a_failed_solve_keeps_the_notices_in_its_first_version(monkeypatch):
    monkeypatch.setattr(count, "survey_window", lambda *_: 1 / 0)
    outcome = played({HONEST: Conduct(SWINGING)})
    assert all_name_the_swing(outcome)
    assert {(r.version, r.reason) for r in outcome.records} == {(1, "solver_failed")}


def test_faint_decoys_do_not_hide_a_slow_areas_swing():
    decoys = {
        area: Conduct(reporting(*[(0.05 + 0.09 * (4 * area + k), 0.9, GROWING) for k in range(4)]))
        for area in LIARS
    }
    assert all_name_the_swing(played(decoys | {HONEST: Conduct(SWINGING, delay_s=0.2)}))


def test_a_refit_that_lacks_a_swing_does_not_remove_it():
    other = reporting((4.0, 0.9, OSCILLATING))
    late = dict.fromkeys(range(2 * HOSTILE + 1), Conduct(has_late_samples=True, refit=other))
    outcome = played(late | {HONEST: Conduct(SWINGING, refit_delay_s=0.2)})
    assert outcome.refits and max(record.version for record in outcome.records) > 1
    assert all_name_the_swing(outcome)


@pytest.mark.parametrize("late_s", [0.5, 2, 5, 10])
def test_one_areas_late_report_is_added_and_no_area_fits_again(late_s):
    outcome = played({HONEST: Conduct(SWINGING, delay_s=late_s)})
    assert all_name_the_swing(outcome)
    assert (len(outcome.records), outcome.refits) == (2 * WINDOWS, 0)


@pytest.mark.slow
@pytest.mark.parametrize("behind_s", [1.95, 2.5, 3.5])
def test_a_leader_that_is_always_behind_adds_late_swings_too(behind_s):
    slow = dict.fromkeys(range(AREAS), Conduct(delay_s=behind_s))
    outcome = played(slow | {HONEST: Conduct(SWINGING, delay_s=6)}, windows=12)
    assert all_name_the_swing(outcome)


@pytest.mark.parametrize("windows_back", [1, 6])
def test_one_areas_late_samples_are_added(windows_back):
    outcome = played({HONEST: Conduct(late_reports=[(windows_back, SWINGING.report)])})
    assert all_name_the_swing(outcome) and outcome.refits == 0


def test_liars_can_neither_use_up_the_revisions_nor_order_refits():
    liars = {
        area: Conduct(
            reporting((2 + area / 5, 50, GROWING)),
            delay_s=0.3 + 0.7 * area,
            has_late_samples=True,
            late_reports=[
                (n, reporting((0.3 + area / 20, n, GROWING)).report) for n in range(1, 7)
            ],
        )
        for area in LIARS
    }
    outcome = played(liars | {HONEST: Conduct(late_reports=[(6, SWINGING.report)])})
    assert all_name_the_swing(outcome) and outcome.refits == 0
    versions = [record for record in outcome.records if record.window.end == START]
    assert [record.version for record in versions] == [1, 2, 3, 4]
    for old, new in pairwise(versions):
        assert new.notices[: len(old.notices)] == old.notices


def test_one_slow_honest_area_does_not_let_the_liars_order_refits():
    liars = dict.fromkeys(LIARS, Conduct(has_late_samples=True))
    assert played(liars | {HONEST: Conduct(delay_s=0.5, has_late_samples=True)}).refits == 0


def test_late_witnesses_confirm_a_swing():
    swinging = range(HONEST, HONEST + HOSTILE + 1)
    outcome = played({a: Conduct(SWINGING, delay_s=5 if a == HONEST else 0.01) for a in swinging})
    for record in outcome.standing():
        assert [(n.confirmed, n.confirmed_mhz) for n in record.notices] == [
            (False, None),
            (True, 200),
        ]


def test_a_slow_area_whose_swing_has_stopped_is_not_left_silent():
    def slow(number):
        return Conduct(SWINGING if number < 2 else reporting(), delay_s=0.5)

    calm = played({HONEST: slow, 120: Conduct(delay_s=0.5)}).standing()[-1]
    assert (calm.reason, calm.silent) == ("quiet", [])
    assert len(played({120: Conduct(delay_s=0.5)}).records) == WINDOWS


def test_a_refit_is_judged_with_the_tracks_of_its_own_time(monkeypatch):
    memories = []

    class Watched(solve.Solve):
        def __init__(self, series, roster, hostile, reports, memory):
            super().__init__(series, roster, hostile, reports, memory)
            memories.append((reports.get(HONEST), memory))

    def ringing(number):
        votes = [(0.5, 7, 0.2, 30 + number)]
        return Conduct(reporting(votes=votes), has_late_samples=number == 4)

    monkeypatch.setattr(attempt, "Solve", Watched)
    assert played(dict.fromkeys(range(40, AREAS), ringing)).refits
    used = [memory for report, memory in memories if report == ringing(3).respondent.report]
    assert len(used) == 2 and used[0] == used[1]


def test_a_late_area_that_joins_the_contributing_ones_brings_its_unwatched_sensors():
    blind = Participant(LocalFit("quiet", unwatched=29))
    conducts = {9: Conduct(blind), 10: Conduct(blind, 0.7), HONEST: Conduct(SWINGING, 0.7)}
    record = played(conducts, windows=1).standing()[0]
    assert record.version == 2 and 10 in record.contributing
    assert (record.unwatched_sensors, record.unwatched_areas) == (58, [9, 10])


def test_an_area_that_had_no_time_to_fit_is_named():
    ringing = Conduct(reporting(votes=[(0.5, 7, 0.2, 30)]))
    busy = Conduct(Participant(LocalFit("overloaded")))
    record = played(dict.fromkeys(range(AREAS), ringing) | {4: busy}, windows=1).standing()[0]
    assert record.modes and record.unfitted_areas == [4]


def test_a_late_area_that_had_no_time_to_fit_is_named_too():
    busy = Participant(LocalFit("overloaded"))
    late = {10: Conduct(busy, 0.7), 11: Conduct(delay_s=0.7), HONEST: Conduct(SWINGING, 0.7)}
    record = played(late | {12: Conduct(busy)}, windows=1).standing()[0]
    assert record.version == 2 and {10, 11, 12} <= set(record.contributing)
    assert record.unfitted_areas == [10, 12]
