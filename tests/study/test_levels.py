"""A study dates each level of an alarm from when the alarm reached it."""

from msgspec.structs import replace

from swingwatch.alarms.alarm import Alarm, alarm_event
from swingwatch.study.changes import lives_of

NOON = 1_780_315_200


def life_of(*levels, ended_at=None):
    """The level changes once a minute."""
    alarm = Alarm(
        id="a", kind="low_damping", text="Low.", level=levels[0], raised_at=NOON, changed_at=NOON
    )
    states = [replace(alarm, level=level) for level in levels]
    states += [replace(states[-1], ended_at=ended_at)] * bool(ended_at)
    log = (alarm_event("updated", NOON + 60 * minute, state) for minute, state in enumerate(states))
    [life] = lives_of(log)
    return life


def test_an_emergency_is_not_dated_from_when_its_alert_began():
    assert life_of("alert", "alert", "emergency", "alert").when() == (
        "2026-06-01 12:00:00Z  alert, emergency from 12:02:00Z, alert from 12:03:00Z, still up"
    )


def test_an_alarm_of_one_level_tells_how_long_it_lasted():
    assert life_of("alert", ended_at=NOON + 60).when() == "2026-06-01 12:00:00Z  alert for 60 s"


def test_of_many_changes_only_the_first_to_the_highest_level_is_dated():
    assert life_of(*["alert", "emergency"] * 3, ended_at=NOON + 86_400).when() == (
        "2026-06-01 12:00:00Z  alert, emergency from 12:01:00Z, 4 other changes of level,"
        " ended at 2026-06-02 12:00:00Z"
    )
