"""Open bugs of the stores, the spool, the holds and backups."""

import errno
import shutil
from contextlib import suppress

import msgspec
import pytest
from msgspec.structs import replace
from support.archive import eventually, open_rig
from support.known import xfail_always, xfail_live
from support.ledger import append_refusals, live_ledger

from swingwatch.archive.echoes import differing
from swingwatch.archive.errors import HalvesDiffer, MissingSpans
from swingwatch.archive.spool import BatchSpool
from swingwatch.cluster.backup import back_up, restore
from swingwatch.gateway.history import sealed_flows
from swingwatch.gateway.history.rows import insert
from swingwatch.ledger import upkeep
from swingwatch.ledger.chain import RecordsLost
from tests.archive.test_pairs import FIRST, STANDBY, forged, ship


@pytest.fixture
async def pair(tmp_path, monkeypatch):
    async with open_rig(tmp_path, monkeypatch, standbys=True) as opened:
        opened.start()
        await opened.settled()
        yield opened


@xfail_always(reason="JS9: a lying half can add frames under a new stream's name")
async def test_js9_frames_that_a_half_has_made_up_do_not_pass_for_the_areas(pair):
    await ship(pair, FIRST, run := pair.run_of(0, 2))
    await ship(pair, STANDBY, run, replace(forged(run), stream="made up"))
    with suppress(HalvesDiffer):
        assert await pair.replayed(0, 2) == pair.frames(0, 2)


@xfail_always(reason="JS14: halves whose frames differ only in time quality are said to differ")
async def test_js14_the_same_values_with_another_time_quality_do_not_differ(pair):
    run = pair.run_of(0, 1)
    frames, count = bytearray(run.frames), len(run.times_s)
    frames[10 :: len(frames) // count] = b"\5" * count
    assert not differing([run, replace(run, frames=bytes(frames), by_standby=True)])


@pytest.mark.slow
@xfail_live(reason="TA6: an event that only one half had still counts as held once it is released")
async def test_ta6_a_released_event_of_one_half_is_not_missing(pair):
    await pair.store_three_copies(0, 2)
    await pair.hold("event", 0, 2)
    pair.config.archive.held_bytes = 100
    await pair.let_expire()
    await eventually(lambda: not any(map(pair.held, pair.stores)))
    found = None
    with suppress(MissingSpans):
        found = await pair.replayed(0, 2)
    assert found == b""


@xfail_always(reason="RA3: samples that a stopping area cannot spool are lost without a word")
async def test_ra3_samples_that_could_not_be_spooled_are_named_after_a_restart(stores, monkeypatch):
    def fail(*_):
        raise OSError(errno.ENOSPC, "no inode is left")

    monkeypatch.setattr(BatchSpool, "_write", fail)
    await stores.stop()
    stores.feed(0, 4)
    await stores.stop("area-0")
    assert stores.shipper().waiting or stores.shipper().backlog().dropped


@xfail_always(reason="BK10: the newest flows are in no store, and so in no backup")
async def test_bk10_the_newest_settled_flows_reach_the_stores(rig):
    await rig.start(0)
    rows = [(0, 1, b"modes", msgspec.msgpack.encode({"north": 5.0}))]
    await (database := rig.gateways[0].database).run(insert, "flows", rows, "REPLACE")
    await sealed_flows.exchange(database, rig.stores, set(rig.stores.sealed))
    assert any(name.startswith(sealed_flows.PREFIX) for name in rig.stores.sealed)


@pytest.mark.slow
@xfail_live(reason="BK15: records that were sealed after a backup are not restored from it")
async def test_bk15_restored_stores_give_a_surviving_ledger_its_records(
    stores, folder, monkeypatch
):
    monkeypatch.setattr(upkeep, "ROUND_S", 3600)
    monkeypatch.setattr(upkeep, "SEGMENT_RECORDS", 20)
    async with (
        live_ledger(stores.root, stores.config) as cluster,
        cluster.client("ledger-0") as ledger,
    ):
        await append_refusals(ledger, 100)
        await back_up(stores.context("operator"), folder / "backup", held_only=False)
        keeper = upkeep.Upkeep(cluster.context("ledger-0"), ledger)
        await keeper.seal()
        await keeper.catalogue()
        await stores.stop()
        await restore(folder / "backup", folder / "restored")
        for path in folder.glob("restored/data/store-*"):
            shutil.rmtree(own := stores.root / "data" / path.name)
            path.rename(own)
        stores.start()
        await stores.settled()
        page = None
        with suppress(RecordsLost):
            page = await ledger.page(0)
    assert page
