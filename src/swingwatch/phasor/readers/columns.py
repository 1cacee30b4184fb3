"""What each column of a table is: by the map, or else by its heading, or else by values that rule
out every other reading. The rest is marked with a ?, and is refused if it is needed."""

import logging
import math
import re
from collections import Counter, defaultdict
from dataclasses import dataclass

import numpy as np

from swingwatch.phasor.names import numbered, printable, shown, some_of
from swingwatch.phasor.readers.flags import CODES, good_values, is_status, ruled_out
from swingwatch.phasor.readers.labels import (
    MAINS,
    MIXED_BAND_HZ,
    NOMINAL_BAND_HZ,
    Label,
    as_place,
    is_near,
    parent_of,
)
from swingwatch.phasor.readers.phasors import Bus, Terminal, set_units, wire_station
from swingwatch.phasor.readers.source import MAX_SENSORS, BadFile, Hints, NoRecording, Sensor
from swingwatch.phasor.readers.survey import Column
from swingwatch.phasor.signal_map import UNCLEAR, UNIT_SIZES, Signal, units_of

SAME_GRID_HZ = 0.02  # between the medians of two frequencies
APART_HZ = 0.5  # an island seldom stays further from the rest
ROUGH_HZ = 0.1  # between surveyed rows
FLAG_ROWS, MAX_FLAG_VALUES = 1 << 16, 4096
_LETTERED = re.compile(r"(.+)[ _.:/-]([A-Za-z]|\d+)")
_SYMBOLS = "PQSUVI"  # of other quantities, as in Ash_P

log = logging.getLogger(__name__)


@dataclass
class Wiring:
    """Which columns make one sensor."""

    sensor: Sensor
    main: Column  # its frequency or, failing that, its angle, its voltage or its power
    bus: Bus
    terminals: list[Terminal]


def refusal(row: Signal) -> BadFile:
    """For a row that has a ?. It gives the whole map that would settle it."""
    heading = row._fields[row.index(UNCLEAR)]
    return BadFile(
        f"{shown(row.channel)} {row.note}. Fill in its {heading} in a --map, whose two lines may be"
        f" `channel,{heading}` and `{row.channel[:80]},...`; `swingwatch map` writes a whole one"
    )


def wire(name: str, station: str, columns: list[Column], hints: Hints) -> list[Wiring]:
    """Settles each column's `signal`. `station` stands in where a heading names none."""
    if len(columns) > 30 * MAX_SENSORS:
        raise BadFile(f"it has more than {MAX_SENSORS} sensors")
    _begin(station, columns, hints)
    _find_frequencies(name, columns, hints)
    frequencies = [column for column in columns if column.quantity == "frequency"]
    set_units(columns, frequencies, hints)
    stations = _stations(station, columns, frequencies)
    wirings, seen = [], Counter[str]()
    wired = {own: wire_station(own, members) for own, members in stations.items()}
    mains = frequencies or [main for bus, _ in wired.values() if (main := bus.angle)]
    mains = mains or [
        main
        for bus, terminals in wired.values()
        if (main := bus.magnitude or next((terminal.mw for terminal in terminals), None))
    ]
    for main in mains:
        bus, terminals = wired[own := main.signal.station]
        wired[own] = bus, []  # a station's first sensor has them all
        seen[main.label.name] += 1
        areas = (column.said.area for column in (main, *stations[own]))
        main.settle(
            area=hints.signal_map.says("", station=own).area or next(filter(None, areas), "")
        )
        sensor = Sensor(
            printable(own),
            f"{main.label.name} {seen[main.label.name]}",
            main.digest,
            tuple(terminal.name for terminal in terminals),
            main.step * abs(main.scale) if frequencies else 0,
            area=main.signal.area,
        )
        wirings.append(Wiring(sensor, main, bus, terminals))
    _set_flags(columns, hints)
    if hints.signal_map.draft is None:
        _check(name, columns, wirings)
    return wirings


def summary(columns: list[Column]) -> str:
    """Which columns were used, in which units."""
    used = Counter(
        f"flags, good by {c.signal.good}"
        if c.quantity == "flag"
        else f"{c.quantity} in {c.signal.unit}{' from nominal' * bool(c.offset)}"
        for c in columns
        if c.quantity != "unused"
    )
    names = [c.label.name for c in columns if c.quantity == "unused" and c.label.name]
    unused = f"; other quantities, not used ({len(names)}): {some_of(names, 2)}" * bool(names)
    return ", ".join(f"{words} ({count})" for words, count in used.items()) + unused


def no_phasor_data(labels: list[Label]) -> NoRecording:
    names = some_of([label.name for label in labels if label.name], 6) or "none"
    advice = "; if they are, give their --unit, or a --map" * any(not c.quantity for c in labels)
    return NoRecording(
        "it holds no phasor data: no channel is a frequency in Hz, a voltage, its angle or a power"
        f" (its channels: {names}){advice}"
    )


