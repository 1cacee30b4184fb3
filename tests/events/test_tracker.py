import random

import msgspec
import pytest
from support.records import mode, notice, record, withheld

from swingwatch.events import Tracker, find_events
from swingwatch.events.words import describe_event, source_words
from swingwatch.record import Source


def windows(*swings_of_each, first_end=100):
    return [record(first_end + 2 * at, *swings) for at, swings in enumerate(swings_of_each)]


def calm(count):
    return [[]] * count


def spreading_swing():
    """One area sees it first. It grows, levels off and dies, and one area sees it last."""
    source = {
        "source_areas": [1],
        "source": Source(area=1, terminal="Ln:2", margin=3, corroborated=False),
    }
    return [
        *[[notice(hz=1.12, amplitude=0.6, areas=[1], confirmed=False)]] * 4,
        *[[notice(amplitude=size, amplitude_mw=4.0 * size, **source)] for size in range(1, 16)],
        *[[notice("sustained", 1.15, 14, source_areas=[3]), withheld(1.14)]] * 4,
        *[[notice("poorly_damped", amplitude=size)] for size in (9, 6, 3)],
        *[[notice("poorly_damped", amplitude=1, areas=[1], confirmed=False)]] * 4,
    ]


def test_a_swing_is_one_event_however_it_is_listed():
    (event,) = find_events(windows(*spreading_swing(), *calm(20)))
    assert (event.id, event.start, event.end, event.kind) == ("100-1120", 100, 150, "growing")
    assert (event.frequency_hz, event.peak_mhz, event.peak_mw) == (1.13, 15, 60)
    assert describe_event(event, {1: "Sub 2"}) == (
        "100 s  Growing oscillation at 1.13 Hz, for 50 s; peak 15.0 mHz, 60 MW;"
        " source Sub 2 (Ln:2, by its own measurements alone)"
    )


def test_an_event_that_the_last_record_names_has_no_end():
    assert [event.end for event in find_events(windows(*[[mode()]] * 3))] == [None]
    assert [event.end for event in find_events(windows(*[[mode()]] * 3, []))] == [104]


def test_each_mode_of_each_disturbance_is_a_ringdown_with_its_sharpest_damping():
    def ringdown(damping):
        return [
            [mode(damping=damping + at, error=0.2 + at, amplitude=size), mode(0.6, amplitude=size)]
            for at, size in enumerate((40, 20, 10, 5))
        ]

    events = find_events(windows(*ringdown(7), *ringdown(9)))
    assert [(each.id, each.kind, each.damping_pct) for each in events] == [
        *(("100-250", "ringdown", 7), ("100-600", "ringdown", 8)),
        *(("108-250", "ringdown", 9), ("108-600", "ringdown", 8)),
    ]


def test_a_forced_swing_that_builds_up_and_beats_is_one_forced_event():
    beats = [[mode(0.7, 0, amplitude=size, kind="forced")] for size in (20, 20, 20, 2) * 5]
    (event,) = find_events(windows(*[[notice(hz=0.7)]] * 5, *beats))
    assert (event.kind, event.damping_pct) == ("forced", None)


def test_a_blip_is_no_event_and_does_not_rename_one():
    assert find_events(windows([notice()], [notice()], *calm(20))) == []
    (event,) = find_events(windows([notice(hz=0.25)], *[[mode()]] * 5))
    assert event.kind == "ringdown"


def test_liars_cannot_alter_a_confirmed_event_or_hold_it_open():
    decoy = notice("growing", 0.25, 900, areas=[3], confirmed=False, source_areas=[2])
    honest = [*calm(40), *[[mode()]] * 5, *calm(40)]
    events = find_events(windows(*([*swings, decoy] for swings in honest)))
    assert [each for each in events if each.confirmed] == find_events(windows(*honest))
    assert [(each.kind, each.areas) for each in events if not each.confirmed] == [("growing", [3])]


