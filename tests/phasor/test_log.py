"""Every frame replays byte for byte, and none is given out as sure with a wrong layout."""

import random
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace
from support import pmu

from swingwatch.archive.batch import Contents, contents_of, verify
from swingwatch.archive.packer import Packer
from swingwatch.archive.reader import Sorter
from swingwatch.archive.spans import AREA_LANE, by_lane, includes
from swingwatch.phasor.codec.configuration import POLAR, Phasor, Station, encode_configuration
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE as BIT
from swingwatch.phasor.codec.data import Layout, layout_of
from swingwatch.phasor.codec.framing import FrameSplitter, Kind
from swingwatch.phasor.decoder import StreamDecoder
from swingwatch.phasor.export import FrameCopy
from swingwatch.phasor.raw import SURE, UNCONFIRMED, joined
from swingwatch.phasor.waiting import settled_runs

RATE, SECONDS = 2, 400
FIRST = pmu.configuration(3, RATE, format=POLAR, phasors=(Phasor(),))


def edited(chance, stations, at_s, counts):
    """The stations after one edit, and the IDCODEs of those that it concerns."""
    stations, at = list(stations), chance.randrange(len(stations))
    own, edit = stations[at], chance.choice(["scale"] * 4 + ["size", "swap", "add", "remove"])
    if edit == "add":
        own = Station(f"NEW {at_s}", 100 + at_s, format=POLAR)
        stations.insert(at, own)
    elif edit == "remove" and len(stations) > 2:
        return stations[:at] + stations[at + 1 :], []
    elif edit == "swap" and counts:  # without counts, two edits can hide a move
        stations[at], stations[at - 1] = stations[at - 1], own
    elif edit == "size":
        stations[at] = replace(own, phasors=(*own.phasors, Phasor(f"V{at_s}")))
    else:
        stations[at] = replace(own, phasors=(Phasor(scale=20 + at_s / 4), *own.phasors[1:]))
    touched = [own.idcode, *([stations[at].idcode] if edit == "swap" and counts else [])]
    counted = (
        replace(s, change_count=s.change_count + (s.idcode in touched) * counts) for s in stations
    )
    return list(counted), touched


def device(chance, changes):
    """Each tick's configuration and frame. It raises its bits before or after its changes."""
    lead_s, counts = chance.choice([0, 60]), chance.random() < 0.7
    configs, raised, config = {}, [], FIRST
    changes_s = chance.sample(range(5, SECONDS - 70), changes)
    for second in range(SECONDS):
        if second in changes_s:
            stations, touched = edited(chance, config.stations, second, counts)
            encoded = encode_configuration(replace(config, stations=tuple(stations)))
            config = layout_of(encoded).configuration
            raised += [(idcode, second - lead_s) for idcode in touched]
        configs[second] = config
    layouts = {config: Layout(config) for config in configs.values()}
    for second, config in configs.items():
        up = {idcode for idcode, from_s in raised if 0 <= second - from_s < 60}
        status = [[BIT * (station.idcode in up)] for station in config.stations]
        times_s = pmu.ORIGIN_S + second + np.arange(RATE) / RATE
        for frame in FrameSplitter().feed(layouts[config].encode(times_s, 60, status=status)):
            yield config, frame


