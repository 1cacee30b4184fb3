"""Backs a running cluster up into a folder, and restores a stopped machine from one."""

import logging
from collections.abc import Iterator
from contextlib import closing
from dataclasses import astuple
from pathlib import Path

import msgspec

from swingwatch.archive.backup import ArchiveCopy
from swingwatch.archive.batch import checked, digest_of, with_checksum
from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.messages import Hold
from swingwatch.archive.restore import fill_stores
from swingwatch.archive.saved import CHECKLIST_FILE, SavedArchive
from swingwatch.cluster.bundles import gateway_files
from swingwatch.cluster.layout import BUNDLES, MACHINE_FILE, is_one_server, own_machine
from swingwatch.cluster.local import move_aside
from swingwatch.cluster.preflight import PRIVATE_FOLDERS, claim_folder, is_copy_running
from swingwatch.cluster.presence import holder
from swingwatch.config import CONFIG_FILE, GatewaySettings, NodeContext, load_config
from swingwatch.errors import UserError
from swingwatch.events.sightings import sightings_in
from swingwatch.files import OWNER_ONLY, give_to_owner, make_private, write_durably
from swingwatch.gateway.history.last_flows import save_last_flows
from swingwatch.gateway.history.retention import PASS_EVERY_S, is_worth_holding
from swingwatch.gateway.report.material import AFTER_S, BEFORE_S
from swingwatch.gateway.tokens import RESTORED_FOLDER, TOKENS_FILE
from swingwatch.ledger.backup import LedgerCopy, copy_ledger, expect_restore, make_disk
from swingwatch.ledger.binary import find_etcd
from swingwatch.ledger.chain import BrokenChain, Head, Unavailable
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.disk import Disk
from swingwatch.ledger.sealed import Summary

log = logging.getLogger(__name__)

LEDGER_FILE, ARCHIVE_FOLDER, SETUP_FOLDER = "ledger-format-1", "archive", "setup"
SETUP = (CONFIG_FILE, TOKENS_FILE, "authority", "certificates", "simulation")  # of `up`
UNSOUND_FILE = "restored-damaged"  # names the files of the setup that `restore` must copy again
LOSSES_NAMED = 20
UNHELD_S, UNHELD_RECORDS = 2 * round(PASS_EVERY_S), 200  # by then, a swing's samples are held


async def back_up(
    context: NodeContext, folder: Path, *, held_only: bool, verify: bool = False
) -> Head:
    """Adds to an earlier backup in `folder`, which stays usable if this one is cut short.
    With `verify`, it also reads the earlier files, and replaces what is damaged."""
    _claim_backup(folder)
    make_private(archive := folder / ARCHIVE_FOLDER)
    with closing(ArchiveCopy(archive, context.config.archive.retention_s)) as copy:
        before = _earlier_records(folder, copy.saved)
        if not copy.saved.has_checklist:  # or a run that is cut short would pass for one of 0.5.0
            is_whole = (folder / LEDGER_FILE).exists() and not copy.saved.damaged
            is_whole &= not before.has_checklist
            copy.saved.checklist.head_hash = before.head.hash if is_whole else None
            copy.saved.checklist.save(archive)
        elif _is_last_run_older(before, copy.saved):
            copy.saved.allow_for_older_run()
        # The records show whose backup it is, even after a new authority. Without them, this does.
        authority = digest_of(context.credentials().authority.read_bytes())
        has_records, earlier = (folder / LEDGER_FILE).exists(), copy.saved.checklist.authority
        is_own = earlier == authority or not (earlier or has_records)
        if not (is_own or has_records):
            raise UserError(f"{folder} has another cluster's samples: name a new folder")
        copy.saved.checklist.authority = authority
        for name in sorted(copy.sealed.names) if verify else ():
            copy.sealed.get(name)  # which sets a damaged one aside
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
                setup = _copy_setup(context.root, parts, folder / SETUP_FOLDER)
            copy.saved.checklist.head_hash = None  # until this run ends, even with no new record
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
    for line in records.lost:  # or every later backup would fail, and hide any new loss
        if line in before.lost:
            log.warning("%s", _lost(line))
        else:
            losses.append(_lost(line))
    if losses:
        raise UserError(f"the backup is incomplete, and has all but this:{_listed(losses)}")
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
    log.warning("the samples have been copied, but no new record%s", _listed(losses))


