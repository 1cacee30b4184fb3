"""The signal map: a table that says what each channel is. docs/signal-map.md is its manual."""

import csv
import io
import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import compress
from pathlib import Path
from typing import NamedTuple

from swingwatch.errors import UserError
from swingwatch.phasor.names import folded, shown, spreadsheet_text

MAX_CHARACTERS = 64 << 20  # 5,000 PMUs of 12 phasors take 6 million
CUT_NAME = 4  # characters of any name that are left once CFG-2 has cut it to 16 bytes
UNCLEAR = "?"
STATED, ASSUMED = "stated", "assumed"
_NEWER = "rate", "same_as", "basis"  # release 0.8.0 refuses a stored map that has these columns
QUANTITIES = "frequency", "voltage", "current", "angle", "mw", "mvar", "flag", "unused"
SETTINGS = "rate", "nominal", "timezone", "dates", "decimal", "zeros", "time"  # of a table
# What each unit measures, and its size in Hz, rad, kV, A, MW or Mvar. Per unit has no size.
_UNITS = {
    "frequency": {"Hz": 1, "mHz": 1e-3, "rad/s": 1 / math.tau, "pu": math.nan},
    "angle": {"deg": math.tau / 360, "rad": 1},
    "voltage": {"V": 1e-3, "kV": 1, "pu": math.nan},
    "current": {"A": 1, "kA": 1e3, "pu": math.nan},
    "mw": {"MW": 1, "kW": 1e-3, "W": 1e-6},
    "mvar": {"Mvar": 1, "kvar": 1e-3, "var": 1e-6},
}
UNIT_SIZES: dict[str, float] = {u: size for own in _UNITS.values() for u, size in own.items()}
_SPELLINGS = {unit.lower(): unit for unit in UNIT_SIZES}
_STATION_HEADINGS = "station", "sensor", "pmu", "bus", "name", "channel", "signal", "file"


class Signal(NamedTuple):
    """One row. A cell that is empty says nothing."""

    channel: str = ""
    station: str = ""
    area: str = ""
    quantity: str = ""
    name: str = ""  # of the phasor or line. A magnitude and its angle share it
    unit: str = ""
    scale: str = ""  # a factor, which is negative to reverse the channel
    rated_kv: str = ""  # of a voltage, between phases
    voltage: str = ""  # with which a current is read
    second_voltage: str = ""
    good: str = ""  # a flag's code, or its good values
    rate: str = ""  # the values that it really has in a second, if fewer than its rows
    same_as: str = ""  # the station of which this channel's station is a copy
    basis: str = ""  # STATED by a map, a heading or a configuration, or else ASSUMED
    reads: str = ""  # this and the note are for people
    note: str = ""


def units_of(quantity: str) -> list[str]:
    return list(_UNITS.get(quantity, ()))


def merged(rows: Iterable[Signal]) -> Signal:
    found = Signal()
    for row in rows:
        found = Signal(*(new or old for new, old in zip(row, found, strict=True)))
    return found


