"""Which of a window's candidate modes may be published, and which others are worth listing."""

import math
from dataclasses import replace

import numpy as np
from msgspec import structs

from swingwatch.arrays import STEP_S, WINDOW_S, Flags
from swingwatch.estimator.certify.candidate import (
    ERRORS_IN_95,
    Candidate,
    Survey,
    apply_witness_rule,
    hears_too_few,
    may_be_poorly_damped,
    open_below,
    quorum,
    without_rivals,
)
from swingwatch.estimator.certify.dissent import LOCAL_HZ, in_islands, with_dissent, with_islands
from swingwatch.estimator.certify.errors import (
    fails_check,
    is_falling,
    is_too_uncertain,
    margins_pct,
    may_be_falling,
    standard_error_pct,
)
from swingwatch.estimator.certify.kind import classify
from swingwatch.estimator.certify.marks import explained_hz, over_marks, with_marks
from swingwatch.estimator.certify.shape import amplitude_mhz
from swingwatch.estimator.certify.tones import RESOLUTION_HZ
from swingwatch.estimator.certify.tracks import (
    FIRST_SPAN_S,
    bears_out,
    carried_on,
    died_away,
    extended,
    interrupted,
    is_a_blur,
    is_a_sideband,
    least_error_pct,
    strayed_pct,
    track_of,
    unwatched,
)
from swingwatch.estimator.certify.unread import with_unread_tones
from swingwatch.estimator.certify.witness import TOLERANCE_HZ, TOLERANCE_PCT, Peak, Poll
from swingwatch.estimator.consensus.memory import SwingHistory, SwingTrack
from swingwatch.estimator.model import HZ
from swingwatch.estimator.report import STATES, LocalEstimates
from swingwatch.estimator.tuning.certify import (
    FALLING_S,
    LOUD_MHZ,
    MAX_ERROR_PCT,
    MINORITY_ERROR_PCT,
)
from swingwatch.estimator.tuning.fit import ROUGH_SHARE
from swingwatch.swing import POORLY_DAMPED_PCT, WELL_DAMPED_PCT

SETTLED_S = 12  # after a disturbance, before areas answer for their votes
UNMEASURED = ("too_few_witnesses", "disturbance_in_progress")  # their votes are no reading


def survey_window(estimates: LocalEstimates, hostile: int, history: SwingHistory) -> Survey:
    """Examines every peak that the hostile areas could not have made alone."""
    poll, disturbed = Poll(estimates.modes), _disturbed(estimates, hostile)
    # Areas that missed an onset fit across it, and a short span can hide a second one.
    shortness = (SETTLED_S - history.span_s) / (SETTLED_S - FIRST_SPAN_S)
    widening = 1 + max(disturbed, shortness) / 2
    examined = [_examine(poll, peak, estimates, hostile, widening) for peak in poll.peaks(hostile)]
    islanded = in_islands(estimates)
    examined = [with_islands(candidate, islanded, hostile) for candidate in examined]
    examined = without_rivals(with_dissent(examined, len(estimates.valid), hostile))
    measured = [candidate for candidate in examined if candidate.objection not in UNMEASURED]
    # The first estimates after a disturbance come while it is still in progress.
    is_first = bool(measured) and history.span_s <= FIRST_SPAN_S + STEP_S
    if disturbed == 1 and not is_first:
        struck = interrupted(history)
        history = structs.replace(struck, explained_hz=explained_hz(history, struck))
    history = with_marks(history, measured, estimates, hostile)
    fitted_s = history.span_s
    followed = [_follow(each, measured, history, estimates, hostile) for each in examined]
    judged = [_with_doubt(_widened(each, widening), hostile) for each, _ in followed]
    judged = [over_marks(each, history) for each in judged]
    if not measured and hears_too_few(estimates, hostile):
        history = unwatched(history)
    elif disturbed < 1 or measured:
        seen = [track for _, track in followed if track]
        history = carried_on(history, seen, lambda hz: estimates.swinging_at(hz) > hostile)
        if history.free_s > WINDOW_S:
            history = with_unread_tones(history, estimates, hostile)
        if np.count_nonzero(estimates.tone_bits) <= hostile:
            history = structs.replace(history, gap_s=0)
    return Survey(
        poll=poll,
        candidates=[
            replace(each, is_listed=False) if _is_a_shoulder(each, judged) else each
            for each in judged
        ],
        hostile=hostile,
        silent=estimates.unknown(hostile),
        is_settled=fitted_s >= SETTLED_S,
        fitted_s=fitted_s,
        history=history,
    )


