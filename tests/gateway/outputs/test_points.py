"""The EMS's points give the swing and the mode that are the greatest danger."""

import pytest
from support.records import mode, notice, record, withheld

from swingwatch.alarms.judge import UnattendedAlarms
from swingwatch.config import GatewaySettings
from swingwatch.gateway.modes import known_modes
from swingwatch.gateway.outputs.points import Snapshot, groups
from swingwatch.gateway.recent import Recent

NOW = 10_000
TONE = notice("sustained", 3.4, 3, over_ambient=5000)


def values(snapshot, name):
    return next(group.values for group in groups([], snapshot, NOW) if group.name == name)


@pytest.mark.parametrize("kind", ["poorly_damped", "sustained"])
def test_ot1_a_harmless_tone_does_not_stand_in_for_an_emergency(kind):
    now = Snapshot(record(NOW, TONE, notice(kind, 0.3, 133)), None, [])
    assert values(now, "SWING")[:2] == (0.3, 133)


def test_ot1_nor_for_a_swing_whose_alarm_goes_by_its_certified_damping():
    alarms = UnattendedAlarms(GatewaySettings(), {})
    for end in range(NOW - 10, NOW + 1, 2):
        newest = record(end, TONE, notice("oscillating", 0.3, 30), mode(0.3, 2, amplitude=30))
        list(alarms.add(newest))
    assert values(Snapshot(newest, None, alarms.book.active()), "SWING")[:2] == (0.3, 30)


def test_ot3_a_vague_warning_does_not_stand_in_for_a_certified_danger():
    recent = Recent(GatewaySettings())
    recent.add(record(NOW, mode(0.3, 1)), [1])
    recent.add(record(NOW, withheld(0.6, backed=(-9, 9)), series="ambient"), [])
    now = Snapshot(None, None, [], modes=known_modes(recent, NOW, recent.newest.get))
    hz, pct, *_, warns, _ = values(now, "N LEAST DAMPED")
    assert (hz, pct, warns) == (0.3, 1, True)
