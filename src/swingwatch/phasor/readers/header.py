"""A table's layout, from its first rows: which columns hold times, tags and values."""

import re
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from statistics import median

import numpy as np
import pandas as pd

from swingwatch.arrays import Floats
from swingwatch.phasor.names import folded, shown
from swingwatch.phasor.readers.clocks import (
    is_arrival,
    is_timed,
    keeps_pace,
    likeliest,
    most_even,
    step_s,
    time_parts,
)
from swingwatch.phasor.readers.labels import Label, is_near, is_type, is_unit, read_label
from swingwatch.phasor.readers.source import BadFile, NoRecording
from swingwatch.phasor.readers.stamps import numbers
from swingwatch.phasor.readers.timeline import TOLERATED_ROWS, TOLERATED_SHARE

Rows = Sequence[Sequence[str]]
HEAD_ROWS = 100
TAG_ROWS = 50_000  # enough for the ids of many stations to come round
STAMPS_A_STATE, MOST_STATE_CHANGES = 10, 1000

_NUMBER = re.compile(r"[-+\N{MINUS SIGN}]?(?:\d+[.,]?\d*|[.,]\d+)(?:e[-+]?\d+)?", re.IGNORECASE)
_DATE = re.compile(r"\d{1,4}[-/.](?:\d{1,2}|[A-Za-z]{3})[-/.]\d{1,4}(?: 00:00:00)?")
_CLOCK = re.compile(r"(?:(?:[A-Za-z]{3,9}\.?,? ){0,2}\d.*[ T_])?\d+:\d\d.*")
_TIME_NAME = re.compile(
    r"#?\s*(?:(?:t|ts|s|ms|secs?)\s*(?:[(\[_/].*| in \w+)?$|(?:seconds?|soc|utc|zeit|temps|tout"
    r"|elapsed|date|b:tnow)\b)|.*time(?![ _]?(?:code|zone|quality|base))",
    re.IGNORECASE,
)
_TAG_NAME = re.compile(
    r"_?(?:tag|point|signal|channel|station|substation|pmu|term|terminal|bus|device|sensor|name|id"
    r"|type|measurement|variable|quantity|field|item|site|location|source|gen|generator|machine)"
    r"(?:[ _]?(?:name|id|tag|type|code|no\.?|num|number|key|#))?|unit[ _]?id",
    re.IGNORECASE,
)
_COUNT_NAME = re.compile(r"(?:sample|index|row)(?:[ _]?(?:no\.?|num|number))?", re.IGNORECASE)
_RISING_NAME = re.compile(
    r"(?:sample|index|row|frame|record|seq|sequence|unnamed:)?"
    r"[ _]?(?:no\.?|nr|n|num|number|id|#|0)?",
    re.IGNORECASE,
)
_VALUE_NAME = re.compile(r"_?(?:values?|val|reading|data)(?:[ _.]?\d+)?", re.IGNORECASE)
_CAPTION = re.compile(r"(?:signal |channel )?(?:name|station|signal|type|units?|description)s?")


@dataclass(frozen=True)
class Sheet:
    above: Rows  # the header, and any titles
    first: Rows  # the first rows of data, as text
    # Columns count from 0, and rows by line. Those that it is given keep their spelling.
    frames: Callable[[Sequence[int]], Iterator[pd.DataFrame]]


@dataclass(eq=False)
class Block:
    """Columns that share a time column. A historian may give each tag its own."""

    time_columns: list[int]  # one; a date and a time of day; or none
    time_heading: str
    columns: list[int]
    counts_rows: bool = False  # its time column is a sample number
    has_minutes: bool = False  # its stamps have minutes and seconds, but no hours
    parts: dict[str, int] = field(default_factory=dict)  # if the hour has a column of its own


@dataclass(frozen=True)
class SheetLayout:
    labels: dict[int, Label]
    blocks: list[Block]
    tag_columns: list[int]  # where each row says whose values it holds
    unit_column: int | None


def is_split_stamp(row: Sequence[str]) -> bool:
    return len(row) > 1 and bool(_DATE.fullmatch(row[0]) and _CLOCK.fullmatch(row[1]))


def is_value(cell: str) -> bool:
    return bool(_NUMBER.fullmatch(cell) or _DATE.fullmatch(cell) or _CLOCK.fullmatch(cell))


