"""Each sensor's state, for operators. The estimate does not depend on it."""

from typing import Literal, NamedTuple

import numpy as np

from swingwatch.arrays import Flags, Floats
from swingwatch.phasor.frequency import PLAUSIBLE_HZ
from swingwatch.phasor.power import mend_spikes
from swingwatch.phasor.track import Track
from swingwatch.phasor.validity import SampleFault

SensorState = Literal[
    "absent", "invalid", "clock", "no_voltage", "implausible", "frozen", "spiking"
]
STATE_WORDS: dict[SensorState, str] = {
    "absent": "no usable frames",
    "invalid": "marked invalid by the sender",
    "clock": "clock not synchronised",
    "no_voltage": "no voltage",
    "implausible": "no plausible frequency",
    "frozen": "frozen",
    "spiking": "spiking",
}
_FLAGGED: dict[int, SensorState] = {
    SampleFault.INVALID: "invalid",
    SampleFault.CLOCK: "clock",
    SampleFault.NO_VOLTAGE: "no_voltage",
}

RECENT_S = 3  # a sensor needs half of these seconds' frames
STILL_S = 10  # a live frequency in steps of 1 mHz moves within this long
SPIKING_S, SPIKES, SPIKE_HZ = 20, 3, 0.01  # a fault and its clearing make two


class Quality(NamedTuple):
    sensors: int
    problems: list[str]
    ailing: list[tuple[str, SensorState]]  # by station. All the others are usable


def ailing_stations(track: Track, end_s: int) -> dict[int, SensorState]:
    """By their place in the configuration."""
    hz = track.deviations(end_s - SPIKING_S, end_s)
    known = np.isfinite(hz[:, -RECENT_S * track.rate :]).sum(axis=1)
    missing = 2 * known <= track.frames_in(end_s - RECENT_S, end_s)
    frozen = _is_still(hz[:, -STILL_S * track.rate :], STILL_S * track.rate // 2)
    states: dict[int, SensorState] = dict.fromkeys(np.flatnonzero(_spikes(hz)).tolist(), "spiking")
    states |= dict.fromkeys(np.flatnonzero(frozen).tolist(), "frozen")
    if missing.any():
        faults, sent_hz = track.newest_faults().tolist(), track.sent_hz(end_s - RECENT_S, end_s)
        repeats = _is_still(sent_hz, track.rate) & ~(np.abs(sent_hz) > PLAUSIBLE_HZ).any(axis=1)
        for at in np.flatnonzero(missing).tolist():
            states[at] = _FLAGGED.get(faults[at], "frozen" if repeats[at] else "implausible")
    return dict(sorted(states.items()))


def _is_still(hz: Floats, least_samples: int) -> Flags:
    same = np.fmax.reduce(hz, axis=1) == np.fmin.reduce(hz, axis=1)
    return np.asarray(same & (np.isfinite(hz).sum(axis=1) >= least_samples))


def _spikes(hz: Floats) -> Flags:
    mended = hz.copy()
    if not mend_spikes(mended).any():
        return np.zeros(len(hz), np.bool_)
    large = np.abs(hz - mended) > SPIKE_HZ
    return np.asarray((large[:, 1:] & ~large[:, :-1]).sum(axis=1) >= SPIKES)
