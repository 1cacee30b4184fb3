"""Each swing should be one event, with its own kind, size, start and source."""

from support.known import xfail_always
from support.records import mode, notice, record, withheld

from swingwatch.alarms.judge import alarm_events
from swingwatch.config import GatewaySettings, Line
from swingwatch.estimator.certify.sources import find_source
from swingwatch.estimator.flows import Flow
from swingwatch.events import find_events
from swingwatch.events.words import describe_event
from swingwatch.record import Source
from tests.events.test_tracker import calm, windows


def forcing(area, hz, mhz, corroborated=True):
    source = Source(area=area, terminal="unit", margin=10, corroborated=corroborated)
    named = {"source_areas": [area], "source": source}
    return [mode(hz, 0, 0.1, mhz, "forced", **named), notice("sustained", hz, mhz, **named)]


def island(areas, offset_mhz):
    return notice("split", 0, 0, areas, offset_mhz=offset_mhz, over_ambient=None)


@xfail_always(reason="UW15: the first notices and the first fits of a resonance begin two swings")
def test_uw15_a_forcing_at_a_modes_own_frequency_is_one_event():
    """These are the readings of a plant that forces a mode of 0.293 Hz and 7.3%."""

    def rising(hz, steady_hz, mhz):
        return [notice("growing", hz, mhz), notice("sustained", steady_hz, mhz + 0.01)]

    onset = [
        [notice("oscillating", 0.3306, 3.7)],
        [withheld(0.2936, 0.5, (-22.6, 10)), notice("oscillating", 0.3143, 6.1)],
        [withheld(0.2942, 1.5, (-11.9, -0.6)), notice("oscillating", 0.3066, 8.8)],
        [withheld(0.2918, 3.5, (-9.9, 1.9)), notice("oscillating", 0.3028, 11.2)],
        rising(0.3023, 0.3006, 12.7),
        rising(0.3003, 0.2989, 14.3),
        rising(0.2983, 0.2964, 15),
        [withheld(0.2948, 6.9, (-5.5, 2.5)), *rising(0.2967, 0.2954, 15.4)],
        [withheld(0.293, 8.8, (-4.5, 1.1)), notice("sustained", 0.2947, 16.1)],
        [withheld(0.2926, 9.5, (-2.6, 0.4)), notice("sustained", 0.2943, 16.9)],
        [withheld(0.2932, 11.5, (-2.3, 0.7)), notice("sustained", 0.2939, 17.4)],
    ]
    events = find_events(windows(*onset, *[forcing(1, 0.293, 19)] * 20))
    assert [event.kind for event in events] == ["forced"]


@xfail_always(reason="UW16: a ringdown within 20 s of a forcing is counted into it")
def test_uw16_a_plant_is_not_charged_with_the_ringdown_of_a_later_fault():
    fading = [[notice("oscillating", 0.575, mhz)] for mhz in (6, 4, 2.5, 1.5)]
    fit = mode(0.575, 2, 0.1, 45)
    ringing = [[fit, notice("poorly_damped", 0.575, 45 * 0.87**n)] for n in range(20)]
    records = windows(*[forcing(5, 0.575, 9)] * 20, *fading, [], *ringing)
    records[24].reason = "disturbance_in_progress"
    assert [each.peak_mhz for each in find_events(records) if each.source_areas] == [9]


@xfail_always(reason="UW17: an event has its largest peak, and only its newest source")
def test_uw17_a_plant_is_not_charged_with_the_peak_of_the_one_before():
    first, second = [forcing(2, 0.72, 26)] * 25, [forcing(9, 0.72, 7)] * 25
    events = find_events(windows(*first, *calm(2), *second))
    assert 2 in max(events, key=lambda event: event.peak_mhz).source_areas


@xfail_always(reason="WB4: an event keeps only its last window's word on corroboration")
def test_wb4_a_source_that_others_backed_in_29_of_33_windows_is_corroborated():
    backed, alone = forcing(2, 0.72, 26), forcing(2, 0.72, 26, corroborated=False)
    (event,) = find_events(windows(*[backed] * 29, *[alone] * 4, *calm(20)))
    assert event.source.corroborated


@xfail_always(reason="UW23: a unit's energy counts once at the unit and again at the ties")
def test_uw23_metering_the_sources_unit_leaves_it_corroborated():
    flows = {0: (Flow("unit", 1.05, False), Flow("to 1", 0.5, False), Flow("to 2", 0.5, False))}
    flows |= dict.fromkeys((1, 2), (Flow("to 0", -0.5, False),))
    lines = {
        area: [Line(terminal=f"to {far}", current="out", to_area=far) for far in neighbours]
        for area, neighbours in {0: (1, 2), 1: (0,), 2: (0,)}.items()
    }
    source = find_source(flows, lines)
    assert (source.area, source.corroborated) == (0, True)


@xfail_always(reason="UW24: two certified windows make an alarm forced, and its event needs three")
def test_uw24_an_alarm_and_its_event_have_one_kind():
    steady = [[notice("sustained", 0.72, 20), withheld(0.72, 20, (-0.2, 0.4))]] * 10
    records = windows(*steady, *[forcing(5, 0.72, 20)] * 2, *steady)
    *_, change = alarm_events(records, GatewaySettings(), {})
    assert [event.kind for event in find_events(records)] == [change.alarm.kind]


@xfail_always(reason="UW29: a second island joins the first, and its areas are lost")
def test_uw29_events_and_emergencies_name_both_islands():
    first, second = island((9, 10, 11), -300), island((0, 1), 500)
    records = windows(*[[first]] * 10, *[[first, second]] * 29)
    alarms = [each.alarm for each in alarm_events(records, GatewaySettings(), {})]
    for listed in find_events(records), [each for each in alarms if each.level == "emergency"]:
        assert {area for each in listed for area in each.areas} == {0, 1, 9, 10, 11}


@xfail_always(reason="UW30: a split's event has a frequency and a peak of 0, and no offset")
def test_uw30_a_splits_event_says_how_far_off_the_island_was():
    (event,) = find_events(windows(*[[island((0, 1), 500)]] * 10))
    assert "500" in describe_event(event, {})


@xfail_always(reason="LY6: each late report may move an event's start back by another minute")
def test_ly6_one_liar_cannot_backdate_a_confirmed_event_by_minutes():
    swing = notice("sustained", 1.3, 25, range(9))
    lie = notice("sustained", 1.3, 25, [9], confirmed=False)
    records = [record(end, *[swing] * (end >= 300), hostile_budget=1) for end in range(100, 340, 2)]
    for start in (300, 244, 188):
        ends = range(start - 56, start - 16, 2)
        records += [record(end, lie, version=2, hostile_budget=1) for end in ends]
    (event,) = (each for each in find_events(records) if each.confirmed)
    assert event.start >= 300 - 60
