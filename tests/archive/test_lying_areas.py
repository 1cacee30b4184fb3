"""What an area can and cannot do to a store with its own valid certificate."""

import asyncio
import os
import time

import msgspec
import pytest
import zstandard
from support import pmu
from support.archive import eventually

from swingwatch.archive import batch as batches
from swingwatch.archive import messages
from swingwatch.archive.batch import Contents, Mark, make_batch
from swingwatch.archive.echoes import sources_of
from swingwatch.archive.errors import MissingSpans
from swingwatch.archive.export import stream_export
from swingwatch.archive.limits import Allowance
from swingwatch.archive.links import StoreLinks
from swingwatch.archive.store.promises import Promises
from swingwatch.phasor.codec.configuration import encode_configuration
from swingwatch.phasor.raw import RawRun, Ruling


@pytest.fixture
async def liar(rig):
    """Area 1, linked to every store."""
    rig.start()
    links = StoreLinks(rig.context("area-1"), 1 << 20)
    links.dial(links.stores.values())
    await eventually(lambda: len(links.up) == 4)
    yield links
    await links.close()


def junk(rig, area, size=100):
    at_ms = rig.origin_s * 1000
    run = RawRun("a", b"", 0.0, os.urandom(size), [float(rig.origin_s)])
    return make_batch(area, at_ms, at_ms + 1000, [(0, at_ms, at_ms + 1000)], Contents([run], []))


async def test_an_area_cannot_touch_or_read_what_is_not_its_own(rig, liar):
    await rig.store(0, 2)
    forged = junk(rig, area=0)
    offences = [
        messages.Put(forged.blob),
        messages.Promise(0, [(0, 0, rig.origin_s * 1000)]),
        messages.Find(0, (0, 1 << 50)),
        messages.PutSealed("records-1", b"forged"),
    ]
    for store, request in zip(liar.stores, offences, strict=True):
        link = liar.up[store]
        assert await liar.ask(store, request, 10) is None
        assert not link.is_open
    assert await rig.ranges() == [(0, 2)]
    assert await rig.replayed(0, 2) == rig.frames(0, 2)


async def test_nonsense_and_floods_cost_an_area_its_link(rig, liar):
    links = list(liar.up.values())
    links[0].send(b"\xc1 not msgpack")
    links[1].send(messages.encode(messages.Put(junk(rig, 1).blob[:-1])))
    for _ in range(600):
        links[2].send(messages.encode(messages.Find(1, (0, 1))))
    await asyncio.gather(*(link.wait_closed() for link in links[:3]))
    assert links[3].is_open
    await rig.store(0, 1)


async def test_an_area_cannot_take_more_than_its_share(rig, liar, monkeypatch):
    rig.config.archive.largest_share = 1.0
    store = rig.homes()[0]
    samples = rig.stores[store].disk.samples
    room = lambda *_: 400_000 - samples.usage.total()  # noqa: E731
    monkeypatch.setattr("swingwatch.archive.store.disk.room_bytes", room)
    await eventually(lambda: rig.stores[store].disk.share_bytes(1) == 200_000)
    replies = [await liar.ask(store, messages.Put(junk(rig, 1, 50_000).blob), 10) for _ in range(6)]
    assert [getattr(reply, "reason", None) for reply in replies] == [None] * 4 + ["over_share"] * 2
    await rig.store(0, 3)
    await eventually(lambda: len(rig.held(store)) == 3)
    assert "areas [1] have used up their share" in str((await rig.archive.health()).problems)


async def test_a_second_batch_for_the_same_time_replaces_nothing(rig, liar):
    first, second = junk(rig, 1), junk(rig, 1)
    for batch in (first, second):
        await liar.ask_all(messages.Put(batch.blob), messages.Done, timeout_s=10)
    assert rig.stores["store-0"].disk.samples.get(first.name) == first


async def test_a_batch_that_unpacks_to_gigabytes_is_reported_missing_unread(rig, liar):
    at_ms = rig.origin_s * 1000
    claims = [(0, at_ms, at_ms + 1000)]
    bomb = zstandard.compress(bytes(batches.MAX_CONTENT_BYTES + 1))
    body = msgspec.msgpack.encode([1, at_ms, at_ms + 1000, claims, bomb])
    for request in (
        messages.Put(b"\x01" + batches.digest_of(body) + body),
        messages.Promise(1, claims),
    ):
        assert len(await liar.ask_all(request, messages.Done, timeout_s=10)) == 4
    with pytest.raises(MissingSpans):
        await rig.replayed(0, 1, area=1)


