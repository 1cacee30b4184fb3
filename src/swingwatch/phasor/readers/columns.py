"""What each column of a table is: by the map, or else by its heading, or else by values that rule
out every other reading. The rest is marked with a ?, and is refused if it is needed."""

import logging
import re
from collections import Counter, defaultdict
from dataclasses import dataclass, replace

import numpy as np

from swingwatch.phasor.names import folded, numbered, printable, shown, some_of
from swingwatch.phasor.readers.flags import set_flags
from swingwatch.phasor.readers.frequencies import find_frequencies
from swingwatch.phasor.readers.labels import (
    MAINS,
    MIXED_BAND_HZ,
    Label,
    as_named,
    as_place,
    bracketed,
    is_near,
    is_unit,
    may_be_a_level,
    may_be_a_name,
    names_a_line,
    parent_of,
    read_label,
    with_no_unit,
)
from swingwatch.phasor.readers.phasors import Pair, Terminal, set_units, wire_station
from swingwatch.phasor.readers.source import (
    MAX_SENSORS,
    BadFile,
    Hints,
    NoRecording,
    Sensor,
    Unclear,
)
from swingwatch.phasor.readers.survey import Column
from swingwatch.phasor.readers.thousands import MOST
from swingwatch.phasor.signal_map import ASSUMED, STATED, UNCLEAR, Signal
from swingwatch.phasor.twins import SAME_PMU, SENDER

MOVING_SHARE = 0.05  # of the rows. A value from SCADA changes every few seconds at most
OFF_NOMINAL_HZ = 1  # a grid seldom stays further from 50 or 60
_IN_A_MAP = {"speed": "frequency", "current_angle": "angle"}

log = logging.getLogger(__name__)


@dataclass(eq=False)
class Wiring:
    """Which columns make one sensor."""

    sensor: Sensor
    main: Column  # its frequency or, failing that, its angle, its voltage or its power
    bus: Pair
    terminals: list[Terminal]
    voltages: list[Column]  # all that its station has
    lacks: bool = False  # a signal that may be its own goes unwatched


def refusal(row: Signal) -> BadFile:
    """For a row that has a ?. It gives the whole map that would settle it."""
    heading, cell = row._fields[row.index(UNCLEAR)], printable(row.channel)[:200]
    cell = f'"{cell}"' if "," in cell else cell
    return Unclear(
        f"{shown(row.channel)} {row.note}. Fill in its {heading} in a --map, whose two lines may be"
        f" `channel,{heading}` and `{cell},...`; `swingwatch map` writes a whole one"
    )


def wire(name: str, station: str, columns: list[Column], hints: Hints) -> list[Wiring]:
    """Settles each column's `signal`. `station` stands in where a heading names none."""
    if len(columns) > 30 * MAX_SENSORS:
        raise BadFile(f"it has more than {MAX_SENSORS} sensors")
    _read_letters(columns)
    _read_names(columns)
    _read_forms(columns)
    _read_levels(columns)
    _read_places(columns)
    _begin(station, columns, hints)
    frequencies = find_frequencies(columns, hints)
    set_units(columns, frequencies, hints)
    wirings = _sensors(_stations(station, columns, frequencies), frequencies, hints)
    senders = {column.label.stem: f"{column.typical:.0f}" for column in columns}  # of a replay
    originals = dict[str, str]()
    for wiring in wirings:
        sender = senders.get(f"{wiring.main.label.station}:{SENDER}", "")
        same_as, own = wiring.sensor.same_as, wiring.sensor.station
        if number := senders.get(f"{wiring.main.label.station}:{SAME_PMU}"):
            same_as = same_as or originals.setdefault(number, own)
        wiring.sensor = replace(wiring.sensor, stream=sender, same_as=same_as * (same_as != own))
    for column in (column for column in columns if column.quantity == "current_angle"):
        column.settle(quantity="angle")  # as a map has it, now that no sensor can be read from it
    set_flags(columns, hints)
    for column in (column for column in columns if column.quantity in ("unused", "flag")):
        column.settle(unit="", scale=column.said.scale)
    for column in columns:
        column.settle(basis=STATED if _is_stated(column, hints) else ASSUMED)
    if hints.signal_map.draft is None:
        _check(columns, wirings)
        _name_left_out(name, columns, wirings)
    return wirings


