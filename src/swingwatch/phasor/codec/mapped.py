"""A station's channels as a signal map names them, and as it corrects them."""

import math
import re
from collections import Counter
from typing import NamedTuple

from msgspec.structs import replace

from swingwatch.phasor.codec.components import Wiring, wire
from swingwatch.phasor.codec.configuration import (
    Component,
    Configuration,
    Phasor,
    Station,
    decode_configuration,
    map_frames,
)
from swingwatch.phasor.codec.kept import kept_for_each_stream
from swingwatch.phasor.codec.trio_names import trios_of
from swingwatch.phasor.names import folded, numbered
from swingwatch.phasor.signal_map import (
    UNIT_SIZES,
    Signal,
    SignalMap,
    as_text,
    merged,
    parse_map,
    units_of,
)

FREQUENCY, STATUS = "FREQ", "STAT"  # as the standard names them
MAX_STRAYS = 100
OWN_LINE = "a line of its own"  # as the `name` of a current that seems to be a phase
A_PHASE = "a phase, by its angle"  # and of one that no map, but only the frames, left out
ASSUMED_PHASE = "assumed to be a phase of another: a map's quantity, unused or current, settles it"
Former = tuple[tuple[int, str], ...]  # the IDCODEs of renamed stations, and their names in a map
_BITS = re.compile("0x[0-9a-f]{1,4}", re.IGNORECASE)


class MappedStation(NamedTuple):
    station: Station  # with the map's scales and signs in its phasors
    frequency: Signal
    status: Signal
    said: tuple[Signal, ...]  # of each phasor
    wiring: Wiring

    @property
    def good_bits(self) -> int:
        """Those of its STAT word that spoil no sample, by the map."""
        bits = int(self.status.good, 16) if _BITS.fullmatch(self.status.good) else 0
        return 0xFFFF if self.status.quantity == "unused" else bits

    @property
    def original(self) -> str:
        """The station of which the map says that this one is a copy, if any."""
        return next((row.same_as for row in (self.frequency, *self.said) if row.same_as), "")

    @property
    def assumed_phases(self) -> list[int]:
        """The currents that are left out as phases, but may be lines. Three voltages with the
        same numbers leave no such doubt."""
        taken = {*(line.current for line in self.wiring.lines), *self.wiring.unread}
        return [
            at
            for currents, voltages, _ in trios_of(self.station.phasors)
            for at in currents
            if not voltages and at not in taken
            if not self.said[at].quantity or self.said[at].name == A_PHASE
        ]

    @property
    def is_dropped(self) -> bool:
        return self.frequency.quantity == "unused" and not self.wiring.lines


def mapped_stations(
    configuration: Configuration, maps: list[SignalMap], former: Former = ()
) -> list[MappedStation]:
    """A channel is STATION/PHASOR, or #IDCODE/PHASOR, which tells namesakes apart."""
    known_as = dict(former)
    counts, found = Counter(station.name for station in configuration.stations), []
    wirings: dict[object, Wiring] = {}  # a fleet has few kinds of station
    for station in configuration.stations:
        number, is_named = f"#{station.idcode}", station.name and counts[station.name] == 1
        known = known_as.get(station.idcode, station.name)
        frequency, status, *said = (
            merged(
                own.says(f"{known}/{name}", f"{number}/{name}", station=known) for own in maps
            )._replace(channel=f"{station.name if is_named else number}/{name}")
            for name in _channels(station)
        )
        area = next((row.area for row in (frequency, status, *said) if row.area), "")
        frequency = frequency._replace(area=area)
        phasors = tuple(map(_corrected, station.phasors, said))
        key = phasors, tuple(row[3:] for row in said)
        wiring = wirings.get(key) or wirings.setdefault(key, wire(phasors, tuple(said)))
        if wiring.unread and (lines := _stated_lines(phasors, said, wiring)):
            said = [
                row._replace(name=OWN_LINE) if n in lines else row for n, row in enumerate(said)
            ]
            wiring = wire(phasors := tuple(map(_corrected, station.phasors, said)), tuple(said))
        station = replace(station, phasors=phasors)
        found.append(MappedStation(station, frequency, status, tuple(said), wiring))
    return found


