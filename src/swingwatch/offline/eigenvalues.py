"""`--compare` with a table of a planning model's eigenvalues, and perhaps of their shapes."""

import cmath
import csv
import logging
import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import islice, product
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import Struct

from swingwatch.errors import UserError
from swingwatch.gateway.history.digest import ranges_in, troughs_in
from swingwatch.offline.compare import shaped
from swingwatch.offline.pairing import LEAST_SHAPED, Shaped, cost, likeness, partners
from swingwatch.offline.pooled import Pooled
from swingwatch.phasor.names import folded, printable, shown, some_of
from swingwatch.record import Mode, Record
from swingwatch.signals.swing import same_swing

POLE, FIGURES, NAME = ("real", "imag"), ("frequency_hz", "damping_pct"), "name"
# As tools head them. Another unit would make it another number.
_SPELLINGS = {
    "real": r"(real|re|sigma)( part)?( (1/s|1/sec|rad/s))?",
    "imag": r"(imag|imaginary|im|omega)( part)?( (1/s|rad/s|rad/sec))?",
    "frequency_hz": r"(damped )?(f|freq|frequency) hz",
    "damping_pct": r"(damping|zeta)( ratio)? (pct|%)",
}
_NO_PLACE = re.compile(
    r"|name|notes?|comments?|remarks|mode|index|no|#|real|imag|(\w+ )?(freq|damping).*"
)
_NUMERIC = re.compile(r"[-+(. ]*\d[-+\d.,eEij) ]*")
_SUMMARY = re.compile(r"(grand |sub)?totals?|sum|average|mean")
MOST_ROWS, MOST_TITLE_LINES = 100_000, 50
BAND_HZ = 0.05, 15.0
MOST_PCT = 30  # a mode that is better damped dies too soon to be measured
WORTH_LISTING_PCT = 10  # A mode that only the model has is listed if its damping is under this.
# The default span of records. It is short, since a model describes one operating point.
SPAN_S = 600

log = logging.getLogger(__name__)


class ModelMode(NamedTuple):
    name: str
    damping_pct: float
    shaped: Shaped


class Measured(NamedTuple):
    series: str
    damping_pct: float | None
    interval_pct: tuple[float, float]
    shaped: Shaped


class Match(Struct, kw_only=True):
    """A measured mode, a model's, or the pair."""

    series: str | None = None
    frequency_hz: float | None = None
    damping_pct: float | None = None
    damping_low_pct: float | None = None
    damping_high_pct: float | None = None
    model: str | None = None  # its name, or its line in the table
    model_frequency_hz: float | None = None
    model_damping_pct: float | None = None
    difference_hz: float | None = None  # the model's, less the measured
    difference_pct: float | None = None  # the same, in points
    likeness: float | None = None
    finding: str


class ModelCheck(NamedTuple):
    measured: str  # in words
    matches: list[Match]

    def as_json(self) -> bytes:
        return msgspec.json.encode({"series": "eigenvalues", "pairs": self.matches})

    def lines(self) -> list[str]:
        def cell(value: float | None, form: str) -> str:
            return " " * len(format(0, form)) if value is None else format(value, form)

        def line(m: Match) -> str:
            span = f"({m.damping_low_pct:.1f} to {m.damping_high_pct:.1f})" if m.series else ""
            return (
                f"{m.series or '':8}{cell(m.frequency_hz, '6.3f')}{cell(m.damping_pct, '6.1f')}"
                f" {span:15}{cell(m.model_frequency_hz, '7.3f')}{cell(m.model_damping_pct, '6.1f')}"
                f"{cell(m.difference_hz, '+9.3f')}{cell(m.difference_pct, '+7.1f')}"
                f"{cell(m.likeness, '8.2f')}  {f'{m.model}: ' if m.model else ''}{m.finding}"
            )

        above = f"{'':10}{'MEASURED':31}{'MODEL':12}DIFFERENCE"
        units = f"{'':12}Hz     %{'':21}Hz     %       Hz points  shapes"
        return [f"Measured: {self.measured}", "", above, units, *map(line, self.matches)]


def is_eigenvalue_table(path: Path) -> bool:
    return _header_of(path) is not None


def _header_of(path: Path) -> tuple[int, str] | None:
    """The number of lines above the headings, and the mark between the cells."""
    with suppress(OSError, csv.Error), path.open(encoding="utf-8-sig", errors="replace") as file:
        top = file.read(1 << 20).split("\n")[:MOST_TITLE_LINES]
        for (above, line), delimiter in product(enumerate(top), ",;\t"):
            headings = {*map(_heading, next(csv.reader([line], delimiter=delimiter)))}
            if headings >= {*POLE} or headings >= {*FIGURES}:
                return above, delimiter
    return None


def _heading(cell: str) -> str:
    words = " ".join(re.sub(r"[][()_.,]", " ", folded(cell)).split())
    known = (name for name, forms in _SPELLINGS.items() if re.fullmatch(forms, words))
    return next(known, folded(cell))


