"""When a store counts as one that takes no samples."""

import errno
import os
import time
from contextlib import closing

from support.archive import Rig, eventually

from swingwatch.archive.batch import Contents, make_batch
from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.disk import StoreDisk


def test_rb2_liars_alone_cannot_make_a_store_lack_shares(tmp_path, monkeypatch):
    context, now_ms = Rig(tmp_path, areas=10).context("store-0"), round(1000 * time.time())
    with closing(StoreDisk(context, StoreClock("machine"))) as disk:
        monkeypatch.setattr(disk, "share_bytes", lambda _: 0)
        for half in (0, ~0, 1):  # f is 1
            assert disk.refusal(make_batch(half, now_ms, now_ms + 1, [], Contents([], [])).name)
            assert disk.lacks_shares() == (half == 1)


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
