"""A jump in a station's values, the only sign of a change while its change bit is already up."""

import numpy as np

from swingwatch.arrays import Flags
from swingwatch.phasor.codec.data import Layout

JUMP = 0.01  # of a phasor, from one frame to the next: the error that the standard allows a PMU


def frames_before_jump(layout: Layout, recent: bytes, frames: bytes, stations: Flags) -> int:
    """How many of `frames` come before a phasor of one of these stations jumps.

    A phasor that also jumped in the `recent` frames is noise, or in a disturbance, and is left out.
    """
    content, own = recent + frames, np.r_[np.arange(len(stations)), layout.terminal_stations]
    values = layout.decode(content)
    size = np.r_[values.magnitude_v, values.current_a]
    with np.errstate(all="ignore"):  # a wrong layout gives any number
        deviation_hz = values.frequency_hz - layout.nominal_hz[:, None]
        turn = 2 * np.pi * deviation_hz[own, :-1] * np.diff(layout.times_s(content))
        phasors = size * np.exp(1j * np.r_[values.angle_rad, values.current_rad])
        step = np.abs(phasors[:, 1:] - phasors[:, :-1] * np.exp(1j * turn))
        jumps = ~(step <= JUMP * size[:, :-1])
    known = len(recent) // layout.frame_bytes
    jumps = jumps[stations[own] & ~jumps[:, : known - 1].any(axis=1)]
    found = np.flatnonzero(jumps.any(axis=0))
    return int(found[0]) + 1 - known if len(found) else len(frames) // layout.frame_bytes
