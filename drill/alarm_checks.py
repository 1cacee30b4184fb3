"""Checks the alarms' promises: the gateways' logs and lists, against each other and the webhook.

The numbers are those of tests/drill/PROMISES.md.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import combinations, pairwise

import msgspec
from msgspec import Struct

from drill import observations as seen
from drill.answer_checks import answers
from drill.history import Violation, of_kind
from drill.receiver import Receiver
from drill.swing_checks import ALARM_GROUNDS
from swingwatch.alarms.alarm import Alarm, AlarmEvent
from swingwatch.signals.swing import same_swing

SETTLED_S = 60.0  # after a fault, the receiver agrees with the gateways
POSTED_S = 12.0  # a change may take this long, if one gateway has to post it for another
NO_RECORDS_S = 10.0 + 10.0  # the last record is current for a while, and the post takes a while
DARK_S, DARK_LOOKS = 60.0, 20
STATUS_HOLD_S = 120.0  # `stream_lost` changes at most once in this time
OF_DARK_AREAS = ("stream_lost", "unseen")

History = Sequence[seen.Observation]


class AlarmLog(Struct):
    events: list[AlarmEvent]


def check_alarm_promises(history: History) -> list[Violation]:
    """Those of the webhook are checked only if a receiver noted that it listened."""
    checks = [_one_log, _one_alarm_a_swing, _acknowledgements_kept, _dark_areas_named]
    if of_kind(history, seen.Receiving):
        checks += [_all_posted, _receiver_agrees, _silence_told]
    return list(dict.fromkeys(found for check in checks for found in check(history)))


def alarm_logs(history: History) -> Iterator[tuple[str, list[AlarmEvent]]]:
    for log in of_kind(history, seen.AlarmsReadBack):
        yield log.source, msgspec.json.decode(log.body, type=AlarmLog).events


def _listings(history: History) -> Iterator[tuple[seen.Asked, list[Alarm]]]:
    """The alarms that are up."""
    for asked, answer in answers(history, "v1/alarms"):
        alarms = msgspec.convert(answer["alarms"], list[Alarm], str_keys=True)
        yield asked, [alarm for alarm in alarms if alarm.ended_at is None]


def _taken(history: History) -> list[seen.Posted]:
    return [post for post in of_kind(history, seen.Posted) if post.is_taken]


def _is_settled(history: History, at_s: float) -> bool:
    faults = of_kind(history, seen.Fault)
    return not any(
        each.from_s - POSTED_S <= at_s and (each.unrecovered or at_s < each.to_s + SETTLED_S)
        for each in faults
    )


def _one_log(history: History) -> Iterator[Violation]:
    for (name, events), (other, others) in combinations(alarm_logs(history), 2):
        ids = {event.id for event in events} & {event.id for event in others}
        own, theirs = ([*_from_first_to_last(each, ids)] for each in (events, others))
        if own != theirs or (events and others and not ids):
            yield Violation("promise 57", f"the alarms' logs differ: {name} and {other}")


def _from_first_to_last(events: list[AlarmEvent], ids: set[str]) -> list[AlarmEvent]:
    """The logs were read at different moments, so either end may differ."""
    places = [place for place, event in enumerate(events) if event.id in ids]
    return events[places[0] : places[-1] + 1] if places else []


def _one_alarm_a_swing(history: History) -> Iterator[Violation]:
    for listed, up in _listings(history):
        swings = [a for a in up if a.kind in ALARM_GROUNDS and not a.earlier_ends]
        for one, other in combinations(swings, 2):
            if one.kind == other.kind and same_swing(
                one.frequency_hz or 0, other.frequency_hz or 0
            ):
                what = f"one swing has two alarms: {one.id} and {other.id} at {listed.source}"
                yield Violation("promise 50", what)


def _acknowledgements_kept(history: History) -> Iterator[Violation]:
    for source, events in alarm_logs(history):
        kept = {event.alarm.id for event in events if event.event == "acknowledged"}
        for _, alarm in answers(history, "v1/alarms/.+/acknowledge"):
            if alarm["id"] not in kept:
                what = f"an acknowledgement is lost: {alarm['id']} at {source}"
                yield Violation("promise 58", what)


def _dark_areas_named(history: History) -> Iterator[Violation]:
    """By the gateways' own list of the areas. One that reports and has no usable sensor is dark."""
    looks: dict[int, list[tuple[float, bool, bool]]] = defaultdict(list)
    for asked, answer in answers(history, "v1/areas"):
        for row in answer["areas"]:
            is_heard = bool(row.get("connected") and row["hung_s"] is None)
            sees = bool(row.get("usable_sensors"))
            is_dark = bool(answer["window"]) and is_heard and not sees
            looks[row["area"]].append((asked.at_s, is_dark, is_heard and sees))
    logged = (event for _, events in alarm_logs(history) for event in events)
    changes_s = {e.alarm.changed_at for e in logged if e.alarm.kind == "stream_lost"}
    for listed, up in _listings(history):
        if any(0 <= listed.at_s - at_s <= STATUS_HOLD_S + POSTED_S for at_s in changes_s):
            continue
        for area, own in looks.items():
            were_dark = [dark for at_s, dark, _ in own if 0 <= listed.asked_s - at_s <= DARK_S]
            is_named = any(area in alarm.areas and alarm.kind in OF_DARK_AREAS for alarm in up)
            if len(were_dark) >= DARK_LOOKS and all(were_dark) and not is_named:
                yield Violation("promise 132", f"a dark area has no alarm: area {area}")
    for _, events in alarm_logs(history):
        for event in (e for e in events if (e.event, e.alarm.kind) == ("cleared", "stream_lost")):
            for area in event.alarm.areas:
                saw = [sees for at_s, _, sees in looks[area] if abs(at_s - event.at) <= POSTED_S]
                if saw and not any(saw):
                    what = f"an alarm was cleared while its area saw nothing: {event.id}"
                    yield Violation("promise 129", what)


def _all_posted(history: History) -> Iterator[Violation]:
    """A post carries, under `earlier`, the changes that the receiver had refused."""
    places: dict[str, int] = {}
    for taken in _taken(history):
        post = msgspec.json.decode(taken.body)
        for change in [*post.get("earlier", []), post]:
            places.setdefault(change["id"].partition(".with.")[0], len(places))
    until_s = max(each.to_s for each in of_kind(history, seen.Receiving))
    for _, events in alarm_logs(history):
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
    listings: list[tuple[seen.Asked, set[tuple[str, str]]]] = [
        (each, {(alarm.id, alarm.level) for alarm in up}) for each, up in _listings(history)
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