def read_eigenvalues(path: Path) -> list[ModelMode]:
    """Those that could be measured. Of a conjugate pair, only the one above the real axis."""
    if not (header := _header_of(path)):
        raise UserError(
            f"{path} must be a CSV file with the columns real and imag,"
            " or frequency_hz and damping_pct"
        )
    above, delimiter = header
    with path.open(encoding="utf-8-sig", errors="replace", newline="") as file:
        table = csv.reader(islice(file, above, None), delimiter=delimiter)
        try:
            headings, *rows = islice(table, MOST_ROWS + 2)
        except csv.Error as error:
            raise UserError(f"{path}: {error}") from None
    headings = [*map(_heading, headings)]
    if len(rows) > MOST_ROWS or len(set(named := [*filter(None, headings)])) < len(named):
        raise UserError(f"{path} may have {MOST_ROWS} rows, and no heading twice")
    by_line = {}
    for line, row in enumerate(rows, above + 2):
        row = [cell.strip() for cell in row]
        if not any(row) or _SUMMARY.fullmatch(folded(row[0])):
            continue
        if len(row) < headings.index(named[-1]) + 1 or any(row[len(headings) :]):
            raise UserError(f"{path}, line {line}: it has {len(row)} cells, not {len(headings)}")
        by_line[line] = dict(zip(headings, row, strict=False))
    decimal_mark = "." if delimiter == "," else ","
    places = [heading for heading in named if not _NO_PLACE.fullmatch(heading)]
    texts = {p: [cells[p] for cells in by_line.values() if cells[p]] for p in places}
    if words := [p for p in places if not any(_NUMERIC.fullmatch(text) for text in texts[p])]:
        log.warning(
            "%s: columns are not used, as they hold no shape: %s", path.name, some_of(words)
        )
    modes: list[ModelMode] = []
    for line, cells in by_line.items():
        try:
            modes += _modes_in(cells, line, decimal_mark, [p for p in places if p not in words])
        except UserError as error:
            raise UserError(f"{path}, line {line}: {error}") from None
    if not modes:
        raise UserError(
            f"{path} has no mode from {BAND_HZ[0]:g} to {BAND_HZ[1]:g} Hz with a damping under"
            f" {MOST_PCT}%. Give real in 1/s, and a positive imag in rad/s"
        )
    return modes


def _modes_in(
    cells: dict[str, str], line: int, decimal_mark: str, places: list[str]
) -> Iterator[ModelMode]:
    def number(heading: str) -> complex:
        text = cells[heading].replace(" ", "").replace(decimal_mark, ".")
        text = text.replace("\N{MINUS SIGN}", "-").removesuffix("%" * (heading == FIGURES[1]))
        # Python brackets a complex number, but a spreadsheet brackets a negative one.
        if text.startswith("(") and not text.endswith("j)"):
            raise UserError(
                f"{shown(cells[heading])} under {shown(heading)} may be negative:"
                " write it with its sign, and without brackets"
            )
        with suppress(ValueError):
            if cmath.isfinite(value := complex(text[:-1] + "j" if text[-1:] == "i" else text)):
                return value
        raise UserError(f"{shown(cells[heading])} under {shown(heading)} is not a number")

    def plain(heading: str) -> float:
        if not (value := number(heading)).imag:
            return value.real
        if heading == "imag" and not value.real:
            return value.imag
        raise UserError(f"{shown(cells[heading])} under {shown(heading)} must not be complex")

    if cells.keys() >= {*POLE}:
        pole = complex(*map(plain, POLE))
        hz, pct = pole.imag / (2 * math.pi), -100 * pole.real / (abs(pole) or 1)
    else:
        hz, pct = map(plain, FIGURES)
    if BAND_HZ[0] <= hz <= BAND_HZ[1] and pct < MOST_PCT:
        shape = {place: number(place) for place in places if cells[place]}
        yield ModelMode(printable(cells.get(NAME, "")) or f"line {line}", pct, Shaped(hz, shape))


def check_fit(fit: Pooled, table: Path) -> ModelCheck:
    measured = [
        Measured("pooled", mode.damping_pct, mode.damping_interval_pct, shaped(mode))
        for mode in fit.record.by_frequency()
    ]
    return ModelCheck(fit.headline(), _matches(measured, read_eigenvalues(table)))


