"""Sealing into real stores, with a quota of a few megabytes."""

import asyncio
import runpy
from contextlib import aclosing, suppress
from functools import partial

import msgspec
import pytest
import zstandard
from msgspec.structs import replace
from support.archive import open_rig
from support.ledger import (
    FIRST_END,
    after_loss,
    append_refusals,
    complains,
    eventually,
    live_ledger,
    operate,
    refusal,
)

from swingwatch.arrays import HEARD_FOR_S, STEP_S
from swingwatch.config import save_config
from swingwatch.gateway.alarms.log import SNAPSHOT_EVERY
from swingwatch.ledger import events, keys, upkeep
from swingwatch.ledger.chain import Fenced, Unavailable
from swingwatch.ledger.members import status_of
from swingwatch.ledger.sealed import Segment

pytestmark = pytest.mark.slow

QUOTA_MIB = 4
AREAS = 1000  # makes a record of 4 kB


@pytest.fixture
async def stores(tmp_path, monkeypatch):
    monkeypatch.setattr(upkeep, "ROUND_S", 0.02)
    monkeypatch.setattr("swingwatch.archive.links.SEALED_S", 2.0)
    async with open_rig(tmp_path, monkeypatch) as rig:
        rig.config.ledger.quota_mib = QUOTA_MIB
        yield rig


async def fill(cluster, ledger):
    """Appends until etcd refuses."""
    head = await append_refusals(ledger, 20, areas=AREAS)
    head = await ledger.append(head, [refusal(3, version=2)], b"")
    leader = cluster.config.named(await cluster.leader())
    while not ((status := await status_of(ledger.etcd, leader)) and status.errors):
        batch = [refusal(head.sequence - 1 + k, areas=AREAS) for k in range(20)]
        with suppress(Unavailable):
            await ledger.append(head, batch, b"", timeout_s=0.3)
        head = await ledger.head()
    return head


async def test_a_full_ledger_recovers_when_the_stores_return_and_keeps_every_record(stores):
    async with live_ledger(stores.root, stores.config) as cluster, cluster.client() as ledger:
        full = await fill(cluster, ledger)
        assert await ledger.verify_chain() == full  # reads work on a full quota
        early = await ledger.between("window", FIRST_END, FIRST_END + 2000, 300)

        stores.start()
        head = await append_refusals(ledger, 100, batch=20, areas=AREAS)

        async def is_sealed():
            return any(int(p.value) > 400 for p in (await ledger.etcd.range(keys.SEALED)).kvs)

        await eventually(is_sealed)
        assert not (await ledger.etcd.range(keys.record(1), keys.record(400))).kvs
        for again in (refusal(3), refusal(3, version=2), refusal(4, version=2)):
            with pytest.raises(Fenced):
                await ledger.append(head, [again], b"")

        async with cluster.client("gateway-0") as reader:
            assert await reader.between("window", FIRST_END, FIRST_END + 2000, 300) == early
            assert await reader.get("window", FIRST_END + 6) == early[4]
            assert await reader.get("window", FIRST_END + 6, 1) == early[3]
            assert await reader.get("window", FIRST_END + 6, 3) is None
            assert await reader.verify_chain() == head
            async with aclosing(reader.follow(0)) as entries:
                followed = [await anext(entries) for _ in range(head.sequence)]
            assert [entry.sequence for entry in followed] == list(range(1, head.sequence + 1))

        await stores.stop()
        async with cluster.client("gateway-1") as reader:
            with pytest.raises(Unavailable):  # never "absent"
                await reader.get("window", FIRST_END)