def _examine(
    poll: Poll, peak: Peak, estimates: LocalEstimates, hostile: int, widening: float
) -> Candidate:
    """By this window's votes alone."""
    certificate, objection = apply_witness_rule(poll, peak, estimates, hostile)
    error_pct = standard_error_pct(peak, len(estimates.valid), hostile)
    early = estimates.states == STATES.index("disturbance_in_progress")
    too_early = np.count_nonzero(early & ~estimates.modes[..., HZ].any(1))  # for any estimate
    if objection != "too_few_witnesses":
        if too_early >= quorum(len(early), hostile) and not _most_witnesses(early, peak, hostile):
            objection = "disturbance_in_progress"
        elif is_too_uncertain(peak, widening * error_pct, hostile):
            objection = "too_uncertain"
    return Candidate(
        peak=peak,
        certificate=certificate,
        objection=objection,
        error_pct=error_pct,
        margins_pct=margins_pct(error_pct * (ROUGH_SHARE if objection == "too_uncertain" else 1)),
        may_be_poorly_damped=may_be_poorly_damped(peak, hostile),
    )


def _follow(
    candidate: Candidate,
    measured: list[Candidate],
    history: SwingHistory,
    estimates: LocalEstimates,
    hostile: int,
) -> tuple[Candidate, SwingTrack | None]:
    """Weighs a candidate against its swing's history, and returns its track if it adds to one."""
    peak, own_error_pct = candidate.peak, candidate.error_pct
    track = track_of(history, peak.hz, [other.peak.hz for other in measured])
    # The distance is in damping and in frequency together, and the error is in either.
    distance_pct = strayed_pct(track, candidate)
    error_pct = math.hypot(own_error_pct, distance_pct / math.sqrt(2))
    useful_pct = min(MAX_ERROR_PCT, 100 * TOLERANCE_HZ / peak.hz)
    has_strayed = distance_pct > own_error_pct and error_pct > useful_pct
    has_died_away = has_strayed or is_a_blur(history, track, candidate)
    is_side_effect = is_a_sideband(track, candidate, measured, hostile)
    if has_died_away or is_side_effect or _is_a_stir(track, candidate, measured, estimates):
        candidate = replace(candidate, objection=candidate.objection or "too_uncertain")
    if is_measured := candidate.objection not in UNMEASURED:
        # A fast decay is read from its first seconds, so it reads the same after its damping falls.
        is_borne_out = peak.median_pct < POORLY_DAMPED_PCT and bears_out(track, candidate)
        # The evidence of a fall fades before the reading has followed it.
        falling_s = FALLING_S if is_falling(peak, hostile) else max(track.falling_s - STEP_S, 0)
        track = structs.replace(track, falling_s=falling_s)
        has_failed, unfallen = fails_check(peak, hostile) and not is_borne_out, candidate
        if falling_s or has_failed:
            candidate = open_below(candidate, "model_fails")
        struck = history.span_s < WINDOW_S or _most_witnesses(estimates.after_onset, peak, hostile)
        may_hide = _may_hide_a_tone(unfallen, history, estimates, hostile)
        track = extended(track, candidate, history, hostile)
        if falling_s and not has_failed:
            unfallen, _ = classify(unfallen, track, history.tones, measured, struck, may_hide)
            candidate = replace(candidate, falling_from_pct=_certified_pct(unfallen))
        candidate, track = classify(candidate, track, history.tones, measured, struck, may_hide)
    if has_died_away:
        track = died_away(track)  # so what lives on there is something else
    elif error_pct > own_error_pct:
        candidate = _widened(candidate, error_pct / own_error_pct)
    is_listed = _is_worth_listing(candidate, has_died_away, estimates, hostile)
    return replace(candidate, is_listed=is_listed), track if is_measured else None


def _may_hide_a_tone(
    candidate: Candidate, history: SwingHistory, estimates: LocalEstimates, hostile: int
) -> bool:
    """Whether the areas tell of a tone beneath this ringdown that the history may have missed.

    It began while nobody was heard, or it was too faint for any fit.
    """
    hz = candidate.peak.hz
    if history.gap_s >= FIRST_SPAN_S:
        return estimates.heard_a_tone_near(hz) > hostile
    if not candidate.objection and candidate.peak.median_pct < POORLY_DAMPED_PCT:
        return False  # liars and one honest area's hum must not take away an emergency
    known_hz = history.modes_hz + [tone.frequency_hz for tone in history.tones]
    is_known = any(abs(each - hz) < RESOLUTION_HZ for each in known_hz)
    return not is_known and estimates.heard_a_tone_within(RESOLUTION_HZ, hz) > hostile


def _is_a_stir(
    track: SwingTrack, candidate: Candidate, measured: list[Candidate], estimates: LocalEstimates
) -> bool:
    """Whether it was only ever rough, and most areas do not read it.

    If they read nothing, a tone's swelling fits so. Otherwise it is often a few areas' way to
    describe a second disturbance, or to blend two modes. Few areas see any local mode.
    """
    least_pct, half = least_error_pct(track, candidate), estimates.valid.sum() / 2
    peak = candidate.peak
    if least_pct > MINORITY_ERROR_PCT and len(peak.areas) < half and peak.hz < LOCAL_HZ:
        return True
    return least_pct > TOLERANCE_PCT and all(len(each.peak.areas) <= half for each in measured)


