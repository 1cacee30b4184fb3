"""The rules that withhold a mode whose votes agree, in the order in which their reasons are given.

They only withhold, so P4 does not rest on them. `bench replay --without` takes each away in turn,
and journal/withholding-rules.md has what each prevents and costs.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Literal, NamedTuple

import numpy as np

from swingwatch.arrays import WINDOW_S
from swingwatch.estimator.certify import kind, tones, tracks
from swingwatch.estimator.certify.backing import backed
from swingwatch.estimator.certify.candidate import Candidate, open_below
from swingwatch.estimator.certify.errors import margins_pct, useful_error_pct
from swingwatch.estimator.certify.witness import TOLERANCE_PCT
from swingwatch.estimator.consensus.memory import SwingHistory, SwingTrack
from swingwatch.estimator.model import fall_doubts
from swingwatch.estimator.tuning import certify as tuning
from swingwatch.swing import WELL_DAMPED_PCT


@dataclass(frozen=True, kw_only=True)
class Evidence:
    """All that the rules know of one candidate."""

    candidate: Candidate  # its error allows for its history, and for any tone beneath it
    track: SwingTrack  # with this window's reading
    kind: kind.Kind
    is_over_a_tone: bool
    history: SwingHistory
    areas: int
    hostile: int


class Rule(NamedTuple):
    """It withholds a mode whose statistic is over the limit. A yes counts as 1, and a no as 0."""

    reason: str
    statistic: Callable[[Evidence], float]
    limit: float = 0.0
    # If there may be no damping, the range reaches down to zero. A warning needs evidence of that.
    no_damping: Literal["ruled out", "possible", "warned of"] = "ruled out"


def _roughness(it: Evidence) -> float:
    """Blends, sidebands and swells of load noise are never read well, and few areas read them.

    A narrow peak needs a smaller error, since a fit that lacks a mode reads too little damping.
    A large roster's median is steady even where its votes scatter, so more witnesses always help.
    """
    peak, least_pct = it.candidate.peak, min(reading.error_pct for reading in it.track.readings)
    honest = len(peak.areas) - it.hostile
    share = honest / (it.areas - it.hostile)
    plenty = honest / tuning.ENOUGH_WITNESSES
    support = min(plenty, math.sqrt(plenty)) * share * math.sqrt(share)
    return least_pct * math.sqrt(peak.hz / support / max(peak.median_pct, 1))


def _least_error_if_faint(it: Evidence) -> float:
    """Load noise sustains such a swing as much as the disturbance does."""
    is_faint = it.track.readings[-1].start_mhz < tuning.FAINT_MHZ
    return is_faint * min(reading.error_pct for reading in it.track.readings)


def _imprecision(it: Evidence) -> float:
    """Its error, as a share of what is of use in damping or in frequency."""
    return it.candidate.error_pct / useful_error_pct(it.candidate.peak.hz)


def _doubt(it: Evidence) -> float:
    """The witnesses' median doubt of a fall, without the highest that liars could have given.

    Most areas can take a clear fall for two close modes, so a quarter that is sure counts too.
    """
    doubts = fall_doubts(it.candidate.peak.votes)
    usual, high = (float(backed(doubts, it.hostile, share)) for share in (1 / 2, 1 / 4))
    return (it.kind != "forced") * max(usual, high / tuning.SURER)


def _late_doubt(it: Evidence) -> float:
    """Of a figure that says all is well. The longer its span, the more time a fall has had."""
    reassures = WELL_DAMPED_PCT < it.candidate.peak.median_pct < tuning.FAR_FROM_POOR_PCT
    return reassures * _doubt(it) * it.history.span_s / WINDOW_S


def _decays(it: Evidence) -> bool:
    """A mode that has turned unstable keeps its figure, which shows how fast it grows."""
    return it.kind == "natural" and it.candidate.peak.median_pct > 0


def _sinking(it: Evidence) -> float:
    return _decays(it) * tracks.sinking(it.track, it.history)


def _rising(it: Evidence) -> float:
    has_grown = any(map(tracks.grows, it.track.readings))
    return (_decays(it) and not has_grown) * tracks.rising(it.track)


def _is_spoilt(it: Evidence) -> bool:
    return _decays(it) and tracks.is_spoilt(it.track, it.history)


def _has_levelled_off(it: Evidence) -> bool:
    """A mode that has lost all its damping reads so, and so does a tone that a ringdown hid."""
    last, is_rung = it.track.readings[-1], it.kind == "natural" and it.track.origin == "rung"
    return is_rung and it.track.has_sunk and not (tracks.decays(last) or tracks.grows(last))


def _is_over_a_tone(it: Evidence) -> bool:
    return it.kind != "forced" and it.is_over_a_tone


def _error_beside_a_tone(it: Evidence) -> float:
    """A tone that stops rings the modes beside it again, and no area sees that as a disturbance."""
    is_beside = it.kind != "forced" and tones.is_beside_a_tone(it.track, it.history)
    return is_beside * it.candidate.error_pct


def _may_be_a_fading_tone(it: Evidence) -> bool:
    return it.kind is None and kind.hastens(it.track)


def _error_without_a_kind(it: Evidence) -> float:
    last = it.track.readings[-1]
    is_open = it.kind is None and it.track.origin != "driven"
    return (is_open and last.damping_pct > 0) * last.error_pct


def _has_no_kind(it: Evidence) -> bool:
    return it.kind is None or (it.kind == "forced" and not it.track.travels)


RULES = {
    "rough": Rule("too_uncertain", _roughness, tuning.ROUGHEST),
    "faint": Rule("too_uncertain", _least_error_if_faint, tuning.MAX_ERROR_PCT / 2),
    "over a tone": Rule("near_forced_tone", _is_over_a_tone, no_damping="warned of"),
    "imprecise": Rule("too_uncertain", _imprecision, 1),
    "falling": Rule("model_fails", _doubt, 2 * tuning.MOST_DOUBT, "warned of"),
    "may be falling": Rule("too_uncertain", _doubt, tuning.MOST_DOUBT, "possible"),
    "beside a tone": Rule("near_forced_tone", _error_beside_a_tone, TOLERANCE_PCT),
    "fading tone": Rule("forced_or_undamped", _may_be_a_fading_tone, no_damping="warned of"),
    "too rough for a kind": Rule("too_uncertain", _error_without_a_kind, tuning.SHARP_ERROR_PCT),
    "no kind": Rule("forced_or_undamped", _has_no_kind),
    "may have fallen": Rule("too_uncertain", _late_doubt, tuning.MOST_LATE_DOUBT, "possible"),
    "sinking": Rule("too_uncertain", _sinking, tuning.MOST_SINKING, "possible"),
    "rising": Rule("too_uncertain", _rising, tuning.MOST_RISING, "possible"),
    "spoilt": Rule("too_uncertain", _is_spoilt, no_damping="possible"),
    "levelled off": Rule("too_uncertain", _has_levelled_off, no_damping="possible"),
}
# Alarms still go by a figure that only these withhold, so that they delay no alarm of a true fall.
SIGNS_OF_A_FALL = {
    *("falling", "may be falling", "may have fallen"),
    *("sinking", "rising", "spoilt", "levelled off"),
}


def ruled(evidence: Evidence) -> Candidate:
    """The votes' own objection stands, unless the mode is too imprecise for them to agree on."""
    broken = {name: rule for name, rule in RULES.items() if rule.statistic(evidence) > rule.limit}
    candidate = replace(evidence.candidate, forced=evidence.kind == "forced")
    if not broken:
        return candidate
    objection, certificate = candidate.objection, candidate.certificate
    if certificate and not objection and broken.keys() <= SIGNS_OF_A_FALL:
        certified_pct = float(np.clip(candidate.peak.median_pct, *certificate.box.pct))
        candidate = replace(candidate, falling_from_pct=round(certified_pct, 3))
    if candidate.forced and not objection and broken.keys() == {"no kind"}:
        candidate = replace(candidate, is_steady=True, is_listed=True, may_warn=True)
    is_noise = objection == "witnesses_disagree" and candidate.error_pct > tuning.MAX_ERROR_PCT
    if not objection or is_noise or (objection == "too_few_areas" and "imprecise" in broken):
        candidate = replace(candidate, objection=next(iter(broken.values())).reason)
    if broken.keys() & {"rough", "imprecise"} and candidate.objection == "too_uncertain":
        margins = margins_pct(candidate.error_pct * tuning.ROUGH_SHARE)
        candidate = replace(candidate, margins_pct=margins)
    chances = {rule.no_damping for rule in broken.values()} - {"ruled out"}
    return open_below(candidate, warns="warned of" in chances) if chances else candidate
