"""A hidden file beside each replay says whose samples it has, as its formats have no such field."""

from collections.abc import Iterable
from hashlib import sha256
from pathlib import Path

from swingwatch.system.files import read_at_most

PRINTED_BYTES = 1 << 20  # of a file's start, which has its stations and its first samples


def note_area(path: Path, area: int) -> None:
    _note_of(path).write_bytes(b"%d %s\n" % (area, _print_of(path)))


def noted_areas(paths: Iterable[Path]) -> dict[Path, str]:
    """Empty unless all are replays, of several areas. One area's stations are studied apart."""
    notes = {path: _noted(path) for path in paths}
    if len(set(notes.values())) < 2 or not all(map(bytes.isdigit, notes.values())):
        return {}
    return {path: note.decode() for path, note in notes.items()}


def _noted(path: Path) -> bytes:
    """Empty if the note was written for another file of that name."""
    area, _, printed = read_at_most(_note_of(path), 128).strip().partition(b" ")
    return area if printed and printed == _print_of(path) else b""


def _print_of(path: Path) -> bytes:
    return sha256(read_at_most(path, PRINTED_BYTES)).hexdigest().encode()


def _note_of(path: Path) -> Path:
    return path.with_name(f".{path.name}.area")
