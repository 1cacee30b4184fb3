"""Alarms that end with no evidence of their swing's end."""

import pytest
from support.alarms import Shift
from support.records import notice, record

from swingwatch.alarms.judge import alarm_events
from swingwatch.alarms.rules import LAPSE_WINDOWS
from swingwatch.config import GatewaySettings

TONE = notice("sustained", 0.43, 30)


def ends_of(said):
    return [each for each in said if each.startswith(("cleared", "lapsed"))]


@pytest.mark.parametrize(
    ("gap_s", "changes"),
    [
        (9 * 86400, [("raised", 10_008), ("lapsed", 11_840), ("raised", 787_648)]),
        (600, [("raised", 10_008)]),
    ],
)
def test_nu5_an_alarm_lapses_within_a_long_gap_between_recordings(gap_s, changes):
    ends = [start + after_s for start in (10_000, 10_040 + gap_s) for after_s in range(0, 42, 2)]
    log = alarm_events((record(end, TONE) for end in ends), GatewaySettings(), {})
    assert [(each.event, each.at) for each in log] == changes


def test_nu14_how_a_blind_spell_ends_does_not_depend_on_the_windows_before_it():
    def ends_after(count):
        shift = Shift()
        shift.windows(count)
        shift.windows(30, reason="too_few_areas")
        shift.end += 600
        return ends_of(shift.windows(30))

    assert ends_after(LAPSE_WINDOWS + 10) == ends_after(10) == ["cleared blind alert"]


@pytest.mark.parametrize(("hz", "end"), [(0.5, "lapsed"), (0.8, "cleared")])
def test_nj10_a_swing_beside_a_far_larger_one_is_not_said_to_have_gone(hz, end):
    shift, small, large = Shift(), notice("sustained", 0.43, 12), notice("growing", hz, 100)
    shift.windows(20, small)
    shift.windows(10, small, large)
    assert ends_of(shift.windows(40, large)) == [f"{end} sustained alert"]
