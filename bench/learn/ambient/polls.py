"""Every area's vote at some moments of whole fleets with liars. The interval's network is fitted to
them. A file keeps the rows and not the votes, so that it outlasts a new votes' network."""

import pickle
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.random import Generator

from bench.days.plant import Plant
from bench.days.script import CHANGE_AT_S, make_day
from bench.learn.ambient.courses import EVENTS, RARE_EVENTS, SINKING, draw_event
from bench.learn.ambient.hours import make_hour
from bench.learn.ambient.packing import Packed, pack
from bench.learn.ambient.plants import FIRST_SEED, GENERATORS, plants
from bench.learn.ambient.rows import AGE_S, TAILS_S, cut, is_fresh, moments
from swingwatch.arrays import Complexes, Floats
from swingwatch.estimator.area.ambient.estimate import can_vote, usable_tails, usable_traces
from swingwatch.estimator.area.ambient.features import describe
from swingwatch.estimator.area.ambient.groups import groups
from swingwatch.estimator.area.ambient.trace import all_known

SOURCES = ("days", *GENERATORS)
SOURCE_SHARES = (0.2, 0.25, 0.22, 0.33)
DAYS = {"ordinary": 0.5, "fall": 0.17, "slide": 0.17, "tone": 0.06, "drop": 0.05, "restless": 0.05}
FLEETS = (1, 1, 2, 3, 4, 6, 8, 10, 10, 10, 10, 12, 12, 12, 16, 20, 20, 20, 20, 20, 30)  # in areas
AFTER_CHANGE_S = {"fall": (3, 150), "slide": (100, 600)}
FLEETS_EVENTS, EVENTS_SHARES = (EVENTS, RARE_EVENTS, {"none": 1.0}), (0.75, 0.15, 0.1)
HOURS, POLLS = 20, 2  # in a file, and in an hour


class Truth(NamedTuple):
    source: str
    minute: Complexes  # every pole, the inter-area ones first
    now: Complexes
    modes: int  # those that are inter-area
    fresh: list[int]  # those that have just changed
    is_sinking: bool
    hostile: list[int]


class AreaRows(NamedTuple):
    centres_hz: Floats
    inputs: Packed
    known_s: float


def make_file(path: Path, seed: int) -> None:
    rng, polls = np.random.default_rng([seed, 2]), []
    drawn = {generator: plants(generator, rng) for generator in GENERATORS}
    for source in rng.choice(SOURCES, HOURS, p=SOURCE_SHARES).tolist():
        found = _of_day(rng) if source == "days" else _of_hour(source, next(drawn[source]), rng)
        for traces, end_s, truth in found:
            read, tail_s = groups(range(len(traces))).values(), rng.choice(TAILS_S)
            polls.append((truth, [_rows(*cut(traces[each], end_s, tail_s)) for each in read]))
    path.write_bytes(pickle.dumps(polls))


def read_file(path: Path) -> list[tuple[Truth, list[AreaRows | None]]]:
    return list(pickle.loads(path.read_bytes()))


def _rows(group: Floats, tails: Floats) -> AreaRows | None:
    traces, places = usable_traces(*group)
    if not can_vote(all_known(traces)):
        return None
    with np.errstate(all="ignore"):
        inputs = (rows := describe(traces)).inputs(usable_tails(tails[places]))
    return AreaRows(rows.centres_hz, pack(inputs), rows.known_s) if len(inputs) else None


def _of_day(rng: Generator) -> Iterator[tuple[Floats, float, Truth]]:
    kind = str(rng.choice(list(DAYS), p=list(DAYS.values())))
    day = make_day(kind, int(rng.integers(FIRST_SEED, 10**9)), 20)
    ends_s = rng.uniform(0, 1900, 3) + np.arange(3) * 1900 + 250
    if kind != "ordinary":
        ends_s = CHANGE_AT_S + rng.uniform(*AFTER_CHANGE_S.get(kind, (5, 250)), 3)
    fresh = [day.changed] if kind in (*SINKING, "drop") else []
    for end_s in ends_s:
        minute = np.r_[day.poles(end_s + AGE_S), day.others]
        now = np.r_[day.poles(end_s + 5, 10), day.others]
        truth = Truth("days", minute, now, len(day.courses), fresh, kind in SINKING, day.hostile)
        yield day.traces, end_s, truth


def _of_hour(generator: str, plant: Plant, rng: Generator) -> Iterator[tuple[Floats, float, Truth]]:
    count = min(int(rng.choice(FLEETS)), len(plant.outputs))
    areas, liars = rng.permutation(len(plant.outputs))[:count], count // 10 * int(rng.integers(2))
    event = draw_event(rng, FLEETS_EVENTS[rng.choice(len(FLEETS_EVENTS), p=EVENTS_SHARES)])
    hour = make_hour(plant, rng, areas, liars, event)
    order, course = areas.argsort(), hour.course  # neighbours have neighbouring ids
    for end_s in moments(hour, rng, POLLS):
        yield (
            hour.traces[order],
            end_s,
            Truth(
                source=generator,
                minute=hour.poles(end_s + AGE_S),
                now=hour.poles(end_s + 5, 10),
                modes=plant.modes,
                fresh=course.changed * is_fresh(hour, end_s),
                is_sinking=course.event in SINKING,
                hostile=np.flatnonzero(order < liars).tolist(),
            ),
        )
