"""What a signal really measures: how finely, how often, and in which of its rows.

Whatever fills in for a measurement holds a value or draws a line. So a row is made up if it lies
in a stretch that is too straight for its signal, and a source is slow if it bends only to a beat.
Arrays are [signal, row], at any rate. journal/pace.md has the trials behind the constants.
"""

from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import fft
from scipy.ndimage import maximum_filter1d, uniform_filter1d

from swingwatch.arrays import Flags, Floats, Ints, Readings, bridged, median_of
from swingwatch.native import samples, spans

SAME = 1e-9  # the rounding of a resampled constant
FINEST = 1e-5  # no step counts as less: it is what single precision and five decimals leave in Hz
LEAST_RATE = 4.6  # values a second. With fewer, the images of the grid's modes fall among them
SLOWEST_BEAT = 0.4  # values a second. A window holds too few corners of a slower one
# A stretch counts as made up only with so many rows, and so small a chance in a live signal.
LEAST_ROWS, CHANCE = 3, 1e-9
LINE_S, LINE_STEPS, CORNER_SHARE = 1.5, 5, 1 / 6  # a ramp that no grid follows
LEAST_RISE = 2e-4  # a simulation without noise can be straight while it drifts by less
FINE, COARSE = 1.5e-3, 2.5e-3  # steps in Hz. Load noise keeps a sensor with fine ones moving
UNROUNDED = 5 * FINEST  # with smaller steps, no corner is hidden
MOST_MOVES = 2 / 3  # of a coarse signal's rows. Right at a step, it moves in half of them
STALL_S, ALIVE_S = 3, 4
SPIKES = 2  # so many short rises or falls prove nothing
# A beat holds this share of the bending, where a sine has a third. Its evidence is the log of the
# odds against chance. Its corners differ by so much, as those of a pulse do not.
BEAT_DEPTH, BEAT_EVIDENCE, UNLIKE = 0.5, 10.0, 0.2
RARE, RESTS, CORNER_STEPS = 1e-6, 0.45, 2.5  # these only spare the work on sound signals
SELDOM_LEVEL = 0.05  # of the rows. Noise that is within a step or two repeats itself more often
BLURRED = 1 / 12  # of the sharpest corner: what resampling leaves between corners
SLACK = 1.5  # in steps. Rounding bends a line by one at most, at any lag
RESTING_S = 10  # The newest so many seconds tell whether a signal often rests.
# Values are held if this share of the rows moves by under that share of the mean move.
HELD_SHARE, RESTING_SHARE = 0.4, 0.25
FILLED_S, FILLED_VALUES = 4, 10  # the newest, which show how a signal was filled
LEVEL, RISING, FALLING, STRAIGHT = range(4)


class Runs(NamedTuple):
    steps: Floats  # [signal]: the step to which it is rounded, or less. 0 if it never moves by one
    longest: Floats  # [one of those four kinds, signal]: the most such rows in a row
    # The same for all such rows, in a row or not. Level ones may have a gap between them.
    counts: Floats


def runs_of(values: Floats) -> Runs:
    figures = np.empty((9, len(values)))
    runs = Runs(figures[0], figures[1:5], figures[5:])
    samples.runs(np.ascontiguousarray(values, np.float64), SAME, FINEST, SLACK, *runs)
    return runs


def steps_of(values: Floats) -> Floats:
    return runs_of(values).steps