def first_data_row(rows: Rows) -> int:
    """The first of two rows running that look like data. Columns may be named by numbers."""
    firsts = [next((at for at, cell in enumerate(row) if is_value(cell)), -1) for row in rows]
    key = max(set(firsts), key=lambda first: (first >= 0, firsts.count(first)), default=-1)
    is_data = {
        index: first == key >= 0 or (len(row) > 2 and _mostly(_is_measured, row[:64]))
        for index, (first, row) in enumerate(zip(firsts, rows, strict=True))
        if any(row)
    }
    for index, following in zip(is_data, list(is_data)[1:], strict=False):
        if is_data[index] and is_data[following]:
            return index
    raise NoRecording("it has no rows with a time and a value" if is_data else "it is empty")


def is_time_name(heading: str) -> bool:
    return bool(_TIME_NAME.match(heading))


def read_layout(sheet: Sheet, rate: float | None, told_time: str | None) -> SheetLayout:
    """All rows have one width."""
    above, data = sheet.above, sheet.first
    zones = [" ".join(row) for row in above if re.match(r"(?i)\W*time[ _]?zone", row[0])]
    above = [row for row in above if sum(map(bool, row)) >= min(len(row), 2)]
    above = [[cell * bool(cell.strip("-")) for cell in row] for row in above]  # "-" is no unit
    above = list(filter(any, above))
    firsts = [
        next(filter(is_value, column[:8]), "") or max(column) for column in zip(*data, strict=True)
    ]
    parts = time_parts(above[-1]) if above and not told_time else {}
    times = [[*parts.values()]] if parts else _time_columns(above, data, firsts, told_time)
    leading = numbers(pd.Series([row[0] for row in data]))
    step, counts_rows = 0 if times else _steady_step(leading), False
    if step and not np.nansum(leading % 1) and leading[0] < 1e8:
        counts_rows = bool(rate)
        times = [[0]] * (counts_rows or abs(step) != 1)
    elif step and (not rate or leading[0] >= 1e8 or _is_clock(above, abs(step) * rate)):
        times = [[0]]
    elif rate and not times and above and _COUNT_NAME.fullmatch(above[-1][0]):  # in any order
        counts_rows = len(set(leading[leading % 1 == 0])) == len(data)
        times = [[0]] * counts_rows
    heads = _header_rows(above, times[0][-1] if times else 0)
    is_countdown = times and step < 0 and leading[0] < 1e8
    if is_countdown and heads and not _RISING_NAME.fullmatch(heading := heads[0][0]):
        raise BadFile(
            f"{shown(heading)} counts down: head it '{'sample' if counts_rows else 'time'}' if the"
            " newest row comes first, and remove it if the oldest does"
        )
    timed = {column for columns in times for column in columns}
    headings = heads[-1] if heads else [""] * len(firsts)
    units = [c for c, cell in enumerate(headings) if cell.lower() in ("unit", "units", "uom")]
    labels = _labels(heads, sorted(set(range(len(firsts))) - timed - set(units)))
    tags = _tag_columns(labels, data) if len(times) < 2 else []
    if len(times) == 1:
        states = [c for c in tags if _is_a_state(sheet, times[0][-1], c, labels[c].name)]
        labels |= {column: replace(labels[column], quantity="unused") for column in states}
        tags = [column for column in tags if column not in states]
        others = [c for c in labels if labels[c].quantity in ("", "unused") and c not in tags]
        tags = (
            _tag_by_values(sheet, times[0], tags, {c: headings[c] for c in others + units}, rate)
            + tags
        )
        units = [column for column in units if column not in tags]
    labels = {column: label for column, label in labels.items() if column not in tags}
    if tags and any(map(is_plain, labels.values())):  # beside a value, only its quality matters
        labels = {
            column: label
            if is_plain(label) or label.quantity == "flag"
            else replace(label, quantity="unused")
            for column, label in labels.items()
        }
    labels = {column: label for column, label in labels.items() if label.name or firsts[column]}
    blocks = [Block(own, " ".join([*(row[own[-1]] for row in heads), *zones]), []) for own in times]
    blocks = blocks or [Block([], "", [])]
    blocks[0].counts_rows, blocks[0].parts = counts_rows, parts
    follows = bool(times) and times[-1][-1] == len(firsts) - 1 and 0 not in timed
    for column in labels:
        blocks[max(sum(own[0] < column for own in times) - 1 + follows, 0)].columns.append(column)
    return SheetLayout(labels, blocks, tags, units[0] if units and tags else None)


