"""Restores a stopped machine from a backup."""

import logging
from collections.abc import Sequence
from dataclasses import astuple
from pathlib import Path

from swingwatch.archive.batch import digest_of
from swingwatch.archive.restore import fill_stores
from swingwatch.archive.saved import CHECKLIST_FILE, SavedArchive
from swingwatch.cluster.backup_folder import (
    ARCHIVE_FOLDER,
    LEDGER_FILE,
    SETUP_FOLDER,
    copy_setup,
    has_ledger,
    is_last_run_older,
    listed,
    loss_of,
    read_ledger,
    sealed_losses,
    without_superseded,
)
from swingwatch.cluster.layout import BUNDLES, MACHINE_FILE, is_one_server, own_machine
from swingwatch.cluster.local import move_aside
from swingwatch.cluster.preflight import PRIVATE_FOLDERS, claim_folder, is_copy_running
from swingwatch.cluster.presence import holder
from swingwatch.cluster.store_disks import place_stores
from swingwatch.config import CONFIG_FILE, NodeContext, load_config
from swingwatch.errors import UserError
from swingwatch.gateway.tokens import RESTORED_FOLDER
from swingwatch.ledger.backup import LedgerCopy, copy_from_segments, expect_restore, make_disk
from swingwatch.ledger.binary import find_etcd
from swingwatch.ledger.chain import Head, Unavailable
from swingwatch.ledger.disk import Disk
from swingwatch.system.files import OWNER_ONLY, give_to_owner, write_durably

log = logging.getLogger(__name__)

UNSOUND_FILE = "restored-damaged"  # names the files of the setup that `restore` must copy again


async def restore(folder: Path, root: Path, store_disks: Sequence[Path] = ()) -> Head:
    """Fills this machine's stores and its first ledger member's disk.

    It only reads `folder`, and can be repeated. If the backup lacks anything, it restores the
    rest and then raises UserError.
    """
    if not (has_ledger(folder) or (folder / ARCHIVE_FOLDER / CHECKLIST_FILE).exists()):
        raise UserError(f"{folder} is not a backup: it has no {LEDGER_FILE}")
    records, saved = read_ledger(folder), SavedArchive(folder / ARCHIVE_FOLDER)
    had_records = has_ledger(folder) or saved.checklist.copied_until is not None
    losses = [f"{path} is damaged, so more may be missing" for path in saved.damaged]
    is_setup_listed = not records or saved.checklist.head_hash == records.head.hash
    if records:
        losses += _check_last_run(records, saved)
    elif had_records:
        records = copy_from_segments(saved)
        lost = f"records after {records.head.sequence} and all" if records else "records and"
        losses.append(f"{folder / LEDGER_FILE}, with the {lost} alarms, is damaged or missing")
    losses += _check_sealed(records or LedgerCopy(), saved)
    unsound = _unsound_setup(folder, saved) if is_setup_listed else []
    losses += (f"{folder / SETUP_FOLDER / name} is damaged or missing" for name in unsound)
    written = [Path(name) for name in (*PRIVATE_FOLDERS, "founded", CONFIG_FILE, "authority")]
    try:
        claim_folder(root)
        if (setup := folder / SETUP_FOLDER).exists():
            written += [
                Path(UNSOUND_FILE),
                Path(RESTORED_FOLDER),
                *(path.relative_to(setup) for path in setup.iterdir()),
            ]
            _restore_setup(setup, root, list(saved.checklist.setup), unsound)
        if store_disks:
            if not is_one_server(root):
                raise UserError("--store-disks is for the folder of `up`")
            place_stores(root, load_config(root), store_disks)
        if records:
            losses += await _restore_nodes(root, records, saved)
        else:
            losses += _restore_stores(root, saved, had_records)
    except (OSError, Unavailable, UserError) as error:
        if not unsound:
            raise
        raise UserError(
            f"{root} is not restored ({error}), and the backup is incomplete:{listed(losses)}"
        ) from None
    finally:
        give_to_owner(root, (root / part for part in written))
    if not records:
        raise UserError(
            f"only the samples are restored, as the backup has no records{listed(losses)}"
        )
    if losses:
        state = "its nodes may not start" if unsound else "its nodes can start"
        raise UserError(
            f"{root} is restored as of record {records.head.sequence}, and {state}, "
            f"but the backup is incomplete:{listed(losses)}"
        )
    return records.head


