"""An area's signal maps: their rows follow a renamed station, and those of no use are named."""

import logging
from collections import Counter
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

import msgspec

from swingwatch.config import Stream
from swingwatch.phasor.codec.configuration import Station, decode_configuration
from swingwatch.phasor.codec.mapped import rows_for, with_map
from swingwatch.phasor.names import folded, shown, some_of
from swingwatch.phasor.shared_maps import marks_of
from swingwatch.phasor.signal_map import parse_map
from swingwatch.system.files import read_at_most, write_durably

MAX_FILE_BYTES = 64 << 20
Names = dict[str, dict[int, str]]  # by stream and IDCODE

log = logging.getLogger(__name__)


class _StreamMap:
    def __init__(self, text: str, names: dict[int, str]) -> None:
        """`names` are those under which the map has known the stations, by IDCODE."""
        self.text, self.names, self.map = text, names, parse_map(text)
        self.stations: tuple[Station, ...] = ()
        self.former: tuple[tuple[int, str], ...] = ()  # of the stations that have another name now
        self.used: set[int] = set()  # the rows
        self._configuration = b""

    def meet(self, configuration: bytes) -> bool:
        """True if `names` have changed."""
        if configuration == self._configuration:
            return False
        self._configuration, stations = configuration, decode_configuration(configuration).stations
        if stations == self.stations:
            return False
        self.stations, self.used, self.former, before = stations, set(), (), dict(self.names)
        idcodes, present = Counter(s.idcode for s in stations), {s.name for s in stations}
        for station in stations:
            name, rows = station.name, rows_for(self.map, station, station.name)
            if idcodes[station.idcode] == 1:
                former = self.names.get(station.idcode, name)
                # If another station has that name now, they were numbered anew and not renamed.
                if former not in present and rows < (kept := rows_for(self.map, station, former)):
                    name, rows = former, kept
                    self.former += ((station.idcode, former),)
                self.names[station.idcode] = name
            self.used |= rows
        return self.names != before


class StreamMaps:
    def __init__(self, path: Path | None = None) -> None:
        """The stations' names are kept in that file, so that a restart reads as before."""
        self._path, self._names = path, Names()
        self._maps: dict[str, _StreamMap] = {}
        self._whole: set[str] = set()
        self._marked: tuple[object, bytes | None] = None, None
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            content = read_at_most(path, MAX_FILE_BYTES) if path else b""
            self._names = msgspec.json.decode(content, type=Names)

    def follow(self, streams: list[Stream], shared: Collection[str] = ()) -> None:
        """`shared` are the files of the maps that other areas use too."""

        def map_of(stream: Stream) -> _StreamMap:
            if (own := self._maps.get(stream.name)) and own.text == stream.signal_map:
                return own
            return _StreamMap(stream.signal_map, self._names.setdefault(stream.name, {}))

        self._maps = {stream.name: map_of(stream) for stream in streams if stream.signal_map}
        self._whole = {s.signal_map for s in streams if not s.stations and s.map not in shared}
        self._marked = None, None

    def mapped(self, stream: str, configuration: bytes) -> bytes:
        """The configuration's frames, and then the map's."""
        if not configuration or not (own := self._maps.get(stream)):
            return configuration
        if own.meet(configuration) and self._path:
            names = {name: each.names for name, each in self._maps.items()}
            try:
                write_durably(self._path, msgspec.json.encode(names))
            except OSError as error:
                log.warning("cannot keep the stations' names: %s", error)
        return with_map(configuration, own.text, own.former)

    @property
    def marks(self) -> bytes | None:
        """Of the rows that this area uses, or names itself. None until it hears each stream."""
        stations = [own.stations for own in self._maps.values()]
        if all(stations) and stations != self._marked[0]:
            channels = (
                row.channel
                for own in self._maps.values()
                for at, row in enumerate(own.map.rows)
                if at in own.used or own.text in self._whole
            )
            self._marked = stations, marks_of(channels)
        return self._marked[1]

    def problems(self) -> list[str]:
        found, by_text = [], dict[str, dict[str, _StreamMap]]()
        for stream, own in self._maps.items():
            by_text.setdefault(own.text, {})[stream] = own
            if own.former:
                idcode, former = own.former[0]
                name = next(s.name for s in own.stations if s.idcode == idcode)
                found.append(
                    f"{stream}: {len(own.former)} stations are read by the map's rows for their"
                    f" former names, as {shown(name)} is by those for {shown(former)}"
                )
        for text, alike in by_text.items():
            if strays := _strays(list(alike.values()), text in self._whole):
                found.append(
                    f"{next(iter(alike))}: {len(strays)} rows of the map match no channel:"
                    f" {some_of(strays)}"
                )
        return found


def _strays(alike: list[_StreamMap], is_whole: bool) -> list[str]:
    """Unless the area reads all that the map is for, a station that it never had may be another's.

    A layout itself names the rows of its own stations.
    """
    if not all(own.stations for own in alike):
        return []
    used = set[int]().union(*(own.used for own in alike))
    known = {folded(k) for own in alike for n, name in own.names.items() for k in (name, f"#{n}")}
    present = {folded(k) for own in alike for s in own.stations for k in (s.name, f"#{s.idcode}")}
    channels = (row.channel for at, row in enumerate(alike[0].map.rows) if at not in used)
    stations = ((channel, folded(channel.split("/")[0])) for channel in channels)
    return [own for own, name in stations if name not in present and (is_whole or name in known)]