class SignalMap:
    """A later row overrides an earlier one, cell by cell. A `*` in a channel matches any text."""

    def __init__(
        self,
        rows: Iterable[Signal] = (),
        settings: dict[str, str] | None = None,
        has_patterns: bool = True,
    ) -> None:
        self.rows, self.settings = list(rows), settings or {}
        self.draft: list[Signal] | None = None  # if a list, readers add each row, and refuse none
        self._named: dict[tuple[bool, str], list[int]] = defaultdict(list)
        self._patterns: dict[str, list[tuple[int, list[str]]]] = defaultdict(list)  # by their start
        self._used: set[int] = set()
        for at, row in enumerate(self.rows):
            if "*" in (key := folded(row.channel or row.station)) and has_patterns:
                start, *parts = key.split("*")
                self._patterns[start].append((at, parts))
            else:
                self._named[bool(row.channel), key].append(at)

    def says(self, channel: str, *aliases: str, station: str = "") -> Signal:
        """Of a channel."""
        if not self.rows:
            return Signal(channel)
        self._used.update(found := self.matching(channel, *aliases, station=station))
        rows = ((self.rows[at], found[at]) for at in sorted(found))
        said = merged(
            (row if row.channel else Signal())._replace(area=row.area.replace("*", star))
            for row, star in rows
        )
        return said._replace(channel=channel)

    def matching(self, channel: str, *aliases: str, station: str = "") -> dict[int, str]:
        """Each row's place, with what its first star stands for. A pattern fits an alias only if
        it spells out its part before the /."""
        names = [*((True, name) for name in (channel, *aliases)), (False, station)]
        found = {
            at: "*" for kind, name in names for at in self._named.get((kind, folded(name)), ())
        }
        if self._patterns:
            for name in (*aliases, channel):
                least = 0 if name == channel else name.find("/") + 1 or len(name)
                found |= {at: s for at, s in self._matches(name, least) if self.rows[at].channel}
            found |= {at: star for at, star in self._matches(station) if not self.rows[at].channel}
        return found

    def _matches(self, name: str, least: int = 0) -> Iterator[tuple[int, str]]:
        """Each pattern that fits and spells out so much, with what its first star stands for."""
        key = folded(name)
        spelled = name if len(name) == len(key) else key
        for start in range(least, len(key) + 1) if name else ():
            for at, (*inner, last) in self._patterns.get(key[:start], ()):
                place, ends = start, []
                for part in inner:
                    ends.append(key.find(part, place))
                    place = ends[-1] + len(part)
                ends.append(len(key) - len(last))
                if -1 not in ends and place <= ends[-1] and key.endswith(last):
                    yield at, spelled[start : ends[0]].strip()

    def unmatched(self) -> list[str]:
        """The rows that no channel has been found for so far."""
        return [r.channel or r.station for at, r in enumerate(self.rows) if at not in self._used]

    def areas(self) -> dict[str, str]:
        return {folded(row.channel or row.station): row.area for row in self.rows if row.area}

    def for_stream(self, stations: Sequence[str | int] = ()) -> str:
        """What an area needs of it to read these stations, or all."""
        own = {folded(str(station)[:CUT_NAME]) for station in stations}
        is_sure = bool(own) and all(isinstance(station, str) for station in stations)

        def is_wanted(channel: str) -> bool:
            cuts = {folded(channel[:at][:CUT_NAME]) for at, c in enumerate(channel) if c == "/"}
            return not is_sure or "*" in channel or channel.startswith("#") or bool(cuts & own)

        rows = (row._replace(station="", area="", name="") for row in self.rows)
        kept = [row for row in rows if any(row[1:]) and is_wanted(row.channel)]
        return as_text(kept) if kept else ""


def as_text(rows: Sequence[Signal], settings: dict[str, str] | None = None) -> str:
    writer = csv.writer(text := io.StringIO(), lineterminator="\n")
    is_written = [
        name not in _NEWER or any(row[at] for row in rows) for at, name in enumerate(Signal._fields)
    ]
    writer.writerows([*(settings or {}).items(), compress(Signal._fields, is_written)])
    for row in rows:  # a scale of -1 is no formula
        cells = Signal(*map(spreadsheet_text, row))._replace(scale=row.scale)
        writer.writerow(compress(cells, is_written))
    return text.getvalue()


def load_map(path: Path, only_areas: bool = False) -> SignalMap:
    """`only_areas` is for a list of stations, whose other columns are none of a map's."""
    try:
        with path.open(encoding="utf-8-sig", errors="backslashreplace") as file:
            return parse_map(file.read(MAX_CHARACTERS + 1), only_areas)
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from None
    except ValueError as error:
        raise UserError(f"{path}: {error}") from None


def parse_map(text: str, only_areas: bool = False) -> SignalMap:
    """Raises ValueError, with the line."""
    lines, delimiter = _lines(text)
    heads = ([folded(cell).replace(" ", "_") for cell in cells] for _, cells in lines[:50])
    head, start = next(((h, at + 1) for at, h in enumerate(heads) if _is_header(h)), ([], 0))
    if only_areas or "channel" not in head:
        return _station_list(head, lines[start:], only_areas)
    known = {*Signal._fields, "notes", "comment", "comments", "remarks", "description"}
    if strays := [n for at, n in enumerate(head) if n and n not in known - set(head[:at])]:
        raise ValueError(f"it has {shown(strays[0])} twice, or as a heading that maps lack")
    rows, spellings = [], dict[str, str]()
    for line, cells in lines[start:]:
        try:
            if any(cell for at, cell in enumerate(cells) if at >= len(head) or not head[at]):
                raise ValueError("has a cell under no heading")
            row = _checked(dict(zip(head, cells, strict=False)), "," if delimiter == "," else ",.")
            rows.append(row._replace(area=spellings.setdefault(folded(row.area), row.area)))
        except ValueError as error:
            raise ValueError(f"line {line} {error}") from None
    above = ([*filter(None, cells), ""] for _, cells in lines[: start - 1])
    return SignalMap(rows, {folded(k): v for k, v, *_ in above if v and folded(k) in SETTINGS})


