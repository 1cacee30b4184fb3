"""A gateway that starts from the checkpoints has the history of one that read every record."""

import asyncio
import random
import shutil
from functools import partial
from types import SimpleNamespace

import msgspec
import pytest
from support.gateway import PATIENCE_S, Shared, until
from support.records import mode, notice, record

from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.events import find_events
from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.history import checkpoints, digest, sealed_flows
from swingwatch.gateway.history.rows import insert
from swingwatch.ledger.chain import RecordsLost
from swingwatch.ledger.client import Ledger
from swingwatch.record import Exclusion

STRETCH, PAGE = 500, 64


@pytest.fixture(autouse=True)
def read(monkeypatch):
    """The records that the index has read."""
    monkeypatch.setattr(checkpoints, "STRETCH_RECORDS", STRETCH)
    monkeypatch.setattr(checkpoints, "SHARE_EVERY_S", 0.01)
    monkeypatch.setattr(digest, "LOOK_EVERY_S", 0.01)
    read = []
    monkeypatch.setattr(checkpoints, "decode_record", lambda b: read.append(b) or decode_record(b))
    return read


def fill(rig, records, seed=0):
    """Swings of any length, some of which a revision gives an earlier start and so a new id."""
    chance = random.Random(seed)
    while (left := records - rig.shared.head.sequence) > 150:
        swing = notice(chance.choice(["growing", "sustained"]), chance.uniform(0.2, 1.5))
        rig.publish(count=chance.randint(2, 40))
        rig.publish(swing)
        rig.shared.append(record(rig.end - 2, swing, version=2))
        rig.publish(swing, count=chance.randint(1, 100))
    rig.publish(count=left)


async def assert_right_events(rig):
    async with asyncio.timeout(PATIENCE_S):
        while (reply := await rig.get("/v1/events")).status == 503:
            await asyncio.sleep(0.01)
    events = find_events(decode_record(entry.body) for entry in rig.shared.entries)
    assert events and reply.json["events"] == msgspec.json.decode(msgspec.json.encode(events))


async def shared_by_a_first_start(rig, records=3 * STRETCH + 100):
    fill(rig, records)
    await rig.start(0)
    await assert_right_events(rig)
    await until(lambda: len(rig.stores.sealed) == records // STRETCH)


async def start_empty(rig, read):
    await rig.stop()
    await until(lambda: not (rig.root / "data/gateway-0/history.sqlite-wal").exists())
    shutil.rmtree(rig.root / "data/gateway-0")
    read.clear()
    await rig.start(0)


async def table(rig, name):
    rows = await rig.gateways[0].database.run(lambda c: list(c.execute(f"SELECT * FROM {name}")))
    return sorted(rows)


@pytest.mark.slow
async def test_the_only_gateway_gets_its_events_back_without_the_old_records(rig, read):
    await shared_by_a_first_start(rig)
    assert (former_ids := await table(rig, "former_ids"))
    await start_empty(rig, read)
    await assert_right_events(rig)
    assert len(read) == PAGE + 100 and await table(rig, "former_ids") == former_ids

    fill(rig, 4 * STRETCH, seed=1)  # and it makes the next checkpoint itself
    await until(lambda: len(rig.stores.sealed) == 4)
    await start_empty(rig, read)
    await assert_right_events(rig)
    assert len(read) == PAGE and not await table(rig, "stretch_rows")


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["missing", "flipped bit", "cut short", "misnamed"])
async def test_a_bad_checkpoint_costs_only_the_reading_of_its_own_records(rig, read, fault):
    await shared_by_a_first_start(rig)
    first, name, _ = sorted(sealed := rig.stores.sealed)
    content = sealed.pop(name)
    flipped = content[:300] + bytes([content[300] ^ 1]) + content[301:]
    bad = {"flipped bit": flipped, "cut short": content[:-4], "misnamed": sealed[first]}
    sealed |= {name: bad[fault]} if fault in bad else {}
    await start_empty(rig, read)
    await assert_right_events(rig)
    assert len(read) == PAGE + STRETCH + 100


@pytest.mark.slow
@pytest.mark.parametrize("other", ["ledger", "release"])
async def test_checkpoints_of_another_ledger_or_release_are_not_used(rig, read, other, monkeypatch):
    await shared_by_a_first_start(rig)
    await rig.stop()
    if other == "ledger":
        rig.shared = rig.links[0].shared = Shared()
        fill(rig, 3 * STRETCH + 100, seed=1)
    else:
        monkeypatch.setattr(checkpoints, "TRACKER_VERSION", checkpoints.TRACKER_VERSION + 1)
    await start_empty(rig, read)
    await assert_right_events(rig)
    assert len(read) == rig.shared.head.sequence
    await until(lambda: len(rig.stores.sealed) == 6)


