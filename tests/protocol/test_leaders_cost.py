"""Counts that keep the leader's cost from creeping back. `bench leader` gives the times."""

import sys
from contextlib import contextmanager

import numpy as np
from support.estimates import MODES, honest_fits, participants

from bench.delay.timeline import target_in
from bench.leader.crowd import ENDS, Crowd
from bench.leader.replay import Replay
from bench.protocol.trial import AREAS, fits
from swingwatch.estimator import count
from swingwatch.estimator.certify import sources, survey
from swingwatch.estimator.flows import Flow, SwingFlows
from swingwatch.estimator.in_process import play_round
from swingwatch.estimator.model import SUSTAINED, SWING
from swingwatch.estimator.solve import Solve
from swingwatch.protocol.messages import Target

WINDOWS = 4


def warm_replay(areas, tail_s, kind=Replay):
    respondents, _ = fits()[1]
    cycles = [[respondents[area % AREAS]._fit] * len(ENDS) for area in range(areas)]
    replay = kind(Crowd(cycles, seed=1, tail_s=tail_s), areas)
    replay.run(8)
    return replay


def answered(replay, since):
    return sum(bool(record.modes) for record in replay.records[since:])


class CountingCalls(Replay):
    calls = 0

    @contextmanager
    def counted(self):
        def note(_, event, __):
            self.calls += event == "call"

        sys.setprofile(note)
        yield
        sys.setprofile(None)


def test_an_area_costs_the_leader_few_calls_in_a_window():
    def calls(areas):
        replay = warm_replay(areas, 0.015, CountingCalls)
        replay.calls, since = 0, len(replay.records)
        replay.run(2 * WINDOWS)
        assert answered(replay, since) == WINDOWS
        return replay.calls / WINDOWS

    assert (calls(300) - calls(150)) / 150 < 48


def test_late_votes_are_counted_once_and_no_target_waits_for_that(monkeypatch):
    steps, surveyed = [], count.survey_window
    monkeypatch.setattr(count, "survey_window", lambda *a: steps.append("count") or surveyed(*a))

    class Noting(Replay):
        def _poll(self):
            steps.append("poll")
            super()._poll()

        def _send(self, area, message):
            if isinstance(message, Target) or getattr(message, "wants_replies", False):
                steps.append("target")
            super()._send(area, message)

    for tail_s in 0.015, 0.04:
        replay = warm_replay(100, tail_s, Noting)
        steps.clear()
        since = len(replay.records)
        replay.run(2 * WINDOWS)
        polls = " ".join(steps).split("poll")
        assert answered(replay, since) == WINDOWS
        assert WINDOWS < steps.count("count") <= 2 * WINDOWS
        assert sum("count" in each and "target" in each for each in polls) == WINDOWS  # the plan's


def test_a_source_that_was_sought_ahead_is_the_same_and_is_not_sought_again(monkeypatch):
    fits, swings = honest_fits(40), np.zeros(1, SWING)
    swings["hz"], swings["mhz"], swings["over_ambient"], swings["kind"] = 1.4, 20, 30, SUSTAINED
    fits[3] = fits[3].but(swings=swings, flows=[SwingFlows(1.4, (Flow("unit", 1.0, False),))])
    respondents, searches, find = participants(fits), [], sources.find_source
    monkeypatch.setattr(sources, "find_source", lambda *a: searches.append(a) or find(*a))

    def solved(works_ahead):
        solve = Solve("window", range(40), 4, {a: own.report for a, own in respondents.items()})
        while not solve.done:
            while works_ahead and solve.work_ahead(may_count=True):
                pass
            play_round(solve, respondents)
        searches.clear()
        return solve.conclude(), len(searches)

    (ahead, left), (plain, needed) = solved(True), solved(False)
    assert ahead == plain and [notice.source_areas for notice in ahead.notices] == [[3]]
    assert (left, needed) == (0, 1)


def test_the_first_targets_do_not_wait_for_the_checkpoint_of_all_the_reports(monkeypatch):
    steps, checkpoint = [], Solve.checkpoint
    monkeypatch.setattr(Solve, "checkpoint", lambda it: steps.append(it.round) or checkpoint(it))

    class Noting(Replay):
        def _send(self, area, message):
            if target := target_in(message):
                steps.append(f"target {target.round}")
            super()._send(area, message)

    replay = warm_replay(100, 0.015, Noting)
    steps.clear()
    replay.run(2)
    assert list(dict.fromkeys(steps))[:3] == ["target 0", 0, 1]


def test_the_plan_waits_for_no_candidate_that_its_votes_rule_out(monkeypatch):
    fits, followed, follow = honest_fits(40), [], survey._follow
    for area in range(6):  # over f, and under a quorum
        fits[area] = fits[area].but(modes=np.vstack([fits[area].modes, [1.7, 6, 0.3, 9, 0, 1]]))
    monkeypatch.setattr(survey, "_follow", lambda *a: followed.append(a[0].objection) or follow(*a))
    respondents = participants(fits)
    solve = Solve("window", range(40), 4, {a: own.report for a, own in respondents.items()})
    while not solve.done:
        play_round(solve, respondents)
    assert followed == [None] * len(MODES)
    assert len(solve.conclude().modes) == len(MODES)
    assert followed[len(MODES) :] == ["too_few_witnesses"]
