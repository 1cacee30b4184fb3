"""Finds the rows of a shared map that no area has a use for.

No area sees all the streams of such a map. So each tells the coordinators which rows are its own.
"""

import csv
import io
from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import lru_cache
from itertools import islice
from zlib import crc32

from swingwatch.config import Stream
from swingwatch.phasor.names import folded, some_of

MARK_BYTES = 4
MAX_MARKS = 4096  # of one area, which has up to 1,000 stations


def marks_of(channels: Iterable[str]) -> bytes | None:
    """None if they are too many to tell."""
    marks = set(map(_mark, channels))
    return b"".join(sorted(marks)) if len(marks) <= MAX_MARKS else None


def _mark(channel: str) -> bytes:
    """A station's rows share one, as its own area names those that fit none of its channels."""
    channel = channel.lstrip("'")  # which keeps a spreadsheet from reading a formula
    station = channel.split("/")[0]
    return crc32(folded(channel if "*" in station else station).encode()).to_bytes(MARK_BYTES)


def are_listed_by_name(streams: Iterable[Stream]) -> bool:
    return all(isinstance(station, str) for own in streams for station in own.stations or [0])


def _channels_in(texts: Iterable[str]) -> set[str]:
    """`init` has written and checked these maps. To parse a large one would hold up a window."""
    return {
        row[0] for text in texts for row in islice(csv.reader(io.StringIO(text)), 1, None) if row
    }


class SharedMaps:
    def __init__(self, streams: Mapping[int, Iterable[Stream]]) -> None:
        """`streams` are by area."""
        users = defaultdict[str, list[tuple[int, Stream]]](list)
        for area, stream in ((a, s) for a, own in streams.items() for s in own if s.signal_map):
            users[stream.map].append((area, stream))
        self._users, self._channels = dict[str, list[int]](), dict[str, set[str]]()
        for name, own in users.items():
            if not are_listed_by_name(stream for _, stream in own):  # or `init` has checked it
                self._users[name] = sorted({area for area, _ in own})
                self._channels[name] = _channels_in({stream.signal_map for _, stream in own})
        self._strays = lru_cache(maxsize=2 * len(users))(self._unmarked)

    def problems(self, marks: Mapping[int, bytes | None]) -> dict[int, list[str]]:
        """By each map's first area. Nothing is known of a map until all its areas have told."""
        found = defaultdict[int, list[str]](list)
        for name, areas in self._users.items():
            told = tuple(own for area in areas if (own := marks.get(area)) is not None)
            if len(told) == len(areas) and (rows := self._strays(name, told)):
                found[areas[0]].append(
                    f"{name}: {len(rows)} rows match no channel of any area: {some_of(rows)}"
                )
        return found

    def _unmarked(self, name: str, told: tuple[bytes, ...]) -> list[str]:
        marks = {own[at : at + MARK_BYTES] for own in told for at in range(0, len(own), MARK_BYTES)}
        return sorted(own for own in self._channels[name] if _mark(own) not in marks)
