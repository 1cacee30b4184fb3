"""A table's voltages, currents and powers: their units, and which of them make one terminal."""

import logging
import math
import re
from collections import defaultdict
from dataclasses import dataclass, replace

import numpy as np

from swingwatch.phasor.codec.components import LEVEL
from swingwatch.phasor.codec.voltages import DEAD_SHARE
from swingwatch.phasor.readers.labels import COMPONENT_WORDS, UNITS, parent_of
from swingwatch.phasor.readers.source import BadFile, Hints, shown, some_of
from swingwatch.phasor.readers.survey import Column

SPELLINGS = {"v": "V", "kv": "kV", "a": "A", "amp": "A", "ka": "kA", "hz": "Hz", "mhz": "mHz"}
PREFERRED = "1", "", "a", "b", "c", "2", "0"  # components; the best first
IN_PHASE, NOISE = PREFERRED[:3], PREFERRED[-2:]  # on a balanced line
LEAST_AMPERES = 30  # if all currents are smaller, they may be kA or per unit
LOW_VOLTS = 100, 110, 120, 230, 240, 277, 347, 400, 480  # 277 may be a 500 kV line's kV too
MOST_KV = 550
GENERATOR_KV = 30  # none has more
STEADY_SHARE = 0.02  # of a live voltage, from one surveyed row to the next
UNBALANCE = 1.3  # the largest of three phases' currents, over the least
SLOPE_ROWS, SLOPE_COLUMNS, SLOPE_SPAN = 20_000, 5, 4

_CURRENT_MARK = re.compile(r"(?<![A-Za-z])I[1ABC](?=$|[WXYSTUZ]?PM)")
_BETWEEN_PHASES = re.compile(
    r"(?<![a-z\d])(?:(?:[vu]|voltage|phase)[ _]?(?:ab|bc|ca|rs|ry|yb|l-?l|l[123][-_]?l?[123])"
    r"|u(?:12|23|31)|(?:line|phase)[ -]to[ -](?:line|phase))(?:m|mag)?(?![a-z\d])",
    re.IGNORECASE,
)

Parts = dict[str, Column]  # of one terminal, by quantity

log = logging.getLogger(__name__)


@dataclass(eq=False)
class Phasor:
    magnitude: Column | None
    angle: Column | None

    @property
    def first(self) -> Column:
        column = self.magnitude or self.angle
        assert column
        return column

    @property
    def component(self) -> str:
        return self.first.label.component

    @property
    def rank(self) -> tuple[bool, bool, int]:
        is_whole = self.magnitude and self.angle
        return self.component in NOISE, not is_whole, PREFERRED.index(self.component)


def is_noise(column: Column) -> bool:
    """Whether it is called a negative or zero sequence in so many words. V2 may be a second bus."""
    return column.label.component in NOISE and bool(COMPONENT_WORDS.search(column.label.name))


def claim_current_angles(columns: list[Column]) -> None:
    """An angle is a current's if it has that current's name, as both halves of Ash:I1 do."""
    owners: dict[str, set[str]] = defaultdict(set)
    for column in columns:
        owners[column.label.station].add(column.label.quantity)
    if any("voltage" in own for own in owners.values()):
        for column in columns:
            if column.label.quantity == "angle" and owners[column.label.station] == {
                "current",
                "angle",
            }:
                column.label = replace(column.label, quantity="current_angle")


def set_units(
    by_quantity: dict[str, list[Column]], frequencies: list[Column], hints: Hints
) -> tuple[list[str], set[Column]]:
    """Gives them in words, and the columns whose unit is in too much doubt for power."""
    angles = by_quantity["angle"] + by_quantity["current_angle"]
    bare = [
        c
        for c in angles + by_quantity["voltage"] + by_quantity["current"]
        if c.label.unit not in UNITS
    ]
    angle_unit = hints.unit if hints.unit in ("deg", "rad") else ""
    if not angle_unit and (unsaid := [c for c in angles if c.label.unit not in UNITS]):
        if not frequencies and unsaid[0].label.quantity == "angle":
            raise BadFile(
                f"it has only angles, and {shown(unsaid[0].label.name)} has no unit:"
                " give --unit deg or --unit rad"
            )
        angle_unit = _angle_unit(unsaid, angles, frequencies)
    are_amperes = any(c.typical > LEAST_AMPERES for c in bare if c.label.quantity == "current")
    stations = {column.label.station for column in frequencies or angles}
    highest = {
        parent_of(column.label.station, stations): column
        for column in sorted((c for c in bare if c.largest > 0), key=lambda c: c.largest)
        if column.label.quantity == "voltage"
    }
    doubtful = set()
    for column in bare:
        if column.label.quantity not in ("current", "voltage"):
            unit, is_sure = angle_unit or "rad", bool(angle_unit)
        elif column.label.quantity == "current":
            unit, is_sure = "a", are_amperes
        else:
            station = parent_of(column.label.station, stations)
            unit, is_sure = _voltage_unit(column, highest.get(station, column))
        column.label = replace(column.label, unit=unit)
        doubtful |= set() if is_sure else {column}
    words = []
    for quantity in ("angle", "voltage", "current", "current_angle"):
        for column in by_quantity[quantity]:
            column.scale = UNITS[unit := column.label.unit][1]
            doubtful |= {column} if unit == "pu" else set()
            words.append(f"{quantity.replace('_', ' ')} in {SPELLINGS.get(unit, unit)}")
    return words, doubtful


