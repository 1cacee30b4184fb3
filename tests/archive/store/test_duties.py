"""One rule gives a store's need to `init`, `status` and the shares, and new samples come first."""

import re
from contextlib import closing

import pytest
from msgspec.structs import replace
from support.archive import eventually

from swingwatch.archive.duties import duties
from swingwatch.archive.limits import PMU_BYTES_PER_S, needed_bytes
from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.cluster.balance import balance
from swingwatch.cluster.description import Simulated, configure
from swingwatch.cluster.local import describe_local
from swingwatch.cluster.site_needs import site_needs
from swingwatch.config import NodeContext

FLEET = (1100, 600, 100, 100)
ABSENT, STAND_IN = "store-3", "store-0"


def cluster(pmus, stores, standbys):
    description = describe_local(Simulated(areas=len(pmus), standbys=standbys), "127.0.9", 1)
    config = configure(description, None)
    model, config.hostile_budget = config.with_role("store")[0], 1
    config.nodes = [node for node in config.nodes if node.role != "store"]
    config.nodes += [replace(model, name=f"store-{n}", machine=f"s{n}") for n in range(stores)]
    for node in config.with_role("area"):
        node.pmus = pmus[node.number]
    balance(config, None)
    return config


def shares_on(disk_bytes, config, root, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.store.disk.room_bytes", lambda *_: disk_bytes)
    for node in config.with_role("store"):
        with closing(StoreDisk(NodeContext(root, config, node.name), StoreClock("m"))) as disk:
            yield disk.duty, dict(disk._shares)


@pytest.mark.parametrize("standbys", [False, True])
@pytest.mark.parametrize(("pmus", "stores"), [(FLEET, 3), (FLEET, 7), ((50,) * 20, 7)])
def test_ns3_the_disk_that_init_names_gives_each_half_its_need_and_holds_them_all(
    tmp_path, monkeypatch, pmus, stores, standbys
):
    config = cluster(pmus, stores, standbys)
    total_gb = re.search(r"so ([\d,]+) GB", next(site_needs(config)))[1]
    disk_bytes = (int(total_gb.replace(",", "")) + 0.5) * 1e9
    pmu_bytes = needed_bytes(config.archive, PMU_BYTES_PER_S)
    for duty, shares in shares_on(disk_bytes, config, tmp_path, monkeypatch):
        assert len(shares) == len(pmus) * (1 + standbys)
        assert all(share >= pmus[max(half, ~half)] * pmu_bytes for half, share in shares.items())
        for more in duty.takeovers.values() or [set()]:
            for liar in range(len(pmus)):
                full = duty.own | more | {liar, ~liar}
                assert sum(shares.get(half, 0) for half in full) <= disk_bytes * 1.000001


def test_ns3_an_area_of_unknown_size_takes_nothing_from_a_pairs_share(tmp_path, monkeypatch):
    config = cluster((1000, 0), 3, standbys=True)
    need = needed_bytes(config.archive, 1000 * PMU_BYTES_PER_S)
    for _, shares in shares_on(10 * need, config, tmp_path, monkeypatch):
        assert shares[0] == shares[~0] == pytest.approx(need)


def test_ns3_more_stores_need_smaller_disks():
    sizes = dict.fromkeys(range(40), 50)
    fullest = [
        max(duty.load(sizes) for duty in duties(cluster(sizes, count, False)).values())
        for count in (4, 6, 9)
    ]
    assert fullest[0] == 2000 and fullest[1] < 1500 and fullest[2] < 1100


@pytest.fixture
async def placed(rig, monkeypatch):
    """STAND_IN is a home of area 1 only, and ABSENT of area 0. Both areas have samples."""
    monkeypatch.setattr("swingwatch.archive.sender.SPARE_AFTER_S", 60)
    homes_of = {STAND_IN: [1], ABSENT: [0]}
    for node in rig.config.with_role("store"):
        node.home_of = homes_of.get(node.name, [0, 1])
    rig.config.archive.absent_s = 0.3
    rig.origin_s -= rig.origin_s % 600 - 1
    rig.start()
    await rig.settled()
    for area in (0, 1):
        await rig.store_three_copies(0, 10, area)
    rig.stores[STAND_IN].disk.measure()
    return rig


async def test_ns2_a_stores_need_includes_the_areas_that_it_may_take_over(placed):
    store = placed.stores[STAND_IN]
    own_bytes = sum(store.disk.needs.values())
    await eventually(lambda: store.status().needed_bytes > 1.8 * own_bytes > 0)


async def test_ns2_copies_for_an_absent_store_leave_the_room_for_new_samples(placed, monkeypatch):
    store, sizes = placed.stores[STAND_IN], {STAND_IN: 0}
    sizes[STAND_IN] = 0.9 * sum(store.disk.needs.values())

    def room_bytes(folder, *_):
        used = placed.stores[folder.name].disk.samples.usage.total()
        return sizes.get(folder.name, 1 << 40) - used

    monkeypatch.setattr("swingwatch.archive.store.disk.room_bytes", room_bytes)
    store.disk.measure()
    await placed.stop(ABSENT)
    await eventually(lambda: "cannot copy all the samples of areas [0]" in str(store.status()))
    assert not placed.held(STAND_IN, 0)
    sizes.clear()
    await eventually(lambda: len(placed.held(STAND_IN, 0)) == 10)


async def test_ns2_a_store_that_is_full_keeps_the_room_to_free_its_surplus(placed, monkeypatch):
    await placed.stop(ABSENT)
    await eventually(lambda: len(placed.held(STAND_IN, 0)) == 10)
    disk = placed.stores[STAND_IN].disk
    free = {STAND_IN: disk.samples.usage[1] // 2}
    monkeypatch.setattr(
        "swingwatch.archive.store.disk.room_bytes", lambda folder, *_: free.get(folder.name, 1e12)
    )
    monkeypatch.setattr("swingwatch.archive.store.surplus.SETTLED_SLOTS", 0)
    monkeypatch.setattr("swingwatch.archive.store.surplus.RETRY_S", 0.05)
    placed.start(ABSENT)
    await eventually(lambda: disk.refusal(placed.held(STAND_IN, 1)[0]) == "full")
    free[STAND_IN] *= 3  # as a slot expires
    await eventually(lambda: not placed.held(STAND_IN, 0) and disk.room_bytes == free[STAND_IN])
