import msgspec

from swingwatch.alarms.alarm import AlarmEvent, Statement, ended, raised
from swingwatch.alarms.rules import Level


def test_an_event_that_is_sent_again_from_the_disk_has_the_same_bytes():
    rise = raised(Statement(kind="no_records", text="", amplitude_mhz=3), Level.ALERT, 100, ())
    for event in (rise, ended("cleared", rise.alarm, 120)):
        sent = msgspec.json.encode(event)
        assert msgspec.json.encode(msgspec.json.decode(sent, type=AlarmEvent)) == sent
