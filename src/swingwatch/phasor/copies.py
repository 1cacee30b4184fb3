"""Counts a PMU once, although several streams carry it. Windows, audits and tables all use this."""

import math
from collections import Counter, defaultdict
from collections.abc import Container, Hashable, Iterable, Sequence
from functools import lru_cache, partial
from itertools import combinations
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swingwatch.phasor.codec.configuration import NAME_BYTES
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.codec.kept import kept_for_each_stream
from swingwatch.phasor.fingerprints import LEAST_ALIKE, MOST_TRIED, glances, in_steps, with_a_match
from swingwatch.phasor.names import folded
from swingwatch.phasor.same_as import Row, repeated
from swingwatch.phasor.terminal_names import CopiedNames, cut
from swingwatch.phasor.track import SensorKey, Stations, Track, counted, sensor_keys

# One concentrator may round to whole numbers what the other sends in floating point.
STATION_SLACK = 0.0011, 0.001, 0.0  # Hz, radians and kV
POWER_SLACK = 0.1, 0.1  # MW and Mvar
KV = 2  # its place among a station's values
KV_SLACK = 0.05
RELATIVE_SLACK = 0.001
MOST_APART = 0.02  # of the instants that both have: half a second of a window
MAX_ALIASES = 1 << 14


class Pmu(NamedTuple):
    idcode: int
    name: bytes
    nominal_hz: float
    rate: int
    repeat: int


class Rows(NamedTuple):
    stream: str
    keys: Sequence[Hashable]
    values: NDArray[Any]  # [quantity, row, instant]. The first quantity is NaN where it is unusable


class Angles(NamedTuple):
    """Some stations over whole seconds, which are the same for all that are compared."""

    stream: str
    pmus: Sequence[Pmu]
    values: NDArray[Any]  # [Hz or rad or kV, station, sample]
    rate: int


@lru_cache(maxsize=1 << 14)
def pmu_of(key: SensorKey) -> Pmu:
    """The same whether or not a CFG-2 frame has cut its name short."""
    (idcode, name, nominal_hz, rate), repeat = key
    return Pmu(idcode, name.encode()[:NAME_BYTES].rstrip(), nominal_hz, rate, repeat)


@kept_for_each_stream
def _pmus_of(layout: Layout) -> list[Pmu]:
    return [*map(pmu_of, sensor_keys(layout))]


def in_several(streams: Iterable[tuple[str, Iterable[Hashable]]]) -> list[Hashable]:
    """The keys that more than one stream has."""
    pairs = {(stream, key) for stream, keys in streams for key in keys}
    return [key for key, count in Counter(key for _, key in pairs).items() if count > 1]


def originals_in(layouts: Iterable[Layout]) -> set[str]:
    """The stations of which the maps declare a copy."""
    mapped = (own for layout in layouts if layout.has_copies for own in layout.mapped)
    return {folded(own.original) for own in mapped if own.original}


