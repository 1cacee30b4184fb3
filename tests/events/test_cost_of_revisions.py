"""Liars can revise every window, so a revision's work must not grow with a swing's length."""

from support.records import notice, record

from swingwatch.events import Tracker, find_events
from swingwatch.events.event import Totals
from swingwatch.events.tracker import in_order


def test_ly3_a_revision_counts_only_what_it_adds_to_unconfirmed_swings(monkeypatch):
    decoys = [notice("sustained", hz / 10, 6, [1], confirmed=False) for hz in range(3, 13)]
    added = notice("growing", 0.5, 30, [2], confirmed=False)
    records = [record(end, *decoys, hostile_budget=2) for end in range(1000, 1080, 2)]
    tracker, counted, add = Tracker(), [], Totals.add
    for each in records:
        tracker.add(each)
    monkeypatch.setattr(Totals, "add", lambda own, said: counted.append(said) or add(own, said))
    for place in (30, 20, 10):
        records[place] = record(1000 + 2 * place, *decoys, added, version=2, hostile_budget=2)
        tracker.add(records[place])
    assert len(counted) == 3
    assert sorted(tracker.unsettled(), key=in_order) == find_events(records)
    assert [each.peak_mhz for each in tracker.unsettled() if each.kind == "growing"] == [30]
