"""Open bugs in when one store's samples expire."""

from contextlib import closing

import pytest
from support.archive import Rig
from support.known import xfail_always

from swingwatch.archive.batch import SLOT_MS, Contents, make_batch
from swingwatch.archive.spans import AREA_LANE
from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.disk import StoreDisk, StoreFolder
from swingwatch.phasor.raw import RawRun

HOUR_S, SLOT_S = 3600, SLOT_MS // 1000
FIRST_S = 3_000_000 * SLOT_S


def name_at(at_s):
    contents = Contents([RawRun("a", b"", 0.0, b"frames", [0.0])], [])
    return make_batch(0, 1000 * at_s, 1000 * at_s + 1, [], contents).name


class OneStore:
    """It has been away for the 20 hours since FIRST_S, and keeps samples for a day."""

    def __init__(self, root):
        rig = Rig(root)
        rig.config.archive.backlog_s = rig.config.archive.retention_s = 24 * HOUR_S
        self.context, self.now_s, self.error_s = rig.context("store-0"), FIRST_S + 20 * HOUR_S, 0
        self.backlog_s = range(FIRST_S, self.now_s, SLOT_S)

    def start(self, error_s=0):
        self.error_s = error_s
        clock = StoreClock("machine", lambda: self.now_s + self.error_s, lambda: self.now_s)
        self.disk = StoreDisk(self.context, clock)

    def offer(self, at_s):
        """Whether it takes the area's ten minutes from then, as the server would."""
        self.disk.measure()
        if self.disk.refusal(name_at(at_s)):
            return False
        self.disk.note_acknowledging(0, 1000 * at_s)
        self.disk.promises.add([(0, AREA_LANE, 1000 * at_s, 1000 * (at_s + SLOT_S))])
        return True

    async def run_for(self, hours):
        for _ in range(hours * HOUR_S // SLOT_S):
            self.now_s += SLOT_S
            self.offer(self.now_s - SLOT_S)
            await self.disk.expire()

    def has_expired(self, at_s):
        return self.disk.has_expired(name_at(at_s))


@pytest.fixture
def store(tmp_path):
    yield (store := OneStore(tmp_path))
    store.disk.close()


@xfail_always(reason="JS22: samples expire late on stores that start with clocks that are ahead")
async def test_js22_samples_expire_although_the_stores_clock_is_ahead(store):
    store.start(error_s=24 * HOUR_S)
    started_s = store.now_s
    await store.run_for(hours=36)
    assert store.has_expired(started_s)


@xfail_always(reason="JS40: a backlog that a slow clock takes is aged by its own newer part")
async def test_js40_a_backlog_with_no_new_samples_lasts_from_its_acknowledgement(store):
    store.start(error_s=-20 * HOUR_S)
    waiting = [at_s for at_s in store.backlog_s if not store.offer(at_s)]
    store.error_s = 0
    assert all(map(store.offer, waiting))
    await store.run_for(hours=6)
    assert not store.has_expired(FIRST_S)


@xfail_always(reason="VT2: new samples that a slow clock refuses do not date a backlog")
async def test_vt2_a_backlog_beside_new_samples_lasts_from_its_acknowledgement(store):
    store.start(error_s=-20 * HOUR_S)
    waiting = [at_s for at_s in (store.now_s - SLOT_S, *store.backlog_s) if not store.offer(at_s)]
    store.error_s = 0
    assert all(map(store.offer, waiting))
    await store.run_for(hours=6)
    assert not store.has_expired(FIRST_S)


@xfail_always(reason="JS32: a backlog that 0.6.0 acknowledged expires early after the upgrade")
async def test_js32_a_backlog_from_before_the_upgrade_lasts_from_its_acknowledgement(store):
    """Release 0.6.0 kept a backlog's ranges, and no note of when it had acknowledged them."""
    store.context.data_dir.mkdir(parents=True, exist_ok=True)
    with closing(StoreFolder(store.context.data_dir, 24 * HOUR_S)) as old:
        old.promises.add([(0, AREA_LANE, 1000 * FIRST_S, 1000 * store.now_s)])
    store.start()
    await store.run_for(hours=6)
    assert not store.has_expired(FIRST_S)