def _check_last_run(records: LedgerCopy, saved: SavedArchive) -> list[str]:
    if is_older := is_last_run_older(records, saved):
        saved.allow_for_older_run()
    losses = list(map(loss_of, records.lost))
    if records.has_checklist and not saved.has_checklist:
        losses.append("its checklist is damaged or missing, so more may be missing")
    elif is_older or not saved.has_checklist:
        log.warning(
            "the last `backup` has no checklist, as 0.5.0 wrote none: a lost file may go unnoticed"
        )
    elif saved.checklist.head_hash is None:
        losses.append(
            "the last `backup` was cut short, so the samples that it was adding are incomplete"
        )
    elif saved.checklist.head_hash != records.head.hash:
        losses.append("its records and its samples are from different runs of `backup`")
    return losses


def _check_sealed(records: LedgerCopy, saved: SavedArchive) -> list[str]:
    """The restored cluster answers for a damaged segment as it does for one that it has lost."""
    names = without_superseded({*saved.sealed_names(), *(each.name for each in records.segments)})
    return sealed_losses((name for name in names if saved.sealed(name) is None), records)


def _unsound_setup(folder: Path, saved: SavedArchive) -> list[str]:
    def is_sound(path: Path, digest: bytes) -> bool:
        return path.is_file() and digest_of(path.read_bytes()) == digest

    files = saved.checklist.setup.items()
    return [name for name, digest in files if not is_sound(folder / SETUP_FOLDER / name, digest)]


def _restore_setup(setup: Path, root: Path, names: list[str], unsound: list[str]) -> None:
    """A later run replaces only what an earlier one took from a damaged backup."""
    note = root / UNSOUND_FILE
    if not (root / CONFIG_FILE).exists():
        if unsound:
            write_durably(note, "\n".join(unsound).encode(), OWNER_ONLY)
        copy_setup(setup, [Path(), *map(Path, names)], root, RESTORED_FOLDER)
    elif note.exists():
        mended = set(note.read_text().splitlines()).difference(unsound)
        copy_setup(setup, list(map(Path, mended)), root, RESTORED_FOLDER)
    if not unsound:
        note.unlink(missing_ok=True)


def _nodes_here(root: Path) -> list[NodeContext]:
    config = load_config(root)
    if (root / BUNDLES).exists():
        raise UserError(f"{root} was written by `init`: restore each machine in its own bundle")
    machine = own_machine(root) if (root / MACHINE_FILE).exists() else None
    return [NodeContext(root, config, n.name) for n in config.nodes if machine in (None, n.bundle)]


def _restore_stores(root: Path, saved: SavedArchive, had_records: bool) -> list[str]:
    """The ledger may have survived, or may come from another backup."""
    here = _nodes_here(root)
    stores = [context for context in here if context.node.role == "store"]
    for store in stores:
        _check_is_free(store)
    if had_records:
        expect_restore(here)
    return fill_stores(saved, stores)


async def _restore_nodes(root: Path, records: LedgerCopy, saved: SavedArchive) -> list[str]:
    config, here = load_config(root), _nodes_here(root)
    for context in here:
        _check_is_free(context)
    if is_copy_running(root, config):
        log.info("the original is running, so this copy gets addresses of its own")
        config = move_aside(root, config)
        here = [NodeContext(root, config, context.name) for context in here]
    expect_restore(here)
    if stores := [context for context in here if context.node.role == "store"]:
        log.info("restoring %s", ", ".join(store.name for store in stores))
    losses = fill_stores(saved, stores, records.segments_to_come(config.ledger.quota_mib << 20))
    # Last, so that a restore that is cut short starts no ledger. Any other member here copies it.
    if member := next((context for context in here if context.node.role == "ledger"), None):
        log.info("restoring %s", member.name)
        if lacking := [
            path for path in astuple(member.credentials("ledger")) if not path.is_file()
        ]:
            raise UserError(
                f"{member.name} needs {lacking[0]}, which is missing: "
                "restore into a whole bundle, or into a new folder for `up`"
            )
        await make_disk(member, records, find_etcd())
    return losses


def _check_is_free(context: NodeContext) -> None:
    """A member's disk may be newer than the backup, and a gateway's would describe lost records."""
    if holder(context.root, context.name):
        raise UserError(f"{context.name} is running: stop this machine's nodes first")
    if context.node.role == "ledger" and Disk(context).is_only_restored():
        return
    data = (path for path in context.data_dir.glob("[!.]*") if path.suffix != ".crl")
    if context.node.role in ("ledger", "gateway") and any(data):
        raise UserError(f"{context.data_dir} may be newer than the backup: move it away first")
