"""The rows of single votes, each with its truth. The votes' network is fitted to them."""

from pathlib import Path

import numpy as np
from numpy.random import Generator

from bench.learn.ambient.courses import (
    CHANGES,
    COLLAPSES,
    EVENTS,
    LOOKALIKES,
    RARE_EVENTS,
    draw_event,
)
from bench.learn.ambient.hours import Hour, load_power, make_hour
from bench.learn.ambient.packing import Packed, pack
from bench.learn.ambient.plants import GENERATORS, plants
from swingwatch.arrays import Complexes, Flags, Floats, Ints
from swingwatch.estimator.area.ambient.estimate import can_vote
from swingwatch.estimator.area.ambient.features import describe
from swingwatch.estimator.area.ambient.trace import all_known, ticks
from swingwatch.simulator.grid import damping_pct

(
    IS_MODE,
    OFFSET,  # the logarithm of its frequency over the centre's
    MINUTE_PCT,  # its damping in the minute that a record would speak for
    NOW_PCT,
    WAS_PCT,  # the highest in five minutes of the span
    IS_TONE,
    IS_FRESH,  # it has just changed
    IS_WIDE,  # it is an inter-area mode
    GENERATOR,
    TRACES,
    EVENT,
) = range(11)
GENERATOR_SHARES = 0.38, 0.27, 0.35
# Each kind of file has so many seeds, its events, and its shares of one, two and three traces.
KIND_SEEDS = 1000
KINDS = (
    (EVENTS, (0.1, 0.12, 0.78)),
    (RARE_EVENTS, (0.1, 0.12, 0.78)),
    (LOOKALIKES, (0.3, 0.3, 0.4)),
    (COLLAPSES, (0.1, 0.12, 0.78)),
)
EVENT_NAMES = list(EVENTS | RARE_EVENTS | LOOKALIKES | COLLAPSES)
HOURS, AREAS, VOTES = 100, 12, 7  # in a file, and in an hour
MODES_KEPT, OTHERS_KEPT = 0.5, 0.12  # of the rows with and without a mode. Neighbours are alike
LASTING = "none", "trips", "poor", "shaken", "wandering", "shared loads"
AGE_S = 6  # of a vote's newest sample, at its record's end
LONGEST_TICKS = ticks(3600)
TAILS_S = (0, 3, 6, 9, 9, 12, 15, 15, 18, 18)  # from a fit's end to that of the samples


