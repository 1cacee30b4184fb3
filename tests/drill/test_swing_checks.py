"""The checks of P6 and P7 pass a true account, and name the promise that each fault breaks."""

import numpy as np
import pytest
from msgspec.structs import replace

from bench.notices.cluster import START, Conduct, fit_of, play
from drill.swing_checks import AlarmTimeline, Reports, check_alarms, check_notices
from swingwatch.alarms.alarm import Alarm, alarm_event, ended
from swingwatch.alarms.judge import alarm_events
from swingwatch.config import GatewaySettings
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import (
    GROWING,
    MODEL_HOLDS,
    OSCILLATING,
    POORLY_DAMPED,
    SUSTAINED,
    checked,
)

AREAS, HOSTILE, WINDOWS = 20, 2, 20
SWINGING = dict.fromkeys(range(5, 9), Participant(fit_of([(0.5, 80, SUSTAINED)])))
SWINGING[12] = Participant(fit_of([(1.3, 60, GROWING)]))
ENDS = range(START, START + 2 * WINDOWS, 2)
SENT = dict.fromkeys(ENDS, Reports([(area, own.report) for area, own in SWINGING.items()]))


@pytest.fixture(scope="module")
def records():
    def script(area, _):
        return Conduct(SWINGING[area]) if area in SWINGING else Conduct()

    return play(range(AREAS), HOSTILE, script, WINDOWS).records


def spoiled(records, hz, **changes):
    """Each record, with its notice at that frequency changed, or else left out."""

    def notices(record):
        kept = [notice for notice in record.notices if notice.frequency_hz != hz]
        return kept + [replace(n, **changes) for n in record.notices if changes and n not in kept]

    return [replace(record, notices=notices(record)) for record in records]


def alarms(records):
    return list(alarm_events(records, GatewaySettings(), {}))


def test_a_true_account_passes(records):
    assert len([event for event in alarms(records) if event.event == "raised"]) == 2
    assert check_notices(records, SENT, SENT) == []
    assert check_alarms(alarms(records), alarms(records), SENT, ENDS) == []


@pytest.mark.parametrize(
    ("promise", "hz", "changes"),
    [
        ("P6", 1.3, {}),
        ("P6", 1.3, {"amplitude_mhz": 59}),
        ("P6", 1.3, {"kind": "sustained"}),
        ("P6", 1.3, {"frequency_hz": 1.4}),
        ("P6", 0.5, {"confirmed": False}),
        ("P6", 0.5, {"confirmed_mhz": 79}),
        ("P7", 0.5, {"confirmed_mhz": 81}),
        ("P7", 0.5, {"confirmed_mw": 1}),
        ("P7", 0.5, {"kind": "growing"}),
        ("P7", 0.5, {"reported_damping_pct": -1}),
    ],
)
def test_a_spoiled_notice_is_found(records, promise, hz, changes):
    found = check_notices(spoiled(records, hz, **changes), SENT, SENT)
    assert {violation.promise for violation in found} == {promise}


def test_a_revision_that_drops_a_notice_is_found(records):
    revision = replace(spoiled(records, 1.3)[0], version=2)
    (found,) = check_notices([*records, revision], SENT, {})
    assert found.promise == "P6" and "drops" in found.what


@pytest.mark.parametrize(
    ("promise", "hz", "changes"),
    [
        ("P6", 1.3, {}),
        ("P6", 0.5, {}),
        ("P7", 0.5, {"kind": "growing"}),
        ("P7", 0.5, {"amplitude_mhz": 800, "confirmed_mhz": 800}),
    ],
)
def test_a_spoiled_alarm_is_found(records, promise, hz, changes):
    found = check_alarms(alarms(spoiled(records, hz, **changes)), alarms(records), SENT, ENDS)
    assert {violation.promise for violation in found} == {promise}


def test_an_alarm_that_ends_while_its_swing_lasts_is_found(records):
    owed = alarms(records)
    last = next(event for event in reversed(owed) if event.alarm.confirmed)
    cleared = replace(
        last, event="cleared", at=ENDS[-3], alarm=replace(last.alarm, ended_at=ENDS[-3])
    )
    assert [found.promise for found in check_alarms([*owed, cleared], owed, SENT, ENDS)] == ["P6"]


