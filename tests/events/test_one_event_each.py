"""Each swing should be one event, with its own kind, size, start and source."""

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


def test_uw16_a_plant_is_not_charged_with_the_ringdown_of_a_later_fault():
    fading = [[notice("oscillating", 0.575, mhz)] for mhz in (6, 4, 2.5, 1.5)]
    fit = mode(0.575, 2, 0.1, 45)
    ringing = [[fit, notice("poorly_damped", 0.575, 45 * 0.87**n)] for n in range(20)]
    records = windows(*[forcing(5, 0.575, 9)] * 20, *fading, [], *ringing)
    records[24].reason = "disturbance_in_progress"
    assert [each.peak_mhz for each in find_events(records) if each.source_areas] == [9]
    assert [each.peak_mhz for each in find_events(records)] == [9, 45]
    alarms = [each.alarm for each in alarm_events(records, GatewaySettings(), {})]
    assert {each.amplitude_mhz for each in alarms if each.source_areas} == {9}
    assert max(each.amplitude_mhz for each in alarms if not each.source_areas) > 30


def test_uw17_a_plant_is_not_charged_with_the_peak_of_the_one_before():
    first, second = [forcing(2, 0.72, 26)] * 25, [forcing(9, 0.72, 7)] * 25
    events = find_events(windows(*first, *calm(2), *second))
    (reverse,) = find_events(windows(*second, *calm(2), *first))
    for event in (*events, reverse):
        assert (event.peak_mhz, event.source.area, event.source_areas) == (26, 2, [2, 9])
        assert "source area 2 (unit), and also area 9" in describe_event(event, {})


def test_wb4_a_source_that_others_backed_in_29_of_33_windows_is_corroborated():
    backed, alone = forcing(2, 0.72, 26), forcing(2, 0.72, 26, corroborated=False)
    (event,) = find_events(windows(*[backed] * 29, *[alone] * 4, *calm(20)))
    assert event.source.corroborated


def test_uw23_metering_the_sources_unit_leaves_it_corroborated():
    flows = {0: (Flow("unit", 1.05, False), Flow("to 1", 0.5, False), Flow("to 2", 0.5, False))}
    flows |= dict.fromkeys((1, 2), (Flow("to 0", -0.5, False),))
    lines = {
        area: [Line(terminal=f"to {far}", current="out", to_area=far) for far in neighbours]
        for area, neighbours in {0: (1, 2), 1: (0,), 2: (0,)}.items()
    }
    source = find_source(flows, lines)
    assert (source.area, source.corroborated) == (0, True)


def test_uw24_an_alarm_and_its_event_have_one_kind():
    steady = [[notice("sustained", 0.72, 20), withheld(0.72, 20, (-0.2, 0.4))]] * 10
    records = windows(*steady, *[forcing(5, 0.72, 20)] * 2, *steady)
    *_, change = alarm_events(records, GatewaySettings(), {})
    assert [event.kind for event in find_events(records)] == [change.alarm.kind]


def test_uw29_events_and_emergencies_name_both_islands():
    first, second = island((9, 10, 11), -300), island((0, 1), 500)
    records = windows(*[[first]] * 10, *[[first, second]] * 29)
    alarms = [each.alarm for each in alarm_events(records, GatewaySettings(), {})]
    for listed in find_events(records), [each for each in alarms if each.level == "emergency"]:
        assert {area for each in listed for area in each.areas} == {0, 1, 9, 10, 11}


def test_uw30_a_splits_event_says_how_far_off_the_island_was():
    (event,) = find_events(windows(*[[island((0, 1), 500)]] * 10))
    assert "500" in describe_event(event, {})


def test_ly6_one_liar_cannot_backdate_a_confirmed_event_by_minutes():
    swing = notice("sustained", 1.3, 25, range(9))
    lie = notice("sustained", 1.3, 25, [9], confirmed=False)
    records = [record(end, *[swing] * (end >= 300), hostile_budget=1) for end in range(100, 340, 2)]
    for start in (300, 244, 188):
        ends = range(start - 56, start - 16, 2)
        records += [record(end, lie, version=2, hostile_budget=1) for end in ends]
    (event,) = (each for each in find_events(records) if each.confirmed)
    assert event.start >= 300 - 60


def test_vg7_first_notices_to_either_side_of_a_ringdown_make_one_event():
    def ringing(end, hz, mhz, *fits):
        return record(end, *fits, notice("oscillating", hz, mhz, confirmed_mhz=mhz))

    fit = mode(0.571, 5.8, amplitude=68)
    notices = (0.558, 40), (0.562, 35), (0.565, 20), (0.567, 12), (0.569, 9), (0.573, 6)
    records = [ringing(98, 0.598, 71)]
    records += [ringing(100 + 2 * n, hz, mhz, fit) for n, (hz, mhz) in enumerate(notices)]
    assert len(find_events(records)) == 1


def test_two_fitted_modes_stay_two_events_when_a_notice_strays_between_them():
    both = [mode(0.55, 6, amplitude=40), mode(0.6, 7, amplitude=30)]
    strayed = [mode(0.55, 6, amplitude=40), notice("oscillating", 0.578, 20)]
    assert len(find_events(windows(*[both] * 4, strayed, *[both] * 4))) == 2


