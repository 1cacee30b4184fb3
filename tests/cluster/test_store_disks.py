"""One server's stores can each have a disk, and it says so when they have not."""

import shutil

import pytest
from support.archive import open_rig

from swingwatch.cluster import store_disks
from swingwatch.cluster.local import lay_out
from swingwatch.cluster.store_disks import place_stores, share_a_disk
from swingwatch.errors import UserError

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
    monkeypatch.setattr(store_disks, "_device_of", lambda folder: folder.resolve().parent)
    assert not share_a_disk(root, CONFIG)