def _lines(text: str) -> tuple[list[tuple[int, list[str]]], str]:
    """Each with its number, and the separator, which is the commonest of its kind in the header."""
    if len(text) > MAX_CHARACTERS or "\0" in text:
        raise ValueError("it is too long, or is not UTF-8 text: save it as CSV UTF-8")
    top = text[:20_000].splitlines()
    header = next((line for line in top if re.search(r"(?i)channel.*\w|[,;\t|]\W*area", line)), "")
    delimiter = max(",;\t|", key=(header or "".join(top)).count)
    reader = csv.reader(
        io.StringIO(text.rstrip("\x1a")), delimiter=delimiter, skipinitialspace=True
    )
    try:
        rows = [(reader.line_num, [" ".join(cell.split()) for cell in row]) for row in reader]
    except csv.Error as error:
        raise ValueError(f"line {reader.line_num}: {error}") from None
    unescaped = ((line, [re.sub("^'(?=[-=+@])", "", cell) for cell in row]) for line, row in rows)
    return [(line, row) for line, row in unescaped if any(row)], delimiter


def _is_header(cells: list[str]) -> bool:
    return sum(map(bool, cells)) > 1 and bool(
        {"channel", "area", "area_id", "area_name"} & {*cells}
    )


def _station_list(
    head: list[str], lines: list[tuple[int, list[str]]], may_be_bare: bool
) -> SignalMap:
    """Rows of station and area, in that order unless a header says otherwise."""
    words = [word.removesuffix("_id").removesuffix("_name") for word in head] or ["station", "area"]
    if "area" not in words or not (head or may_be_bare):
        raise ValueError("it needs a row of headings with `channel`, or with `station` and `area`")
    others = [at for at, word in enumerate(words) if word not in ("", "area")]
    places = min(others, key=lambda at: words[at] not in _STATION_HEADINGS), words.index("area")
    rows: dict[str, Signal] = {}
    spellings: dict[str, str] = {}
    for line, cells in lines:
        station, area = ("".join(cells[at : at + 1]) for at in places)
        if not station or not area:
            raise ValueError(f"line {line} needs a station and its area")
        area = spellings.setdefault(folded(area := _whole(area)), area)
        if rows.setdefault(folded(station), Signal(station=station, area=area)).area != area:
            raise ValueError(f"line {line} puts {shown(station)} in a second area")
    if not rows:
        raise ValueError("it lists no stations; each row needs a station and its area")
    return SignalMap(rows.values())


def _checked(cells: dict[str, str], marks: str) -> Signal:
    row = Signal(*(cells.get(name, "") for name in Signal._fields[:-3]))
    row = Signal(*("" if cell == UNCLEAR else cell for cell in row))
    quantity, unit = row.quantity.lower(), _SPELLINGS.get(row.unit.lower(), row.unit)
    if not row.channel and (not (row.station and row.area) or any(row[3:])):
        raise ValueError("needs a channel, or else only a station and its area")
    if quantity not in ("", *QUANTITIES):
        raise ValueError(f"has the quantity {shown(row.quantity)}: use {', '.join(QUANTITIES)}")
    if unit not in ("", *UNIT_SIZES):
        raise ValueError(f"has the unit {shown(row.unit)}: use {', '.join(UNIT_SIZES)}")
    scale = _number(row.scale, "scale", marks)
    rated_kv = _number(row.rated_kv, "rated_kv", marks).lstrip("-")
    rate = _number(row.rate, "rate", marks).lstrip("-")
    if (basis := cells.get("basis", "").lower()) not in ("", STATED, ASSUMED):
        raise ValueError(f"has the basis {shown(basis)}: use {STATED} or {ASSUMED}")
    if (basis, quantity) == (ASSUMED, "unused"):  # to hand it back unread confirms nothing
        quantity = ""
    return row._replace(
        area=_whole(row.area),
        quantity=quantity,
        unit=unit,
        scale=scale,
        rated_kv=rated_kv,
        rate=rate,
    )


def _number(cell: str, heading: str, marks: str) -> str:
    """With a decimal point or comma, unless it is one of the `marks` that may be for thousands."""
    if re.fullmatch(rf"[-+]?[1-9]\d{{0,2}}[{marks}]\d{{3}}", cell):
        raise ValueError(f"has {cell} as its {heading}: write it with four decimals, or none")
    with suppress(ValueError):
        if 1e-12 <= abs(value := float(cell.replace(",", ".").replace("\u2212", "-"))) <= 1e12:
            return f"{value:.12g}"
    if cell:
        raise ValueError(f"has {shown(cell)} as its {heading}, which must be a number, and not 0")
    return ""


def _whole(area: str) -> str:
    """A spreadsheet may have given its number decimals."""
    return re.sub(r"^(\d+)[.,]0+$", r"\1", area)