class Copies:
    """Rows with one key are copies, unless their values differ. Two PMUs may have been left with
    the factory's name and IDCODE, and a concentrator that goes wrong must not hide the other."""

    def __init__(self) -> None:
        self.distinct: set[Hashable] = set()  # the keys whose rows differed when last compared
        self.joins_lines = False  # or an undeclared copy's lines stay under both names
        self.line_names = CopiedNames()
        self._firsts: dict[tuple[str, Pmu], Pmu] = {}  # by a stream and its own key
        self._last_seen: object = None  # the layouts, and the count of `_firsts`, behind the next
        self.has_copies = False  # in the last span

    def first_of(self, stream: str, pmu: Pmu) -> Pmu:
        return self._firsts.get((stream, pmu), pmu)

    def known_as(self, stream: str, pmus: Iterable[Pmu]) -> list[Pmu]:
        """Only a copy at the same rate takes the first one's key, as only it can fill its gaps."""
        firsts = ((pmu, self.first_of(stream, pmu)) for pmu in pmus)
        return [first if first.rate == pmu.rate else pmu for pmu, first in firsts]

    def identities(self, stream: str, layout: Layout, originals: Container[str]) -> list[Hashable]:
        """The same for all copies of a PMU. `originals` are as `originals_in` gives them."""
        found = list[Hashable]()
        for key, own in zip(_pmus_of(layout), layout.mapped, strict=True):
            first = self.first_of(stream, key)
            name = folded(own.original or own.station.name) if originals else None
            is_apart = first in self.distinct
            found.append(name if name in originals else (stream, first) if is_apart else first)
        return found

    def recognise(self, parts: Sequence[Angles]) -> None:
        """Finds the PMUs that a concentrator has relabelled, rounded or thinned."""
        steps = in_steps(np.concatenate([part.values[1, :, :: part.rate] for part in parts]))
        if not (suspects := with_a_match(steps, glanced := glances(steps)).tolist()):
            return
        rows = [(part, row) for part in parts for row in range(len(part.pmus))]
        firsts = [self.first_of(part.stream, part.pmus[row]) for part, row in rows]
        streams_of = defaultdict[Pmu, set[str]](set)
        for (part, _), first in zip(rows, firsts, strict=True):
            streams_of[first].add(part.stream)
        if all(len(streams_of[firsts[at]]) > 1 for at in suspects):
            return
        earlier = defaultdict[tuple[int, float], list[int]](list)
        for at in suspects:
            (part, row), own = rows[at], [*enumerate(glanced[at].tolist())]
            alike = Counter(other for glance in own for other in earlier[glance][:MOST_TRIED])
            for glance in own:
                earlier[glance].append(at)
            if len(streams_of[firsts[at]]) > 1 or len(self._firsts) == MAX_ALIASES:
                continue
            for other, _ in alike.most_common(MOST_TRIED):
                (source, place), first = rows[other], firsts[other]
                is_new = part.stream not in streams_of[first]
                if is_new and _is_copy(source.values[:, place], part.values[:, row]):
                    self._firsts[part.stream, part.pmus[row]] = firsts[at] = first
                    streams_of[first].add(part.stream)
                    break

    def merge(self, parts: Sequence[Rows], slack: Sequence[float]) -> list[list[int]]:
        """Fills each first copy with the first usable values of each instant, and returns the rows
        that remain of each part. `slack` is for the first quantities, which are compared."""
        copies: dict[Hashable, list[NDArray[Any]]] = {
            k: [] for k in in_several(p[:2] for p in parts)
        }
        for _, keys, values in parts:
            for row, key in enumerate(keys):
                copies.get(key, []).append(values[:, row])
        for key, own in copies.items():
            self._fill(key, own[0], own[1:], slack)
        kept, filled = [], set[Hashable]()
        for _, keys, _ in parts:
            kept.append([row for row, key in enumerate(keys) if key not in filled])
            filled.update(key for key in keys if key in copies and key not in self.distinct)
        return kept

    def _fill(
        self, key: Hashable, first: NDArray[Any], others: list[NDArray[Any]], slack: Sequence[float]
    ) -> None:
        best, verdicts = first, []
        for new in others:
            both = np.isfinite(best[0]) & np.isfinite(new[0])
            is_same = new.tobytes() == best.tobytes()  # as most are, which spares the rest
            if count := np.count_nonzero(both):
                apart = 0 if is_same else np.count_nonzero(both & _differ(best, new, slack))
                verdicts.append(apart > MOST_APART * count)
            if not is_same:
                best = _best_of(best, new)
        if verdicts:
            if any(verdicts):
                self.distinct.add(key)
            else:
                self.distinct.discard(key)
        if key not in self.distinct:
            first[:] = best

    def once_each(
        self, tracks: Sequence[tuple[str, Track]], start_s: float, end_s: float
    ) -> Sequence[tuple[str, Stations]]:
        """What each stream's track adds to that span."""
        newest = dict(sorted(tracks, key=lambda each: each[1].newest_s))
        remapped = {track: _remapped(track, newest[stream]) for stream, track in tracks}
        kept, span = list[_Kept](), (start_s, end_s)
        sent = [Angles(s, _pmus_of(t.layout), t.values(*span), t.rate) for s, t in tracks]
        if len(newest) > 1:
            self.recognise(sent)
        if (seen := (len(self._firsts), [(s, t.layout) for s, t in tracks])) != self._last_seen:
            firsts = ((s, map(partial(self.first_of, s), pmus)) for s, pmus, *_ in sent)
            self._last_seen, self.has_copies = seen, bool(in_several(firsts))
        originals = originals_in(track.layout for _, track in tracks)
        if not (self.has_copies or originals or any(remapped.values())):
            return tracks
        for rate in sorted({track.rate for _, track in tracks}):
            alike = [(stream, track) for stream, track in tracks if track.rate == rate]
            pmus = [
                Rows(own.stream, self.known_as(own.stream, own.pmus), own.values.copy())
                for own in sent
                if own.rate == rate
            ]
            lines = [
                Rows(s, _lines_of(t, own.keys), t.power(*span).copy())
                for (s, t), own in zip(alike, pmus, strict=True)
            ]
            for n, (_, track) in enumerate(alike):  # the step to a new map would pass for a swing
                pmus[n].values[KV, remapped[track]] = np.nan
                lines[n].values[:, np.isin(track.layout.terminal_stations, remapped[track])] = (
                    np.nan
                )
            rows, line_rows = self.merge(pmus, STATION_SLACK), self.merge(lines, POWER_SLACK)
            kept += [
                _Kept(stream, track, pmus[n].values, rows[n], lines[n].values, line_rows[n])
                for n, (stream, track) in enumerate(alike)
            ]
        if originals or self._firsts:
            self._drop_repeats(kept, originals)
        found = [(own.stream, _Rest(*own[1:])) for own in kept if own.rows or own.lines]
        return sorted(found, key=lambda each: each[0])

    def _drop_repeats(self, kept: Sequence["_Kept"], originals: Container[str]) -> None:
        """Two copies' lines are one if their currents have one name."""
        stations, lines = list[tuple[list[int], int, Row]](), list[tuple[list[int], int, Row]]()
        named = defaultdict[Hashable, list[tuple[str, Row]]](list)
        for own in kept:
            layout = own.track.layout
            pmus = self.identities(own.stream, layout, originals)
            for at in own.rows:
                row = Row(pmus[at], own.values[:, at], bool(layout.mapped[at].original))
                stations.append((own.rows, at, row))
            for line in own.lines:
                at, name = layout.terminal_stations[line], layout.terminal_names[line]
                if self.joins_lines or pmus[at] in originals:
                    station, current = layout.mapped[at], _currents_of(layout)[line]
                    row = Row((pmus[at], current), own.power[:, line], bool(station.original))
                    lines.append((own.lines, line, row))
                    named[row.identity].append((name, row))
                    if station.original:  # which may never have been heard
                        original = station.original + name.removeprefix(station.station.name)
                        self.line_names.note(name, original, are_one=True)
        for (name, one), (other_name, other) in (
            pair for alike in named.values() for pair in combinations(alike, 2)
        ):
            is_declared = one.is_declared or other.is_declared
            if is_declared or _in_common(one.values, other.values)[0].size:
                are_one = is_declared or _agree(one.values, other.values, POWER_SLACK)
                self.line_names.note(name, other_name, are_one)
        for found, swings, slack in (
            (stations, {0: STATION_SLACK[0], KV: KV_SLACK}, STATION_SLACK),
            (lines, dict(enumerate(POWER_SLACK)), POWER_SLACK),
        ):
            for index in repeated([row for *_, row in found], swings, partial(_agree, slack=slack)):
                places, place, _ = found[index]
                places.remove(place)


