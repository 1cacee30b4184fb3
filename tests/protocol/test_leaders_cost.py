"""Counts that keep the leader's cost from creeping back. `bench leader` gives the times."""

import sys
from contextlib import contextmanager

from bench.leader.crowd import ENDS, Crowd
from bench.leader.replay import Replay
from bench.protocol.trial import AREAS, fits
from swingwatch.estimator import count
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
    steps, survey = [], count.survey_window
    monkeypatch.setattr(count, "survey_window", lambda *a: steps.append("count") or survey(*a))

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
