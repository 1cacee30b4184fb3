"""A store whose disk is nearly full."""

import random
from contextlib import closing

from support.archive import Rig

from swingwatch.archive.batch import SLOT_MS, Contents, make_batch
from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.phasor.raw import RawRun

FIRST_S = 3_000_000 * SLOT_MS // 1000


def batch_of(area, at_s, size=1000):
    run = RawRun("a", b"", 0.0, random.Random(0).randbytes(size), [0.0])
    return make_batch(area, 1000 * at_s, 1000 * at_s + 1, [], Contents([run], []))


def test_vt1_a_store_that_is_not_full_takes_the_small_areas_samples(tmp_path, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.store.disk.room_bytes", lambda *_: 100_000)
    clock = StoreClock("machine", lambda: FIRST_S + 60, lambda: 0.0)
    with closing(StoreDisk(Rig(tmp_path, areas=12).context("store-0"), clock)) as disk:
        batches = [batch_of(area, FIRST_S, 1000 if area else 500_000) for area in range(12)]
        disk.samples.add(batches[0].name.slot, batches)
        disk.measure()
        assert not any(disk.refusal(batch_of(area, FIRST_S + 60).name) for area in range(1, 12))
