"""Which of a table's columns are frequencies, and in which unit."""

import math
import re
from collections import defaultdict

from swingwatch.phasor.readers.labels import MIXED_BAND_HZ, NOMINAL_BAND_HZ, is_near, parent_of
from swingwatch.phasor.readers.source import Hints
from swingwatch.phasor.readers.survey import Column
from swingwatch.phasor.signal_map import UNCLEAR, UNIT_SIZES, units_of

SAME_GRID_HZ = 0.02  # between the medians of two frequencies
APART_HZ = 0.5  # an island seldom stays further from the rest
ROUGH_HZ = 0.1  # between surveyed rows
STEADY_MHZ = 0.3  # a grid's deviation spreads over more, and a frequency in Hz seldom does
_LETTERED = re.compile(r"(.+)[ _.:/-]([A-Za-z]|\d+)")
_SYMBOLS = "PQSUVI"  # of other quantities, as in Ash_P
_MAY_BE_POWER = re.compile(r"(?<![a-z])(?:[pq](?:e|g|gen)?|powr|vars)(?![a-z])", re.IGNORECASE)


def find_frequencies(columns: list[Column], hints: Hints) -> list[Column]:
    """A column whose heading names no quantity is a frequency if it has the grid's level."""
    _read_letters(columns)
    told = [c for c in columns if c.quantity == "frequency"]
    for column in (column for column in columns if column.quantity == "speed"):
        column.settle(quantity="unused" if told and not column.said.quantity else "frequency")
    told = [c for c in columns if c.quantity == "frequency"]
    bare = [column for column in columns if not column.quantity and column.label.name]
    # A heading such as Delta_Freq says little while its unit is unknown, so it displaces nothing.
    live = [c for c in told if c.digest and (_is_absolute(c, hints) or _has_unit(c, hints))]
    found = set(_beside(live, bare) if live else _among_themselves(bare, hints))
    if hints.unit == "hz" and not any(_is_absolute(column, hints) for column in live):
        found.update(_among_themselves([c for c in bare if is_near(c.level)], hints))
    for column in (column for column in columns if not column.quantity):
        note = "is no frequency by its heading or its values" * bool(column.label.name)
        if column.is_code and column.digest:
            note = "has the few whole values of a state: if it marks bad rows, give it as a flag"
            note += " with its good values in a --map"
        elif _MAY_BE_POWER.search(column.label.name):
            note = "may be a power: if it is one, give its quantity and unit in a --map"
        column.settle(quantity="frequency" if column in found else "unused")
        column.settle(note=note * (column not in found))
    frequencies = [column for column in columns if column.quantity == "frequency"]
    absolute = [column for column in frequencies if _is_absolute(column, hints)]
    levels = {hz for hz in (50, 60) for c in absolute if abs(c.level - hz) < NOMINAL_BAND_HZ}
    nominal_hz = hints.nominal or (levels.pop() if len(levels) == 1 else None)
    absolute = [column for column in absolute if column.digest]
    stations = {column.signal.station for column in absolute} - {""}
    for column in frequencies:
        _set_frequency_unit(column, hints, nominal_hz)
        if column.offset and absolute and not column.said.quantity:
            off_hz = ((abs(math.remainder(c.level, 10)), c.spread) for c in absolute)
            is_twice = parent_of(column.signal.station, stations) in stations
            if is_twice or all(abs(column.level - hz) > SAME_GRID_HZ + by for hz, by in off_hz):
                column.settle(quantity="unused", note="is in Hz, but no station's frequency")
    # What is left out must be no sensor. If none is clear, the file is refused for the first.
    if any(
        c.digest and c.quantity == "frequency" and c.signal.unit != UNCLEAR for c in frequencies
    ):
        for column in frequencies:
            if column.signal.unit == UNCLEAR and "--nominal" not in column.signal.note:
                column.settle(quantity="unused")
    return [column for column in frequencies if column.quantity == "frequency"]


def _told_unit(column: Column, hints: Hints) -> str:
    units = units_of("frequency")
    told = [unit for unit in units if unit.lower() == hints.unit]
    return next(filter(units.__contains__, [column.said.unit, *told, column.label.unit]), "")


def _has_unit(column: Column, hints: Hints) -> bool:
    is_speed = column.label.quantity == "speed" or is_near(column.level / math.tau)
    return bool(_told_unit(column, hints)) or is_speed


def _is_absolute(column: Column, hints: Hints) -> bool:
    """Whether it is in Hz near 50 or 60, as a deviation of so many mHz is not."""
    return is_near(column.level) and _told_unit(column, hints) != "mHz"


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
    signals = [column for column in moving if not column.is_code] or moving
    if hints.unit == "mhz":
        return signals
    is_mixed = any(not is_near(column.level) for column in moving)
    band_hz = MIXED_BAND_HZ if is_mixed else NOMINAL_BAND_HZ
    near = max(([c for c in bare if abs(c.level - hz) < band_hz] for hz in (60, 50)), key=len)
    near = near if len(near) > 1 or not is_mixed or hints.unit == "hz" else []
    if not near:
        return signals if hints.unit else []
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
    unit = _told_unit(column, hints)
    is_steady = is_near(column.level, 1) and 0 < column.spread < STEADY_MHZ
    if unit == "mHz" and is_steady and "mHz" not in (column.said.unit, column.label.unit):
        note = f"stays at {column.level:.2f}, as Hz does and mHz does not (leave out --unit)"
        column.settle(unit=UNCLEAR, note=note)
        return
    # A sensor that is out of order for most of the time, or always, is a station all the same.
    is_ailing = column.level > NOMINAL_BAND_HZ and any(
        is_near(size * abs(column.scale)) for size in (column.smallest, column.high)
    )
    if unit != "mHz" and (is_near(column.level) or is_ailing or not (unit or column.digest)):
        unit = "Hz"
    elif not unit and is_near(column.level / math.tau):
        unit = "rad/s"
    elif not unit and column.label.quantity == "speed":
        unit = "pu"
    column.scale *= (nominal_hz or 60) if unit == "pu" else UNIT_SIZES.get(unit, 1)
    is_deviation = column.level < NOMINAL_BAND_HZ
    column.offset = (nominal_hz or 60) * bool(is_deviation and column.digest and unit)
    column.settle(unit=unit)
    if not (unit and (is_deviation or is_near(column.level) or is_ailing or not column.digest)):
        note = f"is about {column.typical:.3g}, which is not Hz near 50 or 60 (its --unit"
        column.settle(unit=UNCLEAR, note=f"{note} for a deviation is hz, mhz or pu)")
    elif unit == "pu" and not nominal_hz:
        column.settle(unit=UNCLEAR, note="is per unit (give --nominal 50 or --nominal 60)")
