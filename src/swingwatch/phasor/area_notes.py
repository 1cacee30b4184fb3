"""A hidden file beside each replay says whose samples it has, as its formats have no such field."""

from hashlib import sha256
from pathlib import Path

from swingwatch.system.files import read_at_most

PRINTED_BYTES = 1 << 20  # of a file's start, which has its stations and its first samples


def note_area(path: Path, area: int) -> None:
    _note_of(path).write_bytes(b"%d %s\n" % (area, _print_of(path)))


def noted_areas(notes: dict[Path, str]) -> dict[Path, str]:
    """Empty unless all are replays, of several areas. One area's stations are studied apart."""
    return notes if len(set(notes.values())) > 1 and all(notes.values()) else {}


def noted_area(path: Path) -> str:
    """Empty if it has no note, or if that was written for another file of its name."""
    area, _, printed = read_at_most(_note_of(path), 128).strip().partition(b" ")
    return area.decode() if area.isdigit() and printed and printed == _print_of(path) else ""


def _print_of(path: Path) -> bytes:
    return sha256(read_at_most(path, PRINTED_BYTES)).hexdigest().encode()


def _note_of(path: Path) -> Path:
    return path.with_name(f".{path.name}.area")
