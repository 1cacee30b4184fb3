"""Liars crowd no honest area out of the holds or the survey."""

from types import SimpleNamespace

import pytest
from support.gateway import Stores, reading_from, tone

from swingwatch.archive.readers import Readers
from swingwatch.config import ClusterConfig
from swingwatch.events.tracker import in_order
from swingwatch.gateway.history import looks, retention
from swingwatch.gateway.history.retention import HOLDS_A_PASS, Retainer
from swingwatch.system.workers import Overrun
from tests.gateway.history.test_holds import event

START = 1_800_000_000


def lone_swing(area, start, number=0):
    return event(
        id=f"{start}-{1000 * area + number}",
        start=start,
        end=start + 4,
        peak_at=start,
        kind="sustained",
        confirmed=False,
        areas=[area],
    )


def retainer_of(events, stores):
    async def find(query):
        return sorted(filter(query.matches, events), key=in_order, reverse=True)[: query.limit]

    return Retainer(SimpleNamespace(find=find), stores, ClusterConfig(nodes=[], hostile_budget=0))


@pytest.mark.parametrize("liars", [2, 40])
async def test_ny5_an_honest_swing_waits_for_one_hold_of_each_liar(liars):
    events, stores = [honest := lone_swing(0, START)], Stores()
    retainer = retainer_of(events, stores)
    for now_s in range(START + 30, START + 30 * (2 + liars // HOLDS_A_PASS), 30):
        events += [lone_swing(1 + area, now_s - 9, n) for area in range(liars) for n in range(20)]
        await retainer.ask_for_some(now_s)
    assert f"event-{honest.id}" in stores.holds


async def test_ny5_an_old_swing_is_found_behind_any_number_of_liars_events(monkeypatch):
    monkeypatch.setattr(retention, "EVENTS_A_PAGE", 5)
    events, stores = [honest := lone_swing(0, START)], Stores()
    events += [lone_swing(1, START + 10 * n) for n in range(1, 200)]
    retainer = retainer_of(events, stores)
    for _ in range(6):
        await retainer.ask_for_some(START + 3000)
    assert f"event-{honest.id}" in stores.holds


async def test_ny4_an_area_whose_frames_raise_costs_the_others_no_look():
    (stores := Stores()).runs_of = lambda area, *span: tone(area, *span) if area else 1 / 0
    readers = reading_from(stores, Readers(None))
    found = await looks._within_shares(readers, {0: [60], 1: [60]}, 0)
    assert not found[0] and found[1][60][0].usable


async def test_liars_share_a_fixed_time_in_a_survey_and_large_areas_get_the_rest():
    (stores := Stores()).runs_of = tone
    look_s, readers = {0: 0.1, 1: 4, 2: 4.5, 3: 1e9, 4: 1e9}, Readers(None)

    async def run(area, work, limit_s):
        async for look in work(stores):
            readers._workers.used_s[area] += min(limit_s, look_s[area])
            if (limit_s := limit_s - look_s[area]) < 0:
                raise Overrun
            yield look

    readers._run, times_s = run, list(range(60, 960, 60))
    found = await looks._within_shares(readers, dict.fromkeys(look_s, times_s), 2)
    assert [len(own) for own in found.values()] == [15, 15, 15, 0, 0]
    assert readers.used_s <= looks.SHARED_S[1] + 1e-6