def test_a_notice_of_the_first_release_is_confirmed_by_its_witnesses():
    old = notice(areas=[0, 1], confirmed=False, over_ambient=None)
    for budget, confirmed in [(1, True), (2, False)]:
        records = [record(end, old, hostile_budget=budget) for end in (2, 4, 6)]
        assert [event.confirmed for event in find_events(records)] == [confirmed]


def test_only_the_standing_version_of_a_window_counts():
    first = windows(*[[mode(amplitude=99)]] * 3, *calm(10))
    revised = [record(end, mode(0.6), version=2) for end in (100, 104, 102)]
    gone, event = find_events([*first, *revised, record(126, mode(0.9), series="ambient")])
    assert (event.id, event.peak_mhz, event.withdrawn) == ("100-600", 10, False)
    assert (gone.id, gone.withdrawn) == ("100-250", True)


def test_pc40_an_event_whose_only_window_is_withdrawn_is_kept_and_can_come_back():
    records = [record(100, mode()), record(100, version=2)]
    for after in [], windows(*calm(400), first_end=102):
        (event,) = find_events(records + after)
        assert (event.id, event.end, event.withdrawn) == ("100-250", 100, True)
    assert "withdrawn" in describe_event(event, {})
    (event,) = find_events([*records, record(100, mode(amplitude=3), version=3)])
    assert (event.id, event.peak_mhz, event.withdrawn) == ("100-250", 3, False)


@pytest.mark.parametrize("refit", [[], [withheld(amplitude=0.3)]], ids=["gone", "withheld"])
def test_pc40_an_event_stays_listed_when_a_refit_withdraws_its_only_certified_mode(refit):
    faint = [withheld(amplitude=0.3)]
    assert find_events(windows(faint, faint, refit, *calm(20))) == []
    first = windows(faint, faint, [mode(amplitude=0.3)])
    (listed,) = find_events(first)
    revised = [*first, record(104, *refit, version=2)]
    for records in revised, revised + windows(*calm(400), first_end=106):
        (event,) = find_events(records)
        assert (event.id, event.confirmed, event.damping_pct) == (listed.id, True, None)


def test_a_tracker_that_is_saved_after_every_record_gives_the_same_events():
    chance = random.Random(1)
    stories = [spreading_swing(), [[mode()]] * 4, calm(15), calm(60)]
    records = windows(*(swings for _ in range(20) for swings in chance.choice(stories)), *calm(360))
    tracker, events = Tracker(), []
    for each in records:
        events += tracker.add(each)
        tracker.unsettled()
        tracker = msgspec.json.decode(msgspec.json.encode(tracker), type=Tracker)
    assert len(events) > 5
    assert sorted(events, key=lambda event: event.start) == find_events(records)


def test_liars_swings_are_bounded_by_the_band_and_cannot_lead_an_honest_ones_away():
    chance, tracker = random.Random(2), Tracker()
    honest = notice("sustained", 0.4, areas=[200], confirmed=False)
    for at in range(40):
        lies = [notice(hz=chance.uniform(0.1, 5), areas=[a], confirmed=False) for a in range(160)]
        lure = notice(hz=0.4 + 0.01 * at, amplitude=900, areas=[3], confirmed=False)
        tracker.add(record(100 + 2 * at, lure, *lies, honest))
        assert len(tracker.live()) < 80  # about one for each width of "the same swing"
    (own,) = [s for s in tracker.live() if any(200 in each.areas for each in s.recent[s.last])]
    assert own.is_event()


def test_a_faint_swing_is_an_event_only_if_it_is_confirmed_and_does_not_die_away():
    faint = [notice("oscillating", 0.3, 0.5), notice(hz=0.6, amplitude=0.5, confirmed=False)]
    (event,) = find_events(windows(*[[*faint, notice("sustained", 0.9, 0.5)]] * 12))
    assert event.frequency_hz == 0.9


def test_a_faint_ringdown_that_a_few_areas_measure_is_an_event_with_their_narrowest_range():
    seen = [
        [notice("oscillating", 0.22, 0.5, areas=[84, 2], confirmed=False, damping_range_pct=backed)]
        for backed in [(3, 14), (6, 12), (8, 15)]
    ]
    (event,) = find_events(windows(*seen))
    assert "damping 6.0 to 12.0%, not certified" in describe_event(event, {})


