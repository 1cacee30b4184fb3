"""Does the model hold? A damping means something only if one free decay explains the swing.

Two things can be wrong with that, whatever the cause. Something may have struck the modes inside
the span, or a mode's early and late parts may disagree. The fit's noise grows to hide either, so
the second is also judged on what came before the span, which the fit has not seen.

A misfit is 1 where the evidence is significant and the effect is large enough to matter.
"""

import numpy as np
from scipy.special import fdtrc

from swingwatch.arrays import Floats
from swingwatch.estimator.area.algebra import squared
from swingwatch.estimator.area.ringdown import Ringdown
from swingwatch.estimator.area.spectrum import Spectrum
from swingwatch.estimator.model import AMPLITUDE_MHZ, DAMPING_PCT, ERROR_PCT, HZ
from swingwatch.estimator.tuning import fit as tuning

MOMENTS_A_SECOND = 10
MOMENTS = (np.arange(20) + 0.5) / 20  # of a span, to average over


def hidden_disturbance(ringdown: Ringdown) -> tuple[float, float]:
    """When an impulse into every mode best explains the residual, and -log of that chance.

    Far from its source, or under a larger swing, a disturbance makes no jump.
    """
    modes, fit, spectrum = ringdown.modes, ringdown.fit, ringdown.spectrum
    poles, (count, channels) = modes.poles, modes.starts.shape
    if count >= fit.spare - 1:
        return 0.0, 0.0
    shapes = (modes.shapes() * np.sign(modes.starts[:, :1]).conj()).real
    # Without its end, a response's bins are delayed by a mere turn.
    endless = poles / (1j * poles.imag) / (1 - np.exp((poles + 1e-9) * spectrum.span_s))
    rows = ringdown.rows(poles, shapes * endless[:, None])[0]
    times_s = 0.5 + np.arange(int(spectrum.span_s - 1) * MOMENTS_A_SECOND) / MOMENTS_A_SECOND
    turns = np.exp(-spectrum.s / MOMENTS_A_SECOND)[None].repeat(len(times_s), 0)
    turns[0] = np.exp(-times_s[0] * spectrum.s)
    delays = turns.cumprod(0)
    # A rough score, which ignores what the fit could take up, picks one moment of each second.
    gram = (rows * (fit.freedoms / 2)).view(np.float64) @ rows.view(np.float64).T
    ridge = tuning.KICK_RIDGE * gram.diagonal() + 1e-300
    matched = (rows.conj() * fit.residual).reshape(count, channels, -1).sum(1)
    pulls = delays.view(np.float64) @ matched.view(np.float64).T
    rough = np.vecdot(pulls @ np.linalg.inv(gram + np.diag(ridge)), pulls)
    picked = rough.reshape(-1, MOMENTS_A_SECOND).argmax(1) + np.arange(
        0, len(rough), MOMENTS_A_SECOND
    )
    scores, sizes = fit.try_rows(np.tile(delays[picked], channels)[:, None] * rows, ridge)
    # Without noise any flaw of the model is significant. Only an impulse of some size matters.
    swing = poles.imag > tuning.SWING_RAD_S[0]
    least = tuning.LEAST_IMPULSE * (np.abs(modes.starts[:, 0]) * swing).max()
    scores *= np.abs(sizes * shapes[:, 0] * swing).max(1) > least
    best = scores.argmax()
    chance = fdtrc(count, fit.spare - count, max(scores[best], 0) / count)
    return float(times_s[picked[best]]), float(-np.log(chance + 1e-300))


def drift_misfits(ringdown: Ringdown, needed: float) -> Floats:
    """Lets each pole move along a parabola in time, which adds t² and t³ to its amplitude."""
    modes = ringdown.modes
    rows = np.concatenate([ringdown.rows(modes.poles, modes.starts, power) for power in (2, 3)])
    rows = np.ascontiguousarray(rows.transpose(1, 0, 2))
    scores, sizes = ringdown.fit.try_rows(rows, 1e-7 * np.vecdot(rows, rows).real)
    times_s = MOMENTS * ringdown.spectrum.span_s
    moves = sizes.view(np.complex128) @ np.array([2 * times_s, 3 * times_s**2])
    # How much each moment's pole counts in the fitted one.
    energies = np.exp(2 * modes.poles.real[:, None] * times_s)
    centres_s = energies @ times_s / energies.sum(1)
    weights = (energies * (centres_s[:, None] - times_s)).cumsum(1)
    weights /= weights.sum(1, keepdims=True)
    moves -= np.vecdot(weights, moves)[:, None]
    drifts_pct = 100 * np.sqrt(np.abs(np.vecdot(weights, squared(moves)))) / np.abs(modes.poles)
    return np.asarray(np.minimum(scores / needed, drifts_pct / tuning.DRIFT_PCT))


def lead_misfits(ringdown: Ringdown, with_lead: Spectrum) -> Floats:
    """With no onset, the same free motion must have run through the lead, in the same noise."""
    longer = Ringdown(with_lead, ringdown.modes.poles.copy())
    longer.modes.starts = ringdown.modes.starts
    scale = with_lead.span_s / ringdown.spectrum.span_s * ringdown.variance
    longer.modes.noise_powers = ringdown.modes.noise_powers * scale
    longer.noise.floor_powers = ringdown.noise.floor_powers * scale
    longer.noise.assume(longer.modes)
    longer.step(move_poles=False)
    longer.step()
    return drift_misfits(longer, tuning.NEEDED_LEAD_DRIFT)


def tone_misfits(estimates: Floats, span_s: float, earlier: Floats, earlier_s: float) -> Floats:
    """What swung steadily before the onset is still there, and one span cannot part it from a mode
    at its frequency. `earlier` holds the estimates of the `earlier_s` before the onset."""
    per_pct = earlier[:, HZ] * (2 * np.pi / 100) * earlier_s
    fades, doubts = earlier[:, DAMPING_PCT] * per_pct, earlier[:, ERROR_PCT] * per_pct
    steady = (np.abs(fades) < tuning.STEADY_FADE) & (doubts < 2 * tuning.STEADY_FADE)
    tones_mhz = np.where(steady, earlier[:, AMPLITUDE_MHZ] * np.exp(-fades / 2), 0)
    beside = np.abs(estimates[:, HZ, None] - earlier[:, HZ]) * span_s < tuning.RESOLVED_BINS
    per_pct = estimates[:, HZ] * (2 * np.pi / 100) * span_s
    modes_mhz = estimates[:, AMPLITUDE_MHZ] * np.exp(-estimates[:, DAMPING_PCT] * per_pct / 3)
    biases_pct = 2 * (beside * tones_mhz).max(1, initial=0) / modes_mhz / per_pct
    return np.asarray(biases_pct / np.maximum(1, 2 * estimates[:, ERROR_PCT]))