def _is_clock(above: Rows, pace: float) -> bool:
    """Of a first column that runs on by so much in a second. A drifting angle runs on too."""
    has_pace = any(abs(pace * unit_s - 1) < 0.25 for unit_s in (1, 1e-3, 1e-6))
    return has_pace or any(is_timed(row[0]) for row in above[-4:])


def tagged(label: Label, tag: str, unit: str) -> Label:
    """What a column holds in the rows of one tag."""
    if label.quantity:
        name, phasor = f"{tag} {label.name}", f"{tag} {label.phasor}"
        return replace(label, name=name, station=tag, phasor=phasor, by_name_only=False)
    name = tag if is_plain(label) else f"{tag} {label.name}"
    return read_label(name, unit_cell=unit or label.unit)


def is_plain(label: Label) -> bool:
    return bool(_VALUE_NAME.fullmatch(label.station or label.name.partition(" ")[0]))


def _tag_columns(labels: dict[int, Label], data: Rows) -> list[int]:
    """Those named so, and text beside values that name no station. A signal's type goes last."""
    cells = {column: [row[column] for row in data] for column in labels}
    measured = {c for c in labels if any(map(_is_measured, cells[c]))}
    are_bare = all(is_plain(labels[c]) or not labels[c].station for c in measured)
    named = [c for c in labels if _TAG_NAME.fullmatch(labels[c].name) and c not in measured]
    named = [
        c for c in named if cells[c][:3] not in (["0", "1", "2"], ["1", "2", "3"]) or _repeats(data)
    ]
    texts = [
        column
        for column, label in labels.items()
        if not label.quantity
        and are_bare
        and column not in named
        and all(cell[:1].isalpha() for cell in cells[column])
        and not {cell.lower() for cell in cells[column]} <= {"true", "false", "yes", "no"}
    ]
    names_station = any(not is_type(cells[column][0]) for column in named)
    return sorted({*named, *texts[: not names_station]}, key=lambda c: (is_type(cells[c][0]), c))


def _is_a_state(sheet: Sheet, time: int, column: int, heading: str) -> bool:
    """Whether its words only change now and then while the times run on, as a breaker's do.

    Stations' names take turns at each time, or the times go back for the next station.
    """
    if _TAG_NAME.fullmatch(heading):
        return False
    steps_s, stamps, before = list[float](), 0, None
    for frame in sheet.frames([time, column]):
        rows = pd.concat([before, frame[[time, column]].dropna()]).astype(str)
        words, cells = rows[column].to_numpy(), rows[time].tolist()
        changes, stamps = np.flatnonzero(words[1:] != words[:-1]), stamps + len(set(cells))
        if len(steps_s) + len(changes) > min(stamps / STAMPS_A_STATE, MOST_STATE_CHANGES):
            return False
        steps_s += [step_s(cells[at : at + 2]) for at in changes]
        if not all(abs(step) <= 1 for step in steps_s):
            return False
        before = rows[-1:]
    return bool(steps_s) and not min(steps_s) < 0 < max(steps_s)


