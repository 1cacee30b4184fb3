"""`--lines`: a CSV file that says what each terminal of a recording meters."""

from collections import defaultdict
from pathlib import Path

import msgspec

from swingwatch.config import Line
from swingwatch.errors import UserError
from swingwatch.estimator.certify.sources import Lines
from swingwatch.offline.recorded import Areas
from swingwatch.phasor.names import folded, shown
from swingwatch.phasor.readers.csv_text import read_rows
from swingwatch.phasor.readers.files import reading
from swingwatch.phasor.readers.source import MAX_SENSORS, BadFile

COLUMNS = "terminal", "current", "to_area"


def read_lines(path: Path, recording: Areas) -> Lines:
    return lines_in(lines_text(path), recording, path)


def lines_text(path: Path) -> list[list[str]]:
    with reading(path):
        rows, _ = read_rows(path, MAX_SENSORS + 1)
        if len(rows) > MAX_SENSORS:
            raise BadFile(f"it has more than {MAX_SENSORS} lines")
    return rows


def lines_in(rows: list[list[str]], recording: Areas, path: object = "--lines") -> Lines:
    headings = [[folded(cell).replace(" ", "_") for cell in row] for row in rows]
    first = next((at for at, row in enumerate(headings) if "terminal" in row), None)
    if first is None or not set(headings[first]) & set(COLUMNS[1:]):
        raise UserError(f"{path}: it needs a header with the columns {', '.join(COLUMNS)}")
    missing = [column for column in COLUMNS if column not in headings[first]]
    unknown = [heading for heading in headings[first] if heading and heading not in COLUMNS]
    if missing and unknown:  # a misspelt `current` would reverse flows, and name the wrong source
        raise UserError(f"{path}: it has a column {shown(unknown[0])}, but no column {missing[0]}")
    owners: dict[str, list[tuple[int, str]]] = defaultdict(list)
    for area in recording.area_ids:
        for name in recording.terminal_names(area):
            owners[folded(name)].append((area, name))
    lines: dict[int, dict[str, Line]] = defaultdict(dict)
    for number, row in enumerate(rows[first + 1 :], first + 2):
        if any(row):
            cells = dict.fromkeys(COLUMNS, "") | dict(zip(headings[first], row, strict=False))
            try:
                area, line = _line(cells, owners, recording)
                if lines[area].setdefault(line.terminal, line) != line:
                    raise ValueError(f"{shown(line.terminal)} has another row that differs")
            except ValueError as error:
                raise UserError(f"{path}: line {number}: {error}") from None
    return {area: list(own.values()) for area, own in lines.items()}


def _line(
    cells: dict[str, str], owners: dict[str, list[tuple[int, str]]], recording: Areas
) -> tuple[int, Line]:
    terminal, current, far = (cells[column] for column in COLUMNS)
    if len(found := owners.get(folded(terminal), [])) != 1:
        raise ValueError(
            f"{len(found)} terminals are called {shown(terminal)}; --list-areas shows their names"
        )
    if current.lower() not in ("", "in", "out"):
        raise ValueError(f"current is {shown(current)}, but it must be in or out")
    far_area = recording_area(recording, far) if far else None
    if far and far_area is None:
        raise ValueError(f"there is no area {shown(far)}; --list-areas shows them")
    [(area, name)] = found
    line = {"terminal": name, "current": current.lower() or "out", "to_area": far_area}
    return area, msgspec.convert(line, Line)


def recording_area(recording: Areas, id_or_name: str) -> int | None:
    ids = {folded(name): area for area, name in recording.area_names.items()}
    return (ids | {str(area): area for area in recording.area_ids}).get(folded(id_or_name))