def _begin(station: str, columns: list[Column], hints: Hints) -> None:
    """With what the map and the headings say. A word in a place's name is no quantity."""
    owners = Counter(column.label.station for column in columns)
    stations = {c.label.station for c in columns if c.label.quantity == "frequency"}
    has_names = not stations and "" in {column.label.quantity for column in columns}
    headings = numbered([f"{c.label.name}:{c.label.type}".removesuffix(":") for c in columns])
    for column, heading in zip(columns, headings, strict=True):
        label = column.label
        is_alone = owners[label.station] == 1 and parent_of(label.station, stations) not in stations
        is_like = is_near(column.typical, MIXED_BAND_HZ) and column.digest
        if label.by_name_only and label.quantity not in ("frequency", "speed") and is_alone:
            is_place = is_like or (has_names and label.quantity not in ("flag", "unused"))
            column.label = label = as_place(label) if is_place else label
        channel = heading if any(owners) else f"{station}/{heading}"
        column.said = said = hints.signal_map.says(channel, heading, f"{station}/{heading}")
        is_own = said.quantity in ("", label.quantity.replace("speed", "frequency"))
        quantity = label.quantity if is_own else said.quantity
        if hints.unit in ("deg", "rad") and not quantity and label.name:
            quantity = "angle"
        column.scale = float(said.scale or 1)
        column.signal = said._replace(
            quantity=quantity, unit=said.unit or label.unit, station=said.station or label.station
        )


def _find_frequencies(name: str, columns: list[Column], hints: Hints) -> None:
    """A column whose heading names no quantity is a frequency if it has the grid's level."""
    _read_letters(columns)
    told = [c for c in columns if c.quantity == "frequency"]
    for column in (column for column in columns if column.quantity == "speed"):
        column.settle(quantity="unused" if told and not column.said.quantity else "frequency")
    told = [c for c in columns if c.quantity == "frequency"]
    bare = [column for column in columns if not column.quantity and column.label.name]
    live = [column for column in told if column.digest]
    found = _beside(live, bare) if live else _among_themselves(bare, hints)
    for column in (column for column in columns if not column.quantity):
        column.settle(quantity="frequency" if column in found else "unused")
    if (left := [c.label.name for c in bare if c.quantity == "unused"]) and (told or found):
        log.warning(
            "%s: left out %d columns that neither heading nor values show to be frequencies: %s",
            *(name, len(left), some_of(left)),
        )
    frequencies = [column for column in columns if column.quantity == "frequency"]
    levels = {hz for hz in (50, 60) for c in frequencies if abs(c.level - hz) < NOMINAL_BAND_HZ}
    nominal_hz = hints.nominal or (levels.pop() if len(levels) == 1 else None)
    absolute = [column for column in frequencies if column.digest and is_near(column.level)]
    for column in frequencies:
        _set_frequency_unit(column, hints, nominal_hz)
        if column.offset and absolute and not column.said.quantity:
            off_hz = ((abs(math.remainder(c.level, 10)), c.spread) for c in absolute)
            is_twice = column.signal.station in {c.signal.station for c in absolute} - {""}
            if is_twice or all(abs(column.level - hz) > SAME_GRID_HZ + by for hz, by in off_hz):
                column.settle(quantity="unused", note="is in Hz, but no station's frequency")


def _read_letters(columns: list[Column]) -> None:
    """PMU F is one of PMU A to PMU F. In Ash_P beside Ash, the letter is a quantity's symbol."""
    lettered: dict[str, dict[str, Column]] = defaultdict(dict)
    for column in columns:
        match = _LETTERED.fullmatch(column.label.stem)
        if match and not (column.said.quantity or column.signal.unit) and is_near(column.level):
            lettered[match[1]][match[2].upper()] = column
    stations = {c.signal.station for c in columns if c.quantity in ("", "frequency")}
    spelled = {c.signal.station for c in columns if c.quantity == "frequency" and is_near(c.level)}
    spelled -= {own["F"].signal.station for own in lettered.values() if "F" in own}
    for stem, own in lettered.items():
        others = [column for letter, column in own.items() if letter not in f"F{_SYMBOLS}"]
        if (
            "F" in own
            and len(lettered) == 1
            and any(abs(c.level - own["F"].level) < 1 for c in others)
        ):
            own["F"].settle(quantity="", station=own["F"].label.stem)
        elif "F" in own and stem and parent_of(stem, spelled - {""}) in spelled:
            own["F"].settle(quantity="", station=own["F"].label.stem)  # as in Ash Temp F
        elif stem in stations:
            for column in (own[letter] for letter in own if letter in _SYMBOLS):
                column.settle(quantity=column.quantity or "unused")


