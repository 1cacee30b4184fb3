"""One store's disk through a whole retention, with 20 areas that give no `pmus`. f is 2."""

import random
from collections import Counter
from contextlib import closing

import pytest
from support.archive import Rig

from swingwatch.archive.batch import SLOT_MS, Contents, make_batch
from swingwatch.archive.limits import TIMELY_MS, needed_bytes
from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.archive.store.slot import ROW_COST_BYTES
from swingwatch.phasor.raw import RawRun

pytestmark = pytest.mark.slow
STEP_S, SMALL_BYTES = 300, 1000


def refused_areas(root, monkeypatch, sizes, disk_factor, floods=(), cut_off=(), away=0):
    """`floods` has each liar's first step. Areas that are `cut_off` send a backlog at the end.

    If the store is `away` for the first steps, those come as a backlog, and stay that much longer.
    """
    rig, noise = Rig(root, areas=20), random.Random(0).randbytes
    rig.config.archive.backlog_s = rig.config.archive.retention_s = 3 * 3600
    steps = round(needed_bytes(rig.config.archive, 1) / STEP_S)
    now_s = first_s = 3_000_000 * SLOT_MS // 1000

    def batch_of(area, step, size):
        at_ms = 1000 * (first_s + step * STEP_S)
        run = RawRun("a", b"", 0.0, noise(size), [0.0])
        return make_batch(area, at_ms, at_ms + 1, [], Contents([run], []))

    def offer(area, step, size):
        nonlocal room
        disk.measure()
        if not (reason := disk.refusal((batch := batch_of(area, step, size)).name)):
            room -= disk.samples.add(batch.name.slot, [batch])
            if away:
                disk.note_acknowledging(area, batch.name.start_ms)
        refused[area] += bool(reason)
        return not reason

    sizes, refused = dict.fromkeys(range(20), SMALL_BYTES) | sizes, Counter()
    each_step = sum(len(batch_of(0, 0, size).blob) + ROW_COST_BYTES for size in sizes.values())
    room, waiting = disk_factor * steps * each_step, []
    monkeypatch.setattr("swingwatch.archive.store.disk.room_bytes", lambda *_: room)
    clock = StoreClock("machine", lambda: now_s, lambda: now_s)
    with closing(StoreDisk(rig.context("store-0"), clock)) as disk:
        for step in range(steps + max(0, away - TIMELY_MS // 1000 // STEP_S)):
            now_s = first_s + STEP_S * max(away, step + 1)
            for area, size in sizes.items():
                if area in cut_off and step > 5:
                    waiting.append((area, step, size))
                else:
                    offer(area, step, size)
            for liar, first in floods:
                while step >= first and offer(liar, step, 20 * SMALL_BYTES):
                    pass
        for each in waiting:
            offer(*each)
    return set(+refused)


@pytest.mark.parametrize("times", [10, 150])
def test_js21_a_large_area_gets_the_room_that_the_others_do_not_need(tmp_path, monkeypatch, times):
    assert not refused_areas(tmp_path, monkeypatch, {0: times * SMALL_BYTES}, 1.25)


def test_a_disk_that_is_too_small_refuses_only_the_large_area(tmp_path, monkeypatch):
    assert refused_areas(tmp_path, monkeypatch, {0: 150 * SMALL_BYTES}, 0.5) == {0}


@pytest.mark.parametrize("disk_factor", [1.7, 4])
@pytest.mark.parametrize("second", [0, 25])
def test_liars_that_flood_in_turn_take_no_honest_areas_room(
    tmp_path, monkeypatch, disk_factor, second
):
    floods = (18, 0), (19, second)
    assert refused_areas(tmp_path, monkeypatch, {}, disk_factor, floods, range(9)) == {18, 19}


def test_sn2_liars_take_none_of_the_room_that_backlogs_will_need(tmp_path, monkeypatch):
    floods = (18, 36), (19, 36)
    assert refused_areas(tmp_path, monkeypatch, {}, 4, floods, away=34) == {18, 19}