def _tag_by_values(
    sheet: Sheet, time: list[int], tags: list[int], headings: dict[int, str], rate: float | None
) -> list[int]:
    """A column of ids, under any heading, that come round at each time and tell its rows apart."""
    keys, data = time + tags, sheet.first
    columns = [c for c in headings if all(row[c] and not _has_fraction(row[c]) for row in data)]
    if not columns or len({tuple(row[c] for c in keys) for row in data}) == len(data):
        return []
    rows = next(sheet.frames([]))[:TAG_ROWS].dropna(subset=keys)
    stamps = map(str, rows[time[-1]].unique())
    is_fine = any(re.search(r"\d[.,]\d*[1-9]|\d{12}", stamp) for stamp in stamps)
    for column in columns:
        counts = rows.groupby([*keys, column], sort=False).size()
        at_once = counts.groupby(level=list(range(len(keys))), sort=False).size()
        if len(at_once) < 2 or not 1 < (ids := rows[column].nunique()) <= 1.25 * at_once.max():
            continue
        if len(counts) - len(at_once) <= max(TOLERATED_SHARE * len(rows), TOLERATED_ROWS):
            continue  # a few times are repeated, as at a solver's switchings
        if is_fine and len(counts) >= (1 - TOLERATED_SHARE) * len(rows.drop_duplicates()):
            return [column]
        # Under rounded stamps it may also count the frames, or be a signal with few values.
        is_steady = counts.quantile(0.98) <= counts.quantile(0.7) + 1
        turns = np.sign(np.diff(numbers(rows[column])))
        counts_frames = abs(turns.mean()) > 0.7 and counts.median() == 1
        is_id_like = is_steady and ids <= 1.25 * at_once.median() and not (counts_frames or rate)
        if is_id_like and _parts_signals(rows, column, data):
            raise BadFile(
                f"rows that share a time look like several stations, named by"
                f" {shown(headings[column])}: head it 'station', or give --rate if they are one"
            )
    return []


def _parts_signals(rows: pd.DataFrame, column: int, data: Rows) -> bool:
    """Whether the frequencies may run more smoothly within each id than from row to row."""
    signals = [c for c, cells in enumerate(zip(*data, strict=True)) if is_near(level_of(cells))]
    if not (signals := [c for c in signals if c != column][:8]):
        return True
    values = pd.DataFrame({c: numbers(rows[c]) for c in signals})
    ids = pd.factorize(rows[column])[0]
    turns = np.r_[False, np.diff(ids) != 0]
    apart, together = (v.diff()[turns].abs().mean() for v in (values.groupby(ids), values))
    if len(signals) > 1:  # the headings name stations already, so the values must speak for ids
        return bool((apart < 0.7 * together).any())
    return bool((apart < 1.5 * together).all() or turns.mean() > 0.85)


def level_of(cells: Sequence[str]) -> float:
    """The median of the measured values that are not zero, or 0."""
    values = [float(cell.replace(",", ".")) for cell in cells[:20] if _is_measured(cell)]
    return median(list(filter(None, values)) or [0])


def _has_fraction(cell: str) -> bool:
    return bool(re.fullmatch(r"-?\d+[.,]\d*[1-9].*", cell))


def _repeats(data: Rows) -> bool:
    """Whether the first rows share a time, so that 1, 2, 3 beside it count stations."""
    return any(
        one == other and (":" in one or _is_measured(one))
        for one, other in zip(*data[:2], strict=False)
    )


def _is_measured(cell: str) -> bool:
    return bool(re.fullmatch(r"-?\d+[.,]\d+(?:[eE][-+]?\d+)?", cell))


def _mostly(test: Callable[[str], object], cells: Sequence[str]) -> bool:
    filled = [cell for cell in cells if cell]
    return bool(filled) and 2 * sum(map(bool, map(test, filled))) >= len(filled)


def _time_columns(
    above: Rows, data: Rows, firsts: Sequence[str], told: str | None
) -> list[list[int]]:
    """One stands for all the clocks of the same values, such as a local and a UTC time."""
    headings = above[-1] if above else firsts  # a query's bounds may stand in every row
    firsts = ["" if h in ("_start", "_stop") else x for h, x in zip(headings, firsts, strict=True)]
    dates = [c for c, cell in enumerate(firsts) if _DATE.fullmatch(cell)]
    clocks = [c for c, cell in enumerate(firsts) if _CLOCK.fullmatch(cell) and c not in dates]
    named = [c for c in range(len(firsts)) if any(_TIME_NAME.match(row[c]) for row in above[-4:])]
    named = [c for c in named if _NUMBER.fullmatch(firsts[c])]
    named = likeliest(
        {c: ([row[c] for row in above[-4:]], [row[c] for row in data]) for c in named}
    )
    if clocks and all(is_arrival(headings[c]) for c in clocks):
        cells = {c: (headings[c], [row[c] for row in data]) for c in (clocks[0], *named)}
        named = [
            c
            for c in named
            if not is_arrival(headings[c]) and keeps_pace(cells[c], cells[clocks[0]])
        ]
        clocks = [] if named else clocks
    found = clocks or [c for c in dates if ":" in firsts[c]] or named
    if told:
        found = [c for c in range(len(firsts)) if any(folded(r[c]) == folded(told) for r in above)]
        if not found:
            raise BadFile(f"no column is headed {shown(told)}, which --time names")
    groups: list[list[int]] = []
    for column in found:
        between = range(groups[-1][-1] + 1, column) if groups else ()
        tags = [c for c in between if _TAG_NAME.fullmatch(headings[c])]
        is_beside = all(c in dates or (c in tags and not _is_measured(firsts[c])) for c in between)
        is_at_other_end = found == [0, len(firsts) - 1]
        if groups and (is_beside or is_at_other_end):
            groups[-1].append(column)
        else:
            groups.append([column])
    chosen = (
        own[0]
        if len(own) == 1
        else most_even({c: (headings[c], [r[c] for r in data]) for c in own})
        for own in groups
    )
    return [
        [*sorted(dates, key=lambda d: abs(d - c + 0.5))[: bool(re.match(r"\d+:", firsts[c]))], c]
        for c in chosen
    ]


