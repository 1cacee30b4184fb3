"""Backs a running cluster up into a folder."""

import logging
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

from swingwatch.archive.backup import ArchiveCopy
from swingwatch.archive.batch import digest_of
from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.messages import CHECKPOINT_PREFIX, Hold
from swingwatch.archive.saved import Checklist, SavedArchive
from swingwatch.archive.store.sealed import SealedFiles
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
    write_ledger,
)
from swingwatch.cluster.bundles import operators_files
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
from swingwatch.system.files import make_private

log = logging.getLogger(__name__)

# What only a folder of `up` has.
SETUP = (CONFIG_FILE, TOKENS_FILE, "authority", "certificates", "simulation")
# After that long, a gateway has asked the stores to hold a swing's samples.
UNHELD_S, UNHELD_RECORDS = 2 * round(PASS_EVERY_S), 200


async def back_up(
    context: NodeContext, folder: Path, *, held_only: bool, verify: bool = False
) -> Head:
    """Adds to an earlier backup in `folder`, which stays usable if this one is cut short.
    It replaces damaged files while the cluster has their data. With `verify`, it also reads the
    samples that the stores no longer have, or will keep for days."""
    _claim_backup(folder)
    make_private(archive := folder / ARCHIVE_FOLDER)
    with closing(ArchiveCopy(archive, context.config.archive)) as copy:
        before = _earlier_records(folder, copy.saved)
        # Without a checklist, a run that is cut short would pass for a backup of 0.5.0.
        if not copy.saved.has_checklist:
            is_whole = has_ledger(folder) and not copy.saved.damaged
            is_whole &= not before.has_checklist
            copy.saved.checklist.head_hash = before.head.hash if is_whole else None
            copy.saved.checklist.save(archive)
        elif is_last_run_older(before, copy.saved):
            copy.saved.allow_for_older_run()
        # The records show whose backup it is, even after a new authority. Without them, this does.
        authority = digest_of(context.credentials().authority.read_bytes())
        has_records, earlier = has_ledger(folder), copy.saved.checklist.authority
        is_own = earlier == authority or not (earlier or has_records)
        if not (is_own or has_records):
            raise UserError(f"{folder} has another cluster's samples: name a new folder")
        copy.saved.checklist.authority = authority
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
                setup = _copy_own_setup(context, folder)
            # Listed now, as a later checkpoint would describe records that this backup lacks.
            names = await ledger.archive.sealed_names()
            copy.saved.checklist.sealed |= copy.sealed.names
            copy.saved.checklist.sealed |= {n for n in names if n.startswith(CHECKPOINT_PREFIX)}
            # This marks the backup as unfinished, even if there is no new record.
            copy.saved.checklist.head_hash = None
            copy.saved.checklist.copied_until = copied = records.head.sequence, records.head.hash
            copy.saved.checklist.save(archive)
            records.has_checklist = True
            write_ledger(folder, records)
            await _fetch_sealed(copy.sealed, copy.saved.checklist.sealed, ledger.archive)
            checklist, losses = await copy.update(
                ledger.archive, held_only=held_only, verify=verify
            )
            losses += await _mend_sealed(copy.sealed, checklist, ledger.archive, records)
            try:  # last, so that no failure here costs a record or a sample
                newest_end = max((entry.slot.end for entry in records.entries), default=0)
                await save_last_flows(context, ledger, copy.sealed, newest_end)
            except (ArchiveUnavailable, BrokenChain, Unavailable) as error:
                losses.append(f"the newest flows cannot be worked out: {error}")
        checklist.sealed = without_superseded(checklist.sealed | copy.sealed.names)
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


def _copy_own_setup(context: NodeContext, folder: Path) -> dict[str, bytes]:
    """A file outside the folder is the operator's to keep, as one with an absolute path is."""
    parts = list(map(Path, SETUP))
    for path, is_inside in operators_files(context.root, context.config).items():
        if is_inside:
            parts.append(path)
        else:
            log.warning("%s is not copied, as it is not a file inside %s", path, context.root)
    return copy_setup(context.root, parts, folder / SETUP_FOLDER)


async def _fetch_sealed(sealed: SealedFiles, wanted: set[str], stores: Archive) -> None:
    if lacking := wanted - sealed.names:
        for name in sorted(lacking & await stores.sealed_names()):
            with suppress(ArchiveUnavailable):  # `_mend_sealed` names it
                sealed.put(name, await stores.get_sealed(name))


async def _mend_sealed(
    sealed: SealedFiles, checklist: Checklist, stores: Archive, records: LedgerCopy
) -> list[str]:
    """Reads every sealed file, after the samples, which may expire. Gives the new losses."""
    for name in sorted(sealed.names):
        sealed.get(name)  # Reading a damaged file sets it aside.
    await _fetch_sealed(sealed, checklist.sealed, stores)
    lacking = without_superseded(checklist.sealed) - sealed.names
    known = lacking & checklist.sealed_lost
    for loss in sealed_losses(known, records):
        log.warning("%s", loss)
    checklist.sealed_lost = known | (await stores.sealed_gone(lacking) if lacking else set())
    return sealed_losses(lacking - known, records)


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
    if not (is_empty or has_ledger(folder) or any((folder / ARCHIVE_FOLDER).glob("format-[0-9]"))):
        raise UserError(f"{folder} is neither empty nor a backup")
    claim_folder(folder, "backup")


def _earlier_records(folder: Path, saved: SavedArchive) -> LedgerCopy:
    """A damaged copy is made again, but only from a ledger that holds all that it did."""
    if records := read_ledger(folder):
        return records
    if saved.checklist.copied_until:
        log.warning("%s is damaged or missing, and will be copied again", folder / LEDGER_FILE)
        sequence, last_hash = saved.checklist.copied_until
        return LedgerCopy(head=Head(sequence=sequence, hash=last_hash))
    if has_ledger(folder):
        raise UserError(f"{folder / LEDGER_FILE} is damaged: move it and any spare of it away")
    return LedgerCopy()