def check_records(records: Iterable[Record], names: Mapping[int, str], table: Path) -> ModelCheck:
    """Each series' certified modes, by their medians. The interval is that of a typical estimate,
    since estimates that share their samples do not narrow it. A poorly damped ambient mode often
    has only a range, so one that was withheld for most of the span is given by that."""
    model, by_series, ambient = read_eigenvalues(table), defaultdict(list), []
    for record in records:
        ambient += [record] * (record.series == "ambient")
        areas = sorted([*record.contributing, *record.silent, *(e.area for e in record.excluded)])
        trusted = set(record.contributing)
        for mode in (mode for mode in record.modes if mode.kind == "natural"):
            pairs = np.frombuffer(mode.shape, np.uint8).reshape(-1, 2)
            phasors = pairs[:, 0] * np.exp(pairs[:, 1] * (2j * np.pi / 256))
            placed = zip(areas, phasors.tolist(), strict=False)
            shape = {area: phasor for area, phasor in placed if phasor and area in trusted}
            by_series[record.series].append((mode, shape))
    measured = []
    for series, own in sorted(by_series.items()):
        own.sort(key=lambda each: each[0].frequency_hz)
        troughs = troughs_in(np.array([mode.frequency_hz for mode, _ in own]))
        for places in np.split(np.arange(len(own)), troughs):
            measured.append(_typical(series, [own[at] for at in places], names))
    certified_hz = [each.shaped.frequency_hz for each in measured if each.series == "ambient"]
    ranges = [
        Measured("ambient", None, (low, high), Shaped(hz, {}))
        for _, hz, low, high in ranges_in(0, ambient)
        if not any(same_swing(hz, own) for own in certified_hz)
    ]
    measured = sorted(measured + ranges, key=lambda each: (each.series, each.shaped.frequency_hz))
    if not measured:
        raise UserError("no mode was certified in that span, so choose another")
    words = f"the medians of {sum(map(len, by_series.values()))} certified estimates"
    words += ", and of withheld modes' ranges" * bool(ranges)
    return ModelCheck(words, _matches(measured, model))


def _typical(
    series: str, estimates: Sequence[tuple[Mode, dict[int, complex]]], names: Mapping[int, str]
) -> Measured:
    figures = [(m.frequency_hz, m.damping_pct, *m.damping_interval_pct) for m, _ in estimates]
    hz, pct, low, high = np.median(figures, axis=0).round(3).tolist()
    shape = {}
    if areas := sorted({area for _, own in estimates for area in own}):
        rows = np.array([[own.get(area, 0) for area in areas] for _, own in estimates])
        principal = np.linalg.svd(rows, full_matrices=False)[2][0]  # each has its own zero of phase
        shape = {folded(names[a]): p for a, p in zip(areas, principal, strict=True)}
    return Measured(series, pct, (low, high), Shaped(hz, shape))


def _matches(measured: list[Measured], model: list[ModelMode]) -> list[Match]:
    matches, taken, theirs = [], set[int](), [mode.shaped for mode in model]
    for series in dict.fromkeys(each.series for each in measured):
        ours = [each for each in measured if each.series == series]
        paired = partners([each.shaped for each in ours], theirs)
        taken.update(paired.values())
        for at, mode in enumerate(ours):
            matches.append(_match(mode, model[paired[at]] if at in paired else None, theirs))
    alone = (m for at, m in enumerate(model) if at not in taken)
    poor = sorted(
        (m for m in alone if m.damping_pct < WORTH_LISTING_PCT), key=lambda m: m.shaped[0]
    )
    return matches + [_with(Match(finding="found only in the model"), mode) for mode in poor]


def _with(match: Match, model: ModelMode) -> Match:
    match.model, match.model_frequency_hz = model.name, round(model.shaped.frequency_hz, 3)
    match.model_damping_pct = round(model.damping_pct, 2)
    return match


def _match(mode: Measured, model: ModelMode | None, theirs: list[Shaped]) -> Match:
    (low, high), hz = mode.interval_pct, mode.shaped.frequency_hz
    match = Match(
        series=mode.series,
        frequency_hz=hz,
        damping_pct=mode.damping_pct,
        damping_low_pct=low,
        damping_high_pct=high,
        finding="not found in the model",
    )
    near = [other for other in theirs if cost(Shaped(hz, {}), other) < 0]
    if model is None:
        if near and all(cost(mode.shaped, other) >= 0 for other in near):
            match.finding += ", whose modes near that frequency have other shapes"
        return match
    match.difference_hz = round(model.shaped.frequency_hz - hz, 3)
    if mode.damping_pct is not None:
        match.difference_pct = round(model.damping_pct - mode.damping_pct, 2)
    match.finding, match.likeness = "inside the interval", likeness(mode.shaped, model.shaped)
    if not low <= model.damping_pct <= high:
        match.finding = f"too {'much' if model.damping_pct > high else 'little'} damping"
    unmeasured = [place for place in model.shaped.shape if place not in mode.shaped.shape]
    if match.likeness is None and unmeasured:
        match.finding += (
            ". It is paired by frequency alone, since no shape was measured under these headings:"
            f" {some_of(unmeasured)}"
        )
    if match.likeness is None and len(near) > 1:
        match.finding += (
            f". But {len(near)} of the model's modes are near: to tell them apart, give shapes at"
            f" {LEAST_SHAPED} or more places with the measured names"
        )
    return _with(match, model)
