"""Clients that are behind get each window's word in time, and hold up nobody else."""

import asyncio
import json
from collections import Counter
from contextlib import AsyncExitStack

import pytest
from support.gateway import mode, until
from support.streams import collected, subscribed

from swingwatch.gateway.alarms.service import AlarmService
from swingwatch.gateway.follow import read_stream
from swingwatch.gateway.subscribers import Subscriber


def words_of(events, end):
    words = (each for each in events if each.name != "time")
    return [each.name for each in words if json.loads(each.data)["window"]["end"] == end]


@pytest.mark.parametrize("starts_cut_off", [False, True])
async def test_rg4_a_client_that_is_behind_is_told_at_the_deadline(rig, starts_cut_off):
    link, readable, page = rig.links[0], asyncio.Event(), rig.links[0].page

    async def slow_page(after):
        await readable.wait()
        return await page(after)

    rig.publish(count=5)
    link.cut, link.page = starts_cut_off, slow_page
    await rig.start(0)
    feed = rig.gateways[0].feed
    async with collected(read_stream(rig.session, rig.urls[0], 1)) as behind:
        await subscribed(rig, 0)
        rig.publish(mode())
        link.cut = False
        await until(lambda: feed.sequence == 6)
        async with collected(read_stream(rig.session, rig.urls[0], 6)) as level:
            await until(lambda: len(feed.subscribers.all) == 2)
            rig.now_s = (end := rig.end) + 3.6
            assert await until(lambda: words_of(behind, end)) == ["overdue"]
            readable.set()
            rig.publish(mode())
            await until(lambda: words_of(behind, rig.end) and words_of(level, rig.end))
    assert words_of(behind, end) == ["overdue", "late"] and words_of(level, end) == []
    assert words_of(behind, rig.end) == words_of(level, rig.end) == ["record"]


async def test_rg2_so_is_one_that_is_let_in_just_after_the_window_has_ended(rig):
    rig.publish(count=5)
    rig.links[0].page = lambda _: asyncio.Future()
    await rig.start(0)
    rig.publish(mode())
    await until(lambda: rig.gateways[0].feed.sequence == 6)
    async with collected(read_stream(rig.session, rig.urls[0], 1)) as behind:
        await subscribed(rig, 0)
        rig.now_s = rig.end + 3.6
        assert await until(lambda: words_of(behind, rig.end)) == ["overdue"]


async def test_rg2_one_turn_of_the_loop_catches_up_one_client_at_most(rig, monkeypatch):
    turn, served, write = 0, set(), Subscriber.write

    async def count_turns():
        nonlocal turn
        while True:
            turn += 1
            await asyncio.sleep(0)

    monkeypatch.setattr(Subscriber, "write", lambda s, e: served.add((turn, s)) or write(s, e))
    rig.publish(count=20)
    rig.links[0].cut = True  # so that they all begin together
    await rig.start(0)
    async with AsyncExitStack() as exits:
        exits.callback(asyncio.create_task(count_turns()).cancel)
        streams = (collected(read_stream(rig.session, rig.urls[0], 0)) for _ in range(20))
        clients = [await exits.enter_async_context(each) for each in streams]
        await until(lambda: len(rig.gateways[0].feed.subscribers.all) == 20)
        rig.links[0].cut = False
        await until(lambda: all(any(each.id == 20 for each in events) for events in clients))
    assert set(Counter(turn for turn, _ in served).values()) == {1}


async def test_healthz_passes_only_once_the_points_are_valid(rig, monkeypatch):
    """GS5. The records come in time, but the judge is still in the past."""
    judged, take = asyncio.Event(), AlarmService._take

    async def take_later(*arguments):
        await judged.wait()
        await take(*arguments)

    monkeypatch.setattr(AlarmService, "_take", take_later)
    rig.publish(count=5)
    await rig.start(0)
    rig.publish()
    await until(lambda: rig.gateways[0].feed.sequence == 6)
    assert (await rig.get("/healthz")).status == 503
    judged.set()
    await rig.settled()
    assert (await rig.get("/healthz")).status == 200