def _with_doubt(candidate: Candidate, hostile: int) -> Candidate:
    """Weak signs of a fall withhold a mode for this window. A wide interval would not do, as the
    figure itself may be too safe. Healthy modes often show them, so they are not remembered."""
    if candidate.forced or not may_be_falling(candidate.peak, hostile):
        return candidate
    if candidate.peak.median_pct < POORLY_DAMPED_PCT:  # nobody takes that figure for a safe one
        candidate = open_below(candidate, None)
        error_pct = sum(candidate.margins_pct) / (2 * ERRORS_IN_95)
        return replace(candidate, error_pct=max(candidate.error_pct, error_pct))
    if not candidate.objection:
        candidate = replace(candidate, falling_from_pct=_certified_pct(candidate), is_listed=True)
    return open_below(candidate, "model_fails")


def _certified_pct(candidate: Candidate) -> float | None:
    """A damping at which it may be published as a natural mode, and so within P4's bounds."""
    if candidate.objection or candidate.forced or candidate.certificate is None:
        return None
    return round(float(np.clip(candidate.peak.median_pct, *candidate.certificate.box.pct)), 3)


def _is_worth_listing(
    candidate: Candidate, has_died_away: bool, estimates: LocalEstimates, hostile: int
) -> bool:
    """If it is withheld. Load noise that happens to swell fits as a rough, poorly damped mode."""
    peak, objection = candidate.peak, candidate.objection
    if _disturbed(estimates, hostile) == 1 and objection != "disturbance_in_progress":
        return False  # a better reading is seconds away
    if estimates.swinging_at(peak.hz) > hostile:
        return True  # it swings above the ambient level
    if has_died_away:
        return False
    if _is_unplaced(candidate) and not candidate.may_be_poorly_damped:
        return False
    is_rough = candidate.error_pct > TOLERANCE_PCT and candidate.objection != "second_camp"
    is_likely_low = peak.median_pct + candidate.error_pct < WELL_DAMPED_PCT
    is_likely_low |= peak.median_pct < POORLY_DAMPED_PCT and amplitude_mhz(peak, hostile) > LOUD_MHZ
    return not (candidate.may_be_poorly_damped and is_rough) or is_likely_low


def _is_unplaced(candidate: Candidate) -> bool:
    """Whether it is so rough that there is as often no mode at its frequency."""
    hz, error_pct = candidate.peak.hz, candidate.error_pct
    # Few areas see a local mode, and they place it less well.
    most_pct = MAX_ERROR_PCT if hz >= LOCAL_HZ else 100 * TOLERANCE_HZ / hz
    return candidate.objection in ("too_few_witnesses", "too_uncertain") and error_pct > most_pct


def _is_a_shoulder(candidate: Candidate, others: list[Candidate]) -> bool:
    """Whether it is a rough peak beside one that more areas see, and warns of nothing.

    Half of those are only the stray votes for that mode.
    """
    if candidate.may_be_poorly_damped or candidate.is_open_below:
        return False
    peak, error_pct = candidate.peak, candidate.error_pct
    is_vague = error_pct > TOLERANCE_PCT and peak.median_pct + error_pct > WELL_DAMPED_PCT
    return (
        candidate.objection in ("too_few_witnesses", "too_uncertain", "witnesses_disagree")
        and is_vague
        and any(
            abs(other.peak.hz - peak.hz) < 2 * RESOLUTION_HZ
            and len(other.peak.areas) > len(peak.areas)
            and other.objection not in UNMEASURED
            and (other.is_listed or not other.objection)
            for other in others
        )
    )


def _widened(candidate: Candidate, factor: float) -> Candidate:
    below_pct, above_pct = candidate.margins_pct
    margins = factor * below_pct, factor * above_pct
    return replace(candidate, error_pct=factor * candidate.error_pct, margins_pct=margins)


def _most_witnesses(flags: Flags, peak: Peak, hostile: int) -> bool:
    """Whether most of the honest ones have the flag. Liars alone can neither grant nor deny it."""
    return int(flags[peak.areas].sum()) > max(0.75 * (len(peak.areas) - hostile), hostile)


def _disturbed(estimates: LocalEstimates, hostile: int) -> float:
    """The areas that saw a disturbance in the last seconds, as a share of a quorum, up to 1.

    It is 0 if all of them may lie.
    """
    disturbed = estimates.in_state("disturbance_in_progress")
    return min(disturbed / quorum(len(estimates.valid), hostile), 1) * (disturbed > hostile)
