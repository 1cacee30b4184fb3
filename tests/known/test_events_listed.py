"""Open bugs in which swings are listed as events."""

from support.known import xfail_always
from support.records import notice, record, withheld

from swingwatch.alarms.judge import alarm_events
from swingwatch.config import GatewaySettings
from swingwatch.events.tracker import find_events


@xfail_always(reason="NB1: an alarm goes by a swing's MW, and its event by the ambient level")
def test_nb1_an_unconfirmed_swing_that_raises_an_alarm_has_an_event():
    tone = notice("sustained", 1.31, 0.8, [3], confirmed=False, over_ambient=5, amplitude_mw=52)
    records = [record(end, tone, hostile_budget=1) for end in range(10_000, 10_120, 2)]
    has_alarm = any(alarm_events(records, GatewaySettings(), {}))
    assert has_alarm == any(find_events(records))


@xfail_always(reason="NB2: a stopped tone stays in the ambient samples, and reads as a mode")
def test_nb2_a_stopped_tone_is_not_listed_again_as_a_poorly_damped_mode():
    tone, echo = notice("sustained", 0.43, 30), withheld(0.43, 18, (0.5, 2.5), span_s=240)
    records = [record(end, tone) for end in range(10_000, 10_090, 2)]
    for end in range(10_090, 10_160, 2):
        records += [record(end), *[record(end, echo, series="ambient")] * (end % 10 == 0)]
    assert [each.kind for each in find_events(records)] == ["sustained"]
