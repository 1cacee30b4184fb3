"""A table's voltages, currents and powers: their units, and which of them make one terminal."""

import math
import re
from collections import defaultdict
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from swingwatch.phasor.codec.components import Line, place_of, wire
from swingwatch.phasor.codec.configuration import Component, Phasor
from swingwatch.phasor.readers.labels import parent_of
from swingwatch.phasor.readers.source import Hints
from swingwatch.phasor.readers.survey import COMPARED_ROWS, Column
from swingwatch.phasor.signal_map import UNCLEAR, UNIT_SIZES, units_of

LEAST_AMPERES = 30  # if all currents are smaller, they may be kA or per unit
LOW_VOLTS = 100, 110, 120, 230, 240, 277, 347, 400, 480  # 277 may be a 500 kV line's kV too
MOST_KV, LEAST_V = 550, 1200  # to neutral on any grid, and more than any has between phases
STEADY_SHARE = 0.02  # of a live voltage, from one surveyed row to the next
UNBALANCE = 1.3  # the largest of three phases' currents, over the least
SLOPE_COLUMNS, SLOPE_SPAN = 5, 4
ANGLES = "angle", "current_angle"
_PHASES = Component.PHASE_A, Component.PHASE_B, Component.PHASE_C


class Bus(NamedTuple):
    """The halves of a phasor, which is usually a voltage. Or a line's MW and Mvar."""

    magnitude: Column | None = None
    angle: Column | None = None

    @property
    def first(self) -> Column:
        return next(filter(None, self))


@dataclass
class Terminal:
    name: str
    voltages: list[Bus]  # several if nothing says which
    second: Bus | None
    station: list[Bus]  # all its station's voltages
    current: Bus
    mw: Column | None = None
    mvar: Column | None = None

    def columns(self) -> list[Column]:
        halves = (half for bus in (*self.voltages, self.second or (), self.current) for half in bus)
        return list(filter(None, [*halves, self.mw, self.mvar]))


def set_units(columns: list[Column], frequencies: list[Column], hints: Hints) -> None:
    """Of all but the frequencies. Where a heading has none, values must rule out the others."""
    bare: dict[str, list[Column]] = defaultdict(list)
    for column in (column for column in columns if not column.signal.unit):
        bare[column.quantity.removeprefix("current_")].append(column)
    angle_unit = hints.unit if hints.unit in ("deg", "rad") else _angle_unit(columns, frequencies)
    has_amperes = any(column.level > LEAST_AMPERES for column in bare["current"])
    has_volts = any(column.level > LEAST_V for column in bare["voltage"])
    for column in columns:
        quantity, unit = column.quantity.removeprefix("current_"), column.signal.unit
        if quantity == "frequency" or not units_of(quantity):
            continue
        if not unit and quantity == "voltage":
            unit = _voltage_unit(column, has_volts)
        unit = unit or {"angle": angle_unit, "current": "A" * has_amperes}.get(quantity, "")
        if unit in units_of(quantity):
            column.scale *= 1 if unit == "pu" else UNIT_SIZES[unit]
            column.settle(unit=unit)
        else:
            units = " or ".join(units_of(quantity)[:2])
            advice = " (--unit deg or --unit rad)" * (quantity == "angle")
            column.settle(unit=UNCLEAR, note=f"has no unit that is clearly {units}{advice}")


def _voltage_unit(column: Column, has_volts: bool) -> str:
    """Beside volts, a steady 10 may be a generator's kV, or what is left on an open line."""
    is_dead = column.level < 0.5 or column.move > STEADY_SHARE * column.typical
    if column.level > LEAST_V or is_dead:
        return "V"
    if has_volts or any(abs(column.level / volts - 1) < 0.06 for volts in LOW_VOLTS):
        return ""
    return "pu" if column.level < 2 else "kV" * (column.level <= MOST_KV)


def _angle_unit(columns: list[Column], frequencies: list[Column]) -> str:
    """Empty if nothing shows it. A table of angles alone must say."""
    angles = [column for column in columns if column.quantity in ANGLES]
    bare = [column for column in angles if not column.signal.unit]
    if not (frequencies and bare):
        return ""
    if max(np.nan_to_num(column.largest) for column in bare) > 100 * math.tau:
        bare = [column for column in bare if column.quantity == "angle"]  # radians that add up
    stations = {column.signal.station: column for column in frequencies}
    pairs = ((c, stations.get(parent_of(c.signal.station, stations))) for c in bare[:SLOPE_COLUMNS])
    if len(by_slope := {_unit_by_slope(angle, hz) for angle, hz in pairs if hz} - {""}) == 1:
        return by_slope.pop()
    if any(column.largest > math.tau + 0.01 for column in bare):
        return "deg"
    if len(stated := {column.signal.unit for column in angles} & {"deg", "rad"}) == 1:
        return stated.pop()
    turns = (min(abs(c.largest - math.pi * n) for n in (1, 2)) < 0.1 < c.spread for c in bare)
    return "rad" * any(turns)