def _voltage_unit(column: Column, highest: Column) -> tuple[str, bool]:
    """And whether it is sure. Noise shows no unit, so it has that of its station's highest."""
    unit, is_sure = _unit_by_size(column)
    if column.largest >= DEAD_SHARE * highest.largest or unit == _unit_by_size(highest)[0]:
        return unit, is_sure
    if column.typical < 0.5 or column.move > STEADY_SHARE * column.typical:
        return _unit_by_size(highest)
    # A steady 300 beside volts may be another level's kV, or what is induced on an open line.
    return unit, is_sure and min(column.typical, highest.largest / 1000) < GENERATOR_KV


def _unit_by_size(voltage: Column) -> tuple[str, bool]:
    unit = "v" if voltage.largest > 2000 else "kv" if voltage.largest > 2 else "pu"
    may_be_volts = any(abs(voltage.typical / volts - 1) < 0.06 for volts in LOW_VOLTS)
    return unit, unit != "kv" or not (may_be_volts or voltage.typical > MOST_KV)


def _angle_unit(unsaid: list[Column], angles: list[Column], frequencies: list[Column]) -> str:
    """One for the whole table. Empty if nothing shows it."""
    by_station = {column.label.station: column for column in frequencies}
    pairs = [
        (angle, by_station[station])
        for angle in unsaid
        if angle.label.quantity == "angle"
        and (station := parent_of(angle.label.station, by_station)) in by_station
    ]
    if len(by_slope := {_unit_by_slope(*pair) for pair in pairs[:SLOPE_COLUMNS]} - {""}) == 1:
        return by_slope.pop()
    largest = max((column.largest for column in unsaid if column.largest > 0), default=0)
    if largest > 2 * math.pi + 0.01:
        return "deg"
    if len(stated := {c.label.unit[:3] for c in angles if c.label.unit in UNITS}) == 1:
        return stated.pop().replace("°", "deg")
    turns = any(min(abs(c.largest - math.pi * n) for n in (1, 2)) < 0.1 < c.spread for c in unsaid)
    return "rad" * turns


def _unit_by_slope(angle: Column, frequency: Column) -> str:
    """Its slope is the frequency, unless it is taken against another bus."""
    series, times_s = angle.series, angle.series.times_s[:SLOPE_ROWS]
    span = math.floor(times_s[0]), math.floor(times_s[-1]) + 1
    times_s, (angles,) = series.between([angle.place], *span)
    own_s, (hz,) = frequency.series.between([frequency.place], *span)
    if min(len(times_s), len(own_s)) < 10 * SLOPE_SPAN:
        return ""
    with np.errstate(all="ignore"):
        steps_s, turned = (v[SLOPE_SPAN:] - v[:-SLOPE_SPAN] for v in (times_s, angles))
        hz = np.interp(times_s[SLOPE_SPAN:] - steps_s / 2, own_s, hz * frequency.scale)
        slopes = turned / steps_s
        sound = (
            np.isfinite(slopes * hz)
            & (np.abs(turned) < 3)
            & (np.abs(hz - np.median(np.nan_to_num(hz))) < 1)
        )
        if sound.sum() < 10 * SLOPE_SPAN:
            return ""
        (of_hz, both), (_, of_slopes) = np.cov(hz[sound], slopes[sound])
        if not both > 0.7 * np.sqrt(of_hz * of_slopes):
            return ""
    turns = {"deg": 360, "rad": 2 * math.pi}
    return next((unit for unit, turn in turns.items() if 0.6 < both / of_hz / turn < 1.5), "")


