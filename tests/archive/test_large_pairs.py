"""The standby of a large area always has new batches waiting. Its backlog must drain even so."""

import asyncio

import pytest
from support.archive import eventually, open_rig

from swingwatch.archive.comparer import Comparer
from swingwatch.archive.copies import Copies

FIRST, STANDBY = 0, ~0


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    """The first half has stored five seconds, which the standby has on its spool."""
    monkeypatch.setattr("swingwatch.archive.sender.MESSAGES_PER_S", 1600)
    async with open_rig(tmp_path, monkeypatch, standbys=True) as rig:
        rig.feed(0, 5, STANDBY)
        await asyncio.sleep(0)
        await rig.stop("standby-0")
        rig.start()
        await rig.settled()
        await rig.store(0, 5, FIRST)
        yield rig


def has_backlog(rig, standby):
    return any(name.start_ms < 1000 * (rig.origin_s + 5) for name in standby._spool.sizes)


@pytest.mark.parametrize(("bound", "size"), [("IN_FLIGHT", 8), ("IN_FLIGHT_BYTES", 4000)])
async def test_new_batches_take_none_of_the_backlogs_room(rig, monkeypatch, bound, size):
    monkeypatch.setattr(f"swingwatch.archive.shipper.{bound}", size)
    monkeypatch.setattr("swingwatch.archive.shipper.ECHO_AFTER_S", 1.0)
    (standby := rig.shipper(STANDBY)).rest(True)
    rig.feed(95, 100, STANDBY)
    assert has_backlog(rig, standby)
    for second in range(100, 290):
        if has_backlog(rig, standby):
            rig.feed(second, second + 1, STANDBY)
            await asyncio.sleep(0.1)
    assert not has_backlog(rig, standby)
    assert await rig.replayed(0, 5, side="standby") == rig.frames(0, 5)


async def test_old_batches_are_compared_although_new_ones_are_always_due(rig, monkeypatch):
    compare, seconds = Comparer._compare, iter(range(100, 300))

    async def compare_slowly(comparer, due):
        rig.feed(second := next(seconds), second + 1, STANDBY)
        await asyncio.sleep(0.1)  # by when that one is due
        await compare(comparer, due)

    monkeypatch.setattr(Comparer, "_compare", compare_slowly)
    (standby := rig.shipper(STANDBY)).rest(True)
    rig.feed(99, 100, STANDBY)
    assert has_backlog(rig, standby)
    await eventually(lambda: not has_backlog(rig, standby), timeout_s=15)


async def test_ns1_large_batches_are_not_asked_for_again_and_again(rig, monkeypatch):
    """A store drops the link of an area that names too many."""
    monkeypatch.setattr("swingwatch.archive.store.server.FETCH_BYTES", 1)
    await rig.store(5, 40, FIRST)
    async with rig.links_of("operator") as links:
        copies = Copies(links, 0)
        await copies.look((1000 * rig.origin_s, 1000 * rig.origin_s + 40_000), lambda _: False)
        taken = [await copies.take() for _ in range(len(copies.pending))]
    assert all(taken) and 40 <= len(taken) <= copies.names_asked <= 4 * len(taken)


async def test_ns1_batches_that_are_held_are_not_unpacked_to_keep_their_frames(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.shipper.ECHO_AFTER_S", 600)
    standby, kept, run = rig.shipper(STANDBY), [], rig.run_of(100, 101)
    standby.keep = lambda runs: kept.extend(runs) or True
    await asyncio.sleep(0)
    standby.add(run)
    standby.ship()
    await eventually(lambda: kept)
    assert kept[0] is run


async def test_ns1_a_larger_area_takes_up_more_of_its_backlog_at_once(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.shipper.IN_FLIGHT_BYTES", 1)
    monkeypatch.setattr(Comparer, "wake", lambda _: None)  # so that none leaves
    standby = rig.shipper(STANDBY)
    await eventually(lambda: len(standby._links.up) == 3)
    standby._sender.note_packed(sum(standby._spool.sizes.values()) * 100)
    await standby._take_up_backlog()
    assert len(standby._shipments) == len(standby._spool.sizes) == 5
