"""Finds the streams and stations that one half of a pair has added to the other's.

Honest halves differ so too while only one has a new bundle. But they then differ only in what the
area's settings list, or once listed.
"""

import math
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator
from functools import lru_cache

from swingwatch.archive.echoes import Frames, are_unlike, frames_by_half
from swingwatch.archive.spans import Span, merged
from swingwatch.config import ClusterConfig
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.excerpt import are_added_by_list
from swingwatch.phasor.raw import RawRun

Listed = tuple[str | int, ...]  # a stream's `stations`
NEIGHBOURS_S = 2.0  # in a longer gap of one half's frames, a station may truly come and go


class Additions:
    def __init__(self, config: ClusterConfig, area: int) -> None:
        nodes = [node for node in config.with_role("area") if node.number == area]
        self._from_s = (
            config.streams_noted_from if nodes and config.streams_noted_from else math.inf
        )
        self._lists: defaultdict[str, set[Listed]] = defaultdict(set)
        for stream in (s for n in nodes for s in n.streams + config.former_streams.get(area, [])):
            self._lists[stream.name].add(tuple(stream.stations))

    def spans(self, runs: list[RawRun]) -> list[Span]:
        """The whole seconds in which both halves have frames, and one has such an addition."""
        kinds = {
            (run.by_standby, run.stream, run.configuration) for run in runs if not run.quarantined
        }
        read = {(side, stream, names_in(layout)) for side, stream, layout in kinds if layout}
        if len(read) == 2 * len({each[1:] for each in read}) == 2 * len({e[1] for e in read}):
            return []  # as nearly always: each stream has the same stations in both
        halves, seconds = frames_by_half(runs), set[int]()
        for own, other in (halves, halves[::-1]):
            streams, heard = {key[0] for key in other}, {math.floor(key[1]) for key in other}
            for (stream, time_s), frames in own.items():
                if time_s < self._from_s or (second := math.floor(time_s)) not in heard:
                    continue
                if stream not in streams and stream not in self._lists:
                    seconds.add(second)
                elif (others := other.get((stream, time_s))) and stream in self._lists:
                    run, rival = (next(iter(each.values())) for each in (frames, others))
                    if are_unlike(frames.keys(), others.keys()) and not _is_explained(
                        run.configuration, rival.configuration, frozenset(self._lists[stream])
                    ):
                        seconds.add(second)
            seconds.update(map(math.floor, self._added_between(own, other)))
        return merged((1000 * second, 1000 * second + 1000) for second in seconds)

    def _added_between(self, own: Frames, other: Frames) -> Iterator[float]:
        """Stamps that only `own` has, with a station that the other lacks just before and after."""
        stamps_s, relabelled = defaultdict[str, list[float]](list), set[tuple[bytes, bytes]]()
        for key in sorted(other):
            stamps_s[key[0]].append(key[1])
            if key in own and not are_unlike(own[key].keys(), other[key].keys()):
                relabelled.add((_configuration_of(own[key]), _configuration_of(other[key])))
        for stream, time_s in own.keys() - other.keys():
            at = bisect(theirs_s := stamps_s[stream], time_s)
            if time_s < self._from_s or stream not in self._lists or not 0 < at < len(theirs_s):
                continue
            ours, lists = _configuration_of(own[stream, time_s]), frozenset(self._lists[stream])
            rivals = {_configuration_of(other[stream, each]) for each in theirs_s[at - 1 : at + 1]}
            if theirs_s[at] - theirs_s[at - 1] <= NEIGHBOURS_S and not any(
                (ours, rival) in relabelled or _is_explained(ours, rival, lists) for rival in rivals
            ):
                yield time_s


def _configuration_of(frames: dict[bytes, RawRun]) -> bytes:
    return next(iter(frames.values())).configuration


@lru_cache(maxsize=1024)
def names_in(configuration: bytes) -> frozenset[tuple[int, str]]:
    return frozenset((s.idcode, s.name) for s in layout_of(configuration).configuration.stations)


@lru_cache(maxsize=256)
def _is_explained(configuration: bytes, other: bytes, lists: frozenset[Listed]) -> bool:
    """Whether those lists account for each station that the other configuration lacks."""
    if () in lists and len(lists) > 1:  # the stream has been read both whole and in part
        return True
    stations, others = (layout_of(each).configuration.stations for each in (configuration, other))
    return are_added_by_list(stations, others, {name for listed in lists for name in listed})
