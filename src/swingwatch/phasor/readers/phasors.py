"""A table's voltages, currents and powers: their units, and which of them make one terminal."""

import math
import re
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from swingwatch.arrays import Complexes
from swingwatch.phasor.codec.components import Line, place_of, plain, wire
from swingwatch.phasor.codec.configuration import Component, Phasor
from swingwatch.phasor.codec.mapped import ASSUMED_PHASE
from swingwatch.phasor.codec.trios import (
    LINES,
    PHASES,
    UNBALANCE,
    UNKNOWN,
    commonest,
    verdicts_on,
    weights_of,
)
from swingwatch.phasor.codec.voltages import INDUCED_V
from swingwatch.phasor.liveness import RATED_SHARE
from swingwatch.phasor.names import numbered
from swingwatch.phasor.readers.labels import kind_named, parent_of
from swingwatch.phasor.readers.source import Hints
from swingwatch.phasor.readers.survey import COMPARED_ROWS, Column
from swingwatch.phasor.signal_map import UNCLEAR, UNIT_SIZES, units_of

LEAST_AMPERES = 30  # if all currents are smaller, they may be kA or per unit
MOST_AMPERES = 30_000
LOW_VOLTS = 100, 110, 120, 230, 240, 277, 347, 400, 480  # 277 may be a 500 kV line's kV too
MOST_KV, LEAST_V = 550, 1200  # to neutral on any grid, and more than any has between phases
STEADY_SHARE = 0.02  # of a live voltage, from one surveyed row to the next
SLOPE_COLUMNS, SLOPE_SPAN = 5, 4
ANGLES = "angle", "current_angle"
_PHASES = Component.PHASE_A, Component.PHASE_B, Component.PHASE_C


class Pair(NamedTuple):
    """The halves of a phasor, or a line's MW and Mvar."""

    magnitude: Column | None = None
    angle: Column | None = None

    @property
    def first(self) -> Column:
        return next(filter(None, self))

    @property
    def name(self) -> str:
        return self.first.signal.name


