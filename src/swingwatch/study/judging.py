"""The events and alarms of a study's records, by a gateway's own tracker and judge.

A month has 1.6 million records, so stretches are judged side by side, each by a judge that starts
an hour early. If that judge has not come to the state in which the one before it ends, as when an
alarm has stood for longer, the two stretches are judged again as one.
"""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise

from swingwatch.alarms.alarm import Alarm, AlarmEvent
from swingwatch.alarms.judge import UnattendedAlarms
from swingwatch.config import GatewaySettings
from swingwatch.events import Event
from swingwatch.events.tracker import in_order
from swingwatch.offline.story import unsettled_events
from swingwatch.record import Record
from swingwatch.study.pool import Pool, advance

STRETCH_S = 6 * 3600
SHORTEST_S = 2 * 3600  # where there are more cores than stretches
LEAD_S = 3600  # the judge remembers about half an hour

Periods = Callable[[float, float], Iterable[tuple[int, list[Record]]]]  # as Store.periods
Stretch = tuple[int, int]  # the windows that end after the first time, and up to the second
State = tuple[dict[str, Alarm], list[Event]]  # the active alarms, and the unsettled events


@dataclass
class Judged:
    stretch: Stretch
    before: State = field(default_factory=lambda: ({}, []))
    after: State = field(default_factory=lambda: ({}, []))
    alarms: list[AlarmEvent] = field(default_factory=list)
    # The events that became final in this stretch.
    events: list[Event] = field(default_factory=list)


def judge(
    periods: Periods,
    starts: Iterable[int],
    settings: GatewaySettings,
    names: Mapping[int, str],
    pool: Pool,
) -> tuple[list[Event], list[AlarmEvent]]:
    """`starts` are those of the study's parts."""
    hours = {start // 3600 for start in starts}
    length_s = min(STRETCH_S, max(SHORTEST_S, -(-len(hours) // pool.workers()) * 3600))
    edges = sorted({hour * 3600 // length_s * length_s for hour in hours})
    stretches = list(pairwise([*edges, edges[-1] + length_s])) if edges else []
    done: dict[Stretch, Judged] = {}
    while due := [each for each in stretches if each not in done]:
        tasks = [
            (partial(judge_stretch, periods, each, settings, names), LEAD_S + each[1] - each[0])
            for each in due
        ]
        for results in pool.results("Judging", tasks, sum(amount for _, amount in tasks)):
            done |= {each.stretch: each for each in results}
        stretches = _joined([done[each] for each in stretches])
    judged = [done[each] for each in stretches]
    events = [event for each in judged for event in each.events]
    events += judged[-1].after[1] if judged else []
    return sorted(events, key=in_order), [change for each in judged for change in each.alarms]


def _joined(judged: list[Judged]) -> list[Stretch]:
    stretches = [judged[0].stretch]
    for earlier, later in pairwise(judged):
        start = later.stretch[0] if earlier.after == later.before else stretches.pop()[0]
        stretches.append((start, later.stretch[1]))
    return stretches


def judge_stretch(
    periods: Periods, stretch: Stretch, settings: GatewaySettings, names: Mapping[int, str]
) -> Judged:
    gateway, found, (start, end) = UnattendedAlarms(settings, names), Judged(stretch), stretch

    def read(after_s: int, to_s: int) -> list[AlarmEvent]:
        changes, reached_s = list[AlarmEvent](), after_s
        for at_s, records in periods(after_s + 1, to_s):
            changes += (change for record in records for change in gateway.add(record))
            advance(max(0, at_s - reached_s))
            reached_s = at_s
        return changes

    def state() -> State:
        active = {alarm.id: alarm for alarm in gateway.book.active()}
        return active, sorted(unsettled_events(gateway), key=in_order)

    read(start - LEAD_S, start)
    found.before, gateway.final_events = state(), []
    found.alarms = read(start, end)
    found.after, found.events = state(), gateway.final_events
    return found