def test_a_tone_has_its_steady_size_and_no_damping_whatever_rang_beside_it():
    tone = [mode(0.7, 0, amplitude=21, kind="forced"), notice("sustained", 0.7, 37, areas=[18])]
    fault = [notice("sustained", 0.7, 152, areas=[9])]
    (event,) = find_events(windows([mode(0.69, 2.7)], *[tone] * 5, fault, *[tone] * 5))
    assert (event.kind, event.peak_mhz, event.areas, event.damping_pct) == (
        "forced",
        37,
        [18],
        None,
    )


def test_a_swing_of_which_only_a_range_is_known_is_an_event_with_that_range():
    (event,) = find_events(windows(*[[withheld(0.22, 3.8, (5.4, 13.7))]] * 3))
    assert event.damping_range_pct == (5.4, 13.7)


def test_an_event_that_the_monitor_lost_sight_of_says_so():
    for reason, is_cut_short in [("quiet", False), ("missed_deadline", True)]:
        after = [record(end, reason=reason) for end in range(110, 140, 2)]
        (event,) = find_events(windows(*[[notice()]] * 5) + after)
        assert (event.end, event.cut_short) == (108, is_cut_short)
        assert ("lost sight" in describe_event(event, {})) == is_cut_short


def test_a_station_that_is_its_own_area_is_named_once():
    for terminal, words in [("Ash", "Ash"), ("Ash/Line 2", "Ash (Line 2)"), ("Elm", "Ash (Elm)")]:
        source = Source(area=1, terminal=terminal, margin=3, corroborated=True)
        assert source_words([1], source, {1: "Ash"}) == words


@pytest.mark.parametrize(
    ("kind", "missed", "count"),
    [("sustained", 100, 1), ("sustained", 400, 2), ("oscillating", 20, 2)],
)
def test_only_a_steady_swing_is_one_event_through_an_outage_of_minutes(kind, missed, count):
    swing, gap = notice(kind, amplitude=30), range(120, 120 + 2 * missed, 2)
    records = windows(*[[swing]] * 10) + [record(end, reason="missed_deadline") for end in gap]
    records += windows(*calm(3), *[[swing]] * 10, *calm(20), first_end=gap.stop)
    events = find_events(records)
    assert [event.cut_short for event in events] == [True] * (count - 1) + [False]


def test_a_liar_cannot_put_the_peak_in_a_faint_window():
    def swing(sure_mhz, loudest_mhz):
        return [notice("sustained", amplitude=loudest_mhz, confirmed_mhz=sure_mhz)]

    (event,) = find_events(windows(swing(2, 500), swing(30, 40), swing(28, 60), swing(9, 9)))
    assert event.peak_at == 104


@pytest.mark.parametrize("is_steady_again", [True, False])
def test_a_ringdown_after_an_outage_does_not_prolong_a_tones_event(is_steady_again):
    tone, gap = notice("sustained", amplitude=30), range(120, 320, 2)
    after = [[notice("oscillating", amplitude=mhz)] for mhz in (90, 60, 40, 30)]
    records = windows(*[[tone]] * 10) + [record(end, reason="missed_deadline") for end in gap]
    records += windows(*after, *[[tone]] * is_steady_again, *calm(20), first_end=gap.stop)
    told = [(e.kind, e.start, e.end, e.peak_mhz, e.cut_short) for e in find_events(records)]
    parted = [("sustained", 100, 118, 30, True), ("oscillating", 320, 326, 90, False)]
    assert [each[1:3] for each in told] == [(100, 328)] if is_steady_again else told == parted


def test_bk8_the_span_that_a_recovery_lost_is_kept():
    tracker = Tracker()
    for each in (record(100), record(5000, gap_after=100), record(5000, version=2), record(5002)):
        tracker.add(each)
    assert tracker.unrecorded == [(100, 5000)]