def _holds_to_come(records: LedgerCopy, settings: GatewaySettings) -> Iterator[Hold]:
    """For the swings of the newest records, which no gateway need have asked to hold yet."""
    newest = [entry.record() for entry in records.entries[-UNHELD_RECORDS:]]
    last_s = max((record.window.end for record in newest), default=0)
    span = 1000 * max(0, last_s - 2 * UNHELD_S - BEFORE_S), 1000 * (last_s + AFTER_S)
    for record in newest:
        for seen in sightings_in(record) if record.window.end > last_s - UNHELD_S else ():
            if is_worth_holding(seen, settings):
                yield Hold(f"backup-{last_s}", *span, None if seen.confirmed else seen.areas, 0)


async def restore(folder: Path, root: Path) -> Head:
    """Fills this machine's stores and its first ledger member's disk.

    It only reads `folder`, and can be repeated. If the backup lacks anything, it restores the
    rest and then raises UserError.
    """
    if not (folder / LEDGER_FILE).exists() and (folder / ARCHIVE_FOLDER / CHECKLIST_FILE).exists():
        _restore_only_samples(SavedArchive(folder / ARCHIVE_FOLDER), root)
    records, saved = _read_ledger(folder), SavedArchive(folder / ARCHIVE_FOLDER)
    kept = (each.name for each in records.segments if each not in records.lost)
    if lost := [name for name in kept if saved.sealed(name) is None]:
        raise UserError(f"the backup's sealed records {lost[0]} are missing or damaged")
    if is_older := _is_last_run_older(records, saved):
        saved.allow_for_older_run()
    losses = [f"{path} is damaged, so more may be missing" for path in saved.damaged]
    losses += map(_lost, records.lost)
    unsound: list[str] = []
    if records.has_checklist and not saved.has_checklist:
        losses.append("its checklist is damaged or missing, so more may be missing")
    elif is_older or not saved.has_checklist:
        log.warning(
            "the last `backup` has no checklist, as 0.5.0 wrote none: a lost file may go unnoticed"
        )
    elif saved.checklist.head_hash != records.head.hash:
        losses.append(
            "the last `backup` was cut short, so the samples that it was adding are incomplete"
        )
    else:
        for name, digest in saved.checklist.setup.items():
            path = folder / SETUP_FOLDER / name
            if not path.is_file() or digest_of(path.read_bytes()) != digest:
                losses.append(f"{path} is damaged or missing")
                unsound.append(name)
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
        losses += await _restore_nodes(root, records, saved)
    except (OSError, Unavailable, UserError) as error:
        if not unsound:
            raise
        raise UserError(
            f"{root} is not restored ({error}), and the backup is incomplete:{_listed(losses)}"
        ) from None
    finally:
        give_to_owner(root, (root / part for part in written))
    if losses:
        state = "its nodes may not start" if unsound else "its nodes can start"
        raise UserError(
            f"{root} is restored as of record {records.head.sequence}, and {state}, "
            f"but the backup is incomplete:{_listed(losses)}"
        )
    return records.head


def _restore_only_samples(saved: SavedArchive, root: Path) -> None:
    """From a backup that never met a ledger, into a folder that has a configuration."""
    if saved.checklist.copied_until or not saved.logs or not (root / CONFIG_FILE).exists():
        return
    try:
        claim_folder(root)
        stores = [context for context in _nodes_here(root) if context.node.role == "store"]
        for store in stores:
            _check_is_free(store)
        losses = fill_stores(saved, stores)
    finally:
        give_to_owner(root, (root / name for name in PRIVATE_FOLDERS))
    raise UserError(f"only the samples are restored, as the backup has no records{_listed(losses)}")


