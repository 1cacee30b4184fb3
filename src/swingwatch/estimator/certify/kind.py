"""Question 5: is a swing a natural mode, or forced?

One window shows only how fast a swing decays, so its track keeps an origin:

| From            | If                                                   | To       |
|-----------------|------------------------------------------------------|----------|
| unknown         | a disturbance set it ringing                         | rung     |
| rung            | it is far larger than its damping explains           | unknown  |
| unknown or rung | it has doubled, at a steadier rate than a ramp gives | unstable |
| unstable        | it decays again                                      | rung     |
| any other       | it has grown by half, and lost half its rate         | swelling |
| swelling        | it has stopped, and a disturbance rang the mode      | rung     |
| unknown or rung | it is steady, and nothing speaks for a mode          | driven   |

An unstable swing is natural, even once it has levelled off. A rung one is natural while its
damping and its phases together rule out a tone. A swelling one may be a limit cycle or a tone that
is turned up slowly, so it is never given a kind.

A driven swing is treated as a tone, but a mode with no damping is just as steady. So it is
published as forced only if its phases travel.
"""

from statistics import fmean, median
from typing import Literal

from msgspec import structs

from swingwatch.arrays import WINDOW_S, middle_of
from swingwatch.estimator.certify.candidate import ERRORS_IN_95, Candidate
from swingwatch.estimator.certify.tones import (
    RESOLUTION_HZ,
    with_suspicion,
)
from swingwatch.estimator.certify.tracks import (
    READINGS,
    STEADY_WINDOWS,
    best_reading,
    decays,
    grows,
    remaining,
    wavers_about_zero,
)
from swingwatch.estimator.certify.witness import TOLERANCE_PCT
from swingwatch.estimator.consensus.memory import Origin, Reading, SwingTrack
from swingwatch.estimator.model import AMPLITUDE_MHZ
from swingwatch.estimator.tuning.certify import (
    CLEAN_ERRORS,
    FAINT_MHZ,
    FAR_TRAVEL,
    HASTENED,
    HASTENED_ERRORS,
    LEAST_MARGIN,
    RAMP_POWER,
    RISEN,
    SHARP_ERROR_PCT,
    SLOW_SHARE,
    STANDING,
    STEADY_PCT,
    TRAVELLING,
)
from swingwatch.estimator.tuning.fit import LEAST_SWING_MHZ

Kind = Literal["natural", "forced"] | None  # None where the evidence leaves it open


def classify(
    track: SwingTrack, others: list[Candidate], struck: bool, is_over_a_tone: bool
) -> tuple[Kind, SwingTrack]:
    """After a reading. `struck`: it follows a disturbance."""
    is_rung = _is_rung(track, others, struck) and not is_over_a_tone
    rang = track.rang and not _has_risen(track)
    track = structs.replace(track, origin=_origin(track, is_rung), rang=rang)
    kind = _kind(track)
    # The first readings of a growing mode can be level too, and a driven track stays driven.
    is_new = struck and not is_over_a_tone and track.origin != "driven"
    if kind == "forced" and is_new and track.readings[-1].error_pct > SHARP_ERROR_PCT / 2:
        kind = None
    if kind == "forced":
        track = structs.replace(track, origin="driven", travels=_travels(track))
    # A ringdown that is withheld over a tone must not become the next disturbance's tone.
    if not is_over_a_tone:
        track = with_suspicion(track, struck, _another_rings(track, others))
    return kind, track


def _origin(track: SwingTrack, is_rung: bool) -> Origin:
    origin, last = track.origin, track.readings[-1]
    if origin == "unstable":
        return "rung" if decays(last) else origin
    if track.growing_pct and track.growth > 1.5 and last.damping_pct > track.growing_pct[0] / 2:
        return "swelling"
    if origin == "driven" or (origin == "swelling" and (track.growing_pct or not is_rung)):
        return origin
    if _has_outgrown_a_ramp(track):
        return "unstable"
    return "rung" if (origin == "rung" or is_rung) and not _has_risen(track) else "unknown"


def _kind(track: SwingTrack) -> Kind:
    if track.origin in ("unstable", "swelling"):
        return "natural" if track.origin == "unstable" else None
    last, best = track.readings[-1], best_reading(track)
    is_rough, is_level = last.error_pct > SHARP_ERROR_PCT, abs(last.damping_pct) < last.error_pct
    steady_windows = _steady_windows(track)
    if track.origin == "rung":
        is_borne_out = not is_rough or (not is_level and last.damping_pct * best.damping_pct > 0)
        if not steady_windows and _rules_out_a_tone(best, track):
            is_like_a_tone = _levels_off(track) or wavers_about_zero(track) or hastens(track)
            return "natural" if is_borne_out and not is_like_a_tone else None
    may_be_a_mode = track.origin == "rung" or (track.rang and track.origin == "unknown")
    if may_be_a_mode and _travel(best) < FAR_TRAVEL and steady_windows < STEADY_WINDOWS:
        return None
    return "forced" if is_level and not is_rough else None