async def test_records_can_be_read_between_leaving_etcd_and_being_catalogued(stores, monkeypatch):
    monkeypatch.setattr(upkeep, "ROUND_S", 3600)  # the test takes the keepers' steps itself
    stores.start()
    async with (
        live_ledger(stores.root, stores.config) as cluster,
        cluster.client() as ledger,
        cluster.client("ledger-0") as sealer,
    ):
        head = await append_refusals(ledger, 140, batch=20, areas=AREAS)
        everything = ("window", FIRST_END, FIRST_END + 2000, 300)
        before = await ledger.between(*everything)
        keeper = upkeep.Upkeep(cluster.context("ledger-0"), sealer)
        for _ in range(2):  # the second time, the reader already has part of the catalogue
            assert await keeper.seal() and await keeper.seal()
            assert await ledger.between(*everything) == before
            async with cluster.client("gateway-0") as newcomer:
                assert await newcomer.get("window", FIRST_END) == before[0]
                assert await newcomer.verify_chain() == head
            await keeper.catalogue()
            assert await ledger.between(*everything) == before


@pytest.mark.parametrize(
    ("is_urgent", "kept_s"),
    [
        (False, HEARD_FOR_S),
        (True, 60),
    ],
)
async def test_sealing_leaves_the_windows_that_can_get_late_swings(
    stores, monkeypatch, is_urgent, kept_s
):
    """The swings of the others go into later records: see tests/protocol/test_owed.py."""
    monkeypatch.setattr(upkeep, "UNSEALED_RECORDS", 4)  # or those alone would cover the minute
    monkeypatch.setattr(upkeep, "ROUND_S", 3600)
    monkeypatch.setattr(upkeep, "REVISABLE_S", runpy.run_path(upkeep.__file__)["REVISABLE_S"])
    stores.start()
    async with (
        live_ledger(stores.root, stores.config) as cluster,
        cluster.client() as ledger,
        cluster.client("ledger-0") as sealer,
    ):
        head = await append_refusals(ledger, 400, batch=20, areas=AREAS)
        keeper = upkeep.Upkeep(cluster.context("ledger-0"), sealer)
        assert await keeper.seal(is_urgent=is_urgent)
        while await keeper.seal(is_urgent=is_urgent):
            pass
        await keeper.catalogue()
        await ledger.append(head, [refusal(399 - kept_s // STEP_S, version=2)], b"")


async def test_tm24_a_backlog_of_old_records_does_not_get_the_revisable_ones_sealed(
    stores, monkeypatch
):
    monkeypatch.setattr(upkeep, "REVISABLE_S", HEARD_FOR_S)
    stores.config.ledger.quota_mib = 16
    async with live_ledger(stores.root, stores.config) as cluster, cluster.client() as ledger:
        head = await append_refusals(ledger, 1200, batch=20, areas=AREAS)  # over a quarter of it
        stores.start()

        async def is_sealed():
            return any(int(p.value) > 780 for p in (await ledger.etcd.range(keys.SEALED)).kvs)

        await eventually(is_sealed)
        await asyncio.sleep(1)  # for many more rounds
        await ledger.append(head, [refusal(1199 - HEARD_FOR_S // STEP_S, version=2)], b"")


async def test_records_are_sealed_on_two_of_three_stores_and_get_their_third_copy(stores):
    stores.config.nodes.remove(stores.config.named("store-3"))
    stores.start("store-0", "store-1")
    async with live_ledger(stores.root, stores.config) as cluster, cluster.client() as ledger:
        head = await append_refusals(ledger, 1500, batch=20, areas=AREAS)  # more than the quota
        assert await ledger.verify_chain() == head
        sealed = set(stores.stores["store-0"].disk.sealed.names)
        stores.start("store-2")
        await eventually(
            lambda: asyncio.sleep(0, stores.stores["store-2"].disk.sealed.names >= sealed)
        )


async def test_a_full_ledger_takes_records_as_soon_as_one_segment_is_sealed(stores, monkeypatch):
    """At the default quota, a compaction or a defragmentation of a full ledger takes minutes."""
    stores.config.ledger.quota_mib = 16
    monkeypatch.setattr("swingwatch.archive.links.SEALED_S", 0.5)
    async with live_ledger(stores.root, stores.config) as cluster, cluster.client() as ledger:
        full = await fill(cluster, ledger)
        await asyncio.sleep(2)  # any round that began before that has ended
        with pytest.raises(Unavailable):
            await ledger.append(full, [refusal(full.sequence - 1)], b"", timeout_s=1)
        for step in ("_compact", "_defragment_if_wasteful"):

            async def never_frees_room(*_):
                pass

            monkeypatch.setattr(upkeep.Upkeep, step, never_frees_room)
        stores.start()
        head = await ledger.append(full, [refusal(full.sequence - 1)], b"", timeout_s=30)
        assert await ledger.verify_chain() == head


async def test_a_follower_that_has_not_counted_its_free_pages_keeps_no_ledger_full(
    stores, monkeypatch
):
    async def as_of_the_last_write(etcd, node):
        if (status := await status_of(etcd, node)) and not status.is_leader:
            return replace(status, db_size_in_use=status.db_size)
        return status

    monkeypatch.setattr(upkeep, "status_of", as_of_the_last_write)
    monkeypatch.setattr(upkeep.Upkeep, "_keep_the_reserve", lambda _: asyncio.sleep(0))
    async with live_ledger(stores.root, stores.config) as cluster, cluster.client() as ledger:
        full = await fill(cluster, ledger)
        stores.start()
        head = await ledger.append(full, [refusal(full.sequence - 1)], b"", timeout_s=60)
        assert await ledger.verify_chain() == head


async def test_a_full_ledger_can_be_recovered(stores):
    save_config(stores.root, stores.config)
    async with live_ledger(stores.root, stores.config) as cluster:
        async with cluster.client() as ledger:
            full = await fill(cluster, ledger)
        last = await cluster.leader()
        await cluster.stop(*cluster.names)
        for name in set(cluster.names) - {last}:
            cluster.wipe(name)
        cluster.start(*cluster.names)
        await complains(cluster, last, "ledger recover")
        assert await operate(cluster, "recover", last, "--accept-loss") == 0
        async with cluster.client() as ledger:
            assert await ledger.verify_chain() == after_loss(full)


async def test_lf6_a_name_that_other_bytes_have_taken_does_not_stop_the_sealing(
    stores, monkeypatch
):
    monkeypatch.setattr(upkeep, "ROUND_S", 3600)
    async with live_ledger(stores.root, stores.config) as cluster, cluster.client() as ledger:
        stores.start()
        head = await append_refusals(ledger, 160, batch=20, areas=AREAS)
        keeper = cluster.keepers["ledger-0"]
        entries = await keeper._upkeep._oldest_segment(0)
        with monkeypatch.context() as patch:
            patch.setattr(zstandard, "ZstdCompressor", partial(zstandard.ZstdCompressor, -5))
            earlier = Segment.pack(entries)
        assert earlier != Segment.pack(entries)
        await keeper._archive.put_sealed(earlier.summary().name, msgspec.msgpack.encode(earlier))
        assert await keeper._upkeep.seal() and await keeper._upkeep.seal()
        async with cluster.client("gateway-0") as reader:
            assert await reader.verify_chain() == head


@pytest.mark.parametrize("revisions", [1, 10**9], ids=["in time", "once it is full"])
async def test_lf8_the_alarm_log_is_trimmed_to_leave_room_for_records(
    stores, monkeypatch, revisions
):
    monkeypatch.setattr(upkeep, "COMPACT_AFTER_REVISIONS", revisions)
    stores.config.ledger.quota_mib = 1
    async with live_ledger(stores.root, stores.config) as cluster, cluster.client() as ledger:
        for first in range(0, 3200, 50):
            writes = (events.event_writes(f"a/{first + k}", bytes(200)) for k in range(50))
            steps = {str(step): step for each in writes for step in each}.values()
            await ledger.etcd.transact(list(steps), timeout_s=60)
        assert (await append_refusals(ledger, 5)).sequence == 5
        assert len(await ledger.events.after(timeout_s=60)) > SNAPSHOT_EVERY
