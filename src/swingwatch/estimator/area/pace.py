"""How often a sensor really measures, whatever fills the rows in between.

A row that is missing, repeated or on a straight line adds nothing. The fit and the word `quiet`
need a new value every LONGEST_STEP rows, or else images of the swings fall into the band.
"""

from collections.abc import Iterator

import numpy as np
from scipy.ndimage import maximum_filter1d, minimum_filter1d

from swingwatch.arrays import RATE_HZ, Flags, Floats, Ints

LONGEST_STEP = 6  # rows: five values a second
SAME_HZ = 1e-9  # the rounding of a resampled constant
# Shares of the sharpest corner nearby. No sensor's noise is under the first, even beside a pulse.
# Resampling blurs a corner, but beyond a row or two by less than the second.
STRAIGHT, BLURRED = 3e-4, 0.25
SINGLE_HZ = 8e-6  # the most that single precision bends a line at 60 Hz
NEARBY = 5 * RATE_HZ
UNEVEN = 2.5  # a coarse sensor bends by one step or by two
LATELY = 10 * RATE_HZ
BLUR = 3  # rows between the corners that one value of a resampled source makes
LEAST_BEATS, IN_TIME = 10, 0.9  # so many corners are never so nearly in phase by chance
MANY_BEATS = 30  # nor are so many more as nearly as NEAR_TIME
BEAT_POINTS = 4096  # of the spectrum in which a beat is sought
BEAT_WIDTH = 6  # points from the flank of a beat to past its top
# Pulses differ by less than so many times the bends between them, or by this share of their size.
PULSE_NOISE, PULSE_SHARE = 2.0, 0.03
PULSE_STEPS = 5  # of the rounding, in the least pulse that can be told from a corner
CHORD, LINE_HZ = RATE_HZ // 2, 2e-5  # rows; what five decimals and single precision bend a line by
FADING, FADED_HZ = 8 * RATE_HZ, 5 * LINE_HZ
RATES_HZ = np.fft.rfftfreq(BEAT_POINTS, 1 / RATE_HZ)
IS_SLOW = (RATES_HZ > RATE_HZ / NEARBY) & (RATES_HZ < RATE_HZ / (LONGEST_STEP + 0.5))
# Resampling spreads each corner over much of the time between values that come this often.
NEAR_TIME = np.where(RATES_HZ[IS_SLOW] > 2.5, 0.7, IN_TIME)
# Load noise keeps a sensor with fine steps moving, and one with coarse steps not at all.
FINE_HZ, COARSE_HZ = 1.5e-3, 2.5e-3
LEAST_STALL, LEAST_COARSE_STALL = 3 * RATE_HZ, 8 * RATE_HZ  # the second is for steps in between
LEAST_STAIRS = 5  # so many steps of the rounding are not evenly spaced by chance


def covered(values: Flags) -> Flags:
    """[sensor, sample]: the values, and the rows between two that are close enough together."""
    if values.all():
        return values
    padded = np.pad(values, ((0, 0), (LONGEST_STEP, LONGEST_STEP)))
    reached = maximum_filter1d(padded, LONGEST_STEP)
    closed = minimum_filter1d(reached, LONGEST_STEP, origin=-1)
    return np.asarray(closed[:, LONGEST_STEP:-LONGEST_STEP])