@dataclass(eq=False)
class Terminal:
    name: str
    voltages: list[Pair]  # several if nothing says which
    second: Pair | None
    station: list[Pair]  # all its station's voltages
    current: Pair
    mw: Column | None = None
    mvar: Column | None = None

    @property
    def meter(self) -> Column | None:
        """Its power, if the table gives that itself. A compensator has only Mvar."""
        return self.mw or self.mvar

    @property
    def lead(self) -> Column:
        """The one whose times are the terminal's."""
        return self.meter or self.current.first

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
    if not bare or (not frequencies and bare[0].quantity == "angle"):
        return ""
    stations = {column.signal.station: column for column in frequencies}
    voltages = [column for column in bare if column.quantity == "angle"][:SLOPE_COLUMNS]
    pairs = ((c, stations.get(parent_of(c.signal.station, stations))) for c in voltages)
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
    times_s, sent_hz = angle.series.times_s[:COMPARED_ROWS], frequency.early(angle)
    with np.errstate(all="ignore"):
        steps_s, turned = (v[SLOPE_SPAN:] - v[:-SLOPE_SPAN] for v in (times_s, angle.early(angle)))
        slopes, hz = turned / steps_s, sent_hz[SLOPE_SPAN // 2 :][: len(turned)]
        is_plausible = np.abs(hz - np.median(np.nan_to_num(sent_hz))) < 1
        if (sound := np.isfinite(slopes) & (np.abs(turned) < 3) & is_plausible).sum() < 40:
            return ""
        (of_hz, both), (_, of_slopes) = np.cov(hz[sound], slopes[sound])
        if not both > 0.7 * np.sqrt(of_hz * of_slopes):
            return ""
    turns = {"deg": 360, "rad": math.tau}
    return next((unit for unit, turn in turns.items() if 0.6 < both / of_hz / turn < 1.5), "")


def wire_station(station: str, columns: list[Column]) -> tuple[Pair, list[Terminal]]:
    """Its main voltage, and its terminals. A line counts once, by its MW or else by a current."""
    for column in columns:
        column.settle(name=column.said.name or column.name)
    (voltages, currents), powers = _phasors(columns), _powers(columns)
    unclear = _unnamed(voltages)
    voltages = [voltage for voltage in voltages if voltage not in unclear]
    metered = [place_of(power.name) for power in powers if power.magnitude]
    currents = [current for current in currents if place_of(current.name) not in metered]
    places_read = [place_of(current.name) for current in currents]
    powers = [own for own in powers if own.magnitude or place_of(own.name) not in places_read]
    every = [*voltages, *currents, *powers]
    stated = _by_angles(voltages, currents)
    stated |= dict.fromkeys(powers, Component.POSITIVE)
    wiring = wire(
        tuple(Phasor(own.name, own not in voltages, component=stated.get(own)) for own in every),
        tuple(own.first.signal if own in powers else own.first.said for own in every),
    )
    lines = list(wiring.lines)
    for at, cause in wiring.unread.items():
        if every[at] in powers and not every[at].first.said.voltage:
            lines.append(Line(at, ()))  # a metered power needs no voltage
        else:
            every[at].first.settle(note=f"has no voltage: {cause}")
    terminals: list[Terminal] = []
    for line in sorted(lines, key=lambda line: every[line.current].first.place):
        if terminal := _terminal(line, every, [every[at] for at in wiring.buses]):
            first = every[line.current].first
            is_taken = any(each.name == terminal.name for each in terminals)
            if is_taken or first.said.name not in ("", first.name, "I"):
                terminal.name = f"{station} {first.signal.name}"
            terminals.append(terminal)
    for terminal, name in zip(terminals, numbered([t.name for t in terminals]), strict=True):
        terminal.name = name
    places = *wiring.voltages, *wiring.unread, *(line.current for line in lines)
    kept = {column for at in places for column in every[at]}
    for column in (column for column in columns if column.quantity != "frequency"):
        column.settle(quantity=column.quantity if column in kept else "unused")
    for pair in _assumed_phases(voltages, currents):
        if pair.first not in kept and not pair.first.said.quantity:
            pair.first.settle(note=f"is {ASSUMED_PHASE}")
    for column in filter(None, (half for pair in unclear for half in pair)):
        column.settle(
            quantity=UNCLEAR, unit=column.said.unit, note="may be of a voltage or a current"
        )
    best = _live([every[at] for at in (wiring.main, *wiring.buses) if at is not None])
    halves = (next(filter(None, own), None) for own in zip(*best, strict=True))
    return Pair(*halves), terminals


def _live(buses: list[Pair]) -> list[Pair]:
    """A field's voltage, or what is left on an open line, gives way to one of the grid's."""
    sizes = [bus.magnitude for bus in buses if bus.magnitude]
    volts = {own: 1000 * own.level for own in sizes if own.signal.unit in ("V", "kV")}
    least_v = min(INDUCED_V, max(volts.values(), default=0) * RATED_SHARE)
    low = [own for own in volts if volts[own] < least_v and not own.said.rated_kv]
    per_unit = {own: own.level for own in sizes if own.signal.unit == "pu"}
    least_pu = min(1, max(per_unit.values(), default=0)) * RATED_SHARE  # an exciter's is over 1
    low += [own for own in per_unit if own.level < least_pu]
    return [bus for bus in buses if bus.magnitude not in low]


def _unnamed(voltages: list[Pair]) -> list[Pair]:
    """A bare magnitude is a voltage if it is too large for a current, or is like all the others."""
    highest = max((pair.magnitude.typical for pair in voltages if pair.magnitude), default=0)
    return [
        Pair(own, angle)
        for own, angle in voltages
        if own
        and angle
        and not (
            own.said.quantity or own.said.unit or own.label.unit or kind_named(own.label.phasor)
        )
        if own.digest and own.typical < min(MOST_AMPERES, 0.9 * highest)
    ]


def _terminal(line: Line, every: list[Pair], station: list[Pair]) -> Terminal | None:
    own, voltages = every[line.current], [every[at] for at in line.voltages]
    second, first = None if line.second is None else every[line.second], own.first
    first.settle(voltage=UNCLEAR if voltages[1:] else "".join(voltage.name for voltage in voltages))
    if voltages[1:]:
        first.settle(note=f"may go with any of {', '.join(voltage.name for voltage in voltages)}")
    if first.quantity in ("mw", "mvar"):
        return Terminal(first.label.station, voltages, second, station, Pair(), *own)
    terminal = Terminal(first.label.station, voltages, second, station, own)
    if not all(map(all, voltages)):
        first.settle(note="needs a phase-to-neutral voltage with its angle")
    elif "pu" in (column.signal.unit for column in terminal.columns()):
        first.settle(note="is per unit, or its voltage is: a map can give a unit and a scale")
    else:
        return terminal
    return None


def _powers(columns: list[Column]) -> list[Pair]:
    """Each line's MW and Mvar. The power of each phase gives way to the total."""
    pairs = _pairs(columns, ["mw"], ["mvar"], lambda column: str(place_of(column.signal.name)))
    whole = [pair for pair in pairs if "phase" not in pair.name.lower()]
    totals = [place_of(pair.name) for pair in whole]
    return [pair for pair in pairs if pair in whole or place_of(pair.name) not in totals]


def _phasors(columns: list[Column]) -> tuple[list[Pair], list[Pair]]:
    """The voltages and the currents. An angle is a current's if it has that current's name."""
    pairs = _pairs(columns, ["voltage", "current"], list(ANGLES), lambda c: c.signal.name.lower())
    for pair in pairs:
        is_current = pair.first.quantity.startswith("current")
        for half in filter(None, pair):
            half.settle(name=pair.first.signal.name or "VI"[is_current])
    currents = [pair for pair in pairs if pair.first.quantity.startswith("current")]
    for pair in currents:
        if pair.angle:
            pair.angle.settle(quantity="current_angle")
        else:
            pair.first.settle(note="lacks its angle")
    voltages = [pair for pair in pairs if pair not in currents]
    # VR without an angle is a real part.
    halves = [pair for pair in voltages if pair.angle or not re.search(r"\bV1?R$", pair.name)]
    return list(filter(all, voltages)) or halves, list(filter(all, currents))


def _pairs(
    columns: list[Column], firsts: list[str], seconds: list[str], name: Callable[[Column], Hashable]
) -> list[Pair]:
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
    pairs = [Pair(*pair) for pair in partners.items()]
    pairs += [Pair(c, None) if c.quantity in firsts else Pair(None, c) for c in left]
    return sorted(pairs, key=lambda pair: columns.index(pair.first))


def _trios(phasors: list[Pair]) -> Iterator[tuple[list[Pair], bool, bool]]:
    """Three whose numbers or letters run on, whether they are numbered, and whether their names
    alone would make them phases."""
    alike: dict[tuple[str, str], dict[int, Pair]] = defaultdict(dict)
    whole = list(filter(all, phasors))
    names = numbered([phasor.name for phasor in whole])
    for phasor, name in zip(whole, names, strict=True):
        if not re.search(r"(?i)\b[VI][ABC]\b|phase", name):
            name += " #1" * (f"{name} #2" in names)
            for mark in re.finditer(r"\d{1,9}|\b[ABC]\b", name):
                number = int(mark[0]) if mark[0].isdigit() else ord(mark[0]) - ord("D")
                alike[name[: mark.start()], name[mark.end() :]][number] = phasor
    for own in (own for own in alike.values() if 0 not in own):  # those are sequences
        for first in (n for n in sorted(own) if {n + 1, n + 2} <= own.keys()):
            yield [own[first + n] for n in range(3)], first > 0, len(own) == 3 and first <= 1


def _assumed_phases(voltages: list[Pair], currents: list[Pair]) -> Iterator[Pair]:
    """They may be three lines, unless their names say more, or three voltages have the numbers."""
    has_three = any(is_numbered for _, is_numbered, _ in _trios(voltages))
    for trio, is_numbered, _ in _trios(currents):
        if not (_says_phases(trio) or (is_numbered and has_three)):
            yield from trio


def _says_phases(trio: list[Pair]) -> bool:
    return bool(re.search(r"\bI A\b", plain(trio[0].name)))  # as Current A does


def _by_angles(voltages: list[Pair], currents: list[Pair]) -> dict[Pair, Component]:
    """Three voltages are phases if they are 120 degrees apart. Currents go by the streams' rule."""
    found: dict[Pair, Component] = {}
    for trio, is_numbered, seem_phases in (*_trios(voltages), *_trios(currents)):
        if trio[0] in found:
            continue
        turned = [bus for bus in voltages if found.get(bus) in _PHASES][:3] * is_numbered
        pairs = [*trio, next(filter(all, voltages), Pair()), *(turned or [Pair()] * 3)]
        phasors = np.array([_early(pair, trio[0].first) for pair in pairs])
        verdict = UNKNOWN
        if trio[0] in currents:
            phasors[3] *= 1000  # in volts
            verdicts = verdicts_on(phasors, np.array(is_numbered), _says_phases(trio))
            verdict = int(commonest(verdicts, weights_of(phasors)))
        if verdict == UNKNOWN:  # a stream could wait for a clearer moment
            total = np.abs(np.exp(1j * np.angle(phasors[:3])).sum(0))
            sizes = [pair.first.level for pair in trio]
            is_even = len(voltages) > 2 or max(sizes) <= UNBALANCE * min(sizes)
            are_turned = np.mean(total < 0.6) > np.mean(total >= 0.6)
            verdict = (PHASES if is_even else LINES * is_numbered) if are_turned else LINES
        if verdict == PHASES:
            found |= zip(trio, _PHASES, strict=True)
        elif verdict == LINES and seem_phases:
            found |= dict.fromkeys(trio, Component.POSITIVE)
    return found


def _early(pair: Pair, like: Column) -> Complexes:
    size, rad = (half.early(like) if half else np.nan * like.early(like) for half in pair)
    with np.errstate(all="ignore"):
        return np.asarray(size * np.exp(1j * rad))
