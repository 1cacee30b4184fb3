"""A study is worked out in parts of an hour, each from the files alone.

So parts can be done in any order, anywhere and again, and the study comes out the same. Each starts
early, to learn what the estimators would have known by then. journal/study.md has the measurements.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from hashlib import sha256
from itertools import groupby, pairwise
from pathlib import Path

import msgspec
from msgspec import Struct

from swingwatch.config import Line, default_hostile_budget
from swingwatch.estimator.area.ambient.trace import PIECE_S
from swingwatch.gateway.associations.terminals import PeriodMeans, mean_mw
from swingwatch.gateway.history.digest import PERIOD_S
from swingwatch.gateway.history.looks import LOOK_EVERY_S, LOOK_S
from swingwatch.offline import analysis
from swingwatch.offline.ambient import AMBIENT_SPAN_S, Pieces
from swingwatch.offline.lines import lines_in
from swingwatch.offline.options import hostile_budget_of, roster_of
from swingwatch.phasor.readers.source import Span
from swingwatch.record import Record
from swingwatch.study.catalogue import Catalogue, Member
from swingwatch.study.listing import File, problem_of, warnings_kept
from swingwatch.study.recipe import Recipe
from swingwatch.study.reel import BEHIND_S, Opened, Reel
from swingwatch.study.spans import clipped, without
from swingwatch.study.store import Done, pack

PART_S = 3600
LEAD_S = 600  # The estimator starts this long before a part. The records of that lead are not kept.
# A part reads the samples of this long before its start.
REACH_S = LEAD_S + AMBIENT_SPAN_S + BEHIND_S
BLIND_FOR_S = 900  # This much of a gap gets records that refuse, as it would in a cluster.
# An area or a sensor is missed for this long after its last sample. Then it has left the study.
MISSED_FOR_S = 3600


class Part(Struct, kw_only=True):
    """The windows that end after `start`, and up to `end`. Its areas are the same throughout."""

    start: int
    end: int
    spans: list[Span]  # The spans that get records, as far as this part needs to know them.
    bounds: Span
    files: list[File]
    members: list[tuple[Member, Span]]  # that some of those files lack, and when each is expected
    area_names: dict[int, str]
    roster: list[int]  # The areas that --without leaves.
    hostile_budget: int
    lines: dict[int, list[Line]]

    def fingerprint(self) -> str:
        """A part is worked out again only if this changes."""
        stamps = [(f.name, f.stamp, [each.area for each in f.sensors]) for f in self.files]
        own = msgspec.structs.replace(self, files=[])
        return sha256(msgspec.json.encode([own, stamps])).hexdigest()

    def jobs(self) -> list[analysis.Job]:
        """The lead begins with an ambient record, since that reads the oldest files."""
        jobs = (job for job in analysis.jobs_in(self.spans) if job.window.end <= self.end)
        from_s = self.start - LEAD_S
        return [
            j
            for j in jobs
            if j.window.end > from_s or (j.series, j.window.end) == ("ambient", from_s)
        ]

    def seconds(self) -> float:
        """That it has windows for, with its lead."""
        from_s = self.start - LEAD_S
        return sum(max(0, min(end, self.end) - max(start, from_s)) for start, end in self.spans)


@dataclass
class Leftovers:
    """What a part has unpacked and traced, of that which the next one begins with. It is all made
    from the files alone, so it only spares work."""

    opened: Opened = field(default_factory=dict)
    pieces: Pieces = field(default_factory=dict)


def plan_parts(catalogue: Catalogue, recipe: Recipe) -> list[Part]:
    spans, lives = _with_blind_spells(catalogue.spans), catalogue.lives
    roster = set(roster_of(catalogue, recipe.without))
    hostile_budget_of(recipe.max_hostile, len(catalogue.area_ids))
    lines = {} if recipe.lines is None else lines_in(recipe.lines, catalogue)
    files_by_hour = defaultdict(list)
    for file in catalogue.files:
        for hour in sorted({hour for span in file.spans for hour in _steps(*span, PART_S)}):
            files_by_hour[hour].append(file)

    def areas_at(start: int) -> list[int]:
        from_s, to_s = start - MISSED_FOR_S, start + PERIOD_S - analysis.EDGE_SLACK_S
        return [a for a in catalogue.area_ids if lives[a][0] < to_s and from_s < lives[a][1]]

    def expected(from_s: int, to_s: int) -> list[tuple[Member, Span]]:
        found = []
        for member, own in catalogue.members.items():
            life = max(own[0][0], from_s), min(own[-1][1] + MISSED_FOR_S, to_s)
            if life[0] < life[1] and without(list(clipped(catalogue.spans, *life)), own):
                found.append((member, life))
        return found

    def part(start: int, end: int, areas: list[int]) -> Part:
        from_s, to_s = start - REACH_S, end + PERIOD_S
        near = (file for hour in _steps(from_s, end + 1, PART_S) for file in files_by_hour[hour])
        budget = recipe.max_hostile
        return Part(
            start=start,
            end=end,
            spans=list(clipped(spans, from_s, to_s)),
            bounds=(max(spans[0][0], from_s), min(spans[-1][1], to_s)),
            files=list({f.name: f for f in near if f.overlaps(from_s, end + 1)}.values()),
            members=expected(from_s, end),
            area_names={area: catalogue.area_names[area] for area in areas},
            roster=[area for area in areas if area in roster],
            hostile_budget=min(
                default_hostile_budget(len(areas)) if budget is None else budget,
                (len(areas) - 1) // 2,
            ),
            lines={area: list(lines[area]) for area in areas if area in lines},
        )

    periods = sorted({start for span in spans for start in _steps(*span, PERIOD_S)})
    groups = groupby(periods, lambda start: (start // PART_S, areas_at(start)))
    runs = ((list(starts), areas) for (_, areas), starts in groups)
    parts = (part(starts[0], starts[-1] + PERIOD_S, areas) for starts, areas in runs)
    return [each for each in parts if each.roster]


def _steps(start_s: float, end_s: float, step_s: int) -> range:
    """The starts of the steps that a span touches."""
    return range(math.floor(start_s / step_s) * step_s, math.ceil(end_s), step_s)


def _with_blind_spells(spans: list[Span]) -> list[Span]:
    found = spans[:1]
    for (_, gap_s), (start_s, end_s) in pairwise(spans):
        first_s, _ = found.pop()
        if start_s - gap_s <= BLIND_FOR_S:
            found.append((first_s, end_s))
        else:
            found += (first_s, gap_s + BLIND_FOR_S), (start_s, end_s)
    return found


def work_out(
    folder: Path,
    recipe: Recipe,
    part: Part,
    advance: Callable[[float], None],
    left: Leftovers | None = None,
) -> tuple[Done, dict[int, bytes], dict[int, bytes]]:
    """Gives each period's packed records, and its terminals' MW. If the estimator fails, the rest
    of the part has none.

    `advance` is told of each further stretch of seconds that is done. `left` is from any other part
    of the same files, and becomes what this one leaves.
    """
    hints, jobs, left = recipe.reading_hints(), part.jobs(), left or Leftovers()
    left.opened = {f.name: left.opened[f.name] for f in part.files if f.name in left.opened}
    reel = Reel(folder, part.files, hints, part.area_names, part.bounds, part.members, left.opened)
    periods: dict[int, list[Record]] = defaultdict(list)
    means: dict[int, PeriodMeans] = defaultdict(PeriodMeans)
    failure, step_s = None, part.seconds() / max(len(jobs), 1)
    with warnings_kept() as notes:
        solved = analysis.analyze(
            reel, jobs, part.roster, part.hostile_budget, 1, part.lines, left.pieces
        )
        try:
            for job, verdict in solved:
                if (end := job.window.end) > part.start:
                    start = (end - 1) // PERIOD_S * PERIOD_S
                    periods[start].append(verdict.as_record(job.window))
                    is_look = job.series == "window" and end % LOOK_EVERY_S == LOOK_EVERY_S // 2
                    for area in part.roster if is_look else ():
                        means[start].add(area, mean_mw(reel.terminals(area, end - LOOK_S, end)))
                advance(step_s)
        except Exception as error:
            failure = problem_of(error)
    first = math.inf if failure or reel.unread else (part.end - REACH_S) / PIECE_S
    last = part.end / PIECE_S
    left.pieces = {key: piece for key, piece in left.pieces.items() if first <= key[0] < last}
    left.opened = reel.opened()
    known = {note for file in part.files for note in file.notes}
    done = Done(
        start=part.start,
        end=part.end,
        fingerprint=None if failure or reel.unread else part.fingerprint(),
        failure=failure,
        unread=reel.unread,
        notes=[note for note in notes if note not in known],
    )
    packed = {start: pack(records) for start, records in periods.items()}
    return done, packed, {start: own.packed() for start, own in means.items()}
