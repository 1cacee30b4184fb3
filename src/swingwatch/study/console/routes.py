"""The routes that a gateway answers for the present, and a study for a time of its own."""

import asyncio
from datetime import date, datetime, time, timedelta
from functools import partial
from itertools import pairwise
from typing import Annotated, cast

import numpy as np
from msgspec import Meta
from msgspec.structs import asdict

from swingwatch.events.identity import Tracks
from swingwatch.events.words import moment
from swingwatch.gateway.api.daily import MOST_EVENTS, events_of_day, zone_of
from swingwatch.gateway.api.events import page_response
from swingwatch.gateway.api.overview import settings_shown
from swingwatch.gateway.api.routes import Problem, Routes, Second
from swingwatch.gateway.associations.found import Associations
from swingwatch.gateway.history.baselines import DAY_S
from swingwatch.gateway.history.digest import PERIOD_S, READING
from swingwatch.gateway.recent import KEPT_S, Recent
from swingwatch.gateway.report.material import Day, dampings_told
from swingwatch.gateway.report.reporter import drawn
from swingwatch.gateway.service import Gateway
from swingwatch.offline.story import most
from swingwatch.study.changes import Life
from swingwatch.study.console.stand_in import StandIn
from swingwatch.study.courses import courses
from swingwatch.study.saved import SavedStudy

routes = Routes()

MOST_SHOWN = 500  # of each list on the first screen
MOST_STEPS = 250  # in a chart
STEPS_S = PERIOD_S, 3600, 4 * 3600, DAY_S, 7 * DAY_S


def _own(gateway: Gateway) -> StandIn:
    return cast(StandIn, gateway)


def _study(gateway: Gateway) -> SavedStudy:
    return _own(gateway).study


@routes.add("/v1/overview", dict)
async def overview(gateway: Gateway) -> object:
    """It has no current record and no active alarm, and its time is the study's end."""
    contents = _study(gateway).contents
    return {
        "study": {"name": _own(gateway).name, "start": contents.start, "end": contents.end},
        "time": contents.end,
        **dict.fromkeys(["window", "ambient"]),
        **{name: [] for name in ("alarms", "shelved", "shelved_bands")},
        **settings_shown(gateway.settings),
    }


@routes.add("/v1/study", dict)
async def whole(gateway: Gateway) -> object:
    """What a study's first screen shows: the gravest of each list, and how many there are."""
    study = _study(gateway)
    contents, findings = study.contents, study.findings
    gaps = most(findings.gaps, MOST_SHOWN, lambda g: (not g.areas, g.end - g.start))
    confirmed = [event for event in findings.events if event.confirmed]
    changes = most(study.changes or [], MOST_SHOWN, lambda change: change.life.gravity())
    return {
        "alarms": [*map(_life, most(study.lives, MOST_SHOWN, Life.gravity))],
        "changes": study.changes and [
            _life(each.life) | {"change": each.happened, "was": each.before and each.before.when()}
            for each in changes
        ],
        "events": most(confirmed, MOST_SHOWN, lambda event: event.confirmed_mhz or 0),
        "gaps": [asdict(gap) | {"why": contents.why(gap)} for gap in gaps],
        "problems": contents.problems[:MOST_SHOWN],
        "notes": contents.notes[:MOST_SHOWN],
        "counts": {
            "alarms": len(study.lives),
            "changes": len(study.changes or []),
            "events": len(confirmed),
            "gaps": len(findings.gaps),
            "problems": len(contents.problems),
            "notes": len(contents.notes),
        },
        "unwatched_s": sum(gap.end - gap.start for gap in findings.gaps if not gap.areas),
    }  # fmt: skip


def _life(life: Life) -> dict[str, object]:
    course = {"ended_at": life.ended_at, "levels": life.levels, "course": life.course()}
    return asdict(life.gravest) | course


@routes.add("/v1/areas", dict)
async def areas(gateway: Gateway) -> object:
    """Each area's first and last samples, and in how many windows it was silent or excluded."""
    study = _study(gateway)
    rows = [
        {"area": number, "label": area.name, "first": area.first, "last": area.last}
        | (asdict(tally) if (tally := study.findings.areas.get(number)) else {})
        for number, area in sorted(study.contents.areas.items())
    ]
    return {"areas": rows}


