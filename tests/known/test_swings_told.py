"""How a swing is told beside a tone, through a fault or a gap, and in an outage."""

import numpy as np
from support.known import xfail_always
from support.records import notice
from support.tones import tone_mhz, words

from swingwatch.alarms.judge import alarm_events
from swingwatch.config import GatewaySettings
from swingwatch.estimator.model import GROWING
from tests.events.test_one_event_each import forcing
from tests.events.test_tracker import windows


@xfail_always(reason="ZA11: its beats with the tone hide its trend")
def test_za11_a_mode_that_grows_beside_a_steady_tone_is_growing_within_40_s():
    unstable = tone_mhz(lambda age_s: 3 * np.exp(0.04 * age_s), hz=0.81)
    said = words(tone_mhz(lambda _: 11, 0, 0.87) + unstable)
    assert any(own["kind"] == GROWING for _, own in said)


@xfail_always(reason="ZA12: the ringdown doubles the swing, and no window names a source")
def test_za12_a_forcing_that_goes_on_through_a_fault_keeps_its_source():
    steady, rung = [forcing(5, 0.6, 9)], [[notice("sustained", 0.6, 30)]]
    records = windows(*steady * 20, *rung * 6, *steady * 10)
    for each in records[20:23]:
        each.reason = "disturbance_in_progress"
    named = [bool(each.alarm.source_areas) for each in alarm_events(records, GatewaySettings(), {})]
    assert named == sorted(named)
