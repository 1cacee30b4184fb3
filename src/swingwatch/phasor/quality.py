"""Each sensor's state, for operators. The estimate does not depend on it."""

from typing import Literal, NamedTuple

import numpy as np
from scipy import fft

from swingwatch.arrays import Flags, Floats, bridged, hann
from swingwatch.phasor.frequency import PLAUSIBLE_HZ
from swingwatch.phasor.track import Track
from swingwatch.phasor.validity import SampleFault

SensorState = Literal[
    "absent", "invalid", "clock", "no_voltage", "implausible", "frozen", "spiking", "noisy"
]
STATE_WORDS: dict[SensorState, str] = {
    "absent": "no usable frames",
    "invalid": "marked invalid by the sender",
    "clock": "clock not synchronised",
    "no_voltage": "no voltage",
    "implausible": "no plausible frequency",
    "frozen": "frozen",
    "spiking": "spiking",
    "noisy": "far noisier than the others",
}
_FLAGGED: dict[int, SensorState] = {
    SampleFault.INVALID: "invalid",
    SampleFault.CLOCK: "clock",
    SampleFault.NO_VOLTAGE: "no_voltage",
}

RECENT_S = 3  # a sensor needs half of these seconds' frames
STILL_S = 10  # a live frequency in steps of 1 mHz moves within this long
SPIKING_S, SPIKES, SPIKE_HZ = 20, 3, 0.01  # a fault and its clearing make two
FAR_OVER_USUAL = 10  # a spike over its second's usual bend, and a sensor's noise over most others'
LOW_NOISE_HZ = 1e-4  # no sensor is blamed for having neighbours that are quieter than this


class Quality(NamedTuple):
    sensors: int
    problems: list[str]
    ailing: list[tuple[str, SensorState]]  # by station. All the others are usable


class StationStates(NamedTuple):
    """One stream's stations, by their place in its configuration."""

    ailing: dict[int, SensorState]  # as far as each can be judged by itself
    noise_hz: Floats  # NaN for those

    def beside(self, usual_noise_hz: float) -> dict[int, SensorState]:
        noisy = np.flatnonzero(self.noise_hz > FAR_OVER_USUAL * usual_noise_hz).tolist()
        states: dict[int, SensorState] = dict.fromkeys(noisy, "noisy")
        return dict(sorted((states | self.ailing).items()))


def usual_noise_hz(streams: list[StationStates]) -> float:
    """Of the area's median sensor."""
    noise_hz = np.sort(np.concatenate([[np.nan], *(stream.noise_hz for stream in streams)]))
    return float(np.fmax(noise_hz[max(np.isfinite(noise_hz).sum() - 1, 0) // 2], LOW_NOISE_HZ))


def station_states(track: Track, end_s: int) -> StationStates:
    hz = track.deviations(end_s - SPIKING_S, end_s)
    known = np.isfinite(hz)
    recent = known[:, -RECENT_S * track.rate :].sum(axis=1)
    missing = 2 * recent <= track.frames_in(end_s - RECENT_S, end_s)
    frozen = _is_still(hz[:, -STILL_S * track.rate :], STILL_S * track.rate // 2)
    whole = (hz if known.all() else bridged(hz, known)).astype(np.float32)
    bends = whole[:, 2:] - 2 * whole[:, 1:-1] + whole[:, :-2]
    spiking = _is_spiking(bends, known, track.rate)
    states: dict[int, SensorState] = dict.fromkeys(np.flatnonzero(spiking).tolist(), "spiking")
    states |= dict.fromkeys(np.flatnonzero(frozen).tolist(), "frozen")
    if missing.any():
        faults, sent_hz = track.newest_faults().tolist(), track.sent_hz(end_s - RECENT_S, end_s)
        repeats = _is_still(sent_hz, track.rate) & ~(np.abs(sent_hz) > PLAUSIBLE_HZ).any(axis=1)
        if dead := track.dead(end_s - SPIKING_S, end_s):
            for at in np.flatnonzero(dead.frequency[:, -RECENT_S * track.rate :].any(1)).tolist():
                faults[at] = faults[at] or SampleFault.NO_VOLTAGE
        for at in np.flatnonzero(missing).tolist():
            states[at] = _FLAGGED.get(faults[at], "frozen" if repeats[at] else "implausible")
    noise_hz = _noise_hz(bends)
    noise_hz[list(states)] = np.nan
    return StationStates(states, noise_hz)


def _is_still(hz: Floats, least_samples: int) -> Flags:
    same = np.fmax.reduce(hz, axis=1) == np.fmin.reduce(hz, axis=1)
    return np.asarray(same & (np.isfinite(hz).sum(axis=1) >= least_samples))


def _by_second(values: np.ndarray, rate: int) -> np.ndarray:
    """[sensor, second, sample], for the whole seconds up to the newest."""
    return values[:, values.shape[1] % rate :].reshape(len(values), -1, rate)


def _is_spiking(bends: np.ndarray, known: Flags, rate: int) -> Flags:
    """A spike stands out from its own second, which the fast swings after a fault do not."""
    sizes = _by_second(np.abs(bends), rate)
    if sizes.max() < 2 * SPIKE_HZ:
        return np.zeros(len(bends), np.bool_)
    # The ends of the line across a gap are corners too.
    measured = _by_second(known[:, 2:] & known[:, 1:-1] & known[:, :-2], rate)
    sizes = np.sort(np.where(measured, sizes, np.nan))
    largest, usual = np.fmax.reduce(sizes, axis=2), sizes[..., rate // 2]
    spikes = largest > np.maximum(2 * SPIKE_HZ, FAR_OVER_USUAL * usual)
    return np.asarray(spikes.sum(axis=1) >= SPIKES)


def _noise_hz(bends: np.ndarray) -> Floats:
    """About its deviation. It is taken from the middle of a spectrum, which a swing leaves alone,
    and from the calmer half of the span, which a disturbance leaves alone."""
    length = fft.prev_fast_len(bends.shape[1] // 2, real=True)
    halves = bends[:, -2 * length :].reshape(len(bends), 2, length) * hann(length).astype(
        np.float32
    )
    spectra = np.abs(fft.rfft(halves)[..., length // 4 :])
    middle = np.partition(spectra, spectra.shape[2] // 2)[..., spectra.shape[2] // 2]
    return np.asarray(middle.min(axis=1) / np.sqrt(3 * length), np.float64)
