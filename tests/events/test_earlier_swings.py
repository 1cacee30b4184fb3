"""A swing that only later records list is an event, with its own time, however late it comes."""

import msgspec
import pytest
from support.records import notice, record

from swingwatch.events import Tracker, find_events
from swingwatch.record import Claim, EarlierSwing

HZ = 0.7


def entry(area, first=200, last=240, mhz=50.0, kind="growing"):
    figures = {"kind": kind, "frequency_hz": HZ, "amplitude_mhz": mhz}
    return EarlierSwing(area=area, first_end=first, last_end=last, **figures)


def listing(end, *entries):
    return record(end, earlier_swings=list(entries), hostile_budget=2)


def on_time(**fields):
    said = msgspec.structs.replace(notice(amplitude=50), kind="growing", frequency_hz=HZ, **fields)
    return [record(end, said, hostile_budget=2) for end in range(200, 241, 2)]


@pytest.mark.parametrize("late_s", [4, 70, 800, 10**6])
def test_areas_that_return_one_by_one_give_one_confirmed_event(late_s):
    records = [listing(240 + late_s + 100 * n, entry(n, mhz=50.0 + n)) for n in range(4)]
    (doubted,) = find_events(records[:2])
    assert (doubted.start, doubted.end, doubted.confirmed) == (200, 240, False)
    (event,) = find_events(records)
    assert (event.start, event.end, event.kind) == (200, 240, "growing")
    assert (event.id, event.confirmed_mhz, event.peak_mhz) == (doubted.id, 51, 53)


@pytest.mark.parametrize("late_s", [100, 10**5])
def test_a_late_witness_confirms_what_others_reported_on_time(late_s):
    claims = [Claim(area, HZ, 50.0) for area in (1, 2)]
    records = on_time(confirmed=False, confirmed_mhz=None, witnesses=2, areas=[1, 2], claims=claims)
    assert not any(event.confirmed for event in find_events(records))
    records += [listing(238 + late_s), listing(240 + late_s, entry(3))]
    (event,) = (each for each in find_events(records) if each.confirmed)
    assert (event.start, event.end, event.confirmed_mhz) == (200, 240, 50)


def test_a_swing_that_is_told_in_pieces_and_twice_is_one_event():
    spans = [(400, 460), (200, 260), (262, 398), (200, 260)]
    (event,) = find_events(listing(2000 + 2 * n, entry(1, *span)) for n, span in enumerate(spans))
    assert (event.start, event.end) == (200, 460)


@pytest.mark.parametrize("end", [400, 4000])  # by when it is final
def test_one_more_witness_of_a_confirmed_event_adds_only_its_peak(end):
    (before,) = find_events([*on_time(), listing(end)])
    (after,) = find_events([*on_time(), listing(end - 2), listing(end, entry(9, mhz=90))])
    assert after == msgspec.structs.replace(before, peak_mhz=90)


def test_a_final_event_that_is_confirmed_larger_keeps_its_id():
    (before,) = find_events([*on_time(), listing(4000)])
    late = [listing(4002 + 2 * n, entry(5 + n, first=190, mhz=90)) for n in range(4)]
    (after,) = (e for e in find_events([*on_time(), listing(4000), *late]) if e.confirmed)
    assert (after.id, after.start, after.confirmed_mhz) == (before.id, 200, 90)


def test_liars_cannot_make_a_confirmed_event_graver_larger_or_longer():
    honest = [entry(5, kind="sustained"), entry(6, 900, 940, kind="sustained")]
    lies = [entry(liar, 0, 1900, 9000.0) for liar in (0, 1)]
    assert not any(event.confirmed for event in find_events([listing(2000, *lies)]))
    events = find_events([listing(2000, *honest), listing(2002, *lies)])
    assert [(e.start, e.end, e.kind, e.confirmed_mhz) for e in events if e.confirmed] == [
        (200, 240, "sustained", 50),
        (900, 940, "sustained", 50),
    ]


def test_a_liar_cannot_take_the_id_of_an_event_that_is_final():
    mild = [msgspec.structs.replace(each.notices[0], kind="sustained") for each in on_time()]
    records = [record(200 + 2 * n, each, hostile_budget=2) for n, each in enumerate(mild)]
    events = find_events([*records, listing(2000), listing(2002, entry(0))])
    assert len({event.id for event in events}) == len(events) == 2


def test_a_tracker_that_was_saved_remembers_the_witnesses():
    tracker, records = Tracker(), [listing(250 + 50 * n, entry(n)) for n in range(3)]
    for each in records:
        tracker.add(each)
        tracker = msgspec.msgpack.decode(msgspec.msgpack.encode(tracker), type=Tracker)
    assert tracker.unsettled() == find_events(records) and tracker.unsettled()[0].confirmed


def test_only_so_many_unconfirmed_earlier_swings_stay_open_and_none_is_lost(monkeypatch):
    monkeypatch.setattr("swingwatch.events.tracker.UNCONFIRMED_TOLD_KEPT", 5)
    tracker = Tracker()
    tracker.add(listing(10_000, *(entry(area) for area in range(3))))
    lies = (listing(10_002 + 2 * n, entry(9, 400 + 200 * n, 440 + 200 * n)) for n in range(20))
    final = [event for each in lies for event in tracker.add(each)]
    assert sorted(each.confirmed for each in tracker.unsettled()) == [False] * 5 + [True]
    assert len(final) == 15