def breaches_of(fits, seen_at=100, **said):
    """Of an alarm that rises at 100 s, when those fits are all that honest areas have sent."""
    alarm = Alarm(id="", text="", raised_at=100, changed_at=100, frequency_hz=0.5, **said)
    event = alarm_event("updated", seen_at, replace(alarm, seen_at=seen_at))
    reports = Reports([(area, Participant(fit).report) for area, fit in enumerate(fits)])
    return [each.promise for each in check_alarms([event], [], {seen_at: reports}, [])]


def test_a_sure_fall_backs_only_an_alert_that_is_not_certified_and_only_at_its_size():
    def falling(doubt):
        fit = fit_of([(0.5, 6, OSCILLATING)], [(0.5, 7.5, 1, 6)])
        fit.modes[:, MODEL_HOLDS] = checked(np.False_, np.array(doubt))
        return [fit]

    said = {"kind": "withheld", "level": "alert", "amplitude_mhz": 6}
    assert breaches_of(falling(1000), **said) == []
    assert breaches_of(falling(10), **said) == ["P7"]
    for invented in {"level": "emergency"}, {"kind": "low_damping"}, {"amplitude_mhz": 7}:
        assert breaches_of(falling(1000), **said | invented) == ["P7"]


def test_an_undecided_area_may_give_a_young_alarm_its_size_but_not_its_kind_or_level():
    fits = [fit_of([(0.5, 6, POORLY_DAMPED)]), fit_of([(0.5, 80, OSCILLATING)])]
    said = {"kind": "poorly_damped", "level": "alert", "amplitude_mhz": 80}
    assert breaches_of(fits, **said) == []
    assert breaches_of(fits, seen_at=110, **said) == ["P7"]
    assert breaches_of(fits[1:], **said) == ["P7"]
    for invented in {"level": "emergency"}, {"kind": "growing"}, {"amplitude_mhz": 81}:
        assert breaches_of(fits, **said | invented) == ["P7"]


def test_an_alarm_that_was_shelved_owes_the_level_of_the_windows_since_it_rose_again():
    first = Alarm(
        id="first", kind="sustained", text="", level="emergency", raised_at=0, changed_at=0
    )
    first = replace(first, frequency_hz=0.5)
    again = replace(first, id="again", level="alert", raised_at=50)
    rose, shelved = alarm_event("raised", 0, first), ended("shelved", first, 10)
    rose_again, sent = alarm_event("raised", 50, again), {0: SENT[START], 50: SENT[START]}

    def broken(events, since):
        figures = sent | {100: SENT[START]}, [100], (), None, lambda _: AlarmTimeline(since)
        return [each.promise for each in check_alarms(events, [rose], *figures)]

    assert broken([rose, shelved, rose_again], since=[rose_again]) == []
    assert broken([rose, shelved], since=[rose_again]) == ["P6"]
    assert broken([rose, ended("cleared", first, 10), rose_again], since=[rose_again]) == ["P6"]
    for since in [rose], []:
        assert broken([rose, shelved, rose_again], since) == ["P6"]


def test_a_roughly_placed_swing_backs_a_size_only_within_its_own_width():
    def beside(width_hz, kind=OSCILLATING):
        rough = fit_of([(0.61, 80, kind)])
        rough.swings["width_hz"] = width_hz
        return [fit_of(votes=[(0.5, 2, 0.3, 60)]), rough]

    said = {"kind": "low_damping", "level": "alert", "amplitude_mhz": 80}
    assert breaches_of(beside(0.45), **said) == []
    assert breaches_of(beside(0.1), **said) == ["P7"]
    assert breaches_of(beside(0.45, POORLY_DAMPED), **said) == ["P7"]
    assert breaches_of(beside(0.45), **said | {"amplitude_mhz": 81}) == ["P7"]


def test_a_milder_warning_may_give_an_alarm_its_size_but_not_its_kind_or_level():
    def beside(growing_mhz, kind=SUSTAINED):
        return [fit_of([(0.5, growing_mhz, GROWING)]), fit_of([(0.5, 80, kind)])]

    said = {"seen_at": 150, "kind": "growing", "level": "emergency", "amplitude_mhz": 80}
    assert breaches_of(beside(30), **said) == []
    assert breaches_of(beside(30), **said | {"amplitude_mhz": 81}) == ["P7"]
    for fits in beside(2), beside(30, OSCILLATING), beside(30)[1:]:
        assert breaches_of(fits, **said) == ["P7"]
