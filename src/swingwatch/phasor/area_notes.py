"""A hidden file beside each replay says whose samples it has, as its formats have no such field."""

from collections.abc import Iterable
from pathlib import Path

from swingwatch.files import read_at_most


def note_area(path: Path, area: int) -> None:
    _note_of(path).write_text(f"{area}\n")


def noted_areas(paths: Iterable[Path]) -> dict[Path, str]:
    """Empty unless all are replays, of several areas. One area's stations are studied apart."""
    notes = {path: read_at_most(_note_of(path), 16).strip() for path in paths}
    if len(set(notes.values())) < 2 or not all(map(bytes.isdigit, notes.values())):
        return {}
    return {path: note.decode() for path, note in notes.items()}


def _note_of(path: Path) -> Path:
    return path.with_name(f".{path.name}.area")
