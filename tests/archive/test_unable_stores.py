"""When a store counts as one that takes no samples."""

import asyncio
import errno
import os
import time
from contextlib import closing
from types import SimpleNamespace

from support.archive import Rig, eventually

from swingwatch.archive import sender
from swingwatch.archive.shipper import Shipper
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.archive.store.server import Store
from swingwatch.nodes import store_marks


def failing(number):
    def fail(*_, **__):
        raise OSError(number, os.strerror(number))

    return fail


async def test_rb3_stores_whose_writes_fail_are_not_said_to_acknowledge(rig, monkeypatch):
    rig.start()
    await rig.settled()
    monkeypatch.setattr("swingwatch.archive.client.HEALTH_S", 30)
    monkeypatch.setattr("swingwatch.archive.store.log.BatchLog.append", failing(errno.EROFS))
    rig.feed(0, 1)
    intakes = [store.intake for store in rig.stores.values()]
    await eventually(lambda: rig.shipper().ship() or all(each.is_failing for each in intakes))
    assert not (await rig.archive.health()).acknowledging


def test_rb7_a_store_does_not_take_its_own_stall_for_the_others_silence(tmp_path, monkeypatch):
    rig = Rig(tmp_path)
    rig.config.named("store-0").site = "main"
    store, now_s = Store(context := rig.context("store-0")), time.monotonic()
    monkeypatch.setattr(store_marks, "Etcd", lambda _: None)
    monkeypatch.setattr(store_marks, "time", SimpleNamespace(monotonic=lambda: now_s))
    for peer in store.peers.all:
        peer.heard_s = peer.writing_s = now_s
    with closing(store.disk):
        marks, verdicts = store_marks.Marks(context, store), []
        for step_s in (8, *[0.6] * 8, 8):
            now_s += step_s
            verdicts.append(marks._is_left_alone())
    assert verdicts == [False] * 8 + [True] * 2


async def test_a_store_without_room_is_offered_only_the_newest_batch_now_and_then(rig, monkeypatch):
    rig.start()
    await rig.settled()
    shipper, offered = rig.shipper(), []
    with monkeypatch.context() as full:
        full.setattr(StoreDisk, "refusal", lambda _, name: offered.append(name) or "over_share")
        rig.feed(0, 20)
        outlets = shipper._sender.outlets.values()
        await eventually(lambda: shipper.ship() or all(o.refusal for o in outlets))
        await asyncio.sleep(1)  # for the answers to the first round
        offered.clear()
        since_s = time.monotonic()
        await eventually(lambda: shipper.ship() or len(offered) >= 3 * len(outlets))
        assert len(offered) <= len(outlets) * (2 + (time.monotonic() - since_s) / sender.RESEND_S)
        assert {name.end_ms for name in offered} == {max(n.end_ms for n in shipper._spool.sizes)}
    await rig.deliver()
    assert await rig.replayed(0, 20) == rig.frames(0, 20)


async def test_an_area_with_a_backlog_packs_no_more_batches_than_usual(rig):
    rounds_s, shipper = [], Shipper(rig.context("area-0"))

    def collect():
        shipper.add(rig.run_of(len(rounds_s), len(rounds_s) + 1))
        rounds_s.append(time.monotonic())

    rig._tasks["area-0"] = asyncio.create_task(shipper.run(collect))
    await eventually(lambda: shipper._spool.sizes)
    since = len(rounds_s)
    await eventually(lambda: len(rounds_s) >= since + 3)
    assert rounds_s[since + 2] - rounds_s[since] > 2.1  # each wait takes at least 1.1 s
