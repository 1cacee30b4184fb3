"""Counts a PMU once, although several streams carry it. Windows, audits and tables all use this."""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Sequence
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swingwatch.phasor.codec.configuration import NAME_BYTES
from swingwatch.phasor.same_as import Row, repeated
from swingwatch.phasor.track import SensorKey, Stations, Track

# One concentrator may round to whole numbers what the other sends in floating point.
STATION_SLACK = 0.0011, 0.001, 0.0  # Hz, radians and kV
POWER_SLACK = 0.1, 0.1  # MW and Mvar
KV = 2  # its place among a station's values
KV_SLACK = 0.05
RELATIVE_SLACK = 0.001
MOST_APART = 0.02  # of the instants that both have: half a second of a window
FLOAT_SLACK, FLOAT_SHARE = (1e-5, 1e-6, 0.0), 1e-6  # what 32 bits may lose of each
LEAST_ALIKE = 10  # different angles, before two PMUs with different keys are taken for one
GLANCES = 8  # instants, by which most PMUs are told apart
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


@lru_cache(maxsize=1 << 14)
def pmu_of(key: SensorKey) -> Pmu:
    """The same whether or not a CFG-2 frame has cut its name short."""
    (idcode, name, nominal_hz, rate), repeat = key
    return Pmu(idcode, name.encode()[:NAME_BYTES].rstrip(), nominal_hz, rate, repeat)


def in_several(streams: Iterable[tuple[str, Iterable[Hashable]]]) -> list[Hashable]:
    """The keys that more than one stream has."""
    pairs = {(stream, key) for stream, keys in streams for key in keys}
    return [key for key, count in Counter(key for _, key in pairs).items() if count > 1]


def may_have_copies(streams: Iterable[tuple[str, Iterable[Pmu]]]) -> bool:
    labels = ((s, [own for pmu in pmus for own in (pmu.idcode, pmu.name)]) for s, pmus in streams)
    return bool(in_several(labels))


