"""What the honest areas report: a few made-up swings, and links that are slow or break."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace

import numpy as np

from bench.notices.cluster import LAST_WORD_WINDOWS, PROMPT_S, QUIET, Conduct, fit_of
from swingwatch.alarms.book import ShelvedBand
from swingwatch.config import GatewaySettings
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING, OSCILLATING, POORLY_DAMPED, SUSTAINED

DAMPING_PCT = {
    OSCILLATING: (3.5, 10),
    POORLY_DAMPED: (1, 2.8),
    SUSTAINED: (-0.03, 0.03),
    GROWING: (-2, -0.5),
}
SCATTER_HZ, VOTE_ERROR_PCT = 0.002, 0.2


@dataclass(frozen=True)
class Swing:
    hz: float
    kind: int
    mhz: dict[int, float]  # by area
    windows: range
    damping_pct: float
    has_votes: bool
    has_currents: bool
    error_pct: float = VOTE_ERROR_PCT
    is_in_voltage: bool = False  # then `mhz` scales its voltage and Mvar, and it has few mHz


@dataclass(frozen=True)
class Story:
    areas: int
    hostile: int  # the first areas
    windows: int
    swings: list[Swing]
    conducts: dict[tuple[int, int], Conduct]  # by area and window
    sent: dict[int, list[tuple[int, bytes]]]  # by window: each area and its report
    settings: GatewaySettings = field(default_factory=GatewaySettings)
    bands: Sequence[ShelvedBand] = ()

    @property
    def has_late_samples(self) -> bool:
        """In more areas than may lie."""
        return any(conduct.has_late_samples for conduct in self.conducts.values())

    def conduct(self, area: int, number: int) -> Conduct:
        return self.conducts[area, number]


def draw_story(seed: int, areas: int, windows: int) -> Story:
    rng, hostile = np.random.default_rng([seed, areas]), areas // 10
    honest = range(hostile, areas)
    swings = [_draw_swing(rng, honest, windows) for _ in range(rng.choice([0, 1, 1, 2, 2, 3]))]
    swings = [_of_any_band(np.random.default_rng([seed, n]), s) for n, s in enumerate(swings)]
    swinging = list(swings[0].mhz if swings else honest)
    trouble = rng.choice(["none", "overload", "slow", "late_samples", "refits", "cut_off"])
    delay_s, windows_late = float(rng.choice([0.2, 1.5, 6, 10])), int(rng.integers(1, 7))
    cut_off_from = rng.integers(windows // 3, windows)
    conducts, sent = {}, {number: list[tuple[int, bytes]]() for number in range(windows)}
    for area in honest:
        own = [respondent_of(rng, swings, area, n) for n in range(windows + LAST_WORD_WINDOWS)]
        for number, respondent in enumerate(own):
            conduct, is_troubled = Conduct(respondent), area == swinging[0]
            if trouble == "slow" and is_troubled:
                conduct = replace(conduct, delay_s=delay_s)
            elif trouble == "overload":
                conduct = replace(conduct, delay_s=1.95 + 4 * is_troubled)
            elif trouble == "late_samples" and is_troubled:
                earlier = [(windows_late, own[number - windows_late].report)]
                conduct = Conduct(QUIET, late_reports=earlier * (number >= windows_late))
            elif trouble == "refits":
                refit_delay_s = 0.3 if is_troubled else PROMPT_S
                conduct = Conduct(
                    respondent, PROMPT_S, area in honest[-hostile - 1 :], None, refit_delay_s
                )
            elif trouble == "cut_off" and area in swinging[: areas // 3] and number >= cut_off_from:
                conduct = Conduct(None)
            conducts[area, number] = conduct
            if conduct.respondent and number < windows:
                sent[number].append((area, respondent.report))
    return Story(areas, hostile, windows, swings, conducts, sent)


def _draw_swing(rng: np.random.Generator, honest: range, windows: int) -> Swing:
    """Its count of areas is often on the edge of a rule."""
    hostile, kind, has_votes = honest.start, int(rng.integers(4)), rng.random() < 0.4
    edges = [1, 1, 2, hostile, hostile + 1, hostile + 1, 2 * hostile, 2 * hostile + 1]
    count = rng.choice([*edges, 4 * hostile, len(honest)])
    low_hz, high_hz = (0.2, 1.5) if has_votes else (0.04, 4.5)
    mhz, first = np.exp(rng.uniform(np.log(1.5), np.log(200))), rng.integers(windows // 4)
    return Swing(
        hz=float(np.exp(rng.uniform(np.log(low_hz), np.log(high_hz)))),
        kind=kind,
        mhz={int(a): mhz * rng.uniform(0.4, 1) for a in rng.choice(honest, count, replace=False)},
        windows=range(first, rng.integers(windows // 2, 2 * windows)),
        damping_pct=rng.uniform(*DAMPING_PCT[kind]),
        has_votes=has_votes,
        has_currents=rng.random() < 0.5,
    )


def _of_any_band(rng: np.random.Generator, swing: Swing) -> Swing:
    """A swing that no model fits may as well be fast, or in voltage."""
    if swing.has_votes or swing.kind == POORLY_DAMPED:
        return swing
    hz = rng.choice([swing.hz, swing.hz, np.exp(rng.uniform(np.log(4.5), np.log(115)))])
    return replace(swing, hz=float(hz), is_in_voltage=rng.random() < 1 / 3)


def respondent_of(
    rng: np.random.Generator, swings: list[Swing], area: int, number: int
) -> Participant:
    own = [swing for swing in swings if area in swing.mhz and number in swing.windows]
    if not own:
        return QUIET
    seen = [(rng.normal(swing.hz, SCATTER_HZ), swing.mhz[area], swing.kind) for swing in own]
    votes = [
        (hz, rng.normal(swing.damping_pct, VOTE_ERROR_PCT / 2), swing.error_pct, mhz)
        for swing, (hz, mhz, _) in zip(own, seen, strict=True)
        if swing.has_votes
    ]
    fit = fit_of(seen, votes, log_odds=_log_odds(seen))
    fit.swings["damping_pct"] = [swing.damping_pct if swing.kind else np.nan for swing in own]
    fit.swings["mw"] = [4 * swing.mhz[area] if swing.has_currents else np.nan for swing in own]
    for row, swing in zip(fit.swings, own, strict=True):
        if swing.is_in_voltage:
            row["voltage_pct"], row["mvar"] = row["mhz"] / 15, row["mw"]
            row["mhz"], row["mw"] = row["mhz"] / 100, row["mw"] / 100
    return Participant(fit)


def _log_odds(seen: list[tuple[float, float, int]]) -> float:
    """From 0 to 8, by the last digits of the sizes, so that about half of the reports are sure."""
    return 1000 * sum(mhz for _, mhz, _ in seen) % 8
