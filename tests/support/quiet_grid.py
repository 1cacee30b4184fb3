"""Ten areas on a grid of three modes, followed through the ambient series as a cluster would."""

import numpy as np
from scipy.signal import lfilter
from support.traces import TICKS, TIMES_S, changing_swing, trace_of

from swingwatch.estimator.ambient_falls import Falls
from swingwatch.estimator.area.ambient.follower import Follower
from swingwatch.estimator.area.ambient.groups import groups
from swingwatch.estimator.area.ambient.history import History
from swingwatch.estimator.area.ambient.trace import PIECE_TICKS, TICK_HZ
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import poles_of
from swingwatch.record import Window

AREAS, MODES_HZ, HEALTHY_PCT = 10, (0.25, 0.5, 0.85), (8, 10, 7)


def traces(seed, middle_pct=HEALTHY_PCT[1], force=0.0, middle_hz=MODES_HZ[1]):
    """All but the seed may be curves. The force acts on all modes, and load noise is about 1."""
    rng, pcts = np.random.default_rng(seed), np.outer(HEALTHY_PCT, np.ones(TICKS))
    hz = np.outer(MODES_HZ, np.ones(TICKS))
    hz[1], pcts[1] = middle_hz, middle_pct
    steps = np.exp(poles_of(hz, pcts) / TICK_HZ)
    states = 0.4 * (rng.standard_normal((3, TICKS)) + force + 0j)
    for tick in range(1, TICKS):
        states[:, tick] += steps[:, tick] * states[:, tick - 1]
    shapes = np.cos(np.pi * np.outer(np.arange(AREAS) + 0.5, (1, 2, 3)) / AREAS)
    return np.array([trace_of(mhz, rng) for mhz in shapes @ states.real])


def close_pair(seed):
    """Two modes of 3.2% that lie 0.04 Hz apart, with the same shape in all areas but one."""
    rng = np.random.default_rng(seed)
    first, second = (changing_swing(rng, hz, 3.2) for hz in (0.45, 0.49))
    mhz = [first + second * (1 if area else -1) for area in range(AREAS)]
    return [trace_of(np.cos(0.33 * area) * own, rng) for area, own in enumerate(mhz)]


def blow(at_s, size):
    return size * (np.arange(TICKS) == TIMES_S.searchsorted(at_s))


def forcing(hz, size, from_s):
    return size * np.sin(2 * np.pi * hz * TIMES_S) * (abs(TIMES_S - from_s - 45) < 45)


def wandering(seed, hz, size, rms_hz):
    noise = np.random.default_rng([seed, 1]).standard_normal(TICKS)
    walk = lfilter([1], [1, -np.exp(-1 / TICK_HZ / 20)], noise)
    course_hz = hz + rms_hz * (walk - walk.mean()) / walk.std()
    return size * np.sin(2 * np.pi * course_hz.cumsum() / TICK_HZ)


def invented(records, true_hz):
    listed = (mode.frequency_hz for each in records for mode in (*each.modes, *each.withheld))
    return [hz for hz in listed if abs(np.subtract(true_hz, hz)).min() > 0.035]


def records(traces, start_s, stop_s):
    histories = [History(3600) for _ in traces]
    for history, trace in zip(histories, traces, strict=True):
        for number in range(TICKS // PIECE_TICKS):
            history.add(number, trace[number * PIECE_TICKS :][:PIECE_TICKS])
    read = groups(range(len(traces))).values()
    areas = [Follower(3600, *(histories[area] for area in group)) for group in read]
    falls = Falls()
    for end in range(start_s, stop_s, 8):
        for area in (area for area in areas if area.is_due(end)):
            area.refit(end)
        votes = {number: Participant(area.votes(end)[0]) for number, area in enumerate(areas)}
        record = solve_in_process("ambient", list(votes), len(votes) // 10, votes)
        record = record.as_record(Window(0, end))
        record.modes, record.withheld = falls.follow(record.modes, record.withheld)
        yield record


def tops_of_a_wandering_mode(seed, by_hz, period_s):
    grid = traces(seed, 2, middle_hz=0.5 + by_hz * np.sin(2 * np.pi * TIMES_S / period_s))
    modes = next(records(grid, 900, 901)).modes
    return [mode.damping_interval_pct[1] for mode in modes if abs(mode.frequency_hz - 0.5) < 0.1]


def left_behind_by_a_move(seed):
    """The figures that are dated after a mode's move from 0.5 to 0.44 Hz, and miss it."""
    found = records(traces(seed, middle_hz=np.where(TIMES_S < 600, 0.5, 0.44)), 560, 960)
    later = (mode for each in found for mode in each.modes if mode.describes_until > 600)
    return [mode for mode in later if 0.47 < mode.frequency_hz < 0.6]


def middle(entries):
    return [each for each in entries if abs(each.frequency_hz - MODES_HZ[1]) < 0.03]


def figures(grid, start_s, stop_s):
    return [mode for record in records(grid, start_s, stop_s) for mode in middle(record.modes)]