def _travels(track: SwingTrack) -> bool:
    """Further than a real grid's mode does, by its sharp readings. Once it has, less will do, so
    that its kind does not come and go."""
    sharp = (each for each in track.readings if each.error_pct <= SHARP_ERROR_PCT)
    travels = [0 if each.quadrature is None else _travel(each) for each in sharp]
    return median(travels) > (1 if track.travels else FAR_TRAVEL)


def _steady_windows(track: SwingTrack) -> int:
    """How many sharp readings it has, if all are nearer zero than load noise leaves a mode."""
    sharp_pct = [abs(r.damping_pct) for r in track.readings if r.error_pct <= SHARP_ERROR_PCT]
    return len(sharp_pct) if max(sharp_pct, default=0) < STEADY_PCT else 0


def _levels_off(track: SwingTrack) -> bool:
    """As a tone does that came with the disturbance, even if no one reading surely grew."""
    last = track.readings[-1]
    usual_pct = median(each.damping_pct for each in track.readings)
    return usual_pct < min(2 * last.damping_pct, 0) - last.error_pct


def hastens(track: SwingTrack) -> bool:
    """A slow decay has quickened, as a tone's does that is turned down. A mode's does not.

    A standing swing must show it more clearly, since a mode that is struck again reads so too.
    """
    last_pct = track.readings[-1].damping_pct
    is_standing = fmean(r.quadrature or 0 for r in track.readings) < (STANDING + TRAVELLING) / 2
    return any(
        0 < HASTENED * then.damping_pct < last_pct
        and then.error_pct < TOLERANCE_PCT
        and _is_slow(then, track.frequency_hz)
        and last_pct - then.damping_pct > HASTENED_ERRORS[is_standing] * then.error_pct
        for then in track.readings
    )


def _is_slow(reading: Reading, hz: float) -> bool:
    """A tone may fade or swell as slowly."""
    return remaining(hz, reading.damping_pct, WINDOW_S) > SLOW_SHARE


def _travel(reading: Reading) -> float:
    """From 0 for a mode's usual phases, to 1 for a tone's or unknown ones."""
    if reading.quadrature is None:
        return 1
    return (reading.quadrature - STANDING) / (TRAVELLING - STANDING)


def _rules_out_a_tone(reading: Reading, track: SwingTrack) -> bool:
    """The more its phases travel, the more of its interval must lie to one side of zero."""
    pct, travel = reading.damping_pct, _travel(reading)
    # A fading tone only ever quickens, so a decay that was brisk before is a mode that has fallen.
    earlier = filter(decays, track.readings[: track.readings.index(reading)])
    is_slow = all(_is_slow(each, track.frequency_hz) for each in (*earlier, reading))
    if travel > 1 and is_slow and abs(pct) < CLEAN_ERRORS * reading.error_pct:
        return False
    share = 1 if reading.error_pct > SHARP_ERROR_PCT else min(max(travel, LEAST_MARGIN), 1)
    share = max(share, travel / FAR_TRAVEL)
    errors = ERRORS_IN_95 + (pct < 0) * min(reading.error_pct, 1) / 2  # rough readings run low
    return abs(pct) > share * errors * reading.error_pct


def _is_rung(track: SwingTrack, others: list[Candidate], struck: bool) -> bool:
    """Whether a disturbance set it ringing. A tone that switches on is a disturbance too."""
    last = track.readings[-1]
    if last.start_mhz < FAINT_MHZ and grows(last):
        return False  # it began later
    errors = last.damping_pct / last.error_pct
    another_rings = _another_rings(track, others)
    if struck:
        return another_rings or (_travel(last) <= 1 and errors > 1)
    # Where nobody saw one, as when a recording opens on a ringdown, it could be a fading tone.
    is_standing = (last.quadrature or 0) < STANDING
    needed = (1 if another_rings else 2 * ERRORS_IN_95) if is_standing else CLEAN_ERRORS
    return len(track.readings) < 3 and errors > needed


def _another_rings(track: SwingTrack, others: list[Candidate]) -> bool:
    return any(
        abs(other.peak.hz - track.frequency_hz) > 1.5 * RESOLUTION_HZ
        and other.peak.median_pct > ERRORS_IN_95 * other.error_pct
        and _size_mhz(other) > LEAST_SWING_MHZ
        for other in others
    )


def _size_mhz(candidate: Candidate) -> float:
    return middle_of(candidate.peak.ranked[AMPLITUDE_MHZ])


def _has_risen(track: SwingTrack) -> bool:
    """It hardly decays, and is far larger than its rate explains, so it came later."""
    last, hz = track.readings[-1], track.frequency_hz
    pct = min(last.damping_pct, 0)
    return not decays(last) and any(
        last.start_mhz > RISEN * then.start_mhz * remaining(hz, pct, last.start_s - then.start_s)
        for then in track.readings
    )


def _has_outgrown_a_ramp(track: SwingTrack) -> bool:
    """A tone that is turned up as t to the power n grows by k^n while its rate falls k times."""
    if not track.growing_pct or sum(map(grows, track.readings)) < 0.7 * READINGS:
        return False
    least_pct, most_pct = track.growing_pct
    return bool(track.growth > max(2, (least_pct / most_pct) ** RAMP_POWER))
