"""Chooses each file's reader by its content, and names the file in errors."""

import gzip
import logging
import tempfile
import zlib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from zipfile import BadZipFile, ZipFile

from swingwatch.errors import UserError
from swingwatch.phasor.names import shown, some_of
from swingwatch.phasor.readers import binary_tables
from swingwatch.phasor.readers.capture import CAPTURE_MAGICS, frames_in_capture
from swingwatch.phasor.readers.comtrade_table import companion, read_comtrade
from swingwatch.phasor.readers.csv_text import csv_sheets
from swingwatch.phasor.readers.frames import frames_in_file, sources_of
from swingwatch.phasor.readers.header import Sheet
from swingwatch.phasor.readers.labels import kind_named, read_label
from swingwatch.phasor.readers.npz import Npz
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.phasor.readers.senders import by_stream
from swingwatch.phasor.readers.sheet import SheetReader
from swingwatch.phasor.readers.source import (
    MAX_FILE_BYTES,
    MAX_SENSORS,
    BadFile,
    Hints,
    NoRecording,
    SensorSource,
    Unclear,
    open_binary,
    plain_name,
)
from swingwatch.phasor.signal_map import load_map

TOO_LARGE = f"it holds more than {MAX_FILE_BYTES >> 30} GiB; split it by time"
NOTE_BYTES = 1000  # too few for a window's samples
ENCRYPTED = 1  # a zip member's flag
NOT_RECORDINGS = ("", ".hdr", ".inf", ".md", ".pdf", ".png", ".jpg", ".docx", ".json", ".m", ".zip")
_SHEETS = {b"MATL": binary_tables.matlab_sheets, b"PAR1": binary_tables.parquet_sheets}

log = logging.getLogger(__name__)


def read_map(path: Path) -> dict[str, str]:
    return load_map(path, only_areas=True).areas()


def read_samples(samples: Any, hints: Hints) -> list[tuple[Path, SensorSource]]:
    with reading(name := Path("samples")):
        sheet = binary_tables.array_sheet(samples)
        return [
            (name, s) for s in SheetReader(name.name, sheet, hints).sources(name.name, Scratch())
        ]


def read_files(paths: Iterable[Path], hints: Hints) -> Iterator[tuple[Path, SensorSource]]:
    scratch = Scratch()
    for path in dict.fromkeys(_main_file(Path(path)) for path in paths):
        with reading(path):
            yield from _read(path, hints, scratch, may_unzip=True)
    if unmatched := hints.signal_map.unmatched():
        log.warning("%d rows of the map match no channel: %s", len(unmatched), some_of(unmatched))


@contextmanager
def reading(path: Path) -> Iterator[None]:
    try:
        yield
    except BadFile as error:
        raise UserError(f"{path}: {error}") from None
    except (EOFError, zlib.error, gzip.BadGzipFile, BadZipFile, NotImplementedError) as error:
        raise UserError(f"{path}: it is damaged or cut short ({error})") from None
    except OSError as error:
        raise UserError(f"{path}: {error.strerror or error}") from None


def _main_file(path: Path) -> Path:
    """A COMTRADE recording may be named by either of its files, or by both."""
    if plain_name(path).suffix.lower() == ".dat" and path.exists():
        return companion(path, ".cfg") or path
    return path


def _read(
    path: Path, hints: Hints, scratch: Scratch, may_unzip: bool
) -> Iterable[tuple[Path, SensorSource]]:
    if path.exists() and not path.is_file():
        raise BadFile("it is a folder or a pipe, not a file")
    with open_binary(path) as file:
        magic = file.read(4)
        file.seek(MAX_FILE_BYTES)  # this unpacks a gzipped file, and so checks it too
        if file.read(1):
            raise BadFile(TOO_LARGE)
    name, members = plain_name(path), _members(path) if magic == b"PK\3\4" else []
    if magic == b"\xd0\xcf\x11\xe0":
        raise BadFile("it is an old Excel workbook; save it as .xlsx or CSV")
    if magic in CAPTURE_MAGICS:
        arrivals = by_stream(frames_in_capture(path))
        sources = sources_of(path.name, arrivals, scratch, hints.signal_map, heeds_change_bit=True)
    elif name.suffix.lower() == ".npz" or any(member.endswith(".npy") for member in members):
        sources = [Npz(path, scratch)]
    elif may_unzip and members and "xl/workbook.xml" not in members:
        return _unzipped(path, members, hints, scratch)
    elif magic[:1] == b"\xaa" or name.suffix.lower() == ".c37":
        arrivals = frames_in_file(path)
        sources = sources_of(path.name, arrivals, scratch, hints.signal_map, heeds_change_bit=False)
    elif name.suffix.lower() in (".cfg", ".cff"):
        sources = read_comtrade(path, scratch, hints)
    else:
        read = binary_tables.workbook_sheets if members else _SHEETS.get(magic, csv_sheets)
        sources = _read_sheets(path, read(path), scratch, hints)
    return [(path, source) for source in sources]