class _Kept(NamedTuple):
    stream: str
    track: Track
    values: NDArray[Any]
    rows: list[int]
    power: NDArray[Any]
    lines: list[int]


def _remapped(old: Track, new: Track) -> list[int]:
    """The stations of `old` whose phasors the map of `new` reads in another way."""
    if old is new:
        return []
    said = {key: own.said for key, own in zip(new.keys, new.layout.mapped, strict=True)}
    mapped = enumerate(old.layout.mapped)
    return [at for at, own in mapped if said.get(old.keys[at], own.said) != own.said]


def _best_of(one: NDArray[Any], other: NDArray[Any]) -> NDArray[Any]:
    """[quantity, instant]: the usable copy, or else the fuller. A copy may lack only its voltage,
    so two usable ones fill each other's gaps."""
    has, other_has = np.isfinite(one), np.isfinite(other)
    is_better = ~has[0] & (other_has[0] | (other_has.sum(0) > has.sum(0)))
    return np.where(is_better | (other_has[0] & ~has), other, one)


def _differ(one: NDArray[Any], other: NDArray[Any], slack: Sequence[float]) -> NDArray[Any]:
    with np.errstate(invalid="ignore", over="ignore"):
        pairs = zip(one, other, slack, strict=False)
        beyond = [abs(a - b) > most + RELATIVE_SLACK * abs(a) for a, b, most in pairs]
    return np.asarray(np.any(beyond, axis=0))


