"""A tone is not forgotten at a disturbance, or while nobody looks."""

from dataclasses import replace

import numpy as np
import pytest
from support.estimates import fit_of, swinging, verdict_of
from support.swings import swings, tone
from support.tracks import AREAS, FAULT, HOSTILE, HZ, OTHER_MODE, QUIET, TRAVELLING, rung, swing

from bench.protocol import faults
from bench.protocol.trial import warmed_up
from swingwatch.estimator import count, solve
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.area.prelude import Prelude
from swingwatch.estimator.model import SUSTAINED, LocalFit
from swingwatch.estimator.solve import after_missed
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.world import World

pytestmark = pytest.mark.usefixtures("stated_errors")

CUT, MISSED = {}, None  # a window in which no area is heard, and one that has no solve
OVER_A_TONE = rung(4, mhz=60)


def told(*windows):
    memory = b""
    for fits in windows:
        if fits is MISSED:
            memory = after_missed(memory, 1)
        else:
            verdict = verdict_of(fits, HOSTILE, range(AREAS), reputation=memory)
            memory = verdict.reputation
    kinds = [(m.frequency_hz, m.kind) for m in verdict.modes]
    kinds += [(w.frequency_hz, w.reason) for w in verdict.withheld]
    (kind,) = [kind for hz, kind in kinds if abs(hz - HZ) < 0.02]
    return kind


def over_swing(fits, areas=range(AREAS), hz=HZ):
    return {a: replace(fit, tones_hz=(hz,) * (a in areas)) for a, fit in swinging(fits).items()}


@pytest.mark.parametrize("pct", [1.5, 3.5])
def test_a_tone_that_was_fading_at_a_fault_is_remembered(pct):
    fading = [swing(pct, 60, error=1.6), swing(pct, 60, error=1.0)]
    swelling = [swing(-1, 10, error=1.0)]
    assert told(QUIET, *swelling, *fading, *FAULT, OVER_A_TONE) == "near_forced_tone"


@pytest.mark.parametrize(("windows", "kind"), [(10, "near_forced_tone"), (31, "natural")])
def test_and_for_a_minute_after_it_has_sunk_out_of_sight(windows, kind):
    assert told(QUIET, swing(1, 60, error=0.7), *[QUIET] * windows, *FAULT, OVER_A_TONE) == kind


def test_a_wandering_tone_that_fades_after_a_fault_has_not_stopped():
    wandering = [swing(pct, 10, error=0.5) for pct in (-0.7, -0.5, -0.3)]
    assert told(*wandering, *FAULT, *[rung(4, mhz=20)] * 4) == "near_forced_tone"
    assert told(*wandering, *FAULT, *[rung(7, mhz=60)] * 4) == "natural"
    assert told(*wandering, *FAULT, *[rung(4, mhz=20)] * 6, *FAULT, rung(4, mhz=20)) == "natural"


@pytest.mark.parametrize("gap", [CUT, MISSED])
def test_a_tone_is_remembered_through_a_gap(gap):
    assert told(swing(0), *[gap] * 20, *FAULT, OVER_A_TONE) == "near_forced_tone"
    assert told(swing(0), *FAULT, *[gap] * 7, rung(2, mhz=60)) == "near_forced_tone"
    assert told(swing(0), *[gap] * 20, *[QUIET] * 6, *FAULT, OVER_A_TONE) == "natural"


def test_and_while_areas_see_it_but_have_too_few_samples_to_vote():
    seen = swinging(swing(0))
    voteless = {area: LocalFit("too_uncertain", swings=fit.swings) for area, fit in seen.items()}
    assert told(swing(0), *[voteless] * 7, *FAULT, OVER_A_TONE) == "near_forced_tone"


@pytest.mark.parametrize("gap", [CUT, MISSED])
def test_after_a_gap_a_ringdown_is_withheld_if_the_areas_saw_a_tone_before_it(gap):
    ringdown = [*FAULT[:2], OVER_A_TONE, OVER_A_TONE]
    flagged = [over_swing(fits) for fits in ringdown]
    unseen = [{a: replace(fit, tones_hz=(HZ,)) for a, fit in fits.items()} for fits in ringdown]
    assert told(QUIET, *[gap] * 8, *unseen) == "near_forced_tone"  # no area has a swing there
    assert told(QUIET, *[gap] * 8, *flagged) == "near_forced_tone"
    assert told(QUIET, *[gap] * 8, *ringdown) == "natural"
    assert told(QUIET, *[gap] * 8, *[over_swing(f, range(HOSTILE)) for f in ringdown]) == "natural"
    assert told(QUIET, *[gap] * 8, *flagged, *[QUIET] * 6, *ringdown) == "natural"