def make_file(path: Path, seed: int) -> None:
    rng, features, labels = np.random.default_rng([seed, 1]), [], []
    events, trace_shares = KINDS[seed // KIND_SEEDS]
    drawn = [plants(generator, rng) for generator in GENERATORS]
    for _ in range(HOURS):
        generator = rng.choice(len(GENERATORS), p=GENERATOR_SHARES)
        plant = next(drawn[generator])
        event = draw_event(rng, events) if seed >= KIND_SEEDS else ""
        hour = make_hour(plant, rng, rng.permutation(len(plant.outputs))[:AREAS], event=event)
        for end_s in moments(hour, rng, VOTES):
            group = rng.permutation(AREAS)[: 1 + rng.choice(3, p=trace_shares)]
            traces, tails = cut(hour.traces[group], end_s, rng.choice(TAILS_S))
            if can_vote(all_known(traces)):
                inputs, own = _kept_rows(hour, group, traces, tails, end_s, rng)
                event_number = EVENT_NAMES.index(hour.course.event)
                rest = np.tile((generator, len(group), event_number), (len(own), 1))
                features.append(inputs)
                labels.append(np.hstack([own, rest], dtype=np.float32))
    np.savez(path, *pack(np.concatenate(features)), np.concatenate(labels))


def _kept_rows(
    hour: Hour, group: Ints, traces: Floats, tails: Floats, end_s: float, rng: Generator
) -> tuple[Floats, Floats]:
    """Their inputs and their truth. Most rows are dropped before their inputs are worked out."""
    truths = []

    def wanted(centres_hz: Floats, blends: Complexes) -> Flags:
        own = _truth(hour, group, centres_hz, blends, end_s)
        kept = rng.random(len(own)) < np.where(own[:, IS_MODE], MODES_KEPT, OTHERS_KEPT)
        truths.append(own[kept])
        return kept

    with np.errstate(all="ignore"):
        return describe(traces, wanted).inputs(tails), truths[0]


def read_file(path: Path) -> tuple[Floats, Floats]:
    *packed, labels = np.load(path).values()
    return Packed(*packed).unpacked().astype(np.float16), labels


def cut(traces: Floats, end_s: float, tail_s: float) -> tuple[Floats, Floats]:
    """What is fitted, and what has come since."""
    fitted = ticks(end_s) - ticks(tail_s)
    return traces[:, :fitted][:, -LONGEST_TICKS:], traces[:, fitted : ticks(end_s)]


def moments(hour: Hour, rng: Generator, count: int) -> Floats:
    """Half of them lie just after the hour's event, since it is there that votes are hard."""
    course = hour.course
    reach_s = course.lasts_s * 1.1 if course.event == "slide" else rng.choice([90, 200, 400, 900])
    is_after = rng.random(count) < 0.5 * (course.event not in LASTING)
    anywhere = 140 + (hour.seconds - 140) * rng.random(count) ** 0.7
    chosen = np.where(is_after, course.at_s + rng.uniform(3, reach_s, count), anywhere)
    return chosen.clip(max=hour.seconds - AGE_S)


def is_fresh(hour: Hour, end_s: float) -> bool:
    course = hour.course
    lasts_s = 400 + course.lasts_s * (course.event == "slide")
    return course.event in CHANGES and bool(0 < end_s - course.at_s < lasts_s)


def _truth(hour: Hour, group: Ints, centres_hz: Floats, blends: Complexes, end_s: float) -> Floats:
    """A row stands for the pole that gives most of its blend's power, if that pole is near."""
    plant, rad_s, now = hour.plant, 2 * np.pi * centres_hz[:, None], hour.poles(end_s + 5, 10)
    seen = abs(blends.conj() @ plant.outputs[group]) ** 2 * (abs(plant.inputs) ** 2).sum(1)
    seen *= load_power(hour.colour, rad_s) / 4 / abs(1j * rad_s - now) ** 2
    seen *= 1 if plant.direct is None else (rad_s / (2 * np.pi)) ** 2
    seen *= (now.imag > 0.5) & (damping_pct(now) < 35)
    shares = seen / (seen.sum(1) + abs(blends) ** 2 @ hour.noise[group] ** 2)[:, None]
    offsets = np.log(now.imag.clip(1e-3) / rad_s)
    is_near = abs(offsets) < 0.055 + 0.15 * damping_pct(now) / 100
    pole = (shares * np.exp(-0.5 * (offsets / 0.06) ** 2) * is_near).argmax(1)
    each = np.arange(len(pole)), pole
    is_mode, is_tone = is_near[each] & (shares[each] > 0.2), np.zeros(len(pole), bool)
    for hz, from_s, until_s in hour.tones:
        if from_s + 10 < end_s < until_s + 15:
            is_tone |= abs(centres_hz - hz) < 0.015 + 0.02 * hz
    earlier = [hour.poles(s, 300) for s in np.arange(end_s, max(end_s - 3400, 100), -150)]
    pcts = damping_pct(np.array([hour.poles(end_s + AGE_S), now, *earlier]))[:, pole]
    has_changed = is_mode & np.isin(pole, hour.course.changed) & is_fresh(hour, end_s)
    flags = np.c_[is_tone, has_changed, pole < plant.modes]
    return np.asarray(np.c_[is_mode, offsets[each], pcts[0], pcts[1], pcts[2:].max(0), flags])