def _is_last_run_older(records: LedgerCopy, saved: SavedArchive) -> bool:
    """Whether 0.5.0 wrote the records, after a later release had finished a run."""
    return saved.checklist.head_hash is not None and not records.has_checklist


def _restore_setup(setup: Path, root: Path, names: list[str], unsound: list[str]) -> None:
    """A later run replaces only what an earlier one took from a damaged backup."""
    note = root / UNSOUND_FILE
    if not (root / CONFIG_FILE).exists():
        if unsound:
            write_durably(note, "\n".join(unsound).encode(), OWNER_ONLY)
        _copy_setup(setup, [Path(), *map(Path, names)], root, RESTORED_FOLDER)
    elif note.exists():
        mended = set(note.read_text().splitlines()).difference(unsound)
        _copy_setup(setup, list(map(Path, mended)), root, RESTORED_FOLDER)
    if not unsound:
        note.unlink(missing_ok=True)


def _nodes_here(root: Path) -> list[NodeContext]:
    config = load_config(root)
    if (root / BUNDLES).exists():
        raise UserError(f"{root} was written by `init`: restore each machine in its own bundle")
    machine = own_machine(root) if (root / MACHINE_FILE).exists() else None
    return [NodeContext(root, config, n.name) for n in config.nodes if machine in (None, n.bundle)]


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


def _claim_backup(folder: Path) -> None:
    is_empty = all(p.is_dir() or p.name == "backup.lock" for p in folder.rglob("*"))
    if not is_empty and not any((folder / ARCHIVE_FOLDER).glob("format-[0-9]")):
        raise UserError(f"{folder} is neither empty nor a backup")
    claim_folder(folder, "backup")


def _lost(line: Summary) -> str:
    return f"the cluster had lost records {line.first_sequence} to {line.last_sequence}"


def _listed(losses: list[str]) -> str:
    more = [f"and {len(losses) - LOSSES_NAMED} more"] * (len(losses) > LOSSES_NAMED)
    return "".join(f"\n  {line}" for line in losses[:LOSSES_NAMED] + more)


def _earlier_records(folder: Path, saved: SavedArchive) -> LedgerCopy:
    """A damaged copy is made again, but only from a ledger that holds all that it did."""
    if not (folder / LEDGER_FILE).exists():
        return LedgerCopy()
    try:
        return _read_ledger(folder)
    except UserError as error:
        if saved.checklist.copied_until is None:
            raise UserError(f"{error}: move it away to copy the records again") from None
        log.warning("%s, and will be copied again", error)
        sequence, last_hash = saved.checklist.copied_until
        return LedgerCopy(head=Head(sequence=sequence, hash=last_hash))


def _read_ledger(folder: Path) -> LedgerCopy:
    try:
        content = checked((folder / LEDGER_FILE).read_bytes())
    except FileNotFoundError:
        raise UserError(f"{folder} is not a backup: it has no {LEDGER_FILE}") from None
    if content is None:
        raise UserError(f"{folder / LEDGER_FILE} is damaged")
    return msgspec.msgpack.decode(content, type=LedgerCopy)


def _copy_setup(
    source: Path, parts: list[Path], target: Path, tokens_in: str = ""
) -> dict[str, bytes]:
    """Gives each file's digest. The configuration goes last, so it shows that the rest is there."""
    digests = {}
    files = {file.relative_to(source) for part in parts for file in _files_in(source / part)}
    for file in sorted(files, key=lambda file: file == Path(CONFIG_FILE)):
        content, mode = (source / file).read_bytes(), (source / file).stat().st_mode & 0o777
        place = tokens_in / file if file == Path(TOKENS_FILE) else file
        for parent in reversed(place.parents):
            (target / parent).mkdir(0o700, exist_ok=True)
        write_durably(target / place, content, mode | OWNER_ONLY)
        digests[str(file)] = digest_of(content)
    return digests


def _files_in(path: Path) -> Iterator[Path]:
    return filter(Path.is_file, [path, *path.rglob("[!.]*")])