@pytest.mark.parametrize("pct", [2, 3.5, 6])
def test_a_ringdown_over_a_tone_that_was_too_faint_to_fit_is_withheld(pct):
    ringdown = [*FAULT, *[rung(pct, mhz=40)] * 4]
    assert told(QUIET, *map(over_swing, ringdown)) == "near_forced_tone"
    assert told(QUIET, *[over_swing(fits, range(HOSTILE)) for fits in ringdown]) == "natural"
    assert told(QUIET, *[over_swing(fits, hz=1.5) for fits in ringdown]) == "natural"


def test_a_first_reading_that_is_low_but_too_rough_to_publish_does_not_end_that():
    ringdown = [*FAULT, rung(2.5, mhz=40, error=3), *[rung(6, mhz=40)] * 3]
    assert told(QUIET, *map(over_swing, ringdown)) == "near_forced_tone"


def test_liars_and_one_honest_hum_withhold_no_poorly_damped_ringdown():
    ringdown = [*FAULT, rung(3.5, mhz=20, error=0.9), *[rung(2, mhz=20)] * 3]
    assert told(QUIET, *[over_swing(fits, range(HOSTILE + 1)) for fits in ringdown]) == "natural"


@pytest.mark.parametrize("pct", [1, 3.5])
def test_a_known_mode_that_the_areas_call_sustained_is_published_after_the_next_fault(pct):
    ringdown = [*FAULT, *[rung(pct, mhz=40)] * 4]
    assert told(QUIET, *ringdown, *map(over_swing, ringdown)) == "natural"


def after_an_earlier_swing(earlier, pct, areas=range(AREAS)):
    """The windows up to a ringdown of `pct`, at a fault whose tone `areas` have marked."""
    first, second = [*FAULT, *[rung(6, mhz=40)] * 4], [*FAULT, *[rung(pct, mhz=40)] * 4]
    faded, rough = [*first, rung(6, mhz=3, error=2), QUIET], swing(0.4, 1.3, error=1.8)
    before = {"doubtful tone": [rough], "faded mode": faded}[earlier]
    return [QUIET, *before, *[over_swing(fits, areas) for fits in second]]


EARLIER_SWINGS = ["doubtful tone", "faded mode"]


@pytest.mark.parametrize("earlier", EARLIER_SWINGS)
def test_an_earlier_swing_does_not_undo_the_marks_of_a_tone(earlier):
    assert told(*after_an_earlier_swing(earlier, 5.5)) == "near_forced_tone"
    assert told(*after_an_earlier_swing(earlier, 5.5, range(HOSTILE))) == "natural"


@pytest.mark.parametrize("earlier", EARLIER_SWINGS)
@pytest.mark.parametrize("pct", [1, 2.9, 3.1])
def test_nor_do_marks_withhold_anything_unless_more_than_f_honest_areas_make_them(earlier, pct):
    assert told(*after_an_earlier_swing(earlier, pct, range(2 * HOSTILE))) == "natural"


def test_an_area_names_a_tone_through_one_more_fault_and_then_forgets_it():
    prelude, heard = Prelude(), swinging(swing(0))[0].swings.copy()
    heard["kind"] = SUSTAINED
    prelude.tones_hz(2, LocalFit("quiet"), heard)
    states = (["disturbance_in_progress"] * 3 + ["ringdown"] * 8) * 3
    named = [
        len(prelude.tones_hz(4 + 2 * step, LocalFit(state), heard[:0]))
        for step, state in enumerate(states)
    ]
    assert named == [len(heard)] * 22 + [0] * 11 and len(heard)