def logged(seed, changes, is_rough=True):
    """The batches of an area that reads such a device, and each frame's true configuration."""
    chance, truth, batches = random.Random(seed), {}, []
    is_asked, delay, period = (
        chance.random() < 0.5,
        chance.choice([0, 1, 8]),
        chance.choice([8, 120]),
    )
    ticks = list(device(chance, changes))
    away = range(
        start := chance.randrange(len(ticks)), start + is_rough * chance.choice([0, 16, 140])
    )
    restarts = {0, *chance.sample(range(len(ticks) - 150), is_rough * chance.choice([0, 1, 3]))}
    runs, rulings, answers, late, asked_at = [], [], {}, {}, 0
    for tick, (config, frame) in enumerate(ticks):
        if tick % 4 == 0 or tick in restarts:
            now_s = pmu.ORIGIN_S + tick / RATE
            if tick:
                entries = [
                    [replace(e, arrival_s=now_s) for e in own] for own in (joined(runs), rulings)
                ]
                batches += packer.pack(*entries)  # noqa: F821
            runs, rulings = [], []
        if tick in restarts:
            decoder, packer = StreamDecoder("a", heeds_gaps=True, is_asked=is_asked), Packer(0)
            answers = {}
        if (
            is_asked
            and (decoder.wants_configuration or decoder.announces_change)
            and tick >= asked_at
        ):
            decoder.note_request(Kind.CFG2)
            asked_at, made_at = (
                tick + delay + 2,
                min(tick + chance.randint(0, delay), len(ticks) - 1),
            )
            answers[tick + delay] = ticks[made_at][0]
        is_due = tick % period == seed % period or (config != ticks[tick - 1][0] and seed % 2)
        told = answers.get(tick, config if is_due and not is_asked else None)
        sent = [encode_configuration(told, second=pmu.ORIGIN_S + tick // RATE)] if told else []
        sent += [frame, *late.pop(tick, [])]
        if is_rough and (fate := chance.random()) < 0.03:  # it comes again later, or only then
            late.setdefault(later := tick + chance.randint(1, 4), [])
            if all(each == config for each, _ in ticks[tick : later + 2]):
                late[later].append(frame)
                sent = [each for each in sent if each != frame or fate < 0.015]
        truth[frame] = config, truth.get(frame, (0, False))[1]
        if tick not in away and not (is_rough and told and chance.random() < 0.1):
            truth |= {each: (truth[each][0], True) for each in sent if each in truth}
            given = decoder.feed(sent)
            runs, rulings = runs + given[0], rulings + given[1]
    batches += packer.pack(joined(runs), rulings)
    return batches, {frame: config for frame, (config, has_come) in truth.items() if has_come}


def replayed(batches, page_s=60):
    for start_s in np.arange(-0.25, SECONDS, page_s) + pmu.ORIGIN_S:
        page, end_s = Contents([], []), start_s + page_s
        for batch in batches:
            if batch.name.start_ms < 1000 * end_s and batch.name.end_ms > 1000 * start_s:
                page.extend(contents_of(verify(batch.blob)))
        yield from Sorter().add(page, start_s, end_s, end_s)


def check(runs, truth):
    """Gives the number of stations' frames at each level of doubt."""
    found, levels = [], Counter()
    for run in runs:
        for frame in FrameSplitter().feed(run.frames):
            found.append(frame)
            if not run.configuration:
                levels[None] += len(truth[frame].stations)
                continue
            own, true = layout_of(run.configuration).configuration, truth[frame]
            for at, (station, level) in enumerate(zip(own.stations, run.levels, strict=True)):
                levels[level] += 1
                if level == SURE:
                    assert replace(station, change_count=0) == replace(
                        true.stations[at], change_count=0
                    )
    assert sorted(found) == sorted(truth)
    return levels


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(40))
def test_no_mix_of_changes_late_frames_and_restarts_gives_a_wrong_layout_as_sure(seed):
    batches, truth = logged(seed, changes=1 + seed % 7)
    runs = list(replayed(batches))
    levels = check(runs, truth)
    claimed = by_lane(claim for batch in batches for claim in batch.claims)
    assert all(
        any(includes(spans, round(1000 * time_s)) for spans in claimed.values())
        for run in runs
        if run.configuration and not run.doubts
        for time_s in run.times_s[1:-2]
    )
    copy = FrameCopy()
    file = FrameSplitter().feed(b"".join(map(copy.encode, runs)))
    assert check(settled_runs([("", file)], {}, is_live=False), truth)[SURE] == levels[SURE]
    assert claimed[AREA_LANE] and levels[UNCONFIRMED] < levels.total()


@pytest.mark.parametrize("seed", range(10))
def test_one_change_leaves_little_in_doubt(seed):
    batches, truth = logged(seed, changes=1, is_rough=False)
    levels = check(replayed(batches), truth)
    assert levels[SURE] > 0.84 * levels.total()
