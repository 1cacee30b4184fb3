"""Backs a running cluster up into a folder, and restores a stopped machine from one."""

import logging
import os
import shutil
from contextlib import closing
from pathlib import Path

import msgspec

from swingwatch.archive.backup import ArchiveCopy
from swingwatch.archive.batch import checked, with_checksum
from swingwatch.archive.errors import MissingSpans
from swingwatch.cluster.layout import BUNDLES, MACHINE_FILE, own_machine
from swingwatch.cluster.preflight import claim_folder
from swingwatch.cluster.presence import holder
from swingwatch.config import CONFIG_FILE, NodeContext, load_config
from swingwatch.errors import UserError
from swingwatch.files import OWNER_ONLY, make_private, write_durably
from swingwatch.gateway.tokens import TOKENS_FILE
from swingwatch.ledger.backup import LedgerCopy, copy_ledger, expect_restore, make_disk
from swingwatch.ledger.binary import find_etcd
from swingwatch.ledger.chain import Head
from swingwatch.ledger.client import Ledger

log = logging.getLogger(__name__)

LEDGER_FILE, ARCHIVE_FOLDER, SETUP_FOLDER = "ledger-format-1", "archive", "setup"
SETUP = (CONFIG_FILE, TOKENS_FILE, "authority", "certificates", "simulation")  # of `up`


async def back_up(context: NodeContext, folder: Path, *, held_only: bool) -> Head:
    """Adds to an earlier backup in `folder`, which stays usable if this one is cut short."""
    is_ours = (folder / ARCHIVE_FOLDER).exists()
    if folder.exists() and any(folder.iterdir()) and not is_ours:
        raise UserError(f"{folder} is neither empty nor a backup")
    claim_folder(folder, "backup")
    before = _read_ledger(folder) if (folder / LEDGER_FILE).exists() else LedgerCopy()
    make_private(folder / ARCHIVE_FOLDER)
    with closing(ArchiveCopy(folder / ARCHIVE_FOLDER, context.config.archive.retention_s)) as copy:
        async with Ledger(context) as ledger:
            records = await copy_ledger(ledger, before, copy.sealed)
            if not any((context.root / name).exists() for name in (BUNDLES, MACHINE_FILE)):
                _copy_setup(context.root, folder / SETUP_FOLDER)
            content = with_checksum(msgspec.msgpack.encode(records))
            write_durably(folder / LEDGER_FILE, content, OWNER_ONLY)
            copy.holds.merge(await ledger.archive.holds())
            missing = []
            for area in context.config.area_ids():
                try:
                    await copy.add_area(ledger.archive, area, held_only=held_only)
                except MissingSpans as error:
                    missing.append(error)
    if missing:
        raise UserError(f"{len(missing)} areas are incomplete in the backup, such as {missing[0]}")
    return records.head


async def restore(folder: Path, root: Path) -> Head:
    """Fills this machine's stores and its first ledger member's disk."""
    records = _read_ledger(folder)
    claim_folder(root)
    if not (root / CONFIG_FILE).exists() and (folder / SETUP_FOLDER).exists():
        _copy_setup(folder / SETUP_FOLDER, root)
    config = load_config(root)
    if (root / BUNDLES).exists():
        raise UserError(f"{root} was written by `init`: restore each machine in its own bundle")
    machine = own_machine(root) if (root / MACHINE_FILE).exists() else None
    here = [NodeContext(root, config, n.name) for n in config.nodes if machine in (None, n.machine)]
    for context in here:
        _check_is_free(context)
    expect_restore(here)
    first_member = next((context for context in here if context.node.role == "ledger"), None)
    with closing(ArchiveCopy(folder / ARCHIVE_FOLDER, config.archive.retention_s)) as copy:
        if lost := [each.name for each in records.segments if copy.sealed.get(each.name) is None]:
            raise UserError(f"the backup's sealed records {lost[0]} are missing or damaged")
        for context in here:
            if context is first_member:  # the others copy it
                log.info("restoring %s", context.name)
                await make_disk(context, records, find_etcd())
            elif context.node.role == "store":
                log.info("restoring %s", context.name)
                copy.fill_store(context)
        if copy.samples.losses:
            raise UserError("some samples in the backup are damaged; all the rest was restored")
    return records.head


def _check_is_free(context: NodeContext) -> None:
    """A member's disk may be newer than the backup, and a gateway's would describe lost records."""
    if holder(context.root, context.name):
        raise UserError(f"{context.name} is running: stop this machine's nodes first")
    if context.node.role in ("ledger", "gateway") and any(context.data_dir.glob("[!.]*")):
        raise UserError(f"{context.data_dir} may be newer than the backup: move it away first")


def _read_ledger(folder: Path) -> LedgerCopy:
    try:
        content = checked((folder / LEDGER_FILE).read_bytes())
    except FileNotFoundError:
        raise UserError(f"{folder} is not a backup: it has no {LEDGER_FILE}") from None
    if content is None:
        raise UserError(f"{folder / LEDGER_FILE} is damaged")
    return msgspec.msgpack.decode(content, type=LedgerCopy)


def _copy_setup(source: Path, target: Path) -> None:
    target.mkdir(exist_ok=True)
    for path in (source / name for name in SETUP):
        if path.is_dir():
            shutil.copytree(path, target / path.name, dirs_exist_ok=True)
        elif path.exists():
            shutil.copy(path, target)
    os.sync()
