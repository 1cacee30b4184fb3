"""A store does little for each half, since it may have two thousand."""

import asyncio
import os
from contextlib import closing
from types import SimpleNamespace

import pytest
import zstandard
from support.archive import Rig

from swingwatch.archive import batch as batches
from swingwatch.archive.batch import GLANCE_BYTES, Contents, Echo, is_plainly_frameless, make_batch
from swingwatch.archive.store import disk as disks
from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.disk import MOST_TURNS, StoreDisk
from swingwatch.archive.store.intake import COUNTED_S, Intake
from swingwatch.archive.store.referee import Referee
from swingwatch.archive.store.slots import Slots
from swingwatch.phasor.raw import RawRun
from tests.archive.store.test_listings import batch_of


def with_frames(half, frames):
    return make_batch(half, 0, 1000, [], Contents([RawRun("a", b"", 0.0, frames, [0.0])], []))


def test_a_pair_that_stores_its_frames_once_costs_no_worker(tmp_path):
    referee, first = Referee(Slots(tmp_path)), with_frames(1, b"frame")
    echoes = [Echo(first.name, f"stream-{n}", 0.0, 1.0, 1.0) for n in range(500)]
    for batch in first, make_batch(~1, 0, 1000, [], Contents([], [], echoes=echoes)), first:
        referee.look_at(batch)
    assert not referee.waiting_bytes
    for batch in (both := [with_frames(~1, b"other"), first]):
        referee.look_at(batch)
    assert referee.waiting_bytes == sum(len(batch.blob) for batch in both)


@pytest.mark.parametrize("content", [os.urandom(GLANCE_BYTES[0]), bytes(GLANCE_BYTES[1])], ids=len)
def test_a_store_unpacks_nothing_large_to_see_whether_it_has_frames(monkeypatch, content):
    batch = with_frames(~1, content)
    monkeypatch.setattr(batches, "_decompressor", None)
    assert not is_plainly_frameless(batch)


@pytest.mark.parametrize("packed", [b"nonsense", zstandard.compress(b"\x94\x90" * 99)[:-2]])
def test_a_batch_that_cannot_be_unpacked_is_left_to_the_worker(monkeypatch, packed):
    monkeypatch.setattr(batches, "_compressor", SimpleNamespace(compress=lambda _: packed))
    assert not is_plainly_frameless(with_frames(~1, b"frame"))


def test_a_new_batch_is_looked_up_once_however_many_stores_list_it(tmp_path):
    with closing(Slots(tmp_path)) as samples:
        batch, queries = batch_of(1, 0, 1000), []
        with samples.using(0) as file:
            file._db.set_trace_callback(queries.append)
        samples.add(0, [batch])
        assert not samples.missing(0, [batch.name]) and not samples.missing(0, [batch.name])
        assert sum(query.startswith("SELECT 1") for query in queries) == 1
        samples.forget(0, list(samples.find(1, (0, 1), 9).values()))
        assert samples.missing(0, [batch.name]) == [batch.name]


def test_many_halves_shares_are_worked_out_seldom_unless_the_room_changes(tmp_path, monkeypatch):
    context, room, shared_out = Rig(tmp_path).context("store-0"), 10**12, []
    monkeypatch.setattr(disks, "room_bytes", lambda *_: room)
    with closing(StoreDisk(context, StoreClock(""))) as disk:
        disk.samples.add(0, [batch_of(area, 0, 1000) for area in range(2000)])
        monkeypatch.setattr(disk, "_share_out", lambda *_: shared_out.append(room))
        for _ in range(4 * MOST_TURNS):
            room -= 1
            disk.measure_if_due()
            assert disk.room_bytes == room
        assert len(shared_out) == 4
        for _ in range(3):
            room -= room // 50
            disk.measure_if_due()
            assert shared_out[-1] == room


async def test_a_half_that_sends_little_never_waits_for_its_turn(tmp_path):
    waits = []

    class Link:
        async def hold_off(self, for_s):
            waits.append(for_s)

    with closing(StoreDisk(Rig(tmp_path).context("store-0"), StoreClock(""))) as disk:
        intake = Intake(disk)
        for size_bytes in [100_000] * 10 + [1_000_000]:
            assert not waits
            intake.take_turns(Link(), 0, size_bytes)
            intake._counted_from_s -= 2 * COUNTED_S
            intake._commit()
            await asyncio.sleep(0)
        assert waits