def _sensors(
    stations: dict[str, list[Column]], frequencies: list[Column], hints: Hints
) -> list[Wiring]:
    """One for each frequency, or else for each angle, and one for each station with neither."""
    wired = {name: wire_station(name, columns) for name, columns in stations.items()}
    headings = {name: bus.angle.label.name for name, (bus, _) in wired.items() if bus.angle}
    angles = [  # columns under one heading are several sensors, and no phases
        column
        for name, heading in headings.items()
        for column in stations[name]
        if column.quantity == "angle" and column.label.name == heading
    ]
    mains = frequencies or angles
    timed = {main.signal.station for main in mains}
    others = [
        bus.magnitude or next((terminal.meter for terminal in terminals), None)
        for name, (bus, terminals) in wired.items()
        if name not in timed
    ]
    wirings, seen = [], Counter[str]()
    for main in filter(None, mains + others):
        bus, terminals = wired[station := main.signal.station]
        wired[station] = bus, []  # a station's first sensor has them all
        seen[heading := main.label.name] += 1
        said = (
            hints.signal_map.says("", station=station),
            *(c.said for c in (main, *stations[station])),
        )
        main.settle(area=(area := next((row.area for row in said if row.area), "")))
        channel, names = f"{heading} {seen[heading]}", tuple(own.name for own in terminals)
        step_hz = main.step * abs(main.scale) if frequencies else 0
        sensor = Sensor(printable(station), channel, main.digest, names, step_hz, area=area)
        sensor = replace(sensor, same_as=next((row.same_as for row in said if row.same_as), ""))
        if station not in timed:
            sensor, bus = replace(sensor, is_extra=True), bus._replace(angle=None)
        bus = bus._replace(angle=main) if main.quantity == "angle" else bus
        voltages = [column for column in stations[station] if column.quantity == "voltage"]
        wirings.append(Wiring(sensor, main, bus, terminals, voltages))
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


def _read_letters(columns: list[Column]) -> None:
    """No frequency or MW is in amperes, so beside Frequency (B), (A) is a name."""
    letters: dict[str, set[str]] = defaultdict(set)
    for head, own in (bracketed(column.label) for column in columns if not column.label.type):
        letters[head].update([own] * (len(own) == 1 and own.isalpha()))
    heads = [head for head, own in letters.items() if not all(map(is_unit, own))]
    names = {
        letter
        for head in heads
        if read_label(head).quantity in ("frequency", "mw")
        for letter in letters[head]
    }
    for column in columns if names else ():
        head, own = bracketed(column.label)
        if head in heads and own in names and is_unit(own):
            column.label = with_no_unit(column.label)


def _read_forms(columns: list[Column]) -> None:
    """Ash MW (target) may be no measurement. A power's brackets must hold a unit or name a line."""
    buses = [column.label for column in columns if column.label.quantity in (*MAINS, "voltage")]
    places = {folded(name) for label in buses for name in (label.station, bracketed(label)[1])}
    powers = [(c, *bracketed(c.label)) for c in columns if c.label.quantity in ("mw", "mvar")]
    for column, head, own in powers:
        names_its_station = not read_label(head).station and not places
        if folded(own) not in ("", "actual", "measured") and not (
            is_unit(own) or names_a_line(own, places) or names_its_station
        ):
            note = "may be no measured power: if it is one, give its quantity in a --map"
            column.label = replace(column.label, quantity="unused", note=note)


def _read_levels(columns: list[Column]) -> None:
    """Beside Frequency Ash 230 kV, the kV of Voltage Ash 230 kV is in its station's name too."""
    stations = {c.label.station for c in columns if c.label.quantity == "frequency"}
    for column in (c for c in columns if (c.label.quantity, c.label.unit) == ("voltage", "kV")):
        label = column.label
        if (station := label.station + (unit := label.name[-3:])) in stations:
            column.label = replace(label, station=station, phasor=label.phasor + unit)


def _read_names(columns: list[Column]) -> None:
    """Brackets that tell columns apart hold names, and no units. Beside VM1, F1 is station 1's."""
    brackets: dict[str, set[str]] = defaultdict(set)
    for label in (column.label for column in columns if may_be_a_name(column.label.unit)):
        brackets[label.stem].add(label.unit)
    names = {name for own in brackets.values() if len(own) > 1 for name in own}
    stations = {column.label.station for column in columns}
    for column in columns:
        if (label := column.label).unit in names:
            column.label = as_named(label)
        elif (own := re.sub(r"(?i)^f(?=\d+$)", "station ", label.station)) in stations:
            column.label = replace(label, station=own) if label.station == label.stem else label