def test_a_fault_does_not_end_a_forcing_that_had_not_faded():
    tone, blurred = [forcing(5, 0.575, 9)] * 20, [[notice("oscillating", 0.575, 8)]]
    records = windows(*tone, *blurred, *[[notice("oscillating", 0.575, 40)]] * 3, *tone)
    records[21].reason = "disturbance_in_progress"
    assert [each.kind for each in find_events(records)] == ["forced"]


def test_uw29_the_emergency_gives_each_island_its_offset_and_none_is_called_unconfirmed():
    first, second = island((9, 10, 11), -300), island((0, 1), 500)
    records = windows(*[[first]] * 10, *[[first, second]] * 29)
    alarms = [each.alarm for each in alarm_events(records, GatewaySettings(), {})]
    assert {each.kind for each in alarms} == {"split"}
    assert "-300 mHz" in alarms[-1].text and "0.0 mHz" not in alarms[-1].text
    assert "+500 mHz from the rest: area 0, area 1." in alarms[-1].text


def test_xe1_two_modes_that_were_certified_in_turn_keep_their_own_events():
    second = withheld(0.907, 46, (2, 9))
    records = windows(
        [mode(0.855, 7.5, 1.5, 71), notice("oscillating", 0.864, 37)],
        [withheld(0.855, 68), notice("oscillating", 0.862, 30)],
        [withheld(0.855, 65), notice("oscillating", 0.869, 24)],
        [second, notice("oscillating", 0.865, 6)],
        [second, notice("oscillating", 0.881, 4)],
        *[[mode(0.906, 5.4, amplitude=19)]] * 3,
    )
    assert [each.damping_pct for each in find_events(records)] == [7.5, 5.4]


def test_xe2_a_plant_is_not_charged_with_a_burst_from_before_it_began():
    burst = [[notice("sustained", 0.72, 27)]] * 5
    events = find_events(windows(*burst, *calm(3), *[forcing(9, 0.72, 7)] * 25))
    assert [each.peak_mhz for each in events if each.source_areas] == [7]
    assert [each.peak_mhz for each in events] == [27, 7]


def test_xe3_a_plant_is_not_charged_with_a_fault_5_s_after_it_stopped():
    fading = [[notice("sustained", 0.575, mhz)] for mhz in (8, 6, 4)]
    fit = mode(0.575, 2, 0.1, 45)
    ringing = [[fit, notice("poorly_damped", 0.575, 45 * 0.87**n)] for n in range(20)]
    records = windows(*[forcing(5, 0.575, 9)] * 20, *fading, *ringing)
    records[22].reason = "disturbance_in_progress"
    assert [each.peak_mhz for each in find_events(records) if each.source_areas] == [9]
    assert [(each.peak_mhz, each.damping_pct) for each in find_events(records)][1:] == [(45, 2)]
    alarms = [each.alarm for each in alarm_events(records, GatewaySettings(), {})]
    assert max(each.amplitude_mhz for each in alarms if each.source_areas) == 9


def test_xe3_a_fault_that_a_forcing_has_outlasted_does_not_cut_its_dying_end_off():
    dying = [[notice("poorly_damped", 0.575, 20 * 0.9**n)] for n in range(15)]
    records = windows(*[forcing(5, 0.575, 20)] * 40, *dying)
    records[10].reason = "disturbance_in_progress"
    assert [each.source_areas for each in find_events(records)] == [[5]]


def test_ye1_a_swing_that_stays_steady_through_a_fault_is_one_event():
    dying = [[notice("poorly_damped", 0.42, 28 * 0.9**n)] for n in range(6)]
    records = windows(*[[notice("sustained", 0.42, 28)]] * 25, *dying, *calm(12))
    records[14].reason = "disturbance_in_progress"
    assert [(e.kind, e.end) for e in find_events(records)] == [
        ("sustained", records[30].window.end)
    ]


def test_ye1_a_swing_that_began_to_grow_just_before_a_fault_keeps_its_event():
    growing = [[notice("growing", 0.19, mhz)] for mhz in (4, 5, 60, 90, 100, 110, 110, 110)]
    records = windows(*growing, *([notice("oscillating", 0.19, 90 * 0.8**n)] for n in range(14)))
    records[1].reason = "disturbance_in_progress"
    assert "growing" in [each.kind for each in find_events(records)]


def test_ye1_a_faint_growing_swing_stays_an_event_when_a_fault_takes_its_later_windows():
    faint = [[notice("growing", 0.19, mhz, over_ambient=2)] for mhz in (4, 4.3, 4.6, 5)]
    ringing = [[notice("oscillating", 0.19, 90 * 0.8**n)] for n in range(14)]
    records = windows(*faint, *calm(4), *ringing)
    records[4].reason = "disturbance_in_progress"
    told = [(each.kind, each.peak_mhz) for each in find_events(records)]
    assert told == [("growing", 5), ("oscillating", 90)]
