"""What a gateway lists while the records that fill an outage are still coming."""

from msgspec.structs import replace
from support.known import xfail_always

from swingwatch.alarms.alarm import Alarm
from swingwatch.gateway.alarms.unrecorded import Unrecorded


@xfail_always(reason="SI8: a graver unrecorded alarm is listed beside its swing's logged one")
def test_a_swing_has_one_alarm_while_the_log_has_only_its_faintest_reports():
    times = {"raised_at": 164, "changed_at": 164}
    logged = Alarm(
        id="logged", kind="sustained", text="", level="alert", frequency_hz=0.42, **times
    )
    unrecorded = Unrecorded()
    unrecorded.alarms["own"] = replace(logged, id="own", level="emergency", recorded=False)
    listed = unrecorded.joined({logged.id: logged}, is_cut_off=False)
    assert [each.level for each in listed] == ["emergency"]
