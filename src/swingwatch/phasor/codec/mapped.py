"""A station's channels as a signal map names them, and as it corrects them."""

import math
from collections import Counter
from typing import NamedTuple

from msgspec.structs import replace

from swingwatch.phasor.codec.components import Wiring, wire
from swingwatch.phasor.codec.configuration import Configuration, Phasor, Station
from swingwatch.phasor.names import numbered
from swingwatch.phasor.signal_map import UNIT_SIZES, Signal, SignalMap, merged, units_of

FREQUENCY = "FREQ"  # as the standard names it


class MappedStation(NamedTuple):
    station: Station  # with the map's scales and signs in its phasors
    frequency: Signal
    said: tuple[Signal, ...]  # of each phasor
    wiring: Wiring

    @property
    def is_dropped(self) -> bool:
        return self.frequency.quantity == "unused" and not self.wiring.lines


def mapped_stations(configuration: Configuration, maps: list[SignalMap]) -> list[MappedStation]:
    """A channel is STATION/PHASOR. The station may be given by its IDCODE, and a namesake must."""
    counts, found = Counter(station.name for station in configuration.stations), []
    wirings: dict[object, Wiring] = {}  # a fleet has few kinds of station
    for station in configuration.stations:
        own = station.name if station.name and counts[station.name] == 1 else station.idcode
        keys = own, station.name, station.idcode
        names = numbered([FREQUENCY, *(phasor.name for phasor in station.phasors)])
        frequency, *said = (
            merged(signal_map.says(*channels, station=station.name) for signal_map in maps)
            for channels in ([f"{key}/{name}" for key in keys] for name in names)
        )
        area = next((row.area for row in (frequency, *said) if row.area), "")
        frequency = frequency._replace(area=area)
        phasors = tuple(map(_corrected, station.phasors, said))
        key = phasors, tuple(row[3:] for row in said)
        wiring = wirings.get(key) or wirings.setdefault(key, wire(phasors, tuple(said)))
        found.append(MappedStation(replace(station, phasors=phasors), frequency, (*said,), wiring))
    return found


def misfits(stations: list[MappedStation]) -> list[str]:
    """The channels of which the map says what cannot be so in a stream."""
    found = []
    for own in stations:
        row = own.frequency
        is_odd = row.quantity not in ("", "frequency", "unused") or row.unit not in ("", "Hz")
        found += [row.channel] * bool(is_odd or row.scale not in ("", "1"))
        for phasor, row in zip(own.station.phasors, own.said, strict=True):
            quantity = "current" if phasor.is_current else "voltage"
            is_odd = row.quantity not in ("", quantity) or not _unit_size(row, phasor.is_current)
            found += [row.channel] * (is_odd and row.quantity != "unused")
    return found


def _corrected(phasor: Phasor, row: Signal) -> Phasor:
    if not (row.quantity or row.scale or row.unit):
        return phasor
    is_current = {"voltage": False, "current": True}.get(row.quantity, phasor.is_current)
    factor = float(row.scale or 1) * (_unit_size(row, is_current) or math.nan)
    return replace(
        phasor,
        is_current=is_current,
        scale=phasor.scale * abs(factor),
        float_scale=phasor.float_scale * abs(factor),
        angle_offset_rad=phasor.angle_offset_rad + math.pi * (factor < 0),
    )


def _unit_size(row: Signal, is_current: bool) -> float:
    """In volts or amperes, or 0 if it is no such unit."""
    units = units_of("current" if is_current else "voltage")[:2]
    return UNIT_SIZES[own] / UNIT_SIZES[units[0]] if (own := row.unit or units[0]) in units else 0
