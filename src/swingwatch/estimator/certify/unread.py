"""Remembers a tone that swells and fades too quickly for any fit, from the swings that areas see.

It must come back after a trough, with no disturbance and no precise reading. A mode does not.
"""

import numpy as np
from msgspec import structs

from swingwatch.arrays import STEP_S, Flags, Floats
from swingwatch.estimator.certify.backing import backed
from swingwatch.estimator.certify.tones import RESOLUTION_HZ
from swingwatch.estimator.certify.tracks import MAX_TRACKS
from swingwatch.estimator.certify.witness import TOLERANCE_PCT
from swingwatch.estimator.consensus.memory import SwingHistory, Tone
from swingwatch.estimator.model import BAND_HZ
from swingwatch.estimator.report import LocalEstimates
from swingwatch.estimator.tuning.certify import FADED_SHARE, FAINT_MHZ, SUSPECT_S, UNREAD_S

PLACES_HZ = np.arange(*BAND_HZ, RESOLUTION_HZ / 4)


def with_unread_tones(
    history: SwingHistory, estimates: LocalEstimates, hostile: int
) -> SwingHistory:
    """After a window with no disturbance in it.

    A tone takes a quorum, so that the liars and one honest area's hum cannot withhold a mode.
    """
    sizes_mhz, tones = _sizes_mhz(estimates, 2 * hostile), []
    for track in history.tracks:
        if any(reading.error_pct < TOLERANCE_PCT / 2 for reading in track.readings):
            sizes_mhz[_around(track.frequency_hz)] = 0
    for tone in history.tones:
        near = _around(tone.frequency_hz)
        heard = _heard(tone, float(sizes_mhz[near].max(initial=0))) if tone.unread_s else tone
        tones += [heard] * bool(heard.unread_s or not tone.unread_s)
        if tone.unread_s or tone.is_sure:
            sizes_mhz[near] = 0
    while (mhz := float(sizes_mhz.max())) > FAINT_MHZ:
        hz = float(
            np.median(PLACES_HZ[(sizes_mhz == mhz) & _around(PLACES_HZ[sizes_mhz.argmax()])])
        )
        sizes_mhz[_around(hz)] = 0
        tones.append(Tone(hz, 0.0, is_sure=False, most_mhz=mhz, unread_s=STEP_S))
    return structs.replace(history, tones=tones[:MAX_TRACKS])


def _sizes_mhz(estimates: LocalEstimates, too_few: int) -> Floats:
    """At each place, what more than `too_few` areas see."""
    hz, mhz = (estimates.swings[name].T.copy() for name in ("hz", "mhz"))  # [slot, area]
    every_hz, sizes_mhz = np.sort(hz, None), np.zeros(len(PLACES_HZ))
    below, up_to = (every_hz.searchsorted(PLACES_HZ + side * RESOLUTION_HZ) for side in (-1, 1))
    is_busy = up_to - below > too_few  # few places are, and the others are not worth ranking
    is_there = abs(hz - PLACES_HZ[is_busy, None, None]) < RESOLUTION_HZ / 2
    sizes_mhz[is_busy] = backed((is_there * mhz).max(1).T, too_few)
    return np.nan_to_num(sizes_mhz)


def _around(hz: float) -> Flags:
    return np.asarray(abs(PLACES_HZ - hz) < RESOLUTION_HZ)


def _heard(tone: Tone, mhz: float) -> Tone:
    """It has no size, and so no effect, until it is sure."""
    if mhz <= FAINT_MHZ:
        wanders = tone.wanders or mhz < FADED_SHARE * tone.most_mhz
        return structs.replace(tone, wanders=wanders, unread_s=tone.unread_s - 1)
    unread_s, most_mhz = min(tone.unread_s + STEP_S, SUSPECT_S), max(tone.most_mhz, mhz)
    is_sure = tone.is_sure or (tone.wanders and unread_s >= UNREAD_S)
    wanders = tone.wanders or mhz < FADED_SHARE * most_mhz
    return Tone(tone.frequency_hz, most_mhz * is_sure, is_sure, 0, wanders, most_mhz, unread_s)
