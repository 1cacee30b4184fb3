"""Which time one store gives its acknowledgements, when clocks are wrong and areas lie."""

from contextlib import closing
from types import SimpleNamespace

import pytest
from support.archive import Rig

from swingwatch.archive.batch import SLOT_MS, Contents, make_batch
from swingwatch.archive.spans import AREA_LANE
from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.disk import StoreDisk, StoreFolder
from swingwatch.cluster.local import install_local
from swingwatch.config import save_config
from swingwatch.phasor.raw import RawRun

HOUR_S, SLOT_S = 3600, SLOT_MS // 1000
FIRST_S = 3_000_000 * SLOT_S


def batch_at(at_s):
    contents = Contents([RawRun("a", b"", 0.0, b"frames", [0.0])], [])
    return make_batch(0, 1000 * at_s, 1000 * at_s + 1, [], contents)


def name_at(at_s):
    return batch_at(at_s).name


class OneStore:
    """It has been away for the 20 hours since FIRST_S, and keeps samples for a day."""

    def __init__(self, root):
        rig = Rig(root)
        rig.config.archive.backlog_s = rig.config.archive.retention_s = 24 * HOUR_S
        self.context, self.now_s, self.error_s = rig.context("store-0"), FIRST_S + 20 * HOUR_S, 0
        self.backlog_s, self.area_error_s = range(FIRST_S, self.now_s, SLOT_S), 0

    def start(self, error_s=0):
        self.error_s = error_s
        clock = StoreClock("machine", lambda: self.now_s + self.error_s, lambda: self.now_s)
        self.disk = StoreDisk(self.context, clock)

    def offer(self, at_s):
        """Whether it takes the area's ten minutes from then, as the server would."""
        self.disk.note_offer(name_at(at_s), 1000 * (self.now_s + self.area_error_s))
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


async def test_js22_samples_expire_although_the_stores_clock_is_ahead(store):
    store.start(error_s=24 * HOUR_S)
    started_s = store.now_s
    await store.run_for(hours=36)
    assert store.has_expired(started_s)


async def test_js40_a_backlog_with_no_new_samples_lasts_from_its_acknowledgement(store):
    store.start(error_s=-20 * HOUR_S)
    waiting = [at_s for at_s in store.backlog_s if not store.offer(at_s)]
    store.error_s = 0
    assert all(map(store.offer, waiting))
    await store.run_for(hours=6)
    assert not store.has_expired(FIRST_S)


@pytest.mark.parametrize("area_hours", [0, -20])
async def test_vt2_a_backlog_beside_new_samples_lasts_from_its_acknowledgement(store, area_hours):
    store.area_error_s = area_hours * HOUR_S
    store.start(error_s=-20 * HOUR_S)
    waiting = [at_s for at_s in (store.now_s - SLOT_S, *store.backlog_s) if not store.offer(at_s)]
    store.error_s = 0
    assert all(map(store.offer, waiting))
    await store.run_for(hours=6)
    assert not store.has_expired(FIRST_S)


@pytest.mark.parametrize("honest", [[], [1], [1, 2, 3]])
@pytest.mark.parametrize("error_s", [-9 * HOUR_S, 9 * HOUR_S])
def test_a_lying_pair_moves_no_other_areas_time(honest, error_s):
    clock = StoreClock("machine", lambda: FIRST_S, lambda: 0)
    for half, wall_s in (dict.fromkeys(honest, 0) | {0: error_s, ~0: error_s}).items():
        clock.hear_area(half, FIRST_S + wall_s, FIRST_S + wall_s)
    clock.weigh_areas(range(10), hostile_budget=1)
    for hours in (11, 10):  # a backlog is coming in
        clock.sampled(FIRST_S - hours * HOUR_S)
    assert clock.has_new_samples
    assert clock.now_s() == clock.now_s(1) == clock.possible_s()[1] == FIRST_S


async def test_xt1_a_backlog_lasts_although_its_areas_clock_is_behind(store):
    store.area_error_s = -20 * HOUR_S
    store.start()
    for at_s in store.backlog_s:
        store.offer(at_s)
        await store.disk.expire()
    store.area_error_s = 0
    await store.run_for(hours=6)
    assert not store.has_expired(FIRST_S)


def test_xt5_a_fast_clock_dates_no_other_areas_samples():
    clock = StoreClock("machine", lambda: FIRST_S, lambda: 0)
    for area in range(10):  # two of them share the machine
        clock.hear_area(area, FIRST_S, FIRST_S + 24 * HOUR_S * (area < 2))
    clock.weigh_areas(range(10), hostile_budget=1)
    for newest_s in (FIRST_S - 1, FIRST_S):
        clock.sampled(newest_s)
    assert clock.now_s(9) == FIRST_S


def leave_a_disk_of_0_6_0(store, monkeypatch, stored_at_s):
    """That release kept no note of when it had acknowledged a backlog."""
    store.context.config.version = 0
    store.context.data_dir.mkdir(parents=True, exist_ok=True)
    with closing(StoreFolder(store.context.data_dir, 24 * HOUR_S)) as old:
        old.promises.add([(0, AREA_LANE, 1000 * FIRST_S, 1000 * store.now_s)])
        clock = SimpleNamespace(time_ns=lambda: stored_at_s * 10**9)
        monkeypatch.setattr("swingwatch.archive.store.slot.time", clock)
        old.samples.add(FIRST_S // SLOT_S, [batch_at(FIRST_S)])


async def test_js32_a_backlog_from_before_the_upgrade_lasts_from_its_acknowledgement(
    store, monkeypatch
):
    leave_a_disk_of_0_6_0(store, monkeypatch, store.now_s)
    store.start()
    await store.run_for(hours=6)
    assert not store.has_expired(FIRST_S)
    store.disk.close()
    store.context.config.version = 1
    store.start()
    await store.run_for(hours=18)
    assert not store.has_expired(FIRST_S)
    await store.run_for(hours=2)
    assert store.has_expired(FIRST_S)


@pytest.mark.parametrize("case", ["timely", "repaired by 0.6.0", "repaired since"])
async def test_an_upgrade_keeps_no_other_samples_for_longer(store, monkeypatch, case):
    if case == "repaired by 0.6.0":
        store.context.config.archive.backlog_s = HOUR_S
    elif case == "repaired since":
        store.context.config.version = 0
        store.start()
        store.disk.close()
    leave_a_disk_of_0_6_0(store, monkeypatch, FIRST_S + 5 if case == "timely" else store.now_s)
    store.start()
    await store.run_for(hours=6)
    assert store.has_expired(FIRST_S)


async def test_ys6_a_backlog_is_noted_although_up_has_raised_the_version(store, monkeypatch):
    leave_a_disk_of_0_6_0(store, monkeypatch, store.now_s)
    save_config(store.context.root, store.context.config)
    store.context.config.version = 1
    install_local(store.context.root, store.context.config)
    store.start()
    await store.run_for(hours=6)
    assert not store.has_expired(FIRST_S)
