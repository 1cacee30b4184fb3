"""Findings as pandas tables. The columns are the API's fields, with areas by name."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import pandas as pd
from msgspec.structs import asdict

from swingwatch.events import Event
from swingwatch.events.words import source_words
from swingwatch.gateway.associations.found import Association, Associations
from swingwatch.gateway.history.digest import FIGURES, SERIES
from swingwatch.offline.eigenvalues import Match, ModelCheck
from swingwatch.record import Mode, Record
from swingwatch.study.changes import Change, Life
from swingwatch.study.contents import Contents
from swingwatch.study.courses import Reading
from swingwatch.study.findings import Gap

Names = Mapping[int, str]
TIMES = {"start", "end", "peak_at", "raised_at", "ended_at", "raised_before", "ended_before"}
DAMPING = "damping_pct", "damping_low_pct", "damping_high_pct"
EVENT = (
    *("id", "start", "end", "kind", "confirmed", "series", "frequency_hz", "peak_at", "peak_mhz"),
    *("peak_mw", "peak_mvar", "peak_voltage_pct", *DAMPING, "source", "areas", "cut_short"),
)
ALARM = (
    *("id", "raised_at", "ended_at", "level", "kind", "frequency_hz", "amplitude_mhz"),
    *("amplitude_mw", *DAMPING, "source", "areas", "event", "text"),
)
CHANGE = "change", *ALARM, "level_before", "raised_before", "ended_before"
MODE = "end", "series", "certified", "kind", "reason", "frequency_hz", *DAMPING, "amplitude_mhz"
SLOPE = "points_per_100_mw", "low_per_100_mw", "high_per_100_mw"
ASSOCIATION = (
    "name",
    "frequency_hz",
    "finding",
    "signal",
    "area",
    *SLOPE,
    "from_mw",
    "to_mw",
    "hours",
)


def events(found: Iterable[Event], names: Names) -> pd.DataFrame:
    return _table((_swing(asdict(event), names) for event in found), EVENT)


def alarms(lives: Iterable[Life], names: Names) -> pd.DataFrame:
    return _table((_alarm(life, names) for life in lives), ALARM)


def changed_alarms(changes: Iterable[Change], names: Names) -> pd.DataFrame:
    def row(change: Change) -> dict[str, Any]:
        cells = _alarm(change.life, names) | {"change": change.happened}
        if before := change.before:
            cells["level_before"] = before.gravest.level
            cells["raised_before"], cells["ended_before"] = (
                before.gravest.raised_at,
                before.ended_at,
            )
        return cells

    return _table(map(row, changes), CHANGE)


def modes(records: Iterable[Record]) -> pd.DataFrame:
    def rows(record: Record) -> Iterable[dict[str, Any]]:
        window = {"end": record.window.end, "series": record.series}
        for mode in (*record.modes, *record.withheld):
            cells: dict[str, Any] = asdict(mode) | window | {"certified": isinstance(mode, Mode)}
            yield cells | _bounds(cells.get("damping_interval_pct") or cells["damping_range_pct"])

    return _table((row for record in records for row in rows(record)), MODE)


def baselines(readings: Iterable[Reading]) -> pd.DataFrame:
    rows = (
        {"start": start, "series": SERIES[series], **dict(zip(FIGURES, figures, strict=True))}
        for start, series, *figures in readings
    )
    return _table(rows, ("start", "series", *FIGURES))


def associations(found: Associations, names: Names) -> pd.DataFrame:
    def cells(each: Association) -> dict[str, Any]:
        bounds = zip((*SLOPE[1:], "from_mw", "to_mw"), each.interval + each.range_mw, strict=True)
        area = "SCADA" if each.area is None else names.get(each.area, str(each.area))
        return asdict(each) | dict(bounds) | {"area": area}

    rows = (asdict(m) | own for m in found.modes for own in [*map(cells, m.associations)] or [{}])
    return _table(rows, ASSOCIATION)


def matches(check: ModelCheck) -> pd.DataFrame:
    return _table(map(asdict, check.matches), Match.__struct_fields__)


def gaps(found: Iterable[Gap], contents: Contents) -> pd.DataFrame:
    names = contents.names
    rows = (
        asdict(gap) | {"areas": [names[area] for area in gap.areas], "why": contents.why(gap)}
        for gap in found
    )
    return _table(rows, ("start", "end", "areas", "stations", "why"))


def _alarm(life: Life, names: Names) -> dict[str, Any]:
    return _swing(asdict(life.gravest), names) | {"ended_at": life.ended_at}


def _swing(cells: dict[str, Any], names: Names) -> dict[str, Any]:
    source = source_words(cells["source_areas"], cells["source"], names) or None
    areas = [names[area] for area in cells["areas"]]
    return cells | _bounds(cells["damping_range_pct"]) | {"source": source, "areas": areas}


def _bounds(range_pct: tuple[float, float] | None) -> dict[str, float | None]:
    return dict(zip(DAMPING[1:], range_pct or (None, None), strict=True))


def _table(rows: Iterable[dict[str, Any]], columns: Sequence[str]) -> pd.DataFrame:
    table = pd.DataFrame([tuple(map(row.get, columns)) for row in rows], columns=list(columns))
    for name in columns:
        if name in TIMES:
            table[name] = pd.to_datetime(table[name].astype(float), unit="s", utc=True)
        elif name.endswith(("_hz", "_pct", "_mhz", "_mw", "_mvar")):
            table[name] = table[name].astype(float)
    return table
