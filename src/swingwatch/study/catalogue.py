"""The areas that an archive's files make up. They are decided once, for all the files together."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import accumulate, count
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from swingwatch.errors import UserError
from swingwatch.phasor.names import folded, some_of
from swingwatch.phasor.readers.grouping import EXTRAS, area_ids, group_into_areas, mapped_file
from swingwatch.phasor.readers.labels import parent_of
from swingwatch.phasor.readers.source import Span, plain_name
from swingwatch.phasor.recording import check_date_order
from swingwatch.study.listing import UNMATCHED, Entry, File, warnings_kept
from swingwatch.study.recipe import Recipe
from swingwatch.study.spans import clipped, extend, joined, without

SEAM_S = 1  # a shorter gap between two files is none


class Member(NamedTuple):
    """A station that has a frequency, or a terminal."""

    area: int
    name: str
    is_terminal: bool


class Catalogue:
    """The files that can be read, in each of which every sensor has its area."""

    def __init__(
        self, files: Sequence[File], recipe: Recipe, known_names: Mapping[int, str] | None = None
    ) -> None:
        """Areas keep their ids in `known_names`. New ones follow in the order that they appear."""
        read = sorted((f for f in files if f.spans), key=lambda f: (f.spans[0], f.name))
        check_date_order(read)  # type: ignore[arg-type]
        read = [f if f.has_frequency else _as_in_format_1(f, known_names or {}) for f in read]
        from_s = -math.inf if recipe.from_ is None else recipe.from_
        to_s = math.inf if recipe.to is None else recipe.to
        with warnings_kept() as self.notes:
            grouped = _grouped([f for f in read if f.overlaps(from_s, to_s)], recipe.area_map)
        self.files = [file for file in grouped if file.sensors]
        self.unmapped = [file.name for file in grouped if not file.sensors]
        whole = joined((span for file in self.files for span in file.spans), SEAM_S)
        self.spans = list(clipped(whole, from_s, to_s))  # The spans that have samples.
        names = list(dict.fromkeys(each.area for file in self.files for each in file.sensors))
        self._ids = _numbered(names, known_names or {})
        self.area_names = {area: name for name, area in self._ids.items()}
        self.area_ids = sorted(self.area_names)
        self.lives: dict[int, Span] = {}  # from each area's first sample to its last
        for file in self.files:
            for area in self.areas_in(file):
                first_s, last_s = self.lives.get(area, file.spans[0])
                self.lives[area] = first_s, max(last_s, file.spans[-1][1])
        self.members = self._members()
        self._check_names()
        self.notes += (note for file in self.files for note in file.notes)
        mapped = {row for file in files for row in file.mapped}
        if rows := [r for r in recipe.reading_hints().signal_map.unmatched() if r not in mapped]:
            self.notes.insert(0, f"{len(rows)} {UNMATCHED}: {some_of(rows)}")

    def _members(self) -> dict[Member, list[Span]]:
        """With the spans in which some file has each."""
        covered: dict[Member, list[Span]] = defaultdict(list)
        spellings: dict[str, str] = {}
        for file in self.files:
            for each in file.sensors:
                stations = [each.namesake or each.station] * (not each.is_extra)
                for at, name in enumerate([*stations, *each.terminals]):
                    name = spellings.setdefault(folded(name), name)
                    own = covered[Member(self._ids[each.area], name, at >= len(stations))]
                    for span in file.spans:
                        extend(own, *span, SEAM_S)
        return {member: joined(own, SEAM_S) for member, own in covered.items()}

    def _check_names(self) -> None:
        """A table that names no station takes its file's name, and that may hold a date."""
        stems = {plain_name(Path(file.name)).stem for file in self.files}
        named = [area for area, name in self.area_names.items() if name in stems]
        edges = [(self.lives[area][0] + SEAM_S, 1) for area in named]
        edges += [(self.lives[area][1], -1) for area in named]
        if named and 2 * max(accumulate(step for _, step in sorted(edges))) <= len(named):
            names = some_of([self.area_names[area] for area in named])
            raise UserError(
                f"the files name no station, so each would be a new area ({names}): give each PMU"
                " its `station` in a --map, with a row for a channel such as Ash_*/Frequency"
            )

    def absences(self) -> dict[Span, dict[str, int]]:
        """The stations that no file has while it has others, each with its area. So are the lines,
        unless stations of their area are absent for just that span."""
        found: dict[Span, dict[str, int]] = defaultdict(dict)
        explained = set[tuple[Span, int]]()
        for member in sorted(self.members, key=lambda each: each.is_terminal):
            for span in without(self.spans, self.members[member]):
                if not member.is_terminal:
                    explained.add((span, member.area))
                if not member.is_terminal or (span, member.area) not in explained:
                    found[span][member.name] = member.area
        return found

    def areas_in(self, file: File) -> set[int]:
        return {self._ids[each.area] for each in file.sensors}

    def terminal_names(self, area: int) -> tuple[str, ...]:
        return tuple(each.name for each in self.members if each.is_terminal and each.area == area)


