"""What was understood of an archive, for a user to check."""

from collections import Counter

from msgspec import Struct

from swingwatch.events.words import area_names, moment
from swingwatch.phasor.names import some_of
from swingwatch.phasor.readers.source import Span
from swingwatch.study.catalogue import Catalogue
from swingwatch.study.findings import Gap
from swingwatch.study.listing import File
from swingwatch.study.store import Done, Store

MOST_LISTED = 10
MOST_NOTES = 1000


class Area(Struct):
    name: str
    first: float  # The time of its first sample.
    last: float


class Contents(Struct, kw_only=True):
    folder: str
    spans: list[Span]  # The spans that have samples.
    edges: list[tuple[str, str]]  # the files with which each span begins and ends
    areas: dict[int, Area]
    layouts: dict[str, int]  # how many files have each
    problems: list[str]  # files that cannot be read, and parts that have failed
    notes: list[str]  # the readers' warnings

    @classmethod
    def of(cls, folder: str, catalogue: Catalogue, files: list[File]) -> "Contents":
        firsts = {start: f.name for f in catalogue.files[::-1] for start, _ in f.spans}
        lasts = {end: f.name for f in catalogue.files for _, end in f.spans}
        return cls(
            folder=folder,
            spans=catalogue.spans,
            edges=[(firsts.get(start, ""), lasts.get(end, "")) for start, end in catalogue.spans],
            areas={a: Area(name, *catalogue.lives[a]) for a, name in catalogue.area_names.items()},
            layouts=dict(Counter(file.layout for file in catalogue.files).most_common()),
            problems=[f"{file.name}: {file.problem}" for file in files if file.problem]
            + [f"{name}: the area map names none of its stations" for name in catalogue.unmapped],
            notes=_distinct(catalogue.notes),
        )

    def add_troubles(self, parts: list[Done]) -> None:
        for part in parts:
            self.problems += (f"{name}: {why}" for name, why in part.unread.items())
            if part.failure:
                self.problems.append(f"{moment(part.start)} to {moment(part.end)}: {part.failure}")
        self.problems = list(dict.fromkeys(self.problems))
        self.notes = _distinct(self.notes + [note for part in parts for note in part.notes])

    @property
    def start(self) -> int:
        return round(self.spans[0][0])

    @property
    def end(self) -> int:
        return round(self.spans[-1][1])

    @property
    def names(self) -> dict[int, str]:
        return {number: area.name for number, area in self.areas.items()}

    def why(self, gap: Gap) -> str:
        if gap.stations:
            names = some_of(gap.stations)
            return f"No file has these stations or lines ({len(gap.stations)}): {names}."
        if gap.is_partial:
            return f"Some sensors have no usable samples in {area_names(gap.areas, self.names)}."
        if gap.areas:
            return f"Silent ({len(gap.areas)}): {area_names(gap.areas, self.names)}."
        for at in range(1, len(self.spans)):
            if self.spans[at - 1][1] < gap.end and gap.start < self.spans[at][0]:
                before, after = self.edges[at - 1][1], self.edges[at][0]
                where = f"within {before}" if before == after else f"between {before} and {after}"
                return f"There are no samples {where}."
        return "Too few areas have usable samples, or the analysis failed."

    def lines(self) -> list[str]:
        layouts = [f"{n} file{'s' * (n > 1)}: {layout}" for layout, n in self.layouts.items()]
        return [
            *at_most(layouts, "other layouts"),
            f"areas: {len(self.areas)} ({some_of(list(self.names.values()))})",
            f"{moment(self.start)} to {moment(self.end)}",
            *at_most(self.notes, "more warnings"),
            *at_most([f"cannot use {each}" for each in self.problems], "more files"),
        ]


def names_in(store: Store) -> dict[int, str]:
    """Of the areas that the study has so far."""
    contents = store.about("contents", Contents)
    return contents.names if contents else {}


def at_most(lines: list[str], others: str) -> list[str]:
    more = len(lines) - MOST_LISTED
    return lines[:MOST_LISTED] + [f"and {more} {others}"] * (more > 0)


def _distinct(notes: list[str]) -> list[str]:
    """A warning that many files give is kept once, with the first file's name."""
    firsts: dict[str, str] = {}
    for note in notes:
        firsts.setdefault(note.partition(": ")[2] or note, note)
    return list(firsts.values())[:MOST_NOTES]
