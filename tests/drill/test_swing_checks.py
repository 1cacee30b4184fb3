"""The checks of P6 and P7 pass a true account, and name the promise that each fault breaks."""

import pytest
from msgspec.structs import replace

from bench.notices.cluster import START, Conduct, fit_of, play
from swingwatch.alarms.judge import alarm_events
from swingwatch.config import GatewaySettings
from swingwatch.drill.swing_checks import Reports, check_alarms, check_notices
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING, SUSTAINED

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
    ended = replace(
        last, event="cleared", at=ENDS[-3], alarm=replace(last.alarm, ended_at=ENDS[-3])
    )
    assert [found.promise for found in check_alarms([*owed, ended], owed, SENT, ENDS)] == ["P6"]