async def test_checkpoints_that_an_operator_wrote_serve_the_first_gateway(rig, read):
    ledger = SimpleNamespace(page=rig.links[0].page, archive=rig.stores)
    ledger.verified = partial(Ledger.verified, ledger)
    for records in (STRETCH + 10, 3 * STRETCH + 100):  # the second run goes on from the first
        fill(rig, records)
        await checkpoints.write_missing(ledger, rig.shared.head)
    assert len(read) == 3 * STRETCH
    await rig.start(0)
    await assert_right_events(rig)
    assert len(read) == 3 * STRETCH + PAGE + 100


@pytest.mark.slow
async def test_checkpoints_are_not_added_to_the_index_of_another_ledger(rig):
    own, end = rig.shared, rig.end
    rig.shared = rig.links[0].shared = Shared()
    await shared_by_a_first_start(rig, STRETCH + 200)
    await rig.stop()
    rig.shared, rig.links[0].shared, rig.end = own, own, end
    fill(rig, 3 * STRETCH, seed=1)
    await rig.start(1)
    await until(lambda: len(rig.stores.sealed) == 4)
    await rig.start(0)
    await assert_right_events(rig)


@pytest.mark.slow
async def test_checkpoints_wait_for_the_stores_through_restarts(rig, read, monkeypatch):
    async def no_answer(*_, **__):
        raise ArchiveUnavailable("no store answers")

    with monkeypatch.context() as outage:
        outage.setattr(rig.stores, "put_sealed", no_answer)
        for records in (450, 890, 1330):
            await rig.start(0)
            fill(rig, records, seed=records)
            await assert_right_events(rig)
            await rig.stop()
        assert not rig.stores.sealed
    await shared_by_a_first_start(rig)
    await start_empty(rig, read)
    await assert_right_events(rig)
    assert len(read) == PAGE + 100


@pytest.mark.slow
async def test_a_stretch_that_lacks_records_gets_no_checkpoint(rig, read):
    page = rig.links[0].page

    async def page_with_a_hole(after):
        if 640 <= after < 768:
            raise RecordsLost(641, 768)
        return [entry for entry in await page(after) if after > 640 or entry.sequence <= 640]

    rig.links[0].page = page_with_a_hole
    fill(rig, 3 * STRETCH + 100)
    await rig.start(0)
    names = [checkpoints.name_of(rig.shared.entries[k * STRETCH - 1].mark) for k in (1, 3)]
    await until(lambda: sorted(rig.stores.sealed) == names)
    before = (await rig.get("/v1/events")).json
    await start_empty(rig, read)
    await until(lambda: rig.shared.entries[-1].body in read)
    assert before["lacking"] and (await rig.get("/v1/events")).json == before


@pytest.mark.slow
async def test_baselines_and_exclusions_come_back_too(rig, read, monkeypatch):
    monkeypatch.setattr(checkpoints, "SETTLED_S", 2 * digest.PERIOD_S)
    await rig.start(0)
    for turn in range(1, 4):
        rig.publish(mode(), count=STRETCH, excluded=[Exclusion(3, "outlier")])
        await until(lambda: len(rig.stores.sealed) == turn)  # noqa: B023
        while await rig.gateways[0].digest.lacking():
            await asyncio.sleep(0.01)
    before = {name: await table(rig, name) for name in checkpoints.TIMED_TABLES}
    monkeypatch.setattr(digest.Digest, "_read", lambda *_: asyncio.Future())
    await start_empty(rig, read)
    await assert_right_events(rig)
    until_s = rig.end - rig.end % checkpoints.SETTLED_S - checkpoints.SETTLED_S
    for name, rows in before.items():
        settled = [row for row in rows if row[3 if name == "exclusions" else 0] < until_s]
        assert settled and await table(rig, name) == settled


async def test_flows_come_back_whichever_gateway_had_more_of_them(rig, read):
    starts = range(0, 2 * sealed_flows.SPAN_S + 1, digest.PERIOD_S)
    flows = [(at, 1, b"modes", msgspec.msgpack.encode({"north": at / 7})) for at in starts]
    await rig.start(0, 1)
    for number, rows in enumerate([flows[::2], flows]):
        await (database := rig.gateways[number].database).run(insert, "flows", rows, "REPLACE")
        await sealed_flows.exchange(database, rig.stores, set(rig.stores.sealed))
    await start_empty(rig, read)
    async with asyncio.timeout(PATIENCE_S):
        while [row[:-1] for row in await table(rig, "flows")] != flows:
            await asyncio.sleep(0.01)