def _read_places(columns: list[Column]) -> None:
    """A word in a place's name, as in Richmond VA, is no quantity if it has no other column."""
    owners = Counter(column.label.station for column in columns)
    stations = {c.label.station for c in columns if c.label.quantity == "frequency"}
    has_names = not stations and "" in {column.label.quantity for column in columns}
    for column in (column for column in columns if column.label.by_name_only):
        quantity, owner = column.label.quantity, column.label.station
        is_alone = owners[owner] == 1 and parent_of(owner, stations) not in stations
        is_like = is_near(column.typical, MIXED_BAND_HZ) and column.digest
        is_place = is_like or (has_names and quantity not in ("flag", "unused"))
        if is_alone and is_place and quantity not in ("frequency", "speed"):
            column.label = as_place(column.label)


def _begin(station: str, columns: list[Column], hints: Hints) -> None:
    """With what the map and the headings say."""
    prefix = "" if any(column.label.station for column in columns) else f"{station}/"
    spellings: dict[str, str] = {}
    headings = numbered([f"{c.label.name}:{c.label.type}".strip(":") or "(blank)" for c in columns])
    for column, heading in zip(columns, headings, strict=True):
        label = column.label
        column.said = said = hints.signal_map.says(
            prefix + heading, heading, f"{station}/{heading}"
        )
        if said.unit and not (label.quantity or said.quantity):
            column.label = label = read_label(label.name, label.type, said.unit)
        quantity = label.quantity or "angle" * bool(hints.unit in ("deg", "rad") and label.name)
        if said.quantity not in ("", _IN_A_MAP.get(quantity)):
            quantity = said.quantity
        own = spellings.setdefault(folded(own := said.station or label.station), own)
        column.signal = said._replace(quantity=quantity, unit=said.unit or label.unit, station=own)
        column.scale = float(said.scale or 1)
        if not said.quantity:
            _doubt(column, hints)
        if column.marks and quantity in MOST and not said.scale:
            column.settle(scale=UNCLEAR, note=column.marks)
        if column.is_signed and quantity in ("voltage", "current") and not said.quantity:
            column.settle(quantity="unused", note="is often negative, and so no magnitude")
    # What is left of a current must not pass for a voltage's angle.
    unused = (column.label for column in columns if column.quantity == "unused")
    dropped = {label.phasor for label in unused if label.quantity == "current"}
    for column in (c for c in columns if c.quantity == "angle" and c.label.phasor in dropped):
        column.settle(quantity="current_angle")


def _doubt(column: Column, hints: Hints) -> None:
    """Marks a heading that cannot be taken at its word."""
    if column.label.note:
        column.settle(note=column.label.note)
    elif column.quantity in ("mw", "mvar") and column.signal.unit == "pu":
        column.settle(quantity="unused", note="is per unit: a map can give a unit and a scale")
    elif may_be_a_level(column.label) and is_near(column.typical, OFF_NOMINAL_HZ):
        if (unit := (column.said.unit or hints.unit or "").lower()) == "hz":
            column.settle(quantity="frequency", station=column.said.station or column.label.name)
        elif unit != "kv":
            column.settle(quantity=UNCLEAR, note="may be a voltage, or a frequency (--unit hz)")


def _stations(
    stand_in: str, columns: list[Column], frequencies: list[Column]
) -> dict[str, list[Column]]:
    """Each station's columns. A phasor belongs to the station whose name begins its own."""
    mains = frequencies or [column for column in columns if column.quantity == "angle"]
    names, seen = Counter(column.label.name for column in mains), Counter[str]()
    for column in mains:  # a name that all share is no station's
        if names[name := column.label.name] > max(0.9 * len(mains), 1):
            seen[name] += 1
            own = f"{column.signal.station or 'station'} {seen[name]}"
            column.settle(station=column.said.station or own)
    phasors = [c for c in columns if c.quantity not in ("frequency", "flag", "unused", UNCLEAR)]
    known = {c.label.station: c.signal.station for c in frequencies}
    known |= {c.signal.station: c.signal.station for c in frequencies}
    known = known or {bus: bus for bus in _buses(phasors)}
    strays = [
        c for c in phasors if c.said.station or parent_of(c.signal.station, known) not in known
    ]
    known = {bus: bus for bus in _buses(list(filter(_stands_alone, strays))) if bus} | known
    homes = {"", *known, *(c.label.station for c in frequencies)}
    stations: dict[str, list[Column]] = {own or stand_in: [] for own in known.values()}
    for column in [*frequencies, *phasors]:
        own = column.signal.station
        parent = own if column.said.station else known.get(parent_of(own, known))
        if parent is not None and (parent or stand_in) in stations:
            column.settle(station=parent or stand_in)
            column.name = _local_name(column, parent_of(column.label.station, homes))
            stations[parent or stand_in].append(column)
        else:
            column.settle(quantity="unused", note="belongs to no station")
    return stations