def _read_sheets(
    path: Path, sheets: dict[str, Sheet], scratch: Scratch, hints: Hints
) -> list[SensorSource]:
    """A workbook may have a sheet for each station, and others with no recording."""
    sources: list[SensorSource] = []
    errors = {}
    for title, sheet in sheets.items():
        station = title if len(sheets) > 1 else plain_name(path).stem
        try:
            if len(sheets) > 1 and _is_of_powers(title, sheet):
                raise NoRecording("by its title it holds no frequencies")
            sources += SheetReader(path.name, sheet, hints).sources(station, scratch)
        except BadFile as error:
            if isinstance(error, Unclear) and len(sheets) > 1:
                raise Unclear(f"in the sheet {shown(title)}, {error}") from None
            errors[title] = error
    if not (sources or hints.signal_map.draft):
        raise next(iter(errors.values()), NoRecording("no sheet has rows with a time and a value"))
    for title, cause in errors.items():
        log.warning("%s: left out the sheet %s: %s", path.name, shown(title), cause)
    return sources


def _is_of_powers(title: str, sheet: Sheet) -> bool:
    """Or of voltages or currents, under headings that name no quantity."""
    label = read_label(title)
    is_other = not label.station and label.quantity in ("mw", "mvar", "voltage", "current")
    cells = (cell for row in sheet.above for cell in row)
    # A bare Magnitude passes for a voltage, but not against a title that says current.
    own = (read_label(cell) for cell in cells)
    told = (
        e
        for e in own
        if label.quantity != "current" or e.quantity != "voltage" or e.unit or kind_named(e.name)
    )
    return is_other and all(each.quantity in ("", "unused", "flag") for each in told)


def _members(path: Path) -> list[str]:
    with open_binary(path) as file, ZipFile(file) as archive:
        members = archive.infolist()
    if any(member.flag_bits & ENCRYPTED for member in members):
        raise BadFile("it is encrypted")
    if sum(member.file_size for member in members) > MAX_FILE_BYTES or len(members) > MAX_SENSORS:
        raise BadFile(TOO_LARGE)
    return [member.filename for member in members if not member.is_dir()]


def _unzipped(
    path: Path, members: list[str], hints: Hints, scratch: Scratch
) -> Iterator[tuple[Path, SensorSource]]:
    names = [(member, Path(member.lower())) for member in members]
    wanted = [m for m, n in names if n.suffix not in NOT_RECORDINGS and n.stem[:2] != "._"]
    wanted = [member for member in wanted if Path(member.lower()).stem not in ("readme", "license")]
    if not wanted:
        raise BadFile("it is a zip file that holds no recording; unzip it to see what it holds")
    with (
        tempfile.TemporaryDirectory() as folder,
        open_binary(path) as file,
        ZipFile(file) as bundle,
    ):
        paths = [Path(bundle.extract(member, folder)) for member in wanted]
        mains, skipped = dict.fromkeys(map(_main_file, paths)), {}
        for own in mains:
            with reading(path / own.name):
                try:
                    yield from _read(own, hints, scratch, may_unzip=False)
                except BadFile as error:
                    is_note = own.suffix.lower() != ".cfg" and own.stat().st_size < NOTE_BYTES
                    if not (is_note or isinstance(error, NoRecording)):
                        raise
                    skipped[own] = error
        if len(skipped) == len(mains):
            with reading(path / (own := max(skipped, key=lambda own: own.stat().st_size)).name):
                raise skipped[own]
    for own, cause in skipped.items():
        log.warning("%s: left out %s: %s", path.name, shown(own.name), cause)
