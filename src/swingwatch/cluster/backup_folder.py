"""What a backup's folder holds, for both `backup` and `restore`."""

from collections.abc import Iterator
from pathlib import Path

import msgspec

from swingwatch.archive.batch import checked, digest_of
from swingwatch.archive.saved import SavedArchive
from swingwatch.config import CONFIG_FILE
from swingwatch.errors import UserError
from swingwatch.gateway.tokens import TOKENS_FILE
from swingwatch.ledger.backup import LedgerCopy
from swingwatch.ledger.sealed import Summary
from swingwatch.system.files import OWNER_ONLY, write_durably

LEDGER_FILE, ARCHIVE_FOLDER, SETUP_FOLDER = "ledger-format-1", "archive", "setup"
LOSSES_NAMED = 20


def is_last_run_older(records: LedgerCopy, saved: SavedArchive) -> bool:
    """Whether 0.5.0 wrote the records, after a later release had finished a run."""
    return saved.checklist.head_hash is not None and not records.has_checklist


def loss_of(line: Summary) -> str:
    return f"the cluster had lost records {line.first_sequence} to {line.last_sequence}"


def listed(losses: list[str]) -> str:
    more = [f"and {len(losses) - LOSSES_NAMED} more"] * (len(losses) > LOSSES_NAMED)
    return "".join(f"\n  {line}" for line in losses[:LOSSES_NAMED] + more)


def read_ledger(folder: Path) -> LedgerCopy:
    try:
        content = checked((folder / LEDGER_FILE).read_bytes())
    except FileNotFoundError:
        raise UserError(f"{folder} is not a backup: it has no {LEDGER_FILE}") from None
    if content is None:
        raise UserError(f"{folder / LEDGER_FILE} is damaged")
    return msgspec.msgpack.decode(content, type=LedgerCopy)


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