def _stated_lines(phasors: tuple[Phasor, ...], said: list[Signal], wiring: Wiring) -> set[int]:
    """Currents that the map asks for, and that would lack a voltage if they were phases."""
    others = (at for currents, *_ in trios_of(phasors) for at in currents[1:])
    return {at for at in others if said[at].quantity == "current" and at in wiring.unread}


def _channels(station: Station) -> list[str]:
    return numbered([FREQUENCY, STATUS, *(phasor.name for phasor in station.phasors)])


def rows_for(signal_map: SignalMap, station: Station, name: str) -> set[int]:
    """The places of the rows that would reach the station under that name."""
    channels = ((f"{name}/{own}", f"#{station.idcode}/{own}") for own in _channels(station))
    return {at for names in channels for at in signal_map.matching(*names)}


@kept_for_each_stream
def with_map(configuration: bytes, text: str, former: Former = ()) -> bytes:
    """The configuration's frames, and then what the map says of each of its channels."""
    rows = _rows_of(decode_configuration(configuration), text, former) if text else b""
    return configuration + rows


@kept_for_each_stream
def _rows_of(configuration: Configuration, text: str, former: Former) -> bytes:
    """A few rows that name a station, but none of its channels, go too, so that they are told."""
    stations = mapped_stations(configuration, [signal_map := parse_map(text)], former)
    rows = [
        row for own in stations for row in (own.frequency, own.status, *own.said) if any(row[1:])
    ]
    names = {folded(key) for s in configuration.stations for key in (s.name, f"#{s.idcode}")}
    strays = [row for row in signal_map.unmatched() if folded(row.split("/")[0]) in names]
    return map_frames(configuration.idcode, as_text([*rows, *map(Signal, strays[:MAX_STRAYS])]))


def misfits(stations: list[MappedStation]) -> list[str]:
    """The channels of which the map says what cannot be so in a stream."""
    found = []
    for own in stations:
        row = own.frequency
        is_odd = row.quantity not in ("", "frequency", "unused") or row.unit not in ("", "Hz")
        found += [row.channel] * bool(is_odd or row.scale not in ("", "1"))
        is_odd = own.status.quantity not in ("", "flag", "unused")
        is_code = own.status.good.upper() in ("", STATUS) or _BITS.fullmatch(own.status.good)
        found += [own.status.channel] * (is_odd or not is_code)
        for phasor, row in zip(own.station.phasors, own.said, strict=True):
            quantity = "current" if phasor.is_current else "voltage"
            is_odd = row.quantity not in ("", quantity) or not _unit_size(row, phasor.is_current)
            found += [row.channel] * (is_odd and row.quantity != "unused")
    return found


def _corrected(phasor: Phasor, row: Signal) -> Phasor:
    if not (row.quantity or row.scale or row.unit):
        return phasor
    is_current = {"voltage": False, "current": True}.get(row.quantity, phasor.is_current)
    is_line = row.quantity == "current" and row.name == OWN_LINE
    factor = float(row.scale or 1) * (_unit_size(row, is_current) or math.nan)
    return replace(
        phasor,
        is_current=is_current,
        component=Component.POSITIVE if is_line else phasor.component,
        scale=phasor.scale * abs(factor),
        float_scale=phasor.float_scale * abs(factor),
        angle_offset_rad=phasor.angle_offset_rad + math.pi * (factor < 0),
    )


def _unit_size(row: Signal, is_current: bool) -> float:
    """In volts or amperes, or 0 if it is no such unit."""
    units = units_of("current" if is_current else "voltage")[:2]
    return UNIT_SIZES[own] / UNIT_SIZES[units[0]] if (own := row.unit or units[0]) in units else 0