def _in_common(one: NDArray[Any], other: NDArray[Any]) -> tuple[NDArray[Any], NDArray[Any]]:
    """Of two [quantity, sample] over the same seconds, the instants at which both are usable."""
    count = math.gcd(one.shape[1], other.shape[1])
    one, other = (own[:, :: own.shape[1] // count] for own in (one, other))
    both = np.isfinite(one[0] + other[0])
    return one[:, both], other[:, both]


def _agree(one: NDArray[Any], other: NDArray[Any], slack: Sequence[float]) -> bool:
    apart = _differ(*_in_common(one, other), slack)
    return bool(apart.size and apart.mean() <= MOST_APART)


def _is_copy(one: NDArray[Any], other: NDArray[Any]) -> bool:
    """Even their noise must be the same, as two PMUs on one bus agree in all else."""
    steps, others = (in_steps(own[1]) for own in _in_common(one, other))
    is_same = steps == others
    is_telling = len(np.unique(steps[is_same])) >= LEAST_ALIKE
    return is_telling and (~is_same).mean() <= MOST_APART and _agree(one, other, STATION_SLACK)


def _lines_of(track: Track, pmus: Sequence[Hashable]) -> list[Hashable]:
    """A renamed copy's fill no gaps, as they may be those of another bay on the same voltage."""
    lines = zip(track.layout.terminal_stations.tolist(), _currents_of(track.layout), strict=True)
    own = _pmus_of(track.layout)
    return [(pmus[at], own[at].name, current) for at, current in lines]


@kept_for_each_stream
def _currents_of(layout: Layout) -> list[tuple[str, int]]:
    """Each line within its station, the same whether or not a CFG-2 frame has cut its name."""
    found = []
    for own in layout.mapped:
        names = (cut(own.station.phasors[line.current].name) for line in own.wiring.lines)
        found += counted(name.removeprefix(cut(own.station.name)) for name in names)
    return found


class _Rest(Stations):
    """Some of a track's rows, for one span only."""

    def __init__(
        self,
        of: Track,
        values: NDArray[Any],
        rows: list[int],
        power: NDArray[Any],
        lines: list[int],
    ) -> None:
        self.rate, self.newest_s, self.nominal_hz = of.rate, of.newest_s, of.nominal_hz[rows]
        self.keys = [of.keys[row] for row in rows]
        self.terminal_keys = [of.terminal_keys[line] for line in lines]
        self.wirings = [of.wirings[row] for row in rows]
        self.owners = tuple(of.owners[line] for line in lines)
        self.doubted, self.stated_rates = of.doubted, of.stated_rates
        self.unconfirmed_s, self._of = of.unconfirmed_s, of
        self._values, self._power = values.take(rows, axis=1), power.take(lines, axis=1)

    def values(self, start_s: float, end_s: float) -> NDArray[Any]:
        return self._values

    def power(self, start_s: float, end_s: float) -> NDArray[Any]:
        return self._power

    def with_unwatched_voltages(self, start_s: float, end_s: float) -> list[str]:
        return self._of.with_unwatched_voltages(start_s, end_s)
