"""A swing that is reported minutes late is the event that it would have been on time."""

import random

import msgspec
import pytest
from support.records import mode, notice, record

from swingwatch.arrays import HEARD_FOR_S
from swingwatch.events import Tracker, find_events

FEW = {"areas": [1, 2], "confirmed": False}
ORDERS = {
    "oldest_first": lambda end: end,
    "newest_first": lambda end: -end,
    "as_a_new_leader_reads": lambda end: (-(end // 30), end),
    "shuffled": lambda end: random.Random(end).random(),
}


def growing(end, **fields):
    return notice(amplitude=end / 10, **fields)


def ledger(first, newest_end, *revisions, order="oldest_first"):
    """Each argument but the newest end maps windows' ends to swings. Each revision adds its own."""
    said = {end: first.get(end, []) for end in range(100, newest_end + 1, 2)}
    records = [record(end, *swings) for end, swings in said.items()]
    for version, added in enumerate(revisions, 2):
        for end in sorted(added, key=ORDERS[order]):
            said[end] = said[end] + added[end]
            records.append(record(end, *said[end], version=version))
    return records


def span(first, last, swing=growing, **fields):
    return {end: [swing(end, **fields)] for end in range(first, last + 1, 2)}


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("late_s", [92, 300, HEARD_FOR_S - 100])
@pytest.mark.parametrize("fields", [{}, FEW])
def test_a_late_swing_is_listed(order, late_s, fields):
    swing = span(200, 300, **fields)
    (on_time,) = find_events(ledger(swing, 300 + late_s))
    assert find_events(ledger({}, 300 + late_s, swing, order=order)) == [on_time]


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("were_few_on_time", [False, True])
def test_a_swing_that_is_confirmed_late_is_one_confirmed_event(order, were_few_on_time):
    few, sure = span(190, 300, **FEW), span(200, 300)
    (on_time,) = find_events(ledger(few | sure, 600))
    versions = (few, 600, sure) if were_few_on_time else ({}, 600, few, sure)
    assert find_events(ledger(*versions, order=order)) == [on_time]


def test_a_swing_that_still_goes_on_starts_where_it_began():
    """The leader revises the last minute first."""
    (on_time,) = find_events(ledger(span(200, 500), 500))
    assert find_events(ledger({}, 500, span(440, 500), span(200, 438))) == [on_time]


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("fields", [{}, FEW])
@pytest.mark.parametrize("cut_s", [10, 24, 50, 76, 84, 100])
@pytest.mark.parametrize("live_s", [0, 2, 12])
def test_al31_a_swing_through_a_cut_is_the_event_that_it_would_have_been(
    order, fields, cut_s, live_s
):
    """Some windows after the cut may be written before the revisions of those in it."""
    swing = span(500 - cut_s, 500 + live_s, **fields)
    live, recent, older = (
        {end: said for end, said in swing.items() if after < end <= until}
        for after, until in ((500, 600), (440, 500), (0, 440))
    )
    (on_time,) = find_events(ledger(swing, 500 + live_s))
    assert find_events(ledger(live, 500 + live_s, recent, older, order=order)) == [on_time]


def test_a_late_area_raises_the_peak_of_an_event_that_has_ended():
    louder = span(220, 230, lambda end: notice(amplitude=90))
    (event,) = find_events(ledger(span(200, 300), 600, louder))
    assert (event.start, event.end, event.peak_mhz) == (200, 300, 90)


def test_late_revisions_count_no_window_twice():
    brief = span(200, 202, **FEW)
    assert find_events(ledger(brief, 600, brief, brief, brief)) == []


def test_what_a_revision_repeats_changes_nothing():
    wandering = span(200, 300, lambda end: notice(hz=end / 300))
    first = wandering | span(400, 404, lambda end: mode())
    other = span(200, 404, hz=2.0, **FEW)
    events = find_events(ledger(first, 600, other))
    assert [each for each in events if each.confirmed] == find_events(ledger(first, 600))
    assert len(events) == 3


def test_a_minoritys_swing_that_outlasts_the_confirmed_one_stays_listed():
    events = find_events(ledger(span(200, 400, **FEW), 600, span(200, 230)))
    assert sorted((each.confirmed, each.end) for each in events) == [(False, 400), (True, 230)]


def test_a_saved_tracker_takes_late_swings_and_forgets_them_once_they_are_final():
    records = ledger(span(200, 300, **FEW), 600, span(200, 300))
    records += [record(end) for end in range(602, 1100, 2)]
    tracker, final = Tracker(), []
    for each in records:
        assert not (tracker.is_final_until(250) and not final)
        final += tracker.add(each)
        tracker = msgspec.msgpack.decode(msgspec.msgpack.encode(tracker), type=Tracker)
    assert final == find_events(records) and [each.confirmed for each in final] == [True]
    assert (tracker.swings, tracker.ended) == ([], []) and len(tracker.read) < 400


@pytest.mark.parametrize("seed", range(4))
def test_any_late_revisions_give_events_with_ids_of_their_own(seed):
    chance, said, versions, records = random.Random(seed), {}, {}, []

    def swing():
        kind = chance.choice(["growing", "sustained", "poorly_damped"])
        hz, size = chance.choice([0.5, 0.52, 0.54, 1.1]), chance.choice([2, 9, 50])
        return notice(kind, hz, size, **chance.choice([{}, FEW]))

    for newest_end in range(100, 1100, 2):
        ends, is_blind = [newest_end], newest_end // 60 % 5 == seed
        if chance.random() < 0.1:
            first = max(100, newest_end - 2 * chance.randrange(330))
            ends += range(first, min(first + 2 * chance.randrange(20), newest_end), 2)
        for end in ends:
            is_news = end < newest_end or chance.random() < 0.1
            said[end] = said.get(end, []) + [swing()] * is_news
            versions[end] = versions.get(end, 0) + 1
            records.append(record(end, *said[end], version=versions[end]))
            if is_blind and end == newest_end:
                records[-1].reason = "missed_deadline"
    events = find_events(records)
    assert len({each.id for each in events}) == len(events) > 5
    for each in events:
        assert each.id.startswith(f"{each.start}-") and each.start <= (each.end or each.start)
