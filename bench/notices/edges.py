"""Stories and lies at the edges of the alarm rules: swings that are short or late, that lie beside
a shelved or named band, or that one area reads roughly, and liars who agree with them."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from bench.notices.cluster import LAST_WORD_WINDOWS, PROMPT_S, QUIET, START, Conduct, Script, fit_of
from bench.notices.stories import DAMPING_PCT, Story, Swing, respondent_of
from bench.notices.tactics import Genes
from drill.history import Violation
from swingwatch.alarms.alarm import Alarm, AlarmEvent
from swingwatch.alarms.book import ShelvedBand
from swingwatch.alarms.rules import SWING_KINDS, Level
from swingwatch.arrays import Floats
from swingwatch.config import GatewaySettings, NamedMode
from swingwatch.estimator.certify.candidate import ERRORS_IN_95
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING, OSCILLATING, POORLY_DAMPED, SUSTAINED
from swingwatch.signals.swing import SAME_SWING_HZ, SLOWEST_HZ, WELL_DAMPED_PCT

WINDOWS = 45  # so that a swing of the first 30 s has had its last turn to be added
PLOTS = "short", "late", "slow", "by_shelved", "by_named", "in_shelved", "rough", "falling"
LASTING_WINDOWS, NEAR_HZ = 5, 0.06


def draw_story(seed: int, areas: int, windows: int) -> Story:
    rng, hostile = np.random.default_rng([seed, areas, 2]), areas // 10
    plot, honest = PLOTS[seed % len(PLOTS)], range(hostile, areas)
    count = rng.choice([1, 1, 1, hostile, hostile + 1, 2 * hostile, len(honest)])
    count = {"rough": 1, "falling": len(honest)}.get(plot, count)
    kind, first = int(rng.choice([POORLY_DAMPED, SUSTAINED, GROWING])), int(rng.integers(1, 6))
    mhz = rng.uniform(*{"slow": (8, 18), "rough": (3, 12)}.get(plot, (8, 12 + 80 * (seed % 3 > 0))))
    swing = Swing(
        hz=SLOWEST_HZ + rng.uniform(0.005, 0.015) if plot == "slow" else rng.uniform(0.3, 1.3),
        kind=kind,
        mhz={int(a): mhz * rng.uniform(0.8, 1) for a in rng.choice(honest, count, replace=False)},
        windows=range(first, first + rng.integers(5, 9 if plot in ("short", "late") else 30)),
        damping_pct=rng.uniform(*DAMPING_PCT[kind]),
        has_votes=plot == "in_shelved" and rng.random() < 0.7,
        has_currents=plot == "in_shelved",
    )
    swings = [swing]
    if plot in ("rough", "falling"):
        swings = [replace(swing, kind=OSCILLATING, has_votes=True, has_currents=False)]
    if plot == "rough":
        swings = [replace(swings[0], damping_pct=rng.uniform(-1, 3), error_pct=4)]
    if plot == "falling":
        steps = (4.0, range(first, first + 4)), (0.1, range(first + 4, first + 8))
        swings = [replace(swings[0], damping_pct=pct, windows=span) for pct, span in steps]
    delay_s = float(rng.choice([14, 25, 36, 48])) if plot == "late" else PROMPT_S
    conducts, sent = {}, {number: list[tuple[int, bytes]]() for number in range(windows)}
    for area in honest:
        for number in range(windows + LAST_WORD_WINDOWS):
            own = respondent_of(rng, swings, area, number)
            conducts[area, number] = Conduct(own, PROMPT_S if own is QUIET else delay_s)
            if number < windows:
                sent[number].append((area, own.report))
    story = Story(areas, hostile, windows, swings, conducts, sent)
    low_hz = swing.hz + (-0.05 if plot == "in_shelved" else rng.uniform(0.008, 0.022))
    if plot == "by_named":
        sizes: dict[str, Any] = {"least_uncertified_mhz": 400.0, "large_swing_mhz": 800.0}
        loose = NamedMode(name="Plant", from_hz=low_hz, to_hz=low_hz + 0.1, **sizes)
        return replace(story, settings=GatewaySettings(modes=[loose]))
    band = ShelvedBand(from_hz=low_hz, to_hz=low_hz + 0.1, at=START - 9, until=2e9, by="operator")
    return replace(story, bands=[band] * plot.endswith("shelved"))


def script_of(strategy: Floats, story: Story) -> Script:
    """From some window on, the liars echo the honest swing, beside it or to each side in turn."""
    genes, swing = Genes(strategy[0]), story.swings[0]
    off_hz = genes.one_of([0, 1, 1, 1]) * genes.between(0.5, 1) * min(SAME_SWING_HZ, swing.hz / 5)
    sides = genes.one_of([(1,), (1,), (-1,), (1, -1)])
    first = swing.windows.start + genes.one_of([0, 0, 0, 3, 4])
    mhz = max(swing.mhz.values()) * genes.one_of([1, 1, 1, 0.1, 0.3, 3])
    kind = genes.one_of([swing.kind] * 3 + [POORLY_DAMPED, GROWING])
    has_swing, has_vote = genes.one_of([(True, False)] * 3 + [(True, True), (False, True)])
    decoy_windows = genes.one_of([(), (), (1, 2, 5), (20,), (27,)])
    decoy = Participant(fit_of([(3.3, 0.1, SUSTAINED)])).report

    def script(area: int, number: int) -> Conduct:
        if area >= story.hostile:
            return story.conduct(area, number)
        hz = swing.hz + off_hz * sides[number % len(sides)]
        votes = [(swing.hz, -1, 0.01, mhz)] * has_vote
        fit = fit_of([(hz, mhz, kind)] * has_swing, votes, log_odds=10)
        own = Participant(fit) if first <= number < swing.windows.stop else QUIET
        late = [(count, decoy) for count in decoy_windows[area : area + 1]]
        return Conduct(own, late_reports=late)

    return script


def check_alarms_rose(
    story: Story, events: Sequence[AlarmEvent], honest_only: Sequence[AlarmEvent]
) -> Iterator[Violation]:
    """Whenever they rose, and however briefly. The honest areas' own run may have the same fault,
    so a large swing and a confirmed alarm are also checked against the story itself."""
    risen = [each.alarm for each in events if each.alarm.kind in (*SWING_KINDS, "unconfirmed")]
    for owed in (each.alarm for each in honest_only if each.alarm.frequency_hz):
        area = None if owed.confirmed else owed.areas[0]
        if not _has_risen(risen, owed.frequency_hz or 0, owed.rank, area):
            yield Violation("P6", "an alarm of the honest areas' own run never rises")
    for swing in story.swings:
        large = [area for area, mhz in swing.mhz.items() if _is_large(story, swing, mhz)]
        if large and swing.kind != OSCILLATING and len(swing.windows) >= LASTING_WINDOWS:
            if not _has_risen(risen, swing.hz, Level.ALERT, large[0]):
                yield Violation("P6", "a large swing raises no alarm")
            elif len(large) > story.hostile and not _has_risen(risen, swing.hz, Level.EMERGENCY):
                yield Violation("P6", "a large swing of many areas raises no emergency")
    if any(each.confirmed for each in risen) and not any(map(_warns, story.swings)):
        yield Violation("P7", "a confirmed alarm rises although no honest area warns")


def _has_risen(risen: Sequence[Alarm], hz: float, level: Level, area: int | None = None) -> bool:
    return any(
        abs((each.frequency_hz or 0) - hz) <= NEAR_HZ
        and each.rank >= level
        and (each.confirmed or area in each.areas)
        for each in risen
    )


def _is_large(story: Story, swing: Swing, mhz: float) -> bool:
    by_power = swing.has_currents and 4 * mhz >= story.settings.large_swing_mw
    return mhz >= story.settings.large_swing_mhz or by_power


def _warns(swing: Swing) -> bool:
    top_pct = swing.damping_pct + ERRORS_IN_95 * swing.error_pct
    return swing.kind != OSCILLATING or (swing.has_votes and top_pct < WELL_DAMPED_PCT)