def _as_in_format_1(file: File, area_names: Mapping[int, str]) -> File:
    """A file of powers alone listed its lines as areas, which then joined the study's."""
    homes = {folded(name): name for name in area_names.values()}
    areas = (homes.get(parent_of(folded(each.area), homes), EXTRAS) for each in file.sensors)
    placed = (replace(each, area=area) for each, area in zip(file.sensors, areas, strict=True))
    return replace(file, sensors=tuple(placed))


def _grouped(files: list[File], area_map: dict[str, str]) -> list[File]:
    """By the rules for one recording. Sensors that are in no area are left out."""

    def kind_of(file: File) -> object:
        return file.sensors, file.noted, mapped_file(Path(file.name), area_map)

    kinds = [kind_of(file) for file in files]
    firsts = dict(zip(kinds[::-1], files[::-1], strict=True))  # most files differ only in time
    sensors = _under_first_names({kind: firsts[kind].sensors for kind in dict.fromkeys(kinds)})
    rows = {
        kind: [each.as_row(Path(firsts[kind].name)) for each in own]
        for kind, own in sensors.items()
    }
    notes = {Path(file.name): file.noted for file in firsts.values()}
    every = [row for own in rows.values() for row in own]
    spellings: dict[str, str] = {}
    homes = {
        id(row): spellings.setdefault(folded(area), area)
        for area, own in (
            group_into_areas(every, area_map, notes.__getitem__) if every else {}
        ).items()
        for row in own
    }
    placed = {
        kind: tuple(
            replace(each, area=homes[id(row)])
            for each, row in zip(sensors[kind], own, strict=True)
            if id(row) in homes
        )
        for kind, own in rows.items()
    }
    return [
        replace(file, sensors=placed[kind], stations={})
        for file, kind in zip(files, kinds, strict=True)
    ]


def _under_first_names(layouts: dict[object, tuple[Entry, ...]]) -> dict[object, tuple[Entry, ...]]:
    """A station that is renamed within a file keeps the name under which an earlier file had it,
    unless some file has a station of each name. The layouts are in the order of their times."""
    holders = defaultdict[str, set[object]](set)
    for kind, own in layouts.items():
        for each in own:
            holders[folded(each.station)].add(kind)
    first_names: dict[str, str] = {}
    names = defaultdict[str, dict[str, None]](dict)  # all of each renamed station's
    for each in (each for own in layouts.values() for each in own):
        key = folded(each.station)
        known = (first_names.get(folded(alias)) for alias in each.aliases)
        first = next((n for n in known if n and holders[folded(n)].isdisjoint(holders[key])), None)
        if first and key not in first_names:
            names[first].update(dict.fromkeys((*each.aliases, each.station)))
            holders[folded(first)] |= holders[key]
        first_names.setdefault(key, first or each.station)

    def renamed(each: Entry) -> Entry:
        first = first_names[folded(each.station)]
        if first not in names or each.namesake:
            return each
        lines = tuple(name.replace(each.station, first, 1) for name in each.terminals)
        return replace(each, station=first, terminals=lines, aliases=tuple(names[first]))

    return {kind: tuple(map(renamed, own)) for kind, own in layouts.items()}


def _numbered(names: list[str], known_names: Mapping[int, str]) -> dict[str, int]:
    """A late file must not give an area another id, by which settings and options name it."""
    known = {folded(name): area for area, name in known_names.items()}
    usual = dict(zip(names, area_ids(names), strict=True))
    further = count(
        1 + max([*known_names, *(n for name, n in usual.items() if name == str(n))], default=-1)
    )

    def number(name: str) -> int:
        is_free = not known or (name == str(usual[name]) and usual[name] not in known_names)
        return usual[name] if is_free else next(further)

    return {name: known[key] if (key := folded(name)) in known else number(name) for name in names}
