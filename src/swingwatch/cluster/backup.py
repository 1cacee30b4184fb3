"""Backs a running cluster up into a folder."""

import logging
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import msgspec

from swingwatch.archive.backup import ArchiveCopy
from swingwatch.archive.batch import digest_of, with_checksum
from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.messages import Hold
from swingwatch.archive.saved import SavedArchive
from swingwatch.cluster.backup_folder import (
    ARCHIVE_FOLDER,
    LEDGER_FILE,
    SETUP_FOLDER,
    copy_setup,
    is_last_run_older,
    listed,
    loss_of,
    read_ledger,
)
from swingwatch.cluster.bundles import gateway_files
from swingwatch.cluster.layout import is_one_server
from swingwatch.cluster.preflight import claim_folder
from swingwatch.config import CONFIG_FILE, GatewaySettings, NodeContext
from swingwatch.errors import UserError
from swingwatch.events.sightings import sightings_in
from swingwatch.gateway.history.last_flows import save_last_flows
from swingwatch.gateway.history.retention import PASS_EVERY_S, is_worth_holding
from swingwatch.gateway.report.material import AFTER_S, BEFORE_S
from swingwatch.gateway.tokens import TOKENS_FILE
from swingwatch.ledger.backup import LedgerCopy, copy_ledger
from swingwatch.ledger.chain import BrokenChain, Head, Unavailable
from swingwatch.ledger.client import Ledger
from swingwatch.system.files import OWNER_ONLY, make_private, write_durably

log = logging.getLogger(__name__)

# What only a folder of `up` has.
SETUP = (CONFIG_FILE, TOKENS_FILE, "authority", "certificates", "simulation")
# After that long, a gateway has asked the stores to hold a swing's samples.
UNHELD_S, UNHELD_RECORDS = 2 * round(PASS_EVERY_S), 200


async def back_up(
    context: NodeContext, folder: Path, *, held_only: bool, verify: bool = False
) -> Head:
    """Adds to an earlier backup in `folder`, which stays usable if this one is cut short.
    With `verify`, it also reads the earlier files, and replaces what is damaged."""
    _claim_backup(folder)
    make_private(archive := folder / ARCHIVE_FOLDER)
    with closing(ArchiveCopy(archive, context.config.archive.retention_s)) as copy:
        before = _earlier_records(folder, copy.saved)
        # Without a checklist, a run that is cut short would pass for a backup of 0.5.0.
        if not copy.saved.has_checklist:
            is_whole = (folder / LEDGER_FILE).exists() and not copy.saved.damaged
            is_whole &= not before.has_checklist
            copy.saved.checklist.head_hash = before.head.hash if is_whole else None
            copy.saved.checklist.save(archive)
        elif is_last_run_older(before, copy.saved):
            copy.saved.allow_for_older_run()
        # The records show whose backup it is, even after a new authority. Without them, this does.
        authority = digest_of(context.credentials().authority.read_bytes())
        has_records, earlier = (folder / LEDGER_FILE).exists(), copy.saved.checklist.authority
        is_own = earlier == authority or not (earlier or has_records)
        if not (is_own or has_records):
            raise UserError(f"{folder} has another cluster's samples: name a new folder")
        copy.saved.checklist.authority = authority
        for name in sorted(copy.sealed.names) if verify else ():
            copy.sealed.get(name)  # Reading a damaged file sets it aside.
        async with Ledger(context) as ledger:
            try:
                records = await copy_ledger(ledger, before, copy.sealed)
            except (Unavailable, BrokenChain):
                if is_own:
                    await _copy_only_samples(copy, ledger.archive, held_only, verify)
                else:
                    log.warning(
                        "%s may be another cluster's. To copy the samples, name a new folder",
                        folder,
                    )
                raise
            if held_only:
                copy.holds.merge(_holds_to_come(records, context.config.gateway))
            setup = {}
            if is_one_server(context.root):
                parts = [*map(Path, SETUP), *gateway_files(context.root, context.config)]
                setup = copy_setup(context.root, parts, folder / SETUP_FOLDER)
            # This marks the backup as unfinished, even if there is no new record.
            copy.saved.checklist.head_hash = None
            copy.saved.checklist.copied_until = copied = records.head.sequence, records.head.hash
            copy.saved.checklist.save(archive)
            records.has_checklist = True
            content = with_checksum(msgspec.msgpack.encode(records))
            write_durably(folder / LEDGER_FILE, content, OWNER_ONLY)
            checklist, losses = await copy.update(
                ledger.archive, held_only=held_only, verify=verify
            )
            try:  # last, so that no failure here costs a record or a sample
                newest_end = max((entry.slot.end for entry in records.entries), default=0)
                await save_last_flows(context, ledger, copy.sealed, newest_end)
            except (ArchiveUnavailable, BrokenChain, Unavailable) as error:
                losses.append(f"the newest flows cannot be worked out: {error}")
        checklist.head_hash, checklist.setup = records.head.hash, setup
        checklist.copied_until = copied
        checklist.save(archive)
    # An old loss only warns. Otherwise every later backup would fail, and hide any new loss.
    for line in records.lost:
        if line in before.lost:
            log.warning("%s", loss_of(line))
        else:
            losses.append(loss_of(line))
    if losses:
        raise UserError(f"the backup is incomplete, and has all but this:{listed(losses)}")
    return records.head


async def _copy_only_samples(
    copy: ArchiveCopy, stores: Archive, held_only: bool, verify: bool
) -> None:
    """The backup's records stay as an earlier run left them."""
    earlier = copy.saved.checklist
    earlier.save(copy.saved.folder)  # its authority shows whose samples these are
    try:
        checklist, losses = await copy.update(stores, held_only=held_only, verify=verify)
    except ArchiveUnavailable as error:
        log.warning("%s", error)
        return
    checklist.head_hash, checklist.setup = earlier.head_hash, earlier.setup
    checklist.copied_until = earlier.copied_until
    checklist.save(copy.saved.folder)
    log.warning("the samples have been copied, but no new record%s", listed(losses))


def _holds_to_come(records: LedgerCopy, settings: GatewaySettings) -> Iterator[Hold]:
    """For the swings of the newest records, which no gateway need have asked to hold yet."""
    newest = [entry.record() for entry in records.entries[-UNHELD_RECORDS:]]
    last_s = max((record.window.end for record in newest), default=0)
    span = 1000 * max(0, last_s - 2 * UNHELD_S - BEFORE_S), 1000 * (last_s + AFTER_S)
    for record in newest:
        for seen in sightings_in(record) if record.window.end > last_s - UNHELD_S else ():
            if is_worth_holding(seen, settings):
                yield Hold(f"backup-{last_s}", *span, None if seen.confirmed else seen.areas, 0)


def _claim_backup(folder: Path) -> None:
    is_empty = all(p.is_dir() or p.name == "backup.lock" for p in folder.rglob("*"))
    if not is_empty and not any((folder / ARCHIVE_FOLDER).glob("format-[0-9]")):
        raise UserError(f"{folder} is neither empty nor a backup")
    claim_folder(folder, "backup")


def _earlier_records(folder: Path, saved: SavedArchive) -> LedgerCopy:
    """A damaged copy is made again, but only from a ledger that holds all that it did."""
    if not (folder / LEDGER_FILE).exists():
        return LedgerCopy()
    try:
        return read_ledger(folder)
    except UserError as error:
        if saved.checklist.copied_until is None:
            raise UserError(f"{error}: move it away to copy the records again") from None
        log.warning("%s, and will be copied again", error)
        sequence, last_hash = saved.checklist.copied_until
        return LedgerCopy(head=Head(sequence=sequence, hash=last_hash))