def _stands_alone(column: Column) -> bool:
    """Whether it is a PMU's power or voltage. One from SCADA would only add a silent area."""
    has_unit = (column.said.unit or column.label.unit) and UNCLEAR not in column.signal
    if column.quantity not in ("voltage", "mw", "mvar") or not has_unit:
        return False
    return bool(np.mean(np.abs(np.diff(column.early(column), prepend=0)) > 0) > MOVING_SHARE)


def _local_name(column: Column, station: str) -> str:
    own = column.label.station if column.quantity in ("mw", "mvar") else column.label.phasor
    return own.replace(station, "", 1).strip(" _.:/-") * (column.quantity != "frequency")


def _buses(phasors: list[Column]) -> list[str]:
    """The stations of a table without frequencies: what has a voltage angle, or else a size."""
    lines = {c.signal.station for c in phasors if c.quantity == "current"}
    lines -= {c.signal.station for c in phasors if c.quantity in ("voltage", "mw")}
    owners = [c.signal.station for c in phasors if c.quantity == "angle"]
    owners = [owner for owner in owners if owner not in lines]
    owners = owners or [c.signal.station for c in phasors if c.quantity in ("voltage", "mw")]
    owners = owners or [c.signal.station for c in phasors if c.quantity == "mvar"]
    names = set(owners)

    def bus(owner: str) -> str:
        is_phase = re.search("[LC][123]$", owner)  # as a micro-PMU names voltages and currents
        if is_phase and {f"{owner[:-2]}L{n}" for n in "123"} <= names:
            return owner[:-2].rstrip(" _.:/-")
        return re.sub(
            r"(?i)[ _.:-]*(?:phase[ _.-]*[abc]|(?:pos|neg|zero)\w*[ _.-]*seq\w*)$", "", owner
        )

    return list(map(bus, owners))


def _is_stated(column: Column, hints: Hints) -> bool:
    """Whether the map, an option or its heading gives its quantity and its unit."""
    row, said, label = column.signal, column.said, column.label
    if row.quantity == "unused":
        return said.quantity == "unused" or not row.note
    has_quantity = said.quantity or _IN_A_MAP.get(label.quantity, label.quantity) == row.quantity
    units = said.unit.lower(), label.unit.lower(), hints.unit
    return bool(has_quantity) and (row.quantity == "flag" or row.unit.lower() in units)


def _check(columns: list[Column], wirings: list[Wiring]) -> None:
    """Refuses what is unclear and needed."""
    terminals = [terminal for wiring in wirings for terminal in wiring.terminals]
    used = {
        c for own in terminals for c in ((own.mw, own.mvar) if own.meter else own.columns()) if c
    }
    mains = {wiring.main for wiring in wirings if wiring.main.quantity in MAINS}
    # One station among others may be out of order.
    is_read = any(main.digest and main.signal.unit != UNCLEAR for main in mains)
    used |= {main for main in mains if not is_read or "--nominal" in main.signal.note}
    for column in columns:
        row = column.signal
        needed = row.quantity, row.good, *[row.unit, row.scale] * (column in used)
        if UNCLEAR in needed:
            raise refusal(row)
    if not wirings:
        raise no_phasor_data([column.label for column in columns])


def _name_left_out(name: str, columns: list[Column], wirings: list[Wiring]) -> None:
    """What an assumption leaves out counts as unwatched: at its station, or else at the first."""
    read = {
        column for own in wirings for terminal in own.terminals for column in terminal.columns()
    }
    read |= {column for own in wirings for column in (own.main, own.bus.magnitude) if column}
    stations = {folded(own.main.signal.station): own for own in reversed(wirings)}
    left: dict[tuple[str, bool], list[str]] = defaultdict(list)
    for column in columns:
        if column.signal.note and column not in read and column.said.quantity != "unused":
            left[column.signal.note, column.may_be_a_signal].append(column.signal.channel)
            owner = parent_of(folded(column.signal.station), stations)
            stations.get(owner, wirings[0]).lacks |= column.may_be_a_signal
    for (note, counts), channels in left.items():
        words = f"left out {some_of(channels)} ({len(channels)}), as each {note}"
        log.warning("%s: %s%s", name, words, "; each counts as unwatched" * counts)
