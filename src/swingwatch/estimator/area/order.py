"""Which poles a ringdown needs: drops the needless, merges twins, and finds the missing."""

from itertools import combinations

import numpy as np

from swingwatch.estimator.area import priors
from swingwatch.estimator.area.algebra import squared
from swingwatch.estimator.area.modes import MOMENTS, Modes
from swingwatch.estimator.area.ringdown import Ringdown
from swingwatch.estimator.tuning import fit as tuning

TRIAL_RAD_S = np.linspace(*tuning.SWING_RAD_S, 43)[1:]  # half a bin apart
EACH_CHANNEL = np.eye(8)
TRIAL_TRENDS = priors.decay_trend(TRIAL_RAD_S)


def within_room(ringdown: Ringdown) -> Modes:
    """The best modes that leave a degree of freedom for each power of the noise."""
    modes, spectrum = ringdown.modes, ringdown.spectrum
    channels, bins = spectrum.values.shape
    data = (2 * bins - len(spectrum.background)) * channels - len(ringdown.noise.floor_powers)
    most = max(data // (2 * (channels + len(ringdown.restarts_s) + 1) + 1), 1)
    return modes[np.sort((-modes.evidence).argsort()[:most])] if len(modes.poles) > most else modes


def pruned(modes: Modes, variance: float, needed: float) -> Modes:
    """Drops poles whose chi-squared is under `needed`, and merges one pair of twins.

    Of two neighbours that could stand in for each other, only the weaker goes.
    """
    poles, evidence = modes.poles.tolist(), modes.evidence.tolist()
    least, reach = needed * variance, tuning.NEIGHBOURS_RAD_S
    kept, neighbours = [own > least for own in evidence], []
    rising = modes.poles.imag.argsort().tolist()
    for place, one in enumerate(rising, 1):
        for other in rising[place:]:
            gap = poles[other] - poles[one]
            if gap.imag >= reach:
                break
            if (apart := abs(gap)) < reach and evidence[one] != evidence[other]:
                strong, weak = (one, other) if evidence[one] > evidence[other] else (other, one)
                kept[strong] = True
                neighbours.append((apart, strong, weak))
    apart, strong, weak = min(neighbours, default=(np.inf, 0, 0))
    if apart < tuning.TWINS_RAD_S and kept[weak]:
        doubt = variance * (modes.decay_variances[strong] + modes.decay_variances[weak])
        if apart**2 < tuning.NEEDED * doubt:
            share = evidence[weak] / (evidence[weak] + evidence[strong])
            modes.poles[strong] += share * (poles[weak] - poles[strong])
            modes.starts[strong] += modes.starts[weak]
            kept[weak] = False
    return modes if all(kept) else modes[np.array(kept).nonzero()[0]]


def missing_mode(ringdown: Ringdown) -> Modes | None:
    """A mode that the pencil missed. It would be in line with the onset, and decay as usual."""
    modes, fit, line = ringdown.modes, ringdown.fit, ringdown.line
    channels, hit = modes.starts.shape[1], priors.struck(modes.poles)
    # Its starts and pole must leave a degree of freedom for each power of the noise.
    needed = channels + 2 + len(modes.poles) + len(ringdown.noise.floor_powers)
    if line is None or not np.count_nonzero(hit) or fit.spare <= needed:
        return None
    rate = modes.usual_decays.item(0) / priors.decay_trend(modes.poles.item(0).imag)
    poles = 1j * TRIAL_RAD_S - rate * TRIAL_TRENDS
    phases, ridge = line.phases(poles), fit.variance / squared(modes.starts[hit]).max(0)
    starts = phases[:, None, None] * EACH_CHANNEL[:channels, :channels]
    [scores], [sizes] = ringdown.try_modes(poles, starts, ridge)
    best = scores.argmax()
    if not scores[best] > tuning.NEEDED:
        return None
    born = Modes.at(poles[best, None], channels, len(ringdown.restarts_s))
    born.starts[:] = sizes[best] * phases[best]
    born.noise_powers[:] = np.exp(np.log(modes.noise_powers + 1e-300).sum() / len(modes.poles))
    born.usual_decays[:] = -poles[best].real
    born.pulls[:] = (tuning.LIKENESS * born.usual_decays) ** -2
    return born


def without_an_unresolved_pair(ringdown: Ringdown) -> Modes | None:
    """Merges two poles that are too near to resolve, if nothing else tells them apart.

    Such a pair can mimic any one mode that drifts, or is struck again or forced, and then neither
    pole is a mode. As one, it leaves the check something to find.
    """
    modes, span_s = ringdown.modes, ringdown.spectrum.span_s
    omega, near = modes.poles.imag.tolist(), tuning.RESOLVED_BINS * 2 * np.pi / span_s
    for first, second in combinations(range(1, len(omega)), 2):
        if abs(omega[first] - omega[second]) >= near or _told_apart(ringdown, first, second):
            continue
        pair, times_s = [first, second], MOMENTS[:, None] * span_s
        waves = np.exp(times_s * modes.poles[pair])
        swing, slope = waves @ modes.starts[pair], (waves * modes.poles[pair]) @ modes.starts[pair]
        merged = modes[np.delete(np.arange(len(omega)), second)]
        merged.poles[first] = np.vdot(swing, slope) / np.vdot(swing, swing)
        wave = np.exp(times_s[:, 0] * merged.poles[first])
        merged.starts[first] = wave.conj() @ swing / np.vdot(wave, wave)
        merged.noise_powers[first] += modes.noise_powers[second]
        merged.slack[first], merged.pulls[first] = modes.slack[pair].max(0), 0
        return merged
    return None


def _told_apart(ringdown: Ringdown, first: int, second: int) -> bool:
    """True modes have their own shapes, or else start in line with the onset and decay alike.

    In a single channel, a pole that was fitted to its neighbour's load noise does that too.
    """
    modes, pair = ringdown.modes, [first, second]
    apart = modes.poles[first] - modes.poles[second]
    alike = 2 * abs(apart.real) < abs(apart.imag)
    plausible = bool(
        alike
        and ringdown.line
        and max(modes.slack[first, 0], modes.slack[second, 0]) < priors.TAILS
    )
    if modes.starts.shape[1] > 1:
        return plausible or _shapes_differ(ringdown, first, second)
    return plausible and modes.evidence[pair].min() > tuning.NEEDED_UNSHAPED * ringdown.variance


def _shapes_differ(ringdown: Ringdown, first: int, second: int) -> bool:
    """Wald's test that the determinant of their starts in two channels is zero."""
    starts = ringdown.modes.starts
    (a, b), (c, d) = starts[first, :2], starts[second, :2]
    slopes = np.zeros_like(starts)
    slopes[first, :2], slopes[second, :2] = (d, -c), (-b, a)
    along = (slopes * ringdown.phases[:, None]).ravel()
    spread = ringdown.fit.root[:, : 2 * along.size] @ np.concatenate([along, 1j * along])
    variance = np.vdot(spread, spread).real * ringdown.variance / 2
    return bool(abs(a * d - b * c) ** 2 > tuning.NEEDED_FINAL * variance)