def slow_rates_hz(bends_hz: Floats, mended_bends_hz: Floats, known: Flags) -> Floats:
    """[sensor]: the values a second of one that is too slow. It is infinite for the others.

    The mended bends lack spikes, which can keep time in a sensor that is fast enough.
    """
    rates_hz, lately = np.full(len(bends_hz), np.inf), bends_hz[:, -LATELY:]
    # Rounding bends a line by one step at most, so the least bend shows how much that is.
    roundings_hz = 1.5 * np.where(lately > SINGLE_HZ, lately, np.inf).min(1, keepdims=True)
    # Each test is made only where the last seconds have enough straight rows for it to succeed.
    sharpest_hz = lately.max(1, keepdims=True)
    is_uneven = (sharpest_hz > 1.5 * roundings_hz)[:, 0]  # or it only moves by one coarse step
    rests = _are_most(lately <= STRAIGHT * sharpest_hz + SINGLE_HZ, 1 / 2)
    rounded = _are_most(lately <= roundings_hz, 3 / 4)
    blurred = is_uneven & _are_most(lately <= BLURRED / 3 * sharpest_hz, 1 / 2)
    for row in np.flatnonzero(rests | rounded | blurred):
        inner = known[row, 1:-1]  # the line across a gap is not the source's
        own, found = bends_hz[row] * inner, []
        if rests[row] and own.max() > UNEVEN * own[own > SINGLE_HZ].min(initial=np.inf):
            corners_hz = (own * _stand_out(own, STRAIGHT))[inner]
            found += [_by_rests(corners_hz), _by_rests(corners_hz[-LATELY:])]
        if rounded[row]:
            found.append(_by_beat(own, own > roundings_hz[row]))
        if blurred[row]:
            own = mended_bends_hz[row] * inner
            found.append(_by_beat(own, _stand_out(own, BLURRED)))
        rates_hz[row] = min(found, default=np.inf)
    return rates_hz


def _are_most(flags: Flags, share: float) -> Flags:
    return np.asarray(np.count_nonzero(flags, axis=1) > share * flags.shape[1])


def _stand_out(bends_hz: Floats, share: float) -> Flags:
    return np.asarray(bends_hz > share * maximum_filter1d(bends_hz, NEARBY) + SINGLE_HZ)


def _by_rests(bends_hz: Floats) -> float:
    """The rate of a source that rests for longer than it ever turns."""
    starts, ends = _turns(bends_hz > 0)
    step = float(np.median(np.diff(starts))) if len(starts) > 2 else 0
    if not step or 2 * (ends - starts).max() > min(step, RATE_HZ):
        return np.inf
    # A coarse sensor, or one with a dead band, also rests between steps. Those are of one size.
    sizes_hz = np.maximum.reduceat(bends_hz, starts)
    if sizes_hz.max() < UNEVEN * sizes_hz.min():
        return np.inf
    return RATE_HZ / step


def _by_beat(bends_hz: Floats, corners: Flags) -> float:
    """Rounding and resampling bend a line too, but its sharper corners keep the source's time."""
    count, starts = np.count_nonzero(corners), _turns(corners, BLUR)[0]
    if not LEAST_BEATS <= count <= len(corners) / 2 or len(starts) < LEAST_BEATS:
        return np.inf
    beats = abs(np.fft.rfft(corners, BEAT_POINTS)[IS_SLOW])
    in_time = beats > (IN_TIME if len(starts) < MANY_BEATS else NEAR_TIME) * count
    if not in_time.any() or _is_pulsed(bends_hz, corners, starts):
        return np.inf
    first = in_time.argmax()
    return float(RATES_HZ[IS_SLOW][first + beats[first : first + BEAT_WIDTH].argmax()])


def _is_pulsed(bends_hz: Floats, corners: Flags, starts: Ints) -> bool:
    """A pulse or a square wave adds the same corner each time, so its corners differ only as the
    rows between them bend. A slow source has all of its signal in its corners."""
    sizes_hz = np.maximum.reduceat(bends_hz, starts)
    between_hz = bends_hz[~maximum_filter1d(corners, LONGEST_STEP + 1)]
    least_hz = bends_hz[bends_hz > SINGLE_HZ].min()
    if np.quantile(sizes_hz, 0.1) < PULSE_STEPS * least_hz:
        return False  # a few steps of the rounding are alike whatever made them
    change_hz = np.quantile(abs(np.diff(sizes_hz)), 1 / 4)  # a fault spoils some of them
    noise_hz = np.median(between_hz) if len(between_hz) else 0
    alike_hz = max(PULSE_NOISE * noise_hz, PULSE_SHARE * np.median(sizes_hz))
    return bool(change_hz < alike_hz)


