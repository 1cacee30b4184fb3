"""An adversary that searches for records and alarms that break P6 or P7."""

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from bench.notices import edges
from bench.notices.cluster import START, Outcome, play
from bench.notices.stories import Story, draw_story
from bench.notices.tactics import SHAPE, script_of
from drill.history import Violation
from drill.swing_checks import (
    AlarmTimeline,
    Reports,
    check_alarms,
    check_notices,
    is_covered,
)
from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.alarms.judge import Judge, UnattendedAlarms
from swingwatch.arrays import STEP_S, Floats
from swingwatch.record import Record

WINDOWS = 30
MOST_VERSIONS = 6
MUTATED_SHARE = 0.08


@dataclass(frozen=True)
class Trial:
    strategy: Floats
    outcome: Outcome
    events: list[AlarmEvent]
    violations: list[Violation]
    harm: float  # short of a violation, to guide the search
    most_alarms: int
    lost_to_votes: bool = False  # a level that only a mode's damping gave, which P6 does not cover


class Search:
    def __init__(
        self, seed: int, areas: int, windows: int = WINDOWS, at_edges: bool = False
    ) -> None:
        self.story: Story = (edges.draw_story if at_edges else draw_story)(seed, areas, windows)
        self._at_edges = at_edges
        self._rng = np.random.default_rng([seed, areas, 1])
        hostile = self.story.hostile
        self.honest_only = play(range(hostile, areas), hostile, self.story.conduct, windows)
        self.honest_events = _alarms(self.story, self.honest_only.records)
        self._owed_events = _alarms(self.story, map(_notices_alone, self.honest_only.records))
        self._sent = {START + STEP_S * n: Reports(own) for n, own in self.story.sent.items()}

    def run(self, trials: int) -> list[Trial]:
        """Random strategies for half of the trials, then mutations of the most harmful so far."""
        tried = [self.attempt(self._rng.random(SHAPE)) for _ in range(trials - trials // 2)]
        for _ in range(trials // 2):
            best = max(tried, key=lambda trial: (len(trial.violations), trial.harm))
            changed = self._rng.random(SHAPE) < MUTATED_SHARE
            tried.append(self.attempt(np.where(changed, self._rng.random(SHAPE), best.strategy)))
        return tried

    def attempt(self, strategy: Floats) -> Trial:
        try:
            return self._attempt(strategy)
        except Exception as error:  # of the coordinator or of the alarms, which it would have ended
            return Trial(strategy, Outcome(), [], [Violation("P6", f"raised {error!r}")], 0, 0)

    def _attempt(self, strategy: Floats) -> Trial:
        story = self.story
        script = (edges.script_of if self._at_edges else script_of)(strategy, story)
        outcome = play(range(story.areas), story.hostile, script, story.windows)
        events = _alarms(story, outcome.records)
        violations = check_notices(outcome.records, self._sent, self._sent)
        violations += (faults := check_alarms(events, self._owed_events, self._sent, self._sent))
        with_votes = check_alarms(events, self.honest_events, self._sent, self._sent)
        lost_to_votes = bool(with_votes and not faults)
        violations += self._costs(outcome)
        if self._at_edges:
            violations += edges.check_alarms_rose(story, events, self._owed_events)
        restart_at = int(strategy[-1, -1] * len(outcome.records))
        if _alarms(story, outcome.records, restart_at) != events:
            violations.append(Violation("P6", "a gateway's restart changes the alarms"))
        actual, owed = AlarmTimeline(events), AlarmTimeline(self.honest_events)
        harm = 0.1 * len(events)
        for end in self._sent:
            up, due = actual.up_at(end), owed.up_at(end)
            harm += sum(5 * (not is_covered(alarm, up)) for alarm in due)
            harm += sum(alarm.confirmed and not is_covered(alarm, due) for alarm in up)
        most_alarms = max(len(actual.up_at(end)) for end in self._sent)
        return Trial(strategy, outcome, events, violations, harm, most_alarms, lost_to_votes)

    def _costs(self, outcome: Outcome) -> list[Violation]:
        """No report may cost more than its own area's vote."""
        records = outcome.records
        reasons = {record.reason for record in records}
        reasons |= {mode.reason for record in records for mode in record.withheld}
        may_refit = (
            self.honest_only.refits or self.story.has_late_samples or "too_few_areas" in reasons
        )
        faults = {
            "a window has no record": len(outcome.standing()) < self.story.windows,
            "a solve failed": "solver_failed" in reasons,
            "a deadline was missed": "missed_deadline" in reasons,
            "a window has too many versions": max(r.version for r in records) > MOST_VERSIONS,
            "liars ordered a refit": outcome.refits > 0 and not may_refit,
        }
        return [Violation("P6", what) for what, happened in faults.items() if happened]


def _alarms(story: Story, records: Iterable[Record], restart_at: int = 0) -> list[AlarmEvent]:
    """A gateway that restarts keeps the book, and reads the earlier records without deciding."""
    gateway, events, records = UnattendedAlarms(story.settings, {}), list[AlarmEvent](), [*records]
    for band in story.bands:
        gateway.book.apply(band)
    for number, record in enumerate(records):
        if number == restart_at:
            gateway.judge = Judge(story.settings, {})
            for earlier in records[:number]:
                gateway.judge.see(earlier)
        events += gateway.add(record)
    return events


def _notices_alone(record: Record) -> Record:
    reason = record.reason or "unmeasured_swing"
    return replace(record, status="no_trustworthy_estimate", reason=reason, modes=[], withheld=[])