@routes.add("/v1/trend", dict)
async def trend(gateway: Gateway, until: Second) -> object:
    """The hour before that time in brief, with the ranges of the modes that were withheld."""
    recent, tracks, ranges = Recent(gateway.settings), Tracks(), []
    for record in _study(gateway).records(until - KEPT_S, until):
        end = record.window.end
        while fix := tracks.next_fix(record.modes, end):
            tracks.apply(fix)
        recent.add(record, tracks.identify(record.modes, end))
        doubted = (m.damping_range_pct for m in record.withheld if m.may_be_poorly_damped)
        ranges += [(end, *bounds) for bounds in doubted if bounds and record.series == "ambient"]
    lacking = gateway.events.lacking(until - KEPT_S, until)
    return {"rows": list(recent.rows(0)), "ranges": ranges, "lacking": lacking}


@routes.add("/v1/baselines", dict, at_once=1)
async def baselines(
    gateway: Gateway, days: Annotated[int, Meta(ge=0, le=366)] = 0, until: Second | None = None
) -> object:
    """Each mode over so many days up to that time, or by default over the whole study. The usual
    bands are of the whole study up to that time."""
    study = _study(gateway)
    first, last = study.contents.start, study.contents.end
    end = min(max(until or last, first + PERIOD_S), last)
    start = max(first, end - days * DAY_S) if days else first
    step_s = next((s for s in STEPS_S if end - start <= MOST_STEPS * s), STEPS_S[-1])
    readings = [each for each in study.findings.readings if each[0] < end]
    ranges = [each for each in study.findings.ranges if each[0] < end]
    told = [e for e in dampings_told(study.findings.events, study.findings.alarms) if e[0] <= end]
    by_step = partial(courses, readings, ranges, gateway.settings.modes, start, told=told)
    drawn_and_finest = [await asyncio.to_thread(by_step, each) for each in (step_s, PERIOD_S)]
    modes = [
        asdict(shown.baseline) | {"ranges": shown.ranges, "lowest": finest.lowest()}
        for shown, finest in zip(*drawn_and_finest, strict=True)
    ]
    lacking = gateway.events.lacking(start, end)
    return {"start": start, "end": end, "step_s": step_s, "modes": modes, "lacking": lacking}


@routes.add("/v1/associations", Associations, at_once=1)
async def associations(gateway: Gateway, until: Second | None = None) -> object:
    """What each mode's damping goes with, in the 30 days up to that time."""
    return await asyncio.to_thread(_study(gateway).associated, until)


@routes.add("/v1/alarms/log", dict)
async def alarm_log(gateway: Gateway, until: Second | None = None) -> object:
    """The last 200 changes up to that time, oldest first, and where the page before them ends."""
    log = [each for each in _study(gateway).findings.alarms if until is None or each.at <= until]
    starts = (at for at, (a, b) in enumerate(pairwise(log[:-199]), 1) if a.at < b.at)
    first = max(starts, default=0)  # a page must not end amid the changes of one window
    return {"events": log[first:], "older": log[first - 1].at if first else None}


@routes.add("/v1/report", "text/html", at_once=1)
async def report(gateway: Gateway, day: date | None = None, timezone: str = "UTC") -> object:
    """One of the study's days, by default its last, as one page."""
    study = _study(gateway)
    contents, zone = study.contents, zone_of(timezone)
    first, last = (
        datetime.fromtimestamp(s, zone).date() for s in (contents.start, contents.end - 1)
    )
    if not first <= (day := day or last) <= last:
        raise Problem(400, f"day must be from {first} to {last}")
    midnight = datetime.combine(day, time(), zone)
    from_s, to_s = int(midnight.timestamp()), int((midnight + timedelta(1)).timestamp())
    notes = [("Study", f"Of files, from {moment(contents.start)} to {moment(contents.end)}.")]
    gaps = [gap for gap in study.findings.gaps if gap.start < to_s and gap.end > from_s]
    notes += [
        ("Not watched", f"{moment(gap.start)} to {moment(gap.end)}. {contents.why(gap)}")
        for gap in gaps[:MOST_SHOWN]
    ]
    events = await events_of_day(gateway, from_s, to_s)
    if len(events) >= MOST_EVENTS or len(gaps) > MOST_SHOWN:
        notes.append(("Cut short", "Not all events or gaps fit."))
    readings = np.array([each for each in study.findings.readings if each[0] < to_s], READING)
    alarms = _own(gateway).alarms.up_between(from_s, to_s)
    title = f"Oscillations on {day} ({timezone})"
    material = Day(title, from_s, to_s, notes, readings, events, alarms, gateway.context, False)
    return page_response(await drawn(material), f"day-{day}.html")
