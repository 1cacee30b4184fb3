"""A CSV file that says which area each station belongs to."""

from pathlib import Path

from swingwatch.phasor.readers.csv_text import read_rows
from swingwatch.phasor.readers.source import MAX_SENSORS, BadFile, folded, shown

_STATION_HEADINGS = ("station", "sensor", "pmu", "bus", "name", "channel", "signal", "file")


def read_area_map(path: Path) -> dict[str, str]:
    """Folded station name to area: the columns, in that order unless a header says otherwise."""
    lines, _ = read_rows(path, MAX_SENSORS + 100)
    rows = [(line, cells) for line, cells in enumerate(lines, 1) if any(cells)]
    if len(lines) > MAX_SENSORS + 99:
        raise BadFile(f"it has more than {MAX_SENSORS} stations")
    station_column, area_column, first = _columns([cells for _, cells in rows])
    areas: dict[str, str] = {}
    spellings: dict[str, str] = {}
    for line, cells in rows[first:]:
        station, area = ((cells + [""] * (c + 1))[c] for c in (station_column, area_column))
        if not station or not area:
            raise BadFile(f"line {line} needs a station and its area")
        area = area.removesuffix(".0") if area.removesuffix(".0").isdigit() else area
        area = spellings.setdefault(folded(area), area)
        if areas.setdefault(folded(station), area) != area:
            raise BadFile(f"line {line} puts {shown(station)} in a second area")
    if not areas:
        raise BadFile("it lists no stations; each row needs a station and its area")
    return areas


def _columns(rows: list[list[str]]) -> tuple[int, int, int]:
    """The station's column, the area's column, and the first row after the header."""
    for index, cells in enumerate(rows[:20]):
        words = [
            cell.lower().replace("_", " ").removesuffix(" id").removesuffix(" name")
            for cell in cells
        ]
        if "area" in words and sum(map(bool, words)) > 1:
            area = words.index("area")
            others = [column for column, word in enumerate(words) if word and column != area]
            named = [column for column in others if words[column] in _STATION_HEADINGS]
            return (named or others)[0], area, index + 1
    return 0, 1, 0
