"""A whole study, told in a screenful."""

from collections import Counter
from collections.abc import Sized

import numpy as np

from swingwatch.arrays import WINDOW_S
from swingwatch.events.size import Size
from swingwatch.events.words import describe_event, moment
from swingwatch.gateway.history.digest import PERIOD_S
from swingwatch.gateway.report.material import dampings_told
from swingwatch.offline.story import most
from swingwatch.study.changes import Change, Life
from swingwatch.study.contents import MOST_LISTED, Contents, at_most
from swingwatch.study.courses import Course, courses
from swingwatch.study.findings import Findings

SERIES_WORDS = {"window": "in ringdowns", "ambient": "ambient"}


def summary(
    contents: Contents, findings: Findings, lives: list[Life], changes: list[Change] | None
) -> list[str]:
    outcomes = ", ".join(f"{n} {word.replace('_', ' ')}" for word, n in findings.outcomes.items())
    lines = [f"{sum(findings.outcomes.values())} windows of {WINDOW_S} s: {outcomes}."]
    if changes is not None:
        counts = Counter(change.happened for change in changes)
        told = ", ".join(f"{counts[word]} {word}" for word in ("new", "gone", "changed"))
        sections = {f"Alarms under these settings: {_levels(lives)}. {told}": [*map(str, changes)]}
    else:
        sections = _sections(contents, findings, lives)
    for title, section in sections.items():
        lines += ["", title + (":" if section else "."), *(f"  {line}" for line in section)]
    return lines


def _sections(contents: Contents, findings: Findings, lives: list[Life]) -> dict[str, list[str]]:
    gravest = most(lives, MOST_LISTED, Life.gravity)
    largest = most(findings.events, MOST_LISTED, lambda event: Size.of(event, "peak").scale)
    named, told = findings.settings.modes, dampings_told(findings.events, findings.alarms)
    modes = courses(findings.readings, findings.ranges, named, contents.start, PERIOD_S, told)
    gaps = [f"{moment(g.start)} to {moment(g.end)}  {contents.why(g)}" for g in findings.gaps]
    confirmed = sum(event.confirmed for event in findings.events)
    return {
        f"Alarms: {_levels(lives)}": [*map(str, gravest), *_rest(lives, "--alarms")],
        f"Events: {len(findings.events)}, of which {confirmed} confirmed": [
            *(describe_event(event, contents.names) for event in largest),
            *_rest(findings.events, "--events"),
        ],
        "Modes" + ": none" * (not modes): [*map(_mode, modes)],
        "Not watched" if gaps else "There is no gap between the first sample and the last": at_most(
            gaps, "more spans"
        ),
    } | ({"Not used": at_most(contents.problems, "more")} if contents.problems else {})


def _levels(lives: list[Life]) -> str:
    counts = Counter(life.gravest.level for life in sorted(lives, key=lambda x: -x.gravest.rank))
    return ", ".join(f"{count} {level}" for level, count in counts.items()) or "none"


def _rest(every: Sized, option: str) -> list[str]:
    more = len(every) - MOST_LISTED
    return [f"and {more} lesser ones: {option} lists all"] * (more > 0)


def _mode(course: Course) -> str:
    mode = course.baseline
    parts = [
        f"median {np.median(history.damping_pct.median):.1f}% {SERIES_WORDS[series]}"
        for series, history in mode.series.items()
    ]
    if lowest := course.lowest():
        low, high, start = lowest
        figure = f"{low:.1f}%" if low == high else f"{low:.1f} to {high:.1f}% (not certified)"
        parts.append(f"lowest {figure} in the ten minutes from {moment(start)}")
    return f"{mode.frequency_hz:.3f} Hz  {f'{mode.name}: ' * bool(mode.name)}{'; '.join(parts)}"
