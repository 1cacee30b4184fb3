"""The rejected design of the readers, which believe only what a heading or a map states.

It is a pytest plugin that cuts out each kind of inference, so that the tests of the documented
layouts show what it is for. journal/signal-map.md has the results.

    STRICT=fillers,units ./run test -p bench.strict_readers tests/phasor    # or STRICT=all
"""

import inspect
import math
import os
import sys
from collections import Counter
from typing import Any

import numpy as np

from swingwatch.phasor.codec import components
from swingwatch.phasor.readers import (
    clocks,
    columns,
    comtrade_table,
    files,  # noqa: F401  (it imports every reader, so that all of them get the plain forms)
    fillers,
    flags,
    frequencies,
    header,
    line_ends,
    overlaps,
    phasors,
    stamps,
    table,
    thousands,
    timeline,
)
from swingwatch.phasor.readers.source import BadFile


def _even_grid(series: timeline.Series, *_: object) -> timeline.TimeGrid:
    steps_s = np.diff(series.times_s)
    if not len(steps_s) or (steps_s == 0).mean() > timeline.TOLERATED_SHARE:
        raise BadFile("its rows repeat a time")
    return timeline.TimeGrid(timeline.checked_rate(1 / timeline.usual_step(steps_s)))


def _refuse(*_: object) -> None:
    raise BadFile("its timestamps disagree with its rate")


# For each kind: what is replaced by a plain form, and what could be deleted with it.
CUTS: dict[str, tuple[dict[Any, Any], list[Any]]] = {
    "fillers": (
        {
            fillers.filler_among: lambda *_: math.nan,
            table.Table._clear_fillers: lambda *_: None,
            table.Table.check_zeros: lambda *_: None,
        },
        [fillers, table.Table._pulse_s],
    ),
    "thousands": ({thousands.thousands_mark: lambda *_: ("", "")}, [thousands]),
    "overlaps": (
        {
            overlaps.Overlaps.differ: lambda self, sensor, one, other: one is other,
            line_ends.LineEnds._differing: lambda *_: set(),
        },
        [overlaps],
    ),
    "layouts": (
        {
            clocks.time_parts: lambda *_: {},
            clocks.likeliest: list,
            clocks.most_even: min,
            clocks.is_arrival: lambda *_: False,
            header._tag_by_values: lambda *_: [],
            header._steady_step: lambda *_: 0,
        },
        [clocks, header._parts_signals],
    ),
    "times": (
        {
            timeline.find_grid: _even_grid,
            timeline.at_rate: lambda times_s, rate: times_s,
            timeline.dates_at_rate: lambda times_s, rate: times_s,
            timeline.row_positions: lambda counts: counts - counts.min(),
            stamps.over_minutes: lambda times: times,
            comtrade_table._strays: lambda stamps: np.zeros(len(stamps), bool),
            comtrade_table._by_stamps_s: _refuse,
            table._check_grid: lambda *_: None,
        },
        [
            *(timeline.TimeGrid.spread, timeline._interpolated, timeline.is_steady),
            *(timeline.Series.alternates, timeline.Series.clashes, table._check_rate),
        ],
    ),
    "units": (
        {
            phasors._angle_unit: lambda *_: "",
            phasors._voltage_unit: lambda *_: "",
            frequencies._read_letters: lambda *_: None,
            frequencies._beside: lambda *_: [],
            frequencies._among_themselves: lambda bare, hints: bare if hints.unit else [],
            columns._read_places: lambda *_: None,
        },
        [phasors._unit_by_slope],
    ),
    "flags": (
        {flags._good: lambda heading, _: ("STAT", "") if heading == "stat" else ("?", "is a flag")},
        [flags._are_sound],
    ),
    "phases": (
        {
            components._kinds: lambda own, **_: tuple(components._Kind(p.component) for p in own),
            components._voltages: lambda current, ranked, *_: ranked,
            phasors._by_angles: lambda *_: {},
        },
        [components._are_twins, components._are_places, components._are_lines],
    ),
}
ASKED = os.environ.get("STRICT", "all")
CHOSEN = [CUTS[name] for name in (CUTS if ASKED == "all" else ASKED.split(","))]


def pytest_configure() -> None:
    modules = [module for name, module in sys.modules.items() if name.startswith("swingwatch.")]
    classes = [own for module in modules for own in vars(module).values() if inspect.isclass(own)]
    plain = {id(old): new for forms, _ in CHOSEN for old, new in forms.items()}
    for holder in modules + classes:
        for name, value in list(vars(holder).items()):
            if id(value) in plain:
                setattr(holder, name, plain[id(value)])


def pytest_terminal_summary(terminalreporter: Any) -> None:
    lines = set()
    for part in (inspect.unwrap(part) for forms, rest in CHOSEN for part in (*forms, *rest)):
        source, first = inspect.getsourcelines(part)
        lines |= {(inspect.getfile(part), max(first, 1) + n) for n in range(len(source) + 2)}
    failed = terminalreporter.stats.get("failed", [])
    is_refusal = Counter(
        report.longrepr.reprcrash.message.startswith("swingwatch.errors.UserError")
        for report in failed
    )
    terminalreporter.write_line(
        f"STRICT={ASKED}: saves {len(lines)} lines; {is_refusal[True]} cases are refused, and"
        f" {is_refusal[False]} give another result or message"
    )
