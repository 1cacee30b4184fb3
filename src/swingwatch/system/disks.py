"""Which physical disks a folder is on."""

import os
import re
from pathlib import Path

import psutil

BLOCK_DEVICES = Path("/sys/dev/block")


def disks_under(folder: Path) -> set[str]:
    """Through partitions, volumes, arrays and image files. The folder need not exist yet."""
    folder = folder.resolve()
    device = next(each for each in (folder, *folder.parents) if each.exists()).stat().st_dev
    if not os.major(device):  # Btrfs, ZFS and NFS make up a number for each volume
        mounts = (m for m in psutil.disk_partitions(True) if folder.is_relative_to(m.mountpoint))
        source = max(mounts, key=lambda mount: len(mount.mountpoint)).device
        if not Path(source).is_block_device():
            return {re.split("[:/]", source)[0]}  # the server or the pool
        device = Path(source).stat().st_rdev
    return _disks_of(BLOCK_DEVICES / f"{os.major(device)}:{os.minor(device)}")


def _disks_of(device: Path) -> set[str]:
    device = device.resolve()
    if (device / "partition").exists():
        return _disks_of(device.parent)
    if (image := device / "loop/backing_file").exists():
        return disks_under(Path(image.read_text().strip()))
    return set[str]().union(*map(_disks_of, device.glob("slaves/*"))) or {device.name}
