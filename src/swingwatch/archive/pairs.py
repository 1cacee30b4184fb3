"""Reads a pair's frames under one signal map, and finds those that rest on one half's word."""

from collections import defaultdict
from functools import lru_cache

from msgspec.structs import replace

from swingwatch.archive.additions import names_in
from swingwatch.archive.remarks import MOST_STREAMS, Remarks, unbroken
from swingwatch.archive.spans import Span, clipped, merged, without
from swingwatch.config import Stream
from swingwatch.phasor.codec.configuration import is_map, map_frames
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import FrameSplitter, idcode_of
from swingwatch.phasor.codec.mapped import with_map
from swingwatch.phasor.raw import RawRun

Stations = frozenset[tuple[int, str]]
MOST_LAYOUTS = 16  # of one stream in a minute. A liar's further ones are not told apart


class Pair:
    def __init__(self, streams: list[Stream], remarks: Remarks) -> None:
        self._maps = {stream.name: stream.signal_map for stream in streams}
        self._remarks = remarks
        self._had = defaultdict[str, dict[tuple[bool, Stations], list[Span]]](dict)

    def note(self, runs: list[RawRun]) -> None:
        """As they were stored, before the two halves' are joined."""
        for run in runs:
            if run.times_s and not run.quarantined:
                had = self._had[run.stream]
                stations = names_in(run.configuration) if run.configuration else frozenset()
                if (key := (run.by_standby, stations)) not in had and len(had) >= MOST_LAYOUTS:
                    key = run.by_standby, frozenset({(-1, "")})
                spans = unbroken(replace(run, times_s=sorted(run.times_s)))
                had.setdefault(key, []).extend((round(1000 * a), round(1000 * b)) for a, b in spans)

    def end_page(self, start_s: float, end_s: float) -> None:
        page, alone = (round(1000 * start_s), round(1000 * end_s)), self._remarks.alone
        for stream, had in self._had.items():
            for is_standby, half in (False, "first"), (True, "standby"):
                spans: list[Span] = []
                for stations in (key[1] for key in had if key[0] == is_standby):
                    others = (key for key in had if key[0] != is_standby and key[1] >= stations)
                    shared = merged((a - 1, b + 1) for key in others for a, b in had[key])
                    spans += without(clipped(had[is_standby, stations], page), shared)
                for start, end in merged(spans):
                    if (stream, half) in alone or len(alone) < MOST_STREAMS:
                        alone[stream, half].add(start / 1000, end / 1000)
        self._had.clear()

    def under_one_map(self, runs: list[RawRun]) -> list[RawRun]:
        """A map that both halves stored stands, as one of them is honest. Otherwise the settings
        decide. Two maps that took turns would look like a swing."""
        stored = defaultdict[str, set[tuple[bool, bytes]]](set)
        for run in runs:
            if run.configuration and run.stream in self._maps:
                stored[run.stream].add((run.by_standby, run.configuration))
        chosen: dict[tuple[str, bytes], bytes] = {}
        for stream, own in stored.items():
            halves, text = {half for half, _ in own}, self._maps[stream]
            if len(halves) == 2 and len({_map_of(each) for _, each in own}) == 1:
                continue
            # An area adds to its map what its samples show, so one that it stored is the better.
            sound = [each for _, each in sorted(own) if _scales(each) == _scales(_set(each, text))]
            if len(halves) == 1 and len(sound) == len(own):
                continue
            if len(sound) < len(own):
                self._remarks.remapped.add(stream)
            best = {layout_of(each).configuration.stations: each for each in reversed(sound)}
            for _, each in own:
                model = best.get(layout_of(each).configuration.stations) or _set(each, text)
                chosen[stream, each] = _bare(each) + map_frames(idcode_of(each), _map_of(model))
        return [
            replace(run, configuration=new)
            if (new := chosen.get((run.stream, run.configuration)))
            else run
            for run in runs
        ]


def _map_of(configuration: bytes) -> str:
    return layout_of(configuration).configuration.signal_map


@lru_cache(maxsize=256)
def _bare(configuration: bytes) -> bytes:
    return b"".join(frame for frame in FrameSplitter().feed(configuration) if not is_map(frame))


def _set(configuration: bytes, text: str) -> bytes:
    return with_map(_bare(configuration), text)


@lru_cache(maxsize=256)
def _scales(configuration: bytes) -> list[object]:
    """What its map does to the values. An area's own additions change none of this."""
    return [
        (
            own.good_bits,
            [row.quantity == "unused" for row in (own.frequency, *own.said)],
            repr(
                [
                    (p.is_current, p.scale, p.float_scale, p.angle_offset_rad)
                    for p in own.station.phasors
                ]
            ),
        )
        for own in layout_of(configuration).mapped
    ]
