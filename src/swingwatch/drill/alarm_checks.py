"""Checks the alarms' promises: the gateways' logs and lists, against each other and the webhook.

The numbers are those of tests/drill/PROMISES.md.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import combinations, pairwise

import msgspec
from msgspec import Struct

from swingwatch.alarms.alarm import Alarm, AlarmEvent
from swingwatch.drill import observations as seen
from swingwatch.drill.history import Violation, of_kind
from swingwatch.drill.receiver import Receiver
from swingwatch.drill.swing_checks import ALARM_GROUNDS
from swingwatch.swing import same_swing

SETTLED_S = 60.0  # after a fault, the receiver agrees with the gateways
POSTED_S = 12.0  # a change may take this long, if one gateway has to post it for another
NO_RECORDS_S = 10.0 + 10.0  # the last record is current for a while, and the post takes a while

History = Sequence[seen.Observation]


class AlarmLog(Struct):
    events: list[AlarmEvent]


class _Listing(Struct):
    alarms: list[Alarm]


def check_alarm_promises(history: History) -> list[Violation]:
    """Those of the webhook are checked only if a receiver noted that it listened."""
    checks = [_one_log, _one_alarm_a_swing, _acknowledgements_kept]
    if of_kind(history, seen.Receiving):
        checks += [_all_posted, _receiver_agrees, _silence_told]
    return list(dict.fromkeys(found for check in checks for found in check(history)))


def _logs(history: History) -> Iterator[tuple[str, list[AlarmEvent]]]:
    for log in of_kind(history, seen.AlarmsReadBack):
        yield log.source, msgspec.json.decode(log.body, type=AlarmLog).events


def _active(listed: seen.AlarmsListed) -> list[Alarm]:
    alarms = msgspec.json.decode(listed.body, type=_Listing).alarms
    return [alarm for alarm in alarms if alarm.ended_at is None]


def _taken(history: History) -> list[seen.Posted]:
    return [post for post in of_kind(history, seen.Posted) if post.is_taken]


def _is_settled(history: History, at_s: float) -> bool:
    faults = of_kind(history, seen.Fault)
    return not any(
        each.from_s - POSTED_S <= at_s and (each.unrecovered or at_s < each.to_s + SETTLED_S)
        for each in faults
    )


def _one_log(history: History) -> Iterator[Violation]:
    for (name, events), (other, others) in combinations(_logs(history), 2):
        ids = {event.id for event in events} & {event.id for event in others}
        own, theirs = ([*_from_first_to_last(each, ids)] for each in (events, others))
        if own != theirs or (events and others and not ids):
            yield Violation("promise 57", f"the alarms' logs differ: {name} and {other}")


def _from_first_to_last(events: list[AlarmEvent], ids: set[str]) -> list[AlarmEvent]:
    """The logs were read at different moments, so either end may differ."""
    places = [place for place, event in enumerate(events) if event.id in ids]
    return events[places[0] : places[-1] + 1] if places else []


def _one_alarm_a_swing(history: History) -> Iterator[Violation]:
    for listed in of_kind(history, seen.AlarmsListed):
        swings = [a for a in _active(listed) if a.kind in ALARM_GROUNDS and not a.earlier_ends]
        for one, other in combinations(swings, 2):
            if one.kind == other.kind and same_swing(
                one.frequency_hz or 0, other.frequency_hz or 0
            ):
                what = f"one swing has two alarms: {one.id} and {other.id} at {listed.source}"
                yield Violation("promise 63", what)


def _acknowledgements_kept(history: History) -> Iterator[Violation]:
    for source, events in _logs(history):
        kept = {event.alarm.id for event in events if event.event == "acknowledged"}
        for answered in of_kind(history, seen.AlarmAcknowledged):
            if answered.alarm not in kept:
                yield Violation(
                    "promise 58", f"an acknowledgement is lost: {answered.alarm} at {source}"
                )


def _all_posted(history: History) -> Iterator[Violation]:
    """A post carries, under `earlier`, the changes that the receiver had refused."""
    places: dict[str, int] = {}
    for taken in _taken(history):
        post = msgspec.json.decode(taken.body)
        for change in [*post.get("earlier", []), post]:
            places.setdefault(change["id"].partition(".with.")[0], len(places))
    until_s = max(each.to_s for each in of_kind(history, seen.Receiving))
    for _, events in _logs(history):
        lines = defaultdict(list)
        for event in events:
            if event.id in places:
                lines[event.alarm.id].append(event.id)
            elif event.at < until_s - 2 * POSTED_S and _is_settled(history, until_s):
                yield Violation("promise 60", f"a logged change was never posted: {event.id}")
        for before, after in (pair for line in lines.values() for pair in pairwise(line)):
            if places[after] < places[before]:
                yield Violation(
                    "promise 60", f"changes were posted out of order: {after} and {before}"
                )


def _receiver_agrees(history: History) -> Iterator[Violation]:
    listings: list[tuple[seen.AlarmsListed, set[tuple[str, str]]]] = [
        (each, {(alarm.id, alarm.level) for alarm in _active(each)})
        for each in of_kind(history, seen.AlarmsListed)
    ]
    receiver, posts = Receiver(), _taken(history)[::-1]
    for listed, _ in listings:
        while posts and posts[-1].at_s <= listed.at_s:
            receiver.take(msgspec.json.decode(posts.pop().body))
        if _is_settled(history, listed.at_s) and listed.at_s + POSTED_S < listings[-1][0].at_s:
            around = [
                up
                for each, up in listings
                if each.source == listed.source and abs(each.at_s - listed.at_s) <= POSTED_S
            ]
            held = set(receiver.up(listed.at_s).items())
            for alarm, level in sorted(set.intersection(*around) - held):
                yield Violation("promise 60", f"the receiver lacks an alarm: the {level} {alarm}")
            for alarm, level in sorted(held.difference(*around)):
                yield Violation(
                    "promise 60", f"the receiver holds an old alarm: the {level} {alarm}"
                )


def _silence_told(history: History) -> Iterator[Violation]:
    """A post counts even if the receiver refused it."""
    posts = [(p.at_s, msgspec.json.decode(p.body)["alarm"]) for p in of_kind(history, seen.Posted)]
    told_s = [at_s for at_s, alarm in posts if alarm["kind"] == "no_records"]
    streamed = of_kind(history, seen.Streamed)
    for span in of_kind(history, seen.Listening):
        heard_s = (e.at_s for e in streamed if e.source == span.source)
        edges_s = [span.from_s, *(s for s in heard_s if span.from_s < s < span.to_s), span.to_s]
        for from_s, to_s in pairwise(edges_s):
            is_told = any(from_s - SETTLED_S <= at_s <= to_s for at_s in told_s)
            if to_s - from_s > NO_RECORDS_S and not is_told:
                what = f"nobody was told of a lack of records: {span.source} from {from_s:.0f}"
                yield Violation("promise 61", what)