def voltages_and_terminals(
    name: str, columns: list[Column], stations: set[str], doubtful: set[Column]
) -> tuple[dict[str, Column | None], dict[str, dict[str, Parts]]]:
    """By station: the angle of its main voltage, and its terminals by name."""
    by_station: dict[str, list[Column]] = defaultdict(list)
    for column in columns:
        by_station[parent_of(column.label.station, stations)].append(column)
    terminals: dict[str, dict[str, Parts]] = {}
    angles, unsure = {}, set()
    for station in stations:
        voltages = _paired(by_station[station], "voltage", "angle")
        _set_spares(voltages, station, doubtful)
        voltages = sorted((v for v in voltages if v.component not in NOISE), key=lambda v: v.rank)
        angles[station] = next((voltage.angle for voltage in voltages if voltage.angle), None)
        terminals[station] = {}
        for terminal, parts in _terminals(station, by_station[station], voltages):
            if "mw" not in parts and (own := doubtful.intersection(parts.values())):
                unsure |= own
            else:
                terminals[station].setdefault(terminal, parts)
    if names := [column.label.name for column in columns if column in unsure]:
        log.warning(
            "%s: left out the power of phasors that are per unit, or whose unit is unclear: %s;"
            " put the unit in the heading, as in '(deg)', '(kV)' or '(kA)'",
            *(name, some_of(names)),
        )
    used = {c for own in terminals.values() for parts in own.values() for c in parts.values()}
    unused = [
        c.label.name
        for c in columns
        if c.label.quantity in ("current", "mw", "mvar") and c not in used
    ]
    if unused and not unsure:
        log.warning(
            "%s: left out %d currents and powers that make no terminal: %s; a current needs its"
            " angle, and a phase-to-neutral voltage",
            name,
            len(unused),
            some_of(unused),
        )
    return angles, terminals


def _set_spares(voltages: list[Phasor], station: str, doubtful: set[Column]) -> None:
    """V2 may be a second bus. If it is the negative sequence, it is too small to stand in."""
    usable = [
        (voltage.magnitude, voltage.angle)
        for voltage in sorted(voltages, key=lambda voltage: voltage.rank)
        if voltage.magnitude and voltage.angle and not is_noise(voltage.magnitude)
        if not (
            doubtful & {voltage.magnitude, voltage.angle} or _is_between_phases(voltage, station)
        )
    ]
    for own, _ in usable:
        component = own.label.component
        fitting = (*IN_PHASE, "2") if component in IN_PHASE else (component,)
        own.spares = [
            (v, angle) for v, angle in usable if v != own and v.label.component in fitting
        ]


def has_own_voltage(parts: Parts) -> bool:
    line = parts.get("current") or parts["mw"]
    return _are_alike(parts["voltage"].label.station, line.label.station)


def _paired(columns: list[Column], magnitude: str, angle: str) -> list[Phasor]:
    """By name and component, then by name, and then the last two that are left."""
    phasors = [Phasor(column, None) for column in columns if column.label.quantity == magnitude]
    angles = [column for column in columns if column.label.quantity == angle]
    for depth in (2, 1, 0) if magnitude == "voltage" else (2, 1):
        halves: dict[tuple[str, ...], tuple[list[Phasor], list[Column]]] = defaultdict(
            lambda: ([], [])
        )
        for phasor in (phasor for phasor in phasors if not phasor.angle):
            halves[(phasor.first.label.station, phasor.component)[:depth]][0].append(phasor)
        for column in angles:
            halves[(column.label.station, column.label.component)[:depth]][1].append(column)
        for own, theirs in halves.values():
            for phasor, column in zip(own, theirs, strict=False):
                components = phasor.component, column.label.component
                if depth == 2 or (len(own) == len(theirs) == 1 and set(components) <= {*IN_PHASE}):
                    phasor.angle = column
                    angles.remove(column)
    return phasors + [Phasor(None, column) for column in angles]


def _terminals(
    station: str, columns: list[Column], voltages: list[Phasor]
) -> list[tuple[str, Parts]]:
    """Of one station. Each line counts once, by its MW or else by its best current."""

    def with_voltage(owner: str, components: tuple[str, ...], **own: Column | None) -> Parts:
        fitting = [voltage for voltage in voltages if voltage.component in components]
        if "current" in own:
            fitting = [v for v in fitting if not _is_between_phases(v, station)]
        fitting.sort(key=lambda v: _likeness(v.first.label.station, owner, station), reverse=True)
        own["voltage"] = next(filter(None, (voltage.magnitude for voltage in fitting)), None)
        own["angle"] = next(filter(None, (voltage.angle for voltage in fitting)), None)
        return {quantity: column for quantity, column in own.items() if column}

    lines: dict[str, tuple[str, Parts]] = {}
    currents = _first_phases(_paired(columns, "current", "current_angle"), voltages)
    for current in sorted(currents, key=lambda c: c.rank):
        owner = current.first.label.station
        components: tuple[str, ...] = (
            IN_PHASE if current.component in IN_PHASE else (current.component,)
        )
        if not current.component and voltages:  # it may be of any phase
            components += (voltages[0].component,)
        parts = with_voltage(
            owner, components, current=current.magnitude, current_angle=current.angle
        )
        if len(parts) == 4:
            lines.setdefault(_line(owner), (owner, parts))
    mws, mvars = ([c for c in columns if c.label.quantity == q] for q in ("mw", "mvar"))
    reactive = {_without_pq(column.label.station): column for column in reversed(mvars)}
    totals = {_line(mw.label.station) for mw in mws if not mw.label.component}
    powers: dict[str, Parts] = {}
    for mw in mws:
        line = _line(owner := mw.label.station)
        if not (mw.label.component and line in totals):
            mvar = mvars[0] if len(mws) == len(mvars) == 1 else reactive.get(_without_pq(owner))
            own = with_voltage(owner, PREFERRED, mw=mw, mvar=mvar)
            powers.setdefault(owner, lines.pop(line, ("", {}))[1] | own)
    order = {column.label.station: -at for at, column in enumerate(reversed(columns))}
    return sorted([*lines.values(), *powers.items()], key=lambda line: order[line[0]])


