"""Three cycles of the stock scenarios, through the estimator, against the simulator's truth."""

import pytest

from bench.commands.alarms import _records
from swingwatch.alarms.judge import UnattendedAlarms
from swingwatch.config import GatewaySettings
from swingwatch.events import find_events
from swingwatch.signals.swing import same_swing
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.world import World

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(("name", "every_s"), [("unstable", 240), ("forced", 180)])
def test_each_emergency_has_one_event_and_one_alarm_with_the_right_source_or_none(name, every_s):
    world, gateway = World(load_scenario(name), 12, 0), UnattendedAlarms(GatewaySettings(), {})
    records, changes, shown = list(_records(world, 2 * every_s + 180)), [], []
    for record in records:
        changes += gateway.add(record)
        shown += gateway.judge.statements(gateway.book).items()
    dangers = "growing", "forced", "sustained"
    events = [each for each in find_events(records) if each.confirmed and each.kind in dangers]
    emergencies = {each.alarm.id: None for each in changes if each.alarm.level == "emergency"}
    assert len(events) == len(emergencies) == 3
    for cycle, (event, alarm_id) in enumerate(zip(events, emergencies, strict=True)):
        start_s = 40 + cycle * every_s  # it lasts for about 90 s
        tones = world.truth(start_s + 60).tones
        true = (
            tones[0] if tones else min(world.true_modes(start_s + 60), key=lambda m: m.damping_pct)
        )
        assert same_swing(event.frequency_hz, true.frequency_hz)
        assert start_s <= event.start < start_s + 70 and start_s + 80 < event.end < start_s + 130
        said = [each for own, each in shown if own == alarm_id and each.event == event.id]
        assert max(each.amplitude_mhz for each in said) <= event.peak_mhz
        assert max(each.amplitude_mw or 0 for each in said) <= event.peak_mw
        sources = [each.source_areas[:1] for each in said if each.kind != "unconfirmed"]
        assert event.source_areas[:1] in ([], [tone.area for tone in tones])
        assert sorted(sources, key=len) == sources  # once named, it stays
        assert all(each in ([], event.source_areas[:1]) for each in sources)
