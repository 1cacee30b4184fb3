"""The checks of alarms and answers pass a clean history, and name each planted fault."""

import msgspec
import pytest
from msgspec.structs import replace
from support.records import record

from drill import observations as seen
from drill.alarm_checks import check_alarm_promises
from drill.answer_checks import check_answers
from drill.history import Seen
from swingwatch.alarms.alarm import Alarm, alarm_event, ended

encode = msgspec.json.encode
TIMES = range(0, 200, 3)
SWING = Alarm(
    id="forced-10",
    kind="forced",
    text="",
    level="alert",
    raised_at=10,
    changed_at=10,
    frequency_hz=0.5,
    amplitude_mhz=20.0,
    area_levels={1: "alert"},
)
RAISED, CLEARED = alarm_event("raised", 10, SWING), ended("cleared", SWING, 50)
LOST = Alarm(
    id="lost", kind="stream_lost", text="", level="alert", raised_at=0, changed_at=0, areas=[1]
)


def asked(path, at_s, answer, source="a"):
    return seen.Asked(source, path, at_s, at_s, 200, encode(answer))


def log(*events, source="a"):
    return seen.AlarmsReadBack(source, encode({"events": events}))


def posted(event, at_s, valid_s=55, **options):
    body = msgspec.to_builtins(event) | {"valid_until": at_s + valid_s}
    return seen.Posted(at_s, encode(body), **options)


def listed(*alarms, until_s=200):
    return [asked("v1/alarms", at, {"alarms": alarms * (10 <= at < until_s)}) for at in TIMES]


def areas(usable):
    row = {"area": 1, "connected": True, "hung_s": None, "usable_sensors": usable}
    return [asked("v1/areas", at, {"window": {"end": at}, "areas": [row]}) for at in TIMES]


def faults(*history):
    found = check_alarm_promises([*history, seen.Receiving(200)])
    return {each.what.partition(":")[0] for each in found}


POSTS = [posted(RAISED, 10), posted(CLEARED, 50)]
REPEATS = [posted(RAISED, at) for at in range(10, 200, 30)]
BOTH = log(RAISED, CLEARED)
ACKNOWLEDGED = asked("v1/alarms/forced-10/acknowledge", 20, SWING)
LOST_AND_CLEARED = alarm_event("raised", 0, LOST), ended("cleared", LOST, 100)


@pytest.mark.parametrize(
    "history",
    [
        [BOTH, log(RAISED, source="b"), *POSTS, *listed(SWING, until_s=50), *areas(3)],
        [log(RAISED), *REPEATS, *listed(SWING)],
        [BOTH, POSTS[0], seen.Fault("cut", "", 40, 150)],
    ],
)
def test_a_clean_history_of_alarms_passes(history):
    assert faults(*history) == set()


@pytest.mark.parametrize(
    ("history", "what"),
    [
        ([BOTH, log(CLEARED, RAISED, source="b"), *POSTS], "the alarms' logs differ"),
        ([BOTH, POSTS[0], replace(POSTS[1], is_taken=False)], "a logged change was never posted"),
        ([BOTH, posted(CLEARED, 50), posted(RAISED, 51)], "changes were posted out of order"),
        ([log(RAISED), POSTS[0], *listed(SWING)], "the receiver lacks an alarm"),
        ([*REPEATS, *listed(SWING, until_s=50)], "the receiver holds an old alarm"),
        (listed(SWING, replace(SWING, id="twin")), "one swing has two alarms"),
        ([BOTH, *POSTS, ACKNOWLEDGED], "an acknowledgement is lost"),
        ([seen.Listening("a", 0, 30)], "nobody was told of a lack of records"),
        ([*areas(0), *listed()], "a dark area has no alarm"),
        ([*areas(0), log(*LOST_AND_CLEARED)], "an alarm was cleared while its area saw nothing"),
    ],
)
def test_each_fault_of_the_alarms_is_named(history, what):
    assert what in faults(*history)


def metrics(sequence):
    text = f'swingwatch_ledger_sequence {sequence}\nswingwatch_alarms{{kind="forced"}} 0.0\n'
    return [seen.Asked("a", "metrics", 120, 120, 200, text.encode())]


def trend(ends, lacking=()):
    rows = [{"series": "window", "end": end} for end in ends]
    return [asked("v1/trend?seconds=60", 120, {"rows": rows, "lacking": lacking})]


def ranges(*answers):
    return [asked("v1/areas/1/acknowledged", at, {"ranges": [a]}) for at, a in enumerate(answers)]


def unanswered(alive_until_s):
    return [seen.Asked("a", "v1/events", 9, 30, None, b""), seen.Listening("a", 0, alive_until_s)]


@pytest.mark.parametrize(
    ("sound", "broken"),
    [
        (metrics(7), metrics(6)),
        (trend([100]), trend([])),
        (trend([], [[90, 121]]), trend([], [[110, 121]])),
        (ranges((0, 5), (0, 9)), ranges((0, 9), (0, 5))),
        (unanswered(20), unanswered(40)),
    ],
)
def test_an_answer_must_come_and_be_whole(sound, broken):
    served = seen.Streamed("b", 100.1, encode(record(100, sequence=7)))
    assert check_answers(Seen([served, *sound])) == []
    assert len(check_answers(Seen([served, *broken]))) == 1
