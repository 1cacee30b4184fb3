"""Revisions where the ledger is slow, or the leader changes."""

import pytest
from msgspec.structs import replace
from support.revisions import revising

from bench.notices import cluster
from bench.notices.cluster import QUIET, START, Conduct, fit_of
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING, OSCILLATING, LocalFit
from swingwatch.protocol.attempt import refusal
from swingwatch.protocol.messages import Subject
from swingwatch.protocol.roster import Roster
from swingwatch.protocol.timing import report_pace
from swingwatch.record import Record, Window

AREAS, HOSTILE = 20, 2


def test_a_swing_that_comes_while_a_revision_is_being_written_goes_into_the_next():
    def hear(area, hz, after_s):
        report = Participant(fit_of([(hz, 200, GROWING)])).report
        roster.heard.add(area, START, True, report, START + after_s)

    roster = Roster(list(range(AREAS)), HOSTILE, report_pace(0.5))
    first = Record(
        series="window",
        window=Window(START - 20, START),
        status="no_trustworthy_estimate",
        reason="too_uncertain",
        hostile_budget=HOSTILE,
        silent=[0, 1],
    )
    revisions = revising(roster, [first])
    hear(0, 0.5, 2.0)
    [being_written] = revisions.with_late_swings(START + 2.75)
    hear(1, 1.1, 2.8)
    revisions.with_late_swings(START + 2.9)
    revisions.published(being_written)
    [standing] = revisions.with_late_swings(START + 3.0)
    assert (standing.version, [notice.areas for notice in standing.notices]) == (3, [[0], [1]])


def test_a_new_leader_works_through_a_minute_of_late_swings_a_few_at_a_time():
    roster, ends = Roster(list(range(AREAS)), HOSTILE, report_pace(0.5)), range(100, 150, 2)
    records = [refusal(Subject("window", end), "missed_deadline", roster) for end in ends]
    for end in ends:
        roster.heard.add(0, end, True, Participant(fit_of([(0.5, 200, GROWING)])).report, 150)
    revisions, revised = revising(roster, records), []
    while offered := revisions.with_late_swings(150):
        assert len(offered) <= 4
        revisions.published(offered[0])
        revised.append(offered[0].window.end)
    assert revised == list(ends)


class Failover(cluster._Cluster):
    """Once window 10 is recorded, a peer takes the lead and is never heard of again."""

    def _ledger(self, request):
        if (self._head.epoch, self._head.last_window_end) == (1, START + 20):
            self._head = replace(self._head, epoch=2, leader="coordinator-1")
            return self._head
        return super()._ledger(request)


def test_a_new_leader_does_not_refit_a_ringdown_over_a_tone_into_a_mode():
    def script(area, number):
        if number < 4:
            return Conduct(Participant(fit_of(votes=[(0.7, 0, 0.1, 10)])))
        if number < 7:
            return Conduct(Participant(LocalFit("disturbance_in_progress")))
        ringing = Participant(fit_of(votes=[(0.3, 6, 0.2, 40), (0.7, 2, 0.1, 40)]))
        return Conduct(ringing if number < 14 else QUIET, has_late_samples=number == 11)

    records = Failover(range(AREAS), HOSTILE, script).run(14).standing()[7:]
    assert {record.solver.epoch for record in records} == {1, 3}
    reasons = [[mode.reason for mode in record.withheld] for record in records]
    assert reasons == [["near_forced_tone"]] * 7


@pytest.mark.parametrize("late_s", [0.8, 1.5])
def test_the_votes_of_many_late_areas_are_counted_though_their_swing_was_added_first(late_s):
    ringing = Participant(fit_of([(0.5, 30, OSCILLATING)], [(0.5, 7, 0.2, 30)]))

    def script(area, number):
        return Conduct(ringing, delay_s=late_s) if area < 8 and number == 1 else Conduct()

    outcome = cluster.play(range(AREAS), HOSTILE, script, 2)
    assert (outcome.records[1].reason, outcome.records[1].silent) == ("quiet", list(range(8)))
    assert len(outcome.standing()[1].modes) == 1