def filled_rate_hz(bends_hz: Floats) -> float:
    """Of one sensor that is fast enough for the fit, but bends only once in every few rows."""
    for step in range(4, LONGEST_STEP + 1):  # a shorter one has its images above the swings' band
        by_phase_hz = bends_hz[: len(bends_hz) // step * step].reshape(-1, step).mean(0)
        bent = by_phase_hz > BLURRED * by_phase_hz.max()
        if bent.sum() == 1 or (bent.sum() == 2 and (bent & np.roll(bent, 1)).any()):
            return RATE_HZ / step
    return np.inf


def filled_lines(samples: Floats) -> Flags:
    """[sensor, sample]: the rows inside a sloping line that no grid would follow for so long."""
    filled = np.zeros(samples.shape, np.bool_)
    # Load noise may be too smooth to bend a line from row to row, but not in half a second.
    chords_hz = abs(np.diff(samples[:, ::CHORD], 2))
    for row, step_hz in _rounded_ramps(samples, chords_hz):
        filled[row] = _even_stairs(samples[row], step_hz)
    for row in np.flatnonzero(_thrice(chords_hz < LINE_HZ).any(1)).tolist():
        hz = samples[row]
        wide_hz = hz[: -2 * CHORD] - 2 * hz[CHORD:-CHORD] + hz[2 * CHORD :]
        straight = np.maximum(abs(wide_hz), abs(np.diff(hz, 2))[CHORD - 1 : 1 - CHORD]) < LINE_HZ
        runs = np.flatnonzero(np.diff(straight, prepend=False, append=False)).reshape(-1, 2)
        for first, end in runs.tolist():
            last = end + 2 * CHORD - 1
            if last - first < LEAST_STALL:
                continue
            if _has_faded(abs(wide_hz[:first])):
                break
            filled[row, first + 1 : last] |= abs(hz[last] - hz[first]) > SAME_HZ
    return filled


def _thrice(flags: Flags) -> Flags:
    return flags[:, 2:] & flags[:, 1:-1] & flags[:, :-2]


def _rounded_ramps(samples: Floats, chords_hz: Floats) -> Iterator[tuple[int, float]]:
    """Each sensor that may hold a rounded line, and its least bend, which is the rounding."""
    steps_hz = np.where(chords_hz > LINE_HZ, chords_hz, np.inf).min(1, keepdims=True)
    rises_hz = abs(samples[:, 4 * CHORD :: CHORD] - samples[:, : -4 * CHORD : CHORD])
    are_ramps = _thrice(chords_hz < 1.5 * steps_hz) & (rises_hz > steps_hz / 2)
    if not len(rows := np.flatnonzero(are_ramps.any(1))):
        return
    changes_hz = np.diff(samples[rows, : (samples.shape[1] - 1) // CHORD * CHORD + 1])
    by_chord_hz = changes_hz.reshape(len(rows), -1, CHORD)
    is_even = np.ptp(by_chord_hz, axis=2) < 1.5 * steps_hz[rows]  # which noise is not
    for row in rows[(are_ramps[rows] & _thrice(is_even[:, 1:] & is_even[:, :-1])).any(1)].tolist():
        bends_hz = abs(np.diff(samples[row], 2))
        yield row, float(bends_hz[bends_hz > SINGLE_HZ].min(initial=np.inf))


def _even_stairs(hz: Floats, step_hz: float) -> Flags:
    """A rounded line is a flight of stairs, and each is within a row of where the line puts it."""
    filled = np.zeros(len(hz), np.bool_)
    at = np.flatnonzero(~(abs(np.diff(hz)) <= SINGLE_HZ))
    levels_hz = (hz[at] + hz[at + 1]) / 2
    lasts = np.maximum(np.arange(len(at)) + LEAST_STAIRS - 1, at.searchsorted(at + LEAST_STALL))
    firsts = np.flatnonzero(lasts < len(at))
    if step_hz < LINE_HZ or not len(firsts):
        return filled
    lasts = lasts[firsts]
    slopes_hz = (levels_hz[lasts] - levels_hz[firsts]) / (at[lasts] - at[firsts])
    stairs = np.minimum(firsts + np.arange((lasts - firsts).max())[:, None], lasts)
    off_hz = abs(levels_hz[stairs] - levels_hz[firsts] - slopes_hz * (at[stairs] - at[firsts]))
    is_even = off_hz.max(0) < np.minimum(abs(slopes_hz), step_hz) + SINGLE_HZ
    is_even &= abs(slopes_hz) * len(hz) > step_hz  # or it flickers between two values
    for first, last in zip(at[firsts[is_even]].tolist(), at[lasts[is_even]].tolist(), strict=True):
        filled[first + 1 : last + 1] = True
    if is_even[-1] and lasts[-1] == len(at) - 1:  # it is still on its last stair
        filled[at[-1] :] = len(hz) - at[-1] <= 2 * (at[-1] - at[-2]) + 2
    return filled


def _has_faded(wide_bends_hz: Floats) -> bool:
    """A simulation without noise straightens little by little, and a filled line begins at once."""
    is_curved = np.count_nonzero(wide_bends_hz[-FADING:] >= LINE_HZ) > 2 * RATE_HZ
    return bool(is_curved and wide_bends_hz[-2 * RATE_HZ :].max() < FADED_HZ)


def _turns(corners: Flags, reach: int = LONGEST_STEP) -> tuple[Ints, Ints]:
    """Where each group of corners starts and ends."""
    at = np.flatnonzero(corners)
    breaks = np.flatnonzero(at[1:] - at[:-1] > reach)
    return np.concatenate([at[:1], at[breaks + 1]]), np.concatenate([at[breaks], at[-1:]]) + 1


def has_stalled(deviations_hz: Floats) -> bool:
    """Whether sensors with fine steps have all stood still, or kept to a rounded line, for twice as
    long as they did before, or for most of the window.

    No one of them shows a freeze so soon, as each often repeats itself.
    """
    newest_hz = np.diff(deviations_hz[:, -LEAST_STALL:])
    if ((newest_hz.max(1) > SAME_HZ) & (newest_hz.min(1) < -SAME_HZ)).any():
        return False
    changes_hz = np.diff(deviations_hz)
    moves = abs(changes_hz) > SAME_HZ
    step_hz = abs(changes_hz[moves]).min(initial=np.inf)
    if moves.all() or step_hz > COARSE_HZ:
        return False
    least = LEAST_STALL if step_hz < FINE_HZ else LEAST_COARSE_STALL
    rests = np.diff(np.flatnonzero(moves.any(0)), prepend=0, append=moves.shape[1])
    if _is_last_long(rests, least):
        return True
    # A rounded line moves now and then, but it never turns back.
    sensors, at = moves.nonzero()
    turns = at[1:][np.diff(changes_hz[moves] > 0) & (np.diff(sensors) == 0)]
    edges = np.unique(np.r_[0, turns, moves.shape[1]])
    lengths = np.diff(edges)
    longest = lengths.argmax()
    is_most = step_hz < FINE_HZ and 2 * lengths[longest] > moves.shape[1]
    if not (is_most or _is_last_long(lengths, least)):
        return False
    hz = deviations_hz[:, edges[longest] + 1 : edges[longest + 1]]
    off_hz = hz - np.linspace(hz[:, 0], hz[:, -1], hz.shape[1], axis=1)
    return bool(np.ptp(off_hz, axis=1).max() < 2 * max(abs(np.diff(hz)).max(), step_hz))


def _is_last_long(lengths: Ints, least: int) -> bool:
    return bool(lengths[-1] >= least and lengths[-1] > 2 * lengths[:-1].max(initial=0))