def _steady_step(values: Floats) -> float:
    """As times have, absent rows aside. A drifting measurement would not keep it, and gives 0."""
    steps = np.diff(values)
    if not (typical := float(np.median(steps)) if len(steps) else 0):
        return 0
    whole = np.rint(steps / typical).clip(1)
    is_steady = np.mean(np.abs(steps / typical - whole) < 0.35) > 0.9
    is_exact = np.mean(np.abs(steps / typical - whole) < 0.1) > 0.9
    return typical if is_steady and (is_exact or np.mean(whole == 1) > 0.9) else 0


def _header_rows(above: Rows, time_column: int) -> list[Sequence[str]]:
    """Leaves out titles and notes, which are sparse or have a word of their own over the time."""
    heads: list[Sequence[str]] = []
    for row in reversed(above):
        corner = row[time_column]
        fits = not corner or _TIME_NAME.match(corner) or _CAPTION.fullmatch(corner.lower())
        is_full = 2 * sum(map(bool, row)) > len(row)
        columns = [column for column in zip(*heads, strict=True) if any(column)]
        is_needed = len(set(columns)) < len(columns) or all(map(_is_generic, heads))
        is_note = any(_DATE.fullmatch(cell) or _CLOCK.fullmatch(cell) for cell in row[:2])
        if heads and (is_note or not (is_needed or (fits and is_full))):
            break
        heads.insert(0, row)
    return heads


def _is_generic(row: Sequence[str]) -> bool:
    """Whether it names no station."""
    cells = [cell for cell in row[:256] if not _TIME_NAME.match(cell)]
    return _mostly(
        lambda cell: is_type(cell) or is_unit(cell) or _VALUE_NAME.fullmatch(cell), cells
    )


def _labels(heads: list[Sequence[str]], columns: list[int]) -> dict[int, Label]:
    if not heads:
        return {column: read_label(f"column {column + 1}") for column in columns}
    if (
        sum(
            bool(_TAG_NAME.fullmatch(cell) or _VALUE_NAME.fullmatch(cell))
            for cell in set(heads[-1])
        )
        > 1
    ):
        heads = heads[-1:]  # it says all: each row has a tag and a value
    named = [row for row in heads if not all(map(is_unit, filter(None, row)))] or heads
    names = list(min(named, key=lambda row: (_is_generic(row), _mostly(str.isdigit, row))))
    types = units = [""] * len(names)
    for row in reversed(heads):
        if list(row) != names and _mostly(is_unit, [row[column] for column in columns]):
            units = list(row)
        elif list(row) != names and _is_generic(row):
            types = ["" if _VALUE_NAME.fullmatch(cell) else cell for cell in row]
    labels: dict[int, Label] = {}
    for column in range(1, len(names) * (len(heads) > 1)):  # a name may span merged cells
        names[column] = names[column] or names[column - 1]
    for column in columns:
        label = read_label(names[column], types[column], units[column])
        if label.quantity == "flag" and not label.station and names.count(label.name) > 1:
            label = replace(label, station=labels.get(column - 1, label).name)
        labels[column] = label
    return labels