def _beside(frequencies: list[Column], bare: list[Column]) -> list[Column]:
    def follows(column: Column, other: Column) -> bool:
        is_level = abs(column.level - other.level) < SAME_GRID_HZ + other.spread
        return is_level and bool(column.digest) and column.spread <= 1 + other.spread

    stations = {column.signal.station: column for column in frequencies}
    found = [c for c in bare if is_near(c.level) and any(follows(c, f) for f in frequencies)]
    for column in found:
        own = stations.get(parent_of(column.signal.station, stations))
        if own and column.spread > 2 * own.spread:
            note = "may be a frequency or another quantity (or add its unit to its heading)"
            column.settle(quantity=UNCLEAR, note=note)
    return found


def _among_themselves(bare: list[Column], hints: Hints) -> list[Column]:
    """Among other quantities, an angle or a voltage may be near 50 or 60. Then two must agree."""
    moving = [column for column in bare if column.digest]
    is_mixed = any(not is_near(column.level) for column in moving)
    band_hz = MIXED_BAND_HZ if is_mixed else NOMINAL_BAND_HZ
    near = max(([c for c in bare if abs(c.level - hz) < band_hz] for hz in (60, 50)), key=len)
    near = near if len(near) > 1 or not is_mixed or hints.unit == "hz" else []
    if not near:
        return moving if hints.unit else []
    usual = min(near, key=lambda c: (not c.digest, abs(math.remainder(c.level, 10))))
    for column in (column for column in near if column.digest and not hints.unit):
        nearest_hz = max(column.smallest - usual.largest, usual.smallest - column.largest)
        is_rough = column.move > ROUGH_HZ + usual.move  # its extremes then say nothing
        if (abs(column.typical - usual.typical) if is_rough else nearest_hz) > APART_HZ:
            note = f"stays near {column.level:.1f}, so it may be an island (--unit hz) or a power"
            column.settle(quantity=UNCLEAR, note=note)
    return near


def _set_frequency_unit(column: Column, hints: Hints, nominal_hz: int | None) -> None:
    """A deviation is added to the nominal frequency."""
    units = units_of("frequency")
    told = [unit for unit in units if unit.lower() == hints.unit]
    unit = next(filter(units.__contains__, [column.said.unit, *told, column.label.unit]), "")
    if unit != "mHz" and (is_near(column.level) or not (unit or column.digest)):
        unit = "Hz"
    elif not unit and is_near(column.level / math.tau):
        unit = "rad/s"
    elif not unit and column.label.quantity == "speed":
        unit = "pu"
    column.scale *= (nominal_hz or 60) if unit == "pu" else UNIT_SIZES.get(unit, 1)
    is_deviation = column.level < NOMINAL_BAND_HZ
    column.offset = (nominal_hz or 60) * bool(is_deviation and column.digest and unit)
    column.settle(unit=unit)
    if not (unit and (is_deviation or is_near(column.level) or not column.digest)):
        note = f"is about {column.typical:.3g}, which is not Hz near 50 or 60 (its --unit"
        column.settle(unit=UNCLEAR, note=f"{note} for a deviation is hz, mhz or pu)")
    elif unit == "pu" and not nominal_hz:
        column.settle(unit=UNCLEAR, note="is per unit (give --nominal 50 or --nominal 60)")


def _stations(
    stand_in: str, columns: list[Column], frequencies: list[Column]
) -> dict[str, list[Column]]:
    """Each station's columns. A phasor belongs to the station whose name begins its own."""
    names, seen = Counter(column.label.name for column in frequencies), Counter[str]()
    for column in frequencies:  # a name that all share is no station's
        if names[name := column.label.name] > max(0.9 * len(frequencies), 1):
            seen[name] += 1
            own = f"{column.signal.station or 'station'} {seen[name]}"
            column.settle(station=column.said.station or own)
    phasors = [c for c in columns if c.quantity not in ("frequency", "flag", "unused", UNCLEAR)]
    known = {c.label.station: c.signal.station for c in frequencies}
    known |= {c.signal.station: c.signal.station for c in frequencies}
    lines = {c.signal.station for c in phasors if c.quantity == "current"}
    lines -= {c.signal.station for c in phasors if c.quantity in ("voltage", "mw")}
    for kinds in [("angle",), ("voltage", "mw")]:
        owners = (c.signal.station for c in phasors if c.quantity in kinds)
        owners = (owner for owner in owners if owner not in lines)
        known = known or {(bus := _without_phase(owner)): bus for owner in owners}
    stations: dict[str, list[Column]] = {own or stand_in: [] for own in known.values()}
    for column in [*frequencies, *phasors]:
        parent = column.said.station or known.get(parent_of(column.signal.station, known))
        if parent is not None and (parent or stand_in) in stations:
            column.settle(station=parent or stand_in)
            stations[parent or stand_in].append(column)
        else:
            column.settle(quantity="unused", note="belongs to no station")
    return stations


