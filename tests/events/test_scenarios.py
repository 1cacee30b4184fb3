"""Events and alarms, on the simulator's own scenarios with 12 areas and seed 0."""

import json

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from support.records import mode, notice, record, withheld

import swingwatch
from swingwatch.alarms.judge import UnattendedAlarms, alarm_events
from swingwatch.arrays import RATE_HZ
from swingwatch.config import GatewaySettings
from swingwatch.events.sightings import sightings_in
from swingwatch.events.tracker import find_events
from swingwatch.record import Record
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.world import World

pytestmark = [pytest.mark.slow, pytest.mark.xdist_group("simulated events")]

AREAS = 12
TONE_HZ, FORCED_UNTIL_S = 0.708, 130
FAULTS_S = 7, 43, 79, 115


def world_of(name):
    return World(load_scenario(name), AREAS, 0)


def records_of(folder, world, to_s, gap_s=(0, 0)):
    """The window records. No sample of the gap reaches any area."""
    rows = [world.samples(area, 0, to_s) for area in range(AREAS)]
    for own in rows:
        own[:, gap_s[0] * RATE_HZ : gap_s[1] * RATE_HZ] = np.nan
    areas = np.concatenate([[area] * len(own) for area, own in enumerate(rows)])
    path = folder / "case.npz"
    np.savez(path, freq_hz=np.concatenate(rows), area_of_sensor=areas, rate=RATE_HZ)
    found = msgspec.json.decode(json.dumps(swingwatch.analyze(path).records), type=list[Record])
    return [each for each in found if each.series == "window"]


@pytest.fixture(scope="module")
def forced(tmp_path_factory):
    return records_of(tmp_path_factory.mktemp("forced"), world_of("forced"), 144)


def near(entries, hz, within_hz=0.03):
    return [each for each in entries if abs((each.frequency_hz or 0) - hz) <= within_hz]


def test_a_growing_swing_stays_acknowledged_through_a_gap(tmp_path):
    """The damping is -1% from 80 s on, and the operator acknowledges just before the gap."""
    alarms = UnattendedAlarms(GatewaySettings(), {})
    for window in records_of(tmp_path, world_of("unstable"), 120, gap_s=(100, 110)):
        list(alarms.add(window))
        if window.window.end == 100:
            assert [alarm.kind for alarm in alarms.book.active()] == ["growing"]
            (seen,) = alarms.book.active()
            alarms.book.alarms[seen.id] = replace(seen, acknowledged_at=100, acknowledged_by="day")
    assert alarms.book.alarms[seen.id].acknowledged_by == "day"


def test_a_fault_does_not_double_the_size_of_a_steady_tone(forced):
    """The tone has 25 mHz in the second loudest area, and 60 in the loudest."""
    alarms = near((each.alarm for each in alarm_events(forced, GatewaySettings(), {})), TONE_HZ)
    assert max(alarm.amplitude_mhz for alarm in alarms) < 75


def test_each_fault_starts_its_own_ringdowns(forced):
    """A window may still hold the last ringdown for some seconds after the next fault."""
    ringdowns = [event for event in find_events(forced) if event.kind == "ringdown" and event.end]
    joined = [e for e in ringdowns if any(e.start < at_s < e.end - 20 for at_s in FAULTS_S)]
    assert [(event.frequency_hz, event.start, event.end) for event in joined] == []


def test_the_peaks_record_holds_the_peak(forced):
    by_end = {each.window.end: sightings_in(each) for each in forced}

    def share_held(event):
        seen = near(by_end[event.peak_at], event.frequency_hz, 0.06)
        return max(each.loudest.mhz for each in seen) / event.peak_mhz

    assert min(map(share_held, find_events(forced))) >= 0.8


def test_a_forcing_that_goes_on_through_a_restart_is_one_event(tmp_path):
    """The cluster is stopped from 76 s to 100 s, and the windows between are missed."""
    records = [
        record(each.window.end, reason="missed_deadline") if 76 < each.window.end <= 100 else each
        for each in records_of(tmp_path, world_of("forced"), FORCED_UNTIL_S, gap_s=(76, 100))
    ]
    events = [event for event in near(find_events(records), TONE_HZ) if event.confirmed]
    assert len(events) == 1, [(event.kind, event.start, event.end) for event in events]


def test_a_forced_event_does_not_start_with_a_faint_reading_of_the_ringdown_before():
    """The frequencies and sizes are those that `up` recorded. The forcing starts at 400 s."""
    said = {380: [withheld(0.7536, 0.565)], 386: [withheld(0.7574, 1.789)]}
    said[404] = [notice("oscillating", 0.7294, 30.2)]
    said[406] = [notice("oscillating", 0.7139, 39.3)]
    tone = [mode(TONE_HZ, 0, kind="forced"), notice("sustained", TONE_HZ, 30)]
    records = (record(end, *said.get(end, tone * (end > 406))) for end in range(370, 440, 2))
    assert min(event.start for event in find_events(records) if event.kind == "forced") >= 400


def test_one_forcing_is_one_event(forced):
    events = [event for event in near(find_events(forced), TONE_HZ) if event.confirmed]
    assert [event.kind for event in events] == ["forced"]
    assert events[0].frequency_hz == pytest.approx(TONE_HZ, abs=0.003)