def coarse_steps(changes: NDArray[Any], known: Flags) -> Floats:
    """[signal]: its usual move if it often rests, and otherwise 0."""
    moves, steps = (abs(changes) > SAME) & known, np.zeros(len(changes))
    counts = np.count_nonzero(moves, axis=1)
    for row in np.flatnonzero((counts > 0) & (counts < MOST_MOVES * known.sum(-1))):
        steps[row] = np.sort(abs(changes[row, moves[row]]))[(counts[row] - 1) // 2]
    return steps


def made_up(values: Floats, rate: int, runs: Runs | None = None) -> Flags:
    """The rows that were held or filled with a line. The values have NaN in their gaps."""
    found, runs = np.zeros(values.shape, np.bool_), runs or runs_of(values)
    level, _, _, straight = runs.longest.tolist()
    if max(level, default=0) < LEAST_ROWS and max(straight, default=0) < rate // 2:
        return found
    # A signal is worth a closer look if a run is longer than its share of such rows makes likely.
    is_rare = (runs.counts / values.shape[1]) ** runs.longest < RARE
    is_rare |= runs.longest >= LINE_S * rate - 2
    if not np.count_nonzero(is_rare):
        return found
    is_rare &= runs.longest >= [[LEAST_ROWS], *[[rate // 2]] * 3]
    for row in is_rare[LEVEL].nonzero()[0]:
        given = np.flatnonzero(np.isfinite(values[row]))  # so that a gap ends no run
        found[row, given[_held(values[row, given], rate)]] = True
    # Noise soon turns a signal back, but neither a line nor its rounding does.
    if len(rows := ((is_rare[RISING] | is_rare[FALLING]) & is_rare[STRAIGHT]).nonzero()[0]):
        steps = runs.steps[rows, None]
        for row, starts, step in zip(rows, _starts(values[rows], steps), steps[:, 0], strict=True):
            found[row] |= _ruled(values[row], starts, step, rate)
    return found


def is_alive(values: Floats, rate: int) -> Flags:
    """[signal]: whether its newest rows do what no held value or line does, however rounded."""
    newest = values[:, -ALIVE_S * rate - 1 :]
    if not (known := np.isfinite(newest)).all():
        newest = bridged(newest, known)
    changes = np.diff(newest)
    alive = np.asarray((changes > SAME).any(1) & (changes < -SAME).any(1))
    if not alive.all():
        steps = steps_of(values[~alive])
        is_bent = _starts(newest[~alive], steps[:, None])[:, -1] > 0
        alive[~alive] = (abs(changes[~alive]) > SAME).any(1) & (is_bent | (steps < UNROUNDED))
    return alive


def proven_rates(values: Floats, rate: int) -> Floats:
    """[signal]: the fewest values a second that could have given it.

    Rounding can hide a slow source's beat. But filled rows turn back only at a true value, so its
    values are no further apart than its shortest rise or fall lasts, with the rests at both ends.
    """
    rates, counts = np.full(len(values), float(rate)), np.empty((2, len(values)), np.int64)
    newest = np.ascontiguousarray(values[:, -rate - 3 :], np.float64)
    spans.zigzags(newest, FINEST, UNROUNDED, counts)
    # One fine step among the newest rows spares the search for one among all.
    turns, fine_steps = counts.tolist()
    if not (rows := [at for at, own in enumerate(turns) if own <= SPIKES and not fine_steps[at]]):
        return rates
    for row, step in zip(rows, steps_of(values[rows]).tolist(), strict=True):
        if not 0 < step < UNROUNDED:
            given = np.flatnonzero(np.isfinite(values[row]))
            moves = np.flatnonzero(abs(own := np.diff(values[row, given])) > SAME)
            at = np.flatnonzero(np.diff(own[moves] > 0))
            lengths = np.sort(given[moves[at[1:] + 1]] - given[moves[at[:-1]] + 1])
            rates[row] = rate / (lengths[: SPIKES + 1][-1] if len(lengths) else values.shape[1])
    return rates


def own_rates(readings: Readings, quantity: str, rows: Iterable[int]) -> list[float]:
    """The values a second of those rows of one field: what its reader says, or less by their beat.

    That is sought before resampling blurs the corners, and once, whoever asks.
    """
    found, rows = readings.beats_hz.setdefault(quantity, {}), list(rows)
    if new := [row for row in rows if row not in found]:
        values = getattr(readings, quantity)[new]
        beats_hz = value_rates(bridged(values, np.isfinite(values)), readings.rate)
        note_beats(readings, quantity, zip(new, beats_hz.tolist(), strict=True))
    names = readings.terminals if quantity in ("mw", "mvar") else readings.stations
    told = ((found[row], readings.rate_of(quantity, names[row])) for row in rows)
    return [beat_hz if beat_hz < 0.9 * told_hz else told_hz for beat_hz, told_hz in told]


def note_beats(readings: Readings, quantity: str, beats_hz: Iterable[tuple[int, float]]) -> None:
    """By row, as `value_rates` gave them, so that they are not sought again."""
    readings.beats_hz.setdefault(quantity, {}).update(beats_hz)


def value_rates(values: Floats, rate: int) -> Floats:
    """[signal]: its values a second, if those are from SLOWEST_BEAT to half of the rate. Or else
    the rate. The values have a line across each gap."""
    return beats(values, rate)[0]


def is_held(values: Floats, own_rate: float, rate: float) -> bool:
    """Whether a slow signal's newest values are held, and have no lines between them."""
    changes = abs(np.diff(values[-round(max(FILLED_S, FILLED_VALUES / own_rate) * rate) :]))
    return bool(np.mean(changes < RESTING_SHARE * changes.mean()) > HELD_SHARE)


def filled_share(are_held: bool, hz: float, own_rate: float, rate: float) -> float:
    """What holding its values, or drawing lines between them, leaves of a swing in one signal.

    It had `rate` rows a second when they were filled.
    """
    if own_rate > 0.9 * rate:
        return 1.0
    return float(np.sinc(hz / own_rate) / np.sinc(hz / rate)) ** (1 if are_held else 2)


def beats(values: Floats, rate: int) -> tuple[Floats, Floats]:
    """[signal]: as `value_rates`, and the time of a corner in seconds."""
    rates, corners_s = np.full(len(values), float(rate)), np.zeros(len(values))
    if not len(rows := _often_rests(values, rate).nonzero()[0]):
        return rates, corners_s
    own: NDArray[Any] = (values[rows] - values[rows, -1:]).astype(np.float32)
    steps: NDArray[Any] = steps_of(values[rows]).astype(np.float32)[:, None]
    # A held value shows in the changes. A corner may need several rows to outgrow the rounding.
    views: list[tuple[Floats, float, float]] = [(abs(np.diff(own)), 0.5, rate / 2)]
    views.append((abs(_bends(own, 1)), 1, rate / 2))
    for lag in sorted({1, rate // 14, rate // 7, rate // 4} - {0}):
        if (most := rate / (3 * lag)) > SLOWEST_BEAT:
            views.append((np.maximum(abs(_bends(own, lag)) - steps, 0), lag, most))
    is_pulsed = np.zeros(len(rows), np.bool_)
    for view, (sizes, first, most) in enumerate(views):
        stride = max(int(first) // 2, 1)
        for row, beat, corner in _beats(sizes[:, ::stride], steps, most, rate / stride):
            if not beat:
                # Near half of its rate a held swing's corners are alike too, but it rests exactly.
                rests = rates[rows[row]] < rate and median_of(views[0][0][row]) < SAME
                is_pulsed[row] |= view < 2 and not rests
            elif beat < 0.9 * rates[rows[row]]:
                rates[rows[row]], corners_s[rows[row]] = beat, first / rate + corner
    rates[rows[is_pulsed]] = rate
    for row, jumps in zip(rows.tolist(), views[0][0], strict=True):
        at = np.flatnonzero(jumps > SAME)  # too few for a beat, but a coarse signal's are all alike
        if 1 < len(at) < len(jumps) / rate and np.ptp(jumps[at]) > UNLIKE * jumps[at].max():
            rates[row] = rate / np.median(np.diff(at))
            corners_s[row] = (at[0] + 1) / rate
    return rates, corners_s


def _often_rests(values: Floats, rate: int) -> Flags:
    """[signal]: whether about half of its rows are level or straight, as a filled one's are."""
    figures = np.zeros((6, len(values)))
    if (seconds := min((values.shape[1] - 2) // rate, RESTING_S)) > 0:
        newest = np.ascontiguousarray(values[:, -seconds * rate - 2 :], np.float64)
        samples.rests(newest, rate, seconds, SAME, FINEST, SLACK, BLURRED, figures)
    if not np.count_nonzero(is_often := figures[2:4] > RESTS):
        return np.asarray(is_often[0])
    steps, most_steps, blurred, rests, level, turning_back = figures
    # A coarse sensor that only flickers has no corners to tell it by.
    can_tell = (most_steps > SLACK) | (steps < FINE / 2) | (level > 1 - 1 / rate)
    # Noise that is rounded rests as often, but it also turns back from one row to the next.
    is_exact = (rests > RESTS) & ((turning_back <= 1 / 8) | (level < SELDOM_LEVEL)) & can_tell
    return np.asarray(is_exact | ((blurred > RESTS) & (most_steps > CORNER_STEPS)))


def _beats(
    sizes: Floats, steps: Floats, most: float, rate: float
) -> list[tuple[int, float, float]]:
    """Each signal that has a beat, its slowest one in Hz, and the time of a corner.

    The beat is 0 for a pulse.
    """
    count, found = sizes.shape[1], []
    # Every corner counts alike, in a ringdown as in a calm.
    even = sizes / (uniform_filter1d(sizes, min(round(3 * rate), count)) + FINEST / 10)
    points = fft.next_fast_len(3 * count, real=True)
    first = int(SLOWEST_BEAT / rate * points)
    sums = fft.rfft(even, points)[:, first : int(most / rate * points) + 2]
    depths = abs(sums) / (even.sum(1, keepdims=True) + SAME)
    # A few corners keep some time by chance.
    corners = np.count_nonzero((sizes[:, 1:] > FINEST) & (sizes[:, :-1] <= FINEST), axis=1)
    corners[2 * np.count_nonzero(sizes > FINEST, axis=1) > count] = count
    depths *= _evidence(depths) * corners[:, None] > BEAT_EVIDENCE
    for row in np.flatnonzero(depths.max(1, initial=0) > BEAT_DEPTH).tolist():
        own = depths[row]
        for at in np.flatnonzero((own > BEAT_DEPTH) & (own == maximum_filter1d(own, 7)))[:3]:
            turns = (first + at) / points
            corner = float(-np.angle(sums[row, at]) / (2 * np.pi) % 1 / turns)
            edges = np.ceil(np.arange(corner + 0.5 / turns, count - 1, 1 / turns)).astype(np.int64)
            if len(edges) < LEAST_ROWS:
                continue
            shares = np.add.reduceat(even[row], edges)[:-1]
            peaks = np.maximum.reduceat(sizes[row], edges)[:-1]
            evidence = _evidence(own[at]) * shares.sum() ** 2 / (shares @ shares + SAME)
            peak, change = median_of(peaks), median_of(abs(peaks[1:] - peaks[:-1]))
            is_pulsed = change < UNLIKE * peak
            is_pulsed = is_pulsed and change < 10 * np.quantile(sizes[row], 0.7) + 2 * steps[row, 0]
            if is_pulsed or evidence * (peak > FINEST) > BEAT_EVIDENCE:
                found.append((row, 0 if is_pulsed else turns * rate, corner / rate))
                break
    return found


def _evidence(depths: Floats) -> Floats:
    """That each corner gives."""
    return np.asarray(-np.log1p(-(np.minimum(depths, 0.9) ** 2)))


def _bends(values: Floats, lag: int) -> Floats:
    return values[:, : -2 * lag] - 2 * values[:, lag:-lag] + values[:, 2 * lag :]


def _starts(values: Floats, steps: Floats) -> Ints:
    """The first row of the straight stretch that ends at each row."""
    at, starts, lag = np.arange(values.shape[1]), np.zeros(values.shape, np.int64), 1
    tolerance = np.maximum(SLACK * steps, FINEST)
    while 2 * lag < len(at):
        bends = abs(_bends(values, lag))
        is_bent = bends > tolerance if lag > 1 else ~(bends <= tolerance)
        np.maximum(
            starts[:, 2 * lag :], is_bent * at[1 : 1 - 2 * lag or None], out=starts[:, 2 * lag :]
        )
        lag *= 2
    return np.maximum.accumulate(starts, axis=1)


def _are_unlikely(ends: Floats, starts: Ints, lengths: Ints, rate: int) -> Flags:
    """Whether runs so long are, by how often runs ended in as long before each, and in its last
    second too. `ends` is their count up to each row."""
    firsts = (starts - np.maximum(lengths, rate) * [[1], [0]] - [[0], [rate]]).clip(0)
    shares = ((ends[starts] - ends[firsts]) / np.maximum(starts - firsts, rate)).min(0)
    return np.asarray(np.maximum(1 - shares, 0) ** lengths < CHANCE)


def _held(values: Floats, rate: int) -> Flags:
    repeats, held = abs(np.diff(values)) < SAME, np.zeros(len(values), np.bool_)
    runs = np.flatnonzero(np.diff(repeats, prepend=False, append=False)).reshape(-1, 2)
    starts, ends = runs[runs[:, 1] - runs[:, 0] >= LEAST_ROWS].T
    while len(starts):
        # Rows that are known to be held say nothing of how often the signal repeats itself.
        changes = np.r_[0, (~repeats | held[1:]).cumsum()]
        if not (found := _are_unlikely(changes, starts, ends - starts, rate)).any():
            break
        for start, end in zip(starts[found].tolist(), ends[found].tolist(), strict=True):
            # One that only flickered between two values has come to rest on one of them. Nor has a
            # simulation frozen that has come to rest little by little.
            before = values[max(start - rate, 0) : start]
            has_moved = len(set(before.tolist())) > 2 and np.ptp(before) > LINE_STEPS * FINEST
            held[start + 1 : end + 1] = has_moved
        starts, ends = starts[~found], ends[~found]
    return held


def _ruled(values: Floats, starts: Ints, step: float, rate: int) -> Flags:
    """The sloping stretches that are too straight, or that begin at a corner, as a ramp's do."""
    at, ruled = np.arange(len(values)), np.zeros(len(values), np.bool_)
    ages = at - starts
    lasts = np.flatnonzero((np.diff(starts, append=len(at)) > 0) & (ages >= rate // 2))
    firsts, lengths = starts[lasts], ages[lasts]
    rises = abs(values[lasts] - values[firsts])
    ends = (np.isfinite(values) / np.maximum(ages, 1)).cumsum()
    found = _are_unlikely(ends, firsts, lengths, rate)
    ramps = rises >= np.maximum(LINE_STEPS * step, LEAST_RISE * (lengths < at[-1]))
    ramps &= (lengths >= rate * (LINE_S if step < FINE / 10 else STALL_S)) & (step <= COARSE)
    # Only rounding blurs a corner. A simulation without noise straightens little by little.
    blur = CORNER_SHARE ** (1 if step > LINE_STEPS * FINEST else 1.5)
    for each in np.flatnonzero((found | ramps) & (rises > SAME)).tolist():
        first, last, length = firsts[each], lasts[each], lengths[each]
        is_sharp = ages[first : first + length // 2].min() < blur * length
        if found[each] or (is_sharp if first else 2 * last > len(at)):
            ruled[first + 1 : last + (last == at[-1])] = True
    return ruled