def _without_phase(owner: str) -> str:
    words = r"(?i)[ _.:-]*(?:\bL[123]|phase[ _.-]*[abc]|(?:pos|neg|zero)\w*[ _.-]*seq\w*)$"
    return re.sub(words, "", owner)


def _set_flags(columns: list[Column], hints: Hints) -> None:
    """A flag covers the columns of its station or line, or all if it names none."""
    owned, alike = defaultdict[str, list[Column]](list), defaultdict[str, list[Column]](list)
    for flag in (column for column in columns if column.quantity == "flag"):
        owned[flag.signal.station].append(flag)
    used = dict[Column, None]()
    for column in (column for column in columns if column.quantity not in ("flag", "unused")):
        owners = {"", column.label.name, column.label.station, column.signal.station}
        column.flags = [flag for owner in owners for flag in owned.get(owner, [])]
        used |= dict.fromkeys(column.flags)
    for flag in (flag for own in owned.values() for flag in own):
        heading = (flag.label.type or flag.label.stem).replace(flag.label.station, "", 1)
        alike[heading.strip(" _.:/-").lower()] += [flag] * (flag in used)
        flag.settle(quantity="flag" if flag in used else "unused")
    values = _values_of(list(used))
    of_mains = {flag for c in columns if c.quantity in MAINS for flag in c.flags}
    replayed = {c.label.name.removesuffix("VoltageAng (deg)") + "Status" for c in columns}
    for heading, flags in alike.items():
        kind = "stat" if all(flag.label.name in replayed for flag in flags) else heading
        good, note = good_values(kind, [values[flag] for flag in flags if not flag.said.good])
        good = CODES[hints.status] if hints.status and is_status(heading) else good
        for flag in flags:
            flag.settle(good=flag.said.good or good, note=note * (good == UNCLEAR))
            if flag.signal.good == UNCLEAR and is_status(heading) and flag not in of_mains:
                flag.settle(quantity="unused", good="", note="is a line's or a breaker's")
    for flag in (flag for flag in used if flag.said.good and any(v > -1 for v in values[flag])):
        if all(ruled_out(flag.said.good, np.array([*values[own]])).all() for own in used):
            flag.settle(good=UNCLEAR, note=f"never has the map's {shown(flag.said.good)}")
    for column in columns:
        column.flags = [flag for flag in column.flags if flag.quantity == "flag"]


def _values_of(flags: list[Column]) -> dict[Column, set[float]]:
    """From every row, since one value may show the code. Words that mean good are left out."""
    found: dict[Column, set[float]] = {flag: set() for flag in flags}
    for series in {flag.series for flag in flags}:
        own = [flag for flag in flags if flag.series is series]
        for first in range(0, len(series.rows), FLAG_ROWS):
            rows = series.rows[first : first + FLAG_ROWS]
            block = series.matrix.mapped(first)[rows, np.array([[flag.place] for flag in own])]
            for flag, values in zip(own, block, strict=True):
                if len(found[flag]) < MAX_FLAG_VALUES:
                    found[flag].update(np.unique(values[np.isfinite(values)]).tolist())
    return found


def _check(name: str, columns: list[Column], wirings: list[Wiring]) -> None:
    """Refuses what is unclear and needed, and names the power that goes unwatched."""
    terminals = [terminal for wiring in wirings for terminal in wiring.terminals]
    used = {c for own in terminals for c in ((own.mw, own.mvar) if own.mw else own.columns()) if c}
    mains = {wiring.main for wiring in wirings if wiring.main.quantity in MAINS}
    # One station among others may be out of order.
    is_read = any(main.digest and main.signal.unit != UNCLEAR for main in mains)
    used |= {main for main in mains if not is_read or "--nominal" in main.signal.note}
    for column in columns:
        row = column.signal
        if UNCLEAR in (row.quantity, row.good) or (row.unit == UNCLEAR and column in used):
            raise refusal(row)
        if column.marks and column in used:
            raise BadFile(f"{shown(row.channel)} {column.marks}")
    if not wirings:
        raise no_phasor_data([column.label for column in columns])
    left: dict[str, list[str]] = defaultdict(list)
    for row in (column.signal for column in columns if column.signal.note):
        if row.voltage != UNCLEAR and (row.unit != UNCLEAR or row.quantity == "frequency"):
            left[row.note].append(row.channel)
    for note, channels in left.items():
        log.warning("%s: left out (%d) %s, which %s", name, len(channels), some_of(channels), note)