def test_shattered_ranges_are_bounded_and_can_still_grow(tmp_path, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.store.promises.ROWS_PER_DAY", 5)
    promises = Promises(tmp_path / "promises.sqlite", 3600)
    promises.add((1, 0, 10 * n, 10 * n + 1) for n in range(50))
    promises.add([(1, 0, 41, 45), (0, 0, 7, 8)])
    assert promises.within(1, (35, 1000)) == [(0, 40, 45)]
    assert promises.within(0, (0, 1000)) == [(0, 7, 8)]
    promises.close()


@pytest.mark.slow
async def test_forty_areas_that_keep_to_their_limits_cannot_keep_a_store_busy(rig):
    """One area sends what it may send in 20 minutes, and then asks as often as it may."""
    rig.config.archive.area_bytes_per_s = 10**9  # so that the 20 minutes pass quickly
    rig.start("store-0")
    store, at_ms, busy_s = rig.stores["store-0"], rig.origin_s * 1000, 0.0
    store._work[1] = Allowance(1e9, 1e9)  # likewise
    liar = StoreLinks(rig.context("area-1"), 1 << 20)
    liar.dial([liar.stores["store-0"]])
    try:
        for number in range(120_000):
            batch = make_batch(1, at_ms, at_ms + 1, [], Contents([], [Mark(number, 1, 0.0)]))
            if number % 500:
                liar.tell("store-0", messages.encode(messages.Put(batch.blob)))
            else:
                await liar.ask("store-0", messages.Put(batch.blob), 30)
        await asyncio.sleep(1)
        store._work[1] = Allowance(100, 500)  # as released
        for _ in range(12):
            started_s = time.process_time()
            await liar.ask("store-0", messages.Find(1, (at_ms + 200_000, at_ms + 200_001)), 0.5)
            busy_s += time.process_time() - started_s
            await asyncio.sleep(0.7)
    finally:
        await liar.close()
    assert 40 * busy_s / (12 * 0.7) < 0.2, (
        "this share of the store's time would go to 40 such areas"
    )


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["c37", "csv"])
async def test_absurd_doubts_and_rulings_break_no_replay(rig, kind):
    rig.start()
    await rig.settled()
    at_s, wide = rig.origin_s, encode_configuration(pmu.configuration(9))
    rig.shipper().add(
        msgspec.structs.replace(rig.run_of(0, 1), doubts=b"\0\xff" * 50_000),
        msgspec.structs.replace(rig.run_of(1, 2), stretch=1),
        RawRun("b", b"", at_s, b"?", [at_s], doubts=b"\7"),
        Ruling(1, (at_s + 1, at_s + 1), wide, b"", True),
    )
    rig.feed(2, 3)
    await rig.deliver()
    content = b"".join([c async for c in stream_export(rig.archive, 0, at_s, at_s + 3, kind)])
    assert rig.frames(1, 3) in content if kind == "c37" else content.count(b"\n") == 91


async def test_dr2_a_batch_that_is_nested_too_deep_is_only_a_damaged_one(rig):
    rig.start()
    await rig.store(0, 2, area=1)
    await rig.stop("area-1")
    at_ms, nested = rig.origin_s * 1000, b"\x91" * 50_000 + b"\xc0"
    head = [1, at_ms, at_ms + 1000, [], zstandard.compress(b"\x95\x90\x90\x90\x90" + nested), 0]
    batch = batches.verify(batches.with_checksum(body := msgspec.msgpack.encode(head)))
    for store in rig.stores.values():
        store.disk.samples.add(batch.name.slot, [batch])
    assert await rig.replayed(0, 2, area=1) == rig.frames(0, 2)
    standbys = make_batch(~1, at_ms, at_ms + 1000, [], Contents([rig.run_of(0, 1)], []))
    rig.stores["store-0"].referee.look_at(standbys)
    assert not await rig.differing_areas()
    assert sources_of(batch) == []
    with pytest.raises(batches.DamagedBatch):
        batches.verify(batches.with_checksum(b"\x97" + body[1:] + nested))