def _unit_by_slope(angle: Column, frequency: Column) -> str:
    """Its slope is the frequency, unless it is taken against another bus."""
    with np.errstate(all="ignore"):
        times_s, angles, hz = (
            angle.series.times_s[:COMPARED_ROWS],
            angle.early(angle),
            frequency.early(angle),
        )
        steps_s, turned = (v[SLOPE_SPAN:] - v[:-SLOPE_SPAN] for v in (times_s, angles))
        slopes, hz = turned / steps_s, hz[SLOPE_SPAN // 2 :][: len(turned)]
        is_plausible = np.abs(hz - np.median(np.nan_to_num(frequency.early(angle)))) < 1
        if (sound := np.isfinite(slopes) & (np.abs(turned) < 3) & is_plausible).sum() < 40:
            return ""
        (of_hz, both), (_, of_slopes) = np.cov(hz[sound], slopes[sound])
        if not both > 0.7 * np.sqrt(of_hz * of_slopes):
            return ""
    turns = {"deg": 360, "rad": math.tau}
    return next((unit for unit, turn in turns.items() if 0.6 < both / of_hz / turn < 1.5), "")


def wire_station(station: str, columns: list[Column]) -> tuple[Bus, list[Terminal]]:
    """Its main voltage, and its terminals. A line counts once, by its MW or else by a current."""
    renamed = set[Column]()
    for column in columns:
        own = column.label.phasor if column.quantity not in ("mw", "mvar") else column.label.station
        own = own.replace(parent_of(column.label.station, [station, ""]), "", 1).strip(" _.:/-")
        column.settle(name=(column.said.name or own) * (column.quantity != "frequency"))
        renamed |= {column} if column.said.name not in ("", own, "I") else set()
    voltages, currents = _phasors(columns)
    voltages = [bus for bus in voltages if all(bus)] or voltages
    powers = _pairs(columns, ["mw"], ["mvar"], lambda c: str(place_of(c.signal.name)))
    places = [place_of(pair.first.signal.name) for pair in powers if pair.magnitude]
    totals = [place_of(n) for p in powers if "phase" not in (n := p.first.signal.name).lower()]
    lines = [
        *(c for c in currents if all(c) and place_of(c.first.signal.name) not in places),
        *(p for p in powers if p.magnitude and _is_whole_line(p.first.signal.name, totals)),
    ]
    every = [*voltages, *lines]
    stated = _by_angles(voltages, 0) | _by_angles(
        [bus for bus in lines if bus in currents], len(voltages)
    )
    said = [bus.first.said for bus in every]
    said = [
        r._replace(quantity="mw") if b in powers else r for b, r in zip(every, said, strict=True)
    ]
    phasors = tuple(
        Phasor(bus.first.signal.name, bus in lines, component=stated.get(bus))
        if bus not in powers
        else Phasor(bus.first.signal.name, True, component=Component.POSITIVE)
        for bus in every
    )
    wiring = wire(phasors, tuple(said))
    wired = {line.current: line for line in wiring.lines}
    wired |= {
        at: Line(at, ()) for at in wiring.unread if every[at] in powers and not said[at].voltage
    }
    terminals: dict[str, Terminal] = {}
    for at, line in sorted(wired.items(), key=lambda item: every[item[0]].first.place):
        own_voltages = [every[place] for place in line.voltages]
        second = None if line.second is None else every[line.second]
        parts = (Bus(), *every[at]) if every[at] in powers else (every[at], None, None)
        first, buses = every[at].first, [every[place] for place in wiring.buses]
        terminal = Terminal(first.label.station, own_voltages, second, buses, *parts)
        names = [bus.first.signal.name for bus in own_voltages]
        first.settle(voltage=UNCLEAR if len(names) > 1 else "".join(names))
        if len(names) > 1:
            first.settle(note=f"may go with any of {', '.join(names)}")
        if not (terminal.mw or all(map(all, own_voltages))):
            first.settle(note="needs a phase-to-neutral voltage with its angle")
        elif not terminal.mw and "pu" in (column.signal.unit for column in terminal.columns()):
            first.settle(note="is per unit, or its voltage is: a map can give a unit and a scale")
        else:
            if terminal.name in terminals or first in renamed:
                terminal.name = f"{station} {first.signal.name}"
            terminals[terminal.name] = terminal
    for at, cause in wiring.unread.items():
        if at not in wired:
            every[at].first.settle(voltage=said[at].voltage, note=f"has no voltage: {cause}")
    for pair in (pair for pair in (*currents, *powers) if not all(pair) and pair not in lines):
        if pair.magnitude or pair in powers:
            pair.first.settle(note="lacks its angle" if pair in currents else "lacks its MW")
    kept = {c for at in (*wiring.voltages, *wired, *wiring.unread) for c in every[at]}
    for column in (c for c in columns if c.quantity != "frequency"):
        column.settle(
            quantity=column.quantity.removeprefix("current_") if column in kept else "unused"
        )
    return Bus() if wiring.main is None else every[wiring.main], list(terminals.values())


def _is_whole_line(name: str, totals: list[list[str]]) -> bool:
    """The power of each phase gives way to the total."""
    return "phase" not in name.lower() or place_of(name) not in totals


def _phasors(columns: list[Column]) -> tuple[list[Bus], list[Bus]]:
    """The voltages and the currents. An angle is a current's if it has that current's name."""
    pairs = _pairs(columns, ["voltage", "current"], list(ANGLES), lambda c: c.signal.name.lower())
    for pair in pairs:
        is_current = pair.first.quantity.startswith("current")
        for half in filter(None, pair):
            half.settle(name=pair.first.signal.name or "VI"[is_current])
    currents = [pair for pair in pairs if pair.first.quantity.startswith("current")]
    # VR without an angle is a real part.
    voltages = [p for p in pairs if p.angle or not re.search(r"\bV1?R$", p.first.signal.name)]
    return [pair for pair in voltages if pair not in currents], currents


def _pairs(
    columns: list[Column], firsts: list[str], seconds: list[str], name: Callable[[Column], Hashable]
) -> list[Bus]:
    """By their names, then by their headings without the units, and then the last two left."""
    partners: dict[Column, Column] = {}
    left = [column for column in columns if column.quantity in firsts + seconds]
    for key in (name, lambda c: c.label.stem, lambda c: c.quantity.startswith("current")):
        halves: dict[Hashable, tuple[list[Column], list[Column]]] = defaultdict(lambda: ([], []))
        for column in left:
            halves[key(column)][column.quantity in seconds].append(column)
        for group, (own, theirs) in halves.items():
            if len(own) == len(theirs) and (len(own) == 1 or isinstance(group, str)):
                partners |= zip(own, theirs, strict=True)
        left = [c for c in left if c not in partners and c not in partners.values()]
    pairs = [Bus(*pair) for pair in partners.items()]
    pairs += [Bus(c, None) if c.quantity in firsts else Bus(None, c) for c in left]
    return sorted(pairs, key=lambda pair: columns.index(pair.first))


def _by_angles(phasors: list[Bus], voltages: int) -> dict[Bus, Component]:
    """Three that are marked 1 to 3, or A to C, are phases only if they are 120 degrees apart. So
    may three lines' currents be, so numbered ones must be of a size, or have three `voltages`."""
    alike: dict[tuple[str, str], dict[str, Bus]] = defaultdict(dict)
    for phasor in filter(all, phasors):
        if not re.search(r"(?i)\b[VI][ABC]\b|phase", name := phasor.first.signal.name):
            for mark in re.finditer(r"(?<!\d)[0-3](?!\d)|\b[ABC]\b", name):
                alike[name[: mark.start()], name[mark.end() :]][mark[0]] = phasor
    found: dict[Bus, Component] = {}
    for own in (own for own in alike.values() if own.keys() in ({*"123"}, {*"ABC"})):
        trio = [own[mark] for mark in sorted(own)]
        turns = (np.exp(1j * bus.angle.early(trio[0].first)) for bus in trio if bus.angle)
        total, sizes = np.abs(sum(turns)), [bus.first.level for bus in trio]
        is_even = "A" in own or voltages > 2 or max(sizes) <= UNBALANCE * min(sizes)
        are_phases = is_even and np.mean(total < 0.6) > np.mean(total >= 0.6)
        found |= zip(trio, _PHASES if are_phases else [Component.POSITIVE] * 3, strict=True)
    return found
