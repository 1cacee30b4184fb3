"""Gives each store of one server a disk of its own."""

import logging
import time
from collections.abc import Sequence
from pathlib import Path

from swingwatch.archive.restore import fill_stores
from swingwatch.archive.saved import SavedArchive
from swingwatch.archive.store.disk import absence_of
from swingwatch.config import ClusterConfig, NodeContext
from swingwatch.errors import UserError
from swingwatch.system.disks import disks_under
from swingwatch.system.files import give_to_owner, make_private, sync_folder

log = logging.getLogger(__name__)

ONE_DISK = (
    "some stores share a disk, and acknowledged samples may not survive its loss: "
    "give each its own with `up --store-disks`"
)


def place_stores(root: Path, config: ClusterConfig, disks: Sequence[Path]) -> None:
    """Links each store's folder to one on its disk. No samples are replaced.

    A folder that has gone from its disk is not made again, since a mount point looks like an empty
    disk. That store stays down, and the monitor runs without it.
    """
    stores = _stores(root, config)
    if disks and len(disks) != len(stores):
        raise UserError(f"--store-disks needs {len(stores)} folders, one for each store")
    wanted = zip((store.data_dir for store in stores), disks, strict=False)
    places = {own: at for own, disk in wanted if own.resolve() != (at := disk.resolve() / own.name)}
    for own, place in places.items():
        if not place.parent.is_dir():
            raise UserError(f"there is no folder {place.parent}: is its disk mounted?")
        if own.exists() and not place.exists():
            raise UserError(f"{own} has samples: move it to {place} first")
    for own, place in places.items():
        make_private(place)
        make_private(own.parent)
        if own.exists():  # as after a restore beside disks that have survived
            own.rename(own.with_suffix(".to-add"))
        own.unlink(missing_ok=True)
        own.symlink_to(place)
        give_to_owner(root, [place])
        sync_folder(own.parent)
    for store in stores:
        if absence := absence_of(store.data_dir):
            log.warning("%s cannot start, as %s", store.name, absence)
        elif (other := store.data_dir.with_suffix(".to-add")).exists():
            _add_to(store, other)


def _add_to(store: NodeContext, other: Path) -> None:
    log.info("adding the samples of %s to those in %s", other, store.data_dir.resolve())
    for loss in fill_stores(SavedArchive(other), [store]):
        log.warning("%s did not have all samples: %s", other, loss)
    done = other.rename(other.with_suffix(f".added-{time.time():.0f}"))
    log.info("you can now delete %s", done.resolve())


def share_a_disk(root: Path, config: ClusterConfig) -> bool:
    disks = [disk for store in _stores(root, config) for disk in disks_under(store.data_dir)]
    return len(set(disks)) < len(disks)


def _stores(root: Path, config: ClusterConfig) -> list[NodeContext]:
    return [NodeContext(root, config, node.name) for node in config.with_role("store")]