def _first_phases(currents: list[Phasor], voltages: list[Phasor]) -> list[Phasor]:
    """IL1 to IL3, or IR to IT, are one line's phases if their angles are 120 degrees apart. So may
    three lines of a bus be, so they must also be of a size, or each have a voltage of its name."""
    alike: dict[tuple[str, str], list[Phasor]] = defaultdict(list)
    for current in (current for current in currents if current.angle):
        for at in range(len(name := current.first.label.station)):
            alike[name[:at], name[at + 1 :]].append(current)
    trios = (own[:3] for own in alike.values() if len(own) > 2 and not own[0].component)

    def are_phases(trio: list[Phasor]) -> bool:
        sizes = [current.first.typical * current.first.scale for current in trio]
        has_voltages = all(
            any(
                _are_alike(own.first.label.station, current.first.label.station) for own in voltages
            )
            for current in trio
        )
        return (has_voltages or max(sizes) <= UNBALANCE * min(sizes)) and _are_balanced(trio)

    later = {current for trio in filter(are_phases, trios) for current in trio[1:]}
    return [current for current in currents if current not in later]


def _are_balanced(trio: list[Phasor]) -> bool:
    """Three angles that are 120 degrees apart cancel out, and no others do."""
    angles = [phasor.angle for phasor in trio if phasor.angle]
    times_s = angles[0].series.times_s[:SLOPE_ROWS]
    total = np.zeros(len(times_s), np.complex128)
    for angle in angles:
        span = math.floor(times_s[0]), math.floor(times_s[-1]) + 1
        own_s, (values,) = angle.series.between([angle.place], *span)
        total += np.exp(1j * angle.scale * np.r_[values, np.nan][np.searchsorted(own_s, times_s)])
    return bool(np.mean(np.abs(total) < 0.6) > np.mean(np.abs(total) >= 0.6))


def _is_between_phases(voltage: Phasor, station: str) -> bool:
    """Its station's own name, such as Plant U12, says nothing of that."""
    return bool(_BETWEEN_PHASES.search(voltage.first.label.name.replace(station, "", 1)))


def _are_alike(voltage: str, current: str) -> bool:
    """Whether their names are those of one line or phase, as Ash:UL2 and Ash:IL2 are."""
    as_current = re.sub("(?<![A-Za-z])[UV](?=_?(?:L[123]|[RSTY])$)", "I", voltage)
    return _line(as_current) == _line(current)


def _likeness(voltage: str, current: str, station: str) -> tuple[bool, bool, int]:
    """A line's own voltage is best, then one of its level, then one whose name begins its own."""
    level, bus = LEVEL.findall(current), _line(voltage)
    is_its_bus = bus != _line(station) and _line(current).startswith(f"{bus} ")
    is_level = bool(level) and LEVEL.findall(voltage) == level
    return _are_alike(voltage, current), is_level, len(bus) * is_its_bus


def one_of_each_bus(angles: list[Column]) -> list[Column]:
    """Its phases are no witnesses of each other."""

    def bus(angle: Column) -> str:
        """A second line's V2 has the name of its I2."""
        return re.sub("(?:^| )(?:V[ABC]|I2)$", "", _line(angle.label.station))

    best: dict[str, str] = {}
    for angle in sorted(angles, key=lambda c: (not c.digest, PREFERRED.index(c.label.component))):
        best.setdefault(bus(angle), angle.label.component)
    return [angle for angle in angles if angle.label.component == best[bus(angle)]]


def _without_pq(owner: str) -> str:
    return " ".join(re.sub(r"(?i)(?<![a-z])[pq](?=$|[ _.:])|[_:]", " ", owner).split())


def _line(owner: str) -> str:
    """The same for all the phases of a line."""
    return _without_pq(_CURRENT_MARK.sub("", COMPONENT_WORDS.sub("", owner)))
