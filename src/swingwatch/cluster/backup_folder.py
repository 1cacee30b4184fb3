"""What a backup's folder holds, for both `backup` and `restore`."""

import logging
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from swingwatch.archive.batch import digest_of, with_checksum
from swingwatch.archive.saved import SavedArchive, read_checked
from swingwatch.config import CONFIG_FILE
from swingwatch.gateway.history import band_trends, sealed_flows
from swingwatch.gateway.tokens import TOKENS_FILE
from swingwatch.ledger.backup import LedgerCopy
from swingwatch.ledger.sealed import Summary
from swingwatch.system.files import OWNER_ONLY, write_durably

log = logging.getLogger(__name__)

LEDGER_FILE, ARCHIVE_FOLDER, SETUP_FOLDER = "ledger-format-1", "archive", "setup"
# Only that file has the newest records and the alarms, so it is kept twice.
LEDGER_FILES = LEDGER_FILE, f"{LEDGER_FILE}.spare"
LOSSES_NAMED = 20
SEALED_CONTENTS = {
    sealed_flows.PREFIX: "the paths' flows",
    sealed_flows.LAST_PREFIX: "the paths' newest flows",
    band_trends.PREFIX: "the terminals' trends",
}


def is_last_run_older(records: LedgerCopy, saved: SavedArchive) -> bool:
    """Whether 0.5.0 wrote the records, after a later release had finished a run."""
    return saved.checklist.head_hash is not None and not records.has_checklist


def loss_of(line: Summary) -> str:
    return f"the cluster had lost records {line.first_sequence} to {line.last_sequence}"


def without_superseded(names: set[str]) -> set[str]:
    """Each run's file of the newest flows takes over from the last."""
    last = sealed_flows.last_in(names)
    return {name for name in names if name == last or not name.startswith(sealed_flows.LAST_PREFIX)}


def sealed_losses(names: Iterable[str], records: LedgerCopy) -> list[str]:
    """Says what each of those sealed files held, unless the cluster had lost it."""
    held = {s.name: f"records {s.first_sequence} to {s.last_sequence}" for s in records.segments}
    losses = []
    for name in sorted(set(names).difference(line.name for line in records.lost)):
        kinds = (what for prefix, what in SEALED_CONTENTS.items() if name.startswith(prefix))
        what = held.get(name) or next(kinds, "history")
        losses.append(f"{ARCHIVE_FOLDER}/sealed/{name}, with {what}, is damaged or missing")
    return losses


def listed(losses: list[str]) -> str:
    more = [f"and {len(losses) - LOSSES_NAMED} more"] * (len(losses) > LOSSES_NAMED)
    return "".join(f"\n  {line}" for line in losses[:LOSSES_NAMED] + more)


def has_ledger(folder: Path) -> bool:
    return any((folder / name).exists() for name in LEDGER_FILES)


def read_ledger(folder: Path) -> LedgerCopy | None:
    """None if neither copy is sound."""
    for name in LEDGER_FILES:
        if (content := read_checked(folder / name)) is not None:
            if name != LEDGER_FILE:
                log.warning("%s is damaged or missing, so its spare is used", folder / LEDGER_FILE)
            return msgspec.msgpack.decode(content, type=LedgerCopy)
    return None


def write_ledger(folder: Path, records: LedgerCopy) -> None:
    content = with_checksum(msgspec.msgpack.encode(records))
    for name in LEDGER_FILES:
        for draft in folder.glob(f".{name}.*"):  # from a run that met a full disk
            draft.unlink()
        write_durably(folder / name, content, OWNER_ONLY)


def copy_setup(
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