class Copies:
    """Rows with one key are copies, unless their values differ. Two PMUs may have been left with
    the factory's name and IDCODE, and a concentrator that goes wrong must not hide the other."""

    def __init__(self) -> None:
        self.distinct: set[Hashable] = set()  # the keys whose rows differed when last compared
        self._aliases: dict[tuple[str, Hashable], Hashable] = {}  # by a stream and its own key

    def known_as(self, stream: str, keys: Iterable[Hashable]) -> list[Hashable]:
        return [self._aliases.get((stream, key), key) for key in keys]

    def recognise(self, parts: Sequence[Rows]) -> None:
        """Finds the PMUs that a concentrator has renamed or renumbered, by their values."""
        known = defaultdict[str, set[Hashable]](set)
        kin = defaultdict[Hashable, list[tuple[str, Pmu, NDArray[Any]]]](list)
        for stream, keys, values in parts:
            known[stream].update(self.known_as(stream, keys))
            for row, key in enumerate(keys):
                if isinstance(key, Pmu) and (stream, key) not in self._aliases:
                    for label in key.idcode, key.name:
                        kin[label, key.nominal_hz, key.rate].append((stream, key, values[:, row]))
        paired = set(in_several(known.items()))
        for rows in (rows for rows in kin.values() if rows[0][0] != rows[-1][0]):
            step = max(rows[0][2].shape[1] // GLANCES, 1)
            some = np.stack([values[:, ::step] for _, _, values in rows], axis=1)
            for at, (stream, key, values) in enumerate(rows):
                if key in paired or len(self._aliases) == MAX_ALIASES:
                    continue
                apart = _differ(some[:, :at], some[:, at, None], FLOAT_SLACK, FLOAT_SHARE).sum(1)
                for source, other, others in (rows[n] for n in np.flatnonzero(apart <= 1)):
                    (first,) = self.known_as(source, [other])
                    if first not in known[stream] and _is_copy(others, values):
                        self._aliases[stream, key] = first
                        known[stream].add(first)
                        paired |= {key, first}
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
            (self.distinct.add if any(verdicts) else self.distinct.discard)(key)
        if key not in self.distinct:
            first[:] = best

    def once_each(
        self, tracks: Sequence[tuple[str, Track]], start_s: float, end_s: float
    ) -> Sequence[tuple[str, Stations]]:
        """What each stream's track adds to that span."""
        newest = dict(sorted(tracks, key=lambda each: each[1].newest_s))
        remapped = {track: _remapped(track, newest[stream]) for stream, track in tracks}
        copied = may_have_copies((stream, map(pmu_of, track.keys)) for stream, track in tracks)
        is_declared = any(track.layout.has_copies for _, track in tracks)
        if not (copied or is_declared or any(remapped.values())):
            return tracks
        kept, span = list[_Kept](), (start_s, end_s)
        for rate in sorted({track.rate for _, track in tracks}):
            alike = [(stream, track) for stream, track in tracks if track.rate == rate]
            pmus = [Rows(s, [*map(pmu_of, t.keys)], t.values(*span).copy()) for s, t in alike]
            self.recognise(pmus)
            pmus = [Rows(s, self.known_as(s, keys), values) for s, keys, values in pmus]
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
        if is_declared:
            _drop_declared_copies(kept)
        found = [(own.stream, _Rest(*own[1:])) for own in kept if own.rows or own.lines]
        return sorted(found, key=lambda each: each[0])


class _Kept(NamedTuple):
    stream: str
    track: Track
    values: NDArray[Any]
    rows: list[int]
    power: NDArray[Any]
    lines: list[int]


def _drop_declared_copies(kept: Sequence[_Kept]) -> None:
    """Those of the map's `same_as`. Two copies' lines are one if their currents have one name."""
    stations, lines = list[tuple[list[int], int, Row]](), list[tuple[list[int], int, Row]]()
    for own in kept:
        layout = own.track.layout
        names = [station.station.name for station in layout.mapped]
        originals = [station.original for station in layout.mapped]
        for at in own.rows:
            stations.append((own.rows, at, Row(names[at], originals[at], own.values[:, at])))
        for line in own.lines:
            at, name = layout.terminal_stations[line], layout.terminal_names[line]
            same_as = originals[at] and originals[at] + name.removeprefix(names[at])
            lines.append((own.lines, line, Row(name, same_as, own.power[:, line])))
    station_slack = {0: STATION_SLACK[0], KV: KV_SLACK}
    for found, slack in (stations, station_slack), (lines, dict(enumerate(POWER_SLACK))):
        for index in repeated([row for _, _, row in found], slack):
            places, place, _ = found[index]
            places.remove(place)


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


def _differ(
    one: NDArray[Any], other: NDArray[Any], slack: Sequence[float], share: float = RELATIVE_SLACK
) -> NDArray[Any]:
    with np.errstate(invalid="ignore", over="ignore"):
        pairs = zip(one, other, slack, strict=False)
        beyond = [abs(a - b) > most + share * abs(a) for a, b, most in pairs]
    return np.asarray(np.any(beyond, axis=0))


def _is_copy(one: NDArray[Any], other: NDArray[Any]) -> bool:
    """Even their noise must be the same, as two PMUs on one bus agree in all else."""
    both = (np.isfinite(one) & np.isfinite(other))[: len(FLOAT_SLACK)].all(axis=0)
    apart = np.count_nonzero(both & _differ(one, other, FLOAT_SLACK, FLOAT_SHARE))
    return bool(len(np.unique(one[1, both])) >= LEAST_ALIKE and apart <= MOST_APART * both.sum())


def _lines_of(track: Track, pmus: Sequence[Hashable]) -> list[Hashable]:
    """Those of a renamed copy stay apart, since `lines` and paths may use either name."""
    stations = track.layout.terminal_stations.tolist()
    return [(pmus[at], key) for at, key in zip(stations, track.terminal_keys, strict=True)]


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
        self.unconfirmed_s = of.unconfirmed_s
        self._values, self._power = values.take(rows, axis=1), power.take(lines, axis=1)

    def values(self, start_s: float, end_s: float) -> NDArray[Any]:
        return self._values

    def power(self, start_s: float, end_s: float) -> NDArray[Any]:
        return self._power
