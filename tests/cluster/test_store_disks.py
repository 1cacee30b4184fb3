"""One server's stores can each have a disk, and it says so when they have not."""

import shutil
from pathlib import Path

import pytest
from support.archive import open_rig

from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.cluster import store_disks
from swingwatch.cluster.local import lay_out
from swingwatch.cluster.store_disks import place_stores, share_a_disk
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.system.disks import _disks_of, disks_under

CONFIG = lay_out(4, "127.0.0", 0)


@pytest.fixture
def disks(tmp_path):
    for disk in (made := [tmp_path / f"disk-{n.number}" for n in CONFIG.with_role("store")]):
        disk.mkdir()
    (tmp_path / "cluster").mkdir()
    return made


async def test_samples_survive_the_folder_of_the_cluster_and_a_disk(tmp_path, monkeypatch, disks):
    async with open_rig(tmp_path / "cluster", monkeypatch) as rig:
        place_stores(rig.root, rig.config, disks)
        rig.start()
        await rig.store_three_copies(0, 4)
        await rig.stop()
        shutil.rmtree(rig.root / "data")
        shutil.rmtree(rig.root.parent / f"disk-{rig.homes()[0][-1]}" / rig.homes()[0])
        for _ in range(2):
            place_stores(rig.root, rig.config, disks)
        rig.start()
        await rig.settled()
        assert await rig.replayed(0, 4) == rig.frames(0, 4)


def test_no_store_is_given_a_missing_disk_or_parted_from_its_samples(tmp_path, disks):
    root = tmp_path / "cluster"
    with pytest.raises(UserError, match="one for each store"):
        place_stores(root, CONFIG, disks[1:])
    with pytest.raises(UserError, match="is its disk mounted"):
        place_stores(root, CONFIG, [*disks[1:], tmp_path / "absent"])
    (root / "data" / "store-1").mkdir(parents=True)
    with pytest.raises(UserError, match=f"move it to {disks[1]}/store-1"):
        place_stores(root, CONFIG, disks)
    assert not any(any(disk.iterdir()) for disk in disks)


def test_folders_on_one_file_system_are_one_disk(tmp_path, disks, monkeypatch):
    root = tmp_path / "cluster"
    assert share_a_disk(root, CONFIG)
    place_stores(root, CONFIG, disks)
    assert share_a_disk(root, CONFIG)
    monkeypatch.setattr(store_disks, "disks_under", lambda folder: {folder.resolve().parent})
    assert not share_a_disk(root, CONFIG)


def test_partitions_volumes_and_images_count_as_the_disks_that_they_are_on(tmp_path):
    for name in "sda/sda1/partition", "sda/sda2/partition", "sdb/size", "loop0/loop/backing_file":
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{tmp_path}/image\n")
    (slaves := tmp_path / "dm-0/slaves").mkdir(parents=True)
    (slaves / "sda2").symlink_to(tmp_path / "sda/sda2")
    (slaves / "sdb").symlink_to(tmp_path / "sdb")
    assert _disks_of(tmp_path / "sda/sda1") == _disks_of(tmp_path / "sda/sda2") == {"sda"}
    assert _disks_of(tmp_path / "dm-0") == {"sda", "sdb"}
    assert _disks_of(tmp_path / "loop0") == disks_under(tmp_path)
    assert disks_under(Path("/proc")) == {"proc"}


def test_a_disk_that_is_not_mounted_gets_no_empty_store(tmp_path, disks, caplog):
    place_stores(root := tmp_path / "cluster", CONFIG, disks)
    (disks[0] / "store-0").rmdir()
    for named in disks, []:
        place_stores(root, CONFIG, named)
        with pytest.raises(UserError, match="mount its disk"):
            StoreDisk(NodeContext(root, CONFIG, "store-0"), StoreClock("machine-0"))
    assert not any(disks[0].iterdir()) and caplog.text.count("store-0 cannot start") == 2


@pytest.mark.slow
async def test_restored_samples_are_added_to_those_on_the_disks(tmp_path, monkeypatch, disks):
    async with open_rig(tmp_path / "cluster", monkeypatch) as rig:
        rig.start()
        await rig.store_three_copies(0, 2)
        await rig.stop()
        (rig.root / "data").rename(tmp_path / "restored")
        place_stores(rig.root, rig.config, disks)
        rig.start()
        await rig.store_three_copies(3, 5)
        await rig.stop()
        shutil.rmtree(rig.root / "data")
        (tmp_path / "restored").rename(rig.root / "data")
        for _ in range(2):
            place_stores(rig.root, rig.config, disks)
        rig.start()
        await rig.settled()
        assert await rig.ranges() == [(0, 2), (3, 5)]
        assert await rig.replayed(0, 5) == rig.frames(0, 2) + rig.frames(3, 5)