def test_the_marks_of_a_sure_tone_beside_a_mode_do_not_withhold_that_mode():
    beside = {area: fit_of([(HZ + 0.06, 0, 0.1, 10.0, -area / AREAS)]) for area in range(AREAS)}
    ringdown = [*FAULT, *[rung(4, mhz=40)] * 2]
    marked = over_swing(ringdown[-1])
    assert told(QUIET, *ringdown, marked) == "near_forced_tone"
    assert told(beside, *ringdown, marked) == "natural"


@pytest.mark.parametrize("faults", [1, 2])
def test_the_marks_of_a_tone_that_is_known_to_have_stopped_withhold_nothing(faults):
    ringdown = [*FAULT, *[rung(9, mhz=40)] * 4, rung(9, mhz=3, error=2)] * faults
    assert told(swing(0), *map(over_swing, ringdown[:-1])) == "natural"


@pytest.mark.parametrize("gap", [CUT, MISSED])
def test_but_not_for_a_tone_at_another_frequency(gap):
    for hz in OTHER_MODE[0], 1.5:
        assert told(QUIET, *[gap] * 8, over_swing(OVER_A_TONE, hz=hz)) == "natural"


@pytest.mark.parametrize("missed", [swing(6, 90, error=1.0), rung(2, 60, 0.3, TRAVELLING)])
def test_a_ringdown_whose_onset_was_missed_is_not_the_next_ones_tone(missed):
    assert told(*[CUT] * 8, missed, *[QUIET] * 6, *FAULT, rung(4, mhz=20)) == "natural"


@pytest.mark.parametrize(("tone_mhz", "looks", "count"), [(0, 1, 0), (8, 1, 1), (0, 0, 0)])
def test_an_area_names_the_tones_that_it_saw_before_a_disturbance(tone_mhz, looks, count):
    monitor = Monitor()
    samples = swings({18.5: 60}) + tone(0.6, tone_mhz)
    for _ in range(looks):
        earlier = np.c_[np.full((len(samples), 60), np.nan), samples[:, :-60]]
        assert not monitor.observe(26, earlier, None).tones_hz
    fit = monitor.observe(28, samples, None)
    assert fit.state == "disturbance_in_progress"
    assert fit.tones_hz == pytest.approx((0.6,) * count, abs=0.02)


@pytest.mark.slow
@pytest.mark.parametrize("start_s", [36, 44, 68])
def test_a_cluster_that_starts_in_a_ringdown_or_is_cut_off_finds_no_tone_in_it(start_s):
    world, memory, later_modes = World(load_scenario("default"), 6, 0), b"", 0
    monitors = [Monitor(areas=6) for _ in range(6)]
    for end in range(start_s + 2, start_s + 80, 2):
        fits = {}
        for area, monitor in enumerate(monitors):
            samples = world.samples(area, end - 28, end).copy()
            samples[:, : max(start_s - end + 28, 0) * 30] = np.nan
            if (fit := monitor.observe(end, samples, None)) and not 30 < end - start_s < 46:
                fits[area] = fit
        verdict = verdict_of(fits, 1, range(6), reputation=memory)
        memory, later_modes = verdict.reputation, later_modes + len(verdict.modes)
        assert "near_forced_tone" not in [mode.reason for mode in verdict.withheld]
    assert later_modes > 10


def test_the_solve_after_an_outage_of_the_ledger_knows_of_the_gap(monkeypatch):
    cluster, missed, unwatched = warmed_up(seed=1), [], solve.unwatched
    monkeypatch.setattr(solve, "unwatched", lambda known: missed.append(known) or unwatched(known))
    free_s, survey = [], count.survey_window
    monkeypatch.setattr(
        count, "survey_window", lambda *given: free_s.append(given[2].free_s) or survey(*given)
    )
    faults.lose_quorum(cluster, cluster.leader(), 15)
    cluster.network.run_until(cluster.network.now_s + 25)
    assert len(missed) >= 5 and missed[-1].free_s + 2 in free_s


def test_a_swing_that_came_with_a_fault_and_has_stayed_level_is_a_tone_at_the_next():
    def after(level_pct):
        level = [rung(-0.5, 20, 0.4), *[rung(level_pct, 20)] * 7]
        return told(QUIET, *FAULT, *level, *FAULT, *[rung(0.25, 20, 0.5)] * 2)

    assert after(0) == "forced_or_undamped"
    assert after(0.3) == "natural"
