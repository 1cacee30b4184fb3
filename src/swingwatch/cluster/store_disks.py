"""Gives each store of one server a disk of its own."""

from pathlib import Path

from swingwatch.config import ClusterConfig, NodeContext
from swingwatch.errors import UserError
from swingwatch.system.files import make_private, sync_folder

ONE_DISK = (
    "some stores share a disk, and acknowledged samples may not survive its loss: "
    "give each its own with `up --store-disks`"
)


def place_stores(root: Path, config: ClusterConfig, disks: list[Path]) -> None:
    """Links each store's folder to one on its disk. No samples are moved or replaced."""
    folders = _folders(root, config)
    if disks and len(disks) != len(folders):
        raise UserError(f"--store-disks needs {len(folders)} folders, one for each store")
    places = {own: disk.resolve() / own.name for own, disk in zip(folders, disks, strict=False)}
    for own, place in places.items():
        if not place.parent.is_dir():
            raise UserError(f"there is no folder {place.parent}: is its disk mounted?")
        if own.exists() and own.resolve() != place:
            raise UserError(f"{own} has samples: move it to {place} first")
    for own, place in places.items():
        make_private(place)
        if own.resolve() != place:
            make_private(own.parent)
            own.unlink(missing_ok=True)
            own.symlink_to(place)
            sync_folder(own.parent)


def share_a_disk(root: Path, config: ClusterConfig) -> bool:
    """By their file systems, so two partitions of one disk pass for two disks."""
    devices = [_device_of(folder) for folder in _folders(root, config)]
    return len(set(devices)) < len(devices)


def _device_of(folder: Path) -> int:
    folder = folder.resolve()
    return next(each for each in (folder, *folder.parents) if each.exists()).stat().st_dev


def _folders(root: Path, config: ClusterConfig) -> list[Path]:
    return [NodeContext(root, config, node.name).data_dir for node in config.with_role("store")]
