"""A false pull on one mode may be an honest blur, so it takes several windows to name its area."""

from dataclasses import replace

import numpy as np
import pytest
from support import modal_grid
from support.estimates import MODES, fit_of, honest_fits, swinging, verdict_of, verdicts_of

import swingwatch
from swingwatch.estimator.consensus.resilience import pulls_falsely
from swingwatch.estimator.model import LocalFit, no_modes

AREAS, HOSTILE = 50, 5
FITS = honest_fits(AREAS)
SHARP = [(hz, pct, 0.05) for hz, pct in MODES]
# It votes as the others do, but its least-squares problem puts one mode 3 points higher.
ASTRAY = replace(fit_of(SHARP), problem=fit_of([*SHARP[:2], (0.81, 8.0, 0.05)]).problem)


def test_one_false_pull_costs_an_area_its_say_but_not_its_name():
    once, *later = verdicts_of([FITS | {0: ASTRAY}, *[FITS | {0: fit_of(SHARP)}] * 3], HOSTILE)
    assert once.weights[0] == 0 and later[-1].weights[0] == 1
    assert not any(verdict.excluded for verdict in (once, *later))


def test_an_area_that_keeps_pulling_one_mode_is_named():
    *_, last = verdicts_of([FITS | {0: ASTRAY}] * 6, HOSTILE)
    assert [(each.area, each.reason) for each in last.excluded] == [(0, "poor_reputation")]


def test_two_plants_with_modes_at_one_frequency_do_not_refuse_the_window():
    def plant(area):
        return [(1.52, 1.0 if area < 12 else 4.4, 0.2)] if area < 26 else []

    verdict = verdict_of(swinging({a: fit_of(SHARP + plant(a)) for a in range(AREAS)}), HOSTILE)
    assert len(verdict.modes) == len(MODES)
    assert [(w.reason, w.may_be_poorly_damped) for w in verdict.withheld] == [
        ("witnesses_disagree", True)
    ]


CALMING = fit_of([(hz, pct + 3 * (hz > 0.8), 0.2) for hz, pct in MODES])


def test_an_area_that_calms_a_mode_is_named_by_its_second_fit_after_a_fault():
    fault = dict.fromkeys(range(AREAS), LocalFit("disturbance_in_progress"))
    verdicts = verdicts_of([fault, fault, *[FITS | {0: CALMING}] * 3], HOSTILE)
    assert [[each.area for each in own.excluded] for own in verdicts] == [[]] * 3 + [[0]] * 2


def test_an_area_with_no_vote_is_not_named_for_its_pull_just_after_a_fault():
    fault = dict.fromkeys(range(AREAS), LocalFit("disturbance_in_progress"))
    blurred = replace(fit_of([(hz, pct + 4, 0.05) for hz, pct in MODES]), modes=no_modes())
    verdicts = verdicts_of([fault, fault, *[FITS | {0: blurred}] * 6], HOSTILE)
    assert verdicts[2].weights[0] == 0 and not verdicts[2].excluded
    assert [each.area for each in verdicts[-1].excluded] == [0]


@pytest.mark.parametrize(
    ("slopes", "is_named"),
    [([1.3, -1.2], False), ([-1.0, 2.0], False), ([1.3, 1.2], True), ([0.3, -2.0], True)],
)
def test_an_area_is_named_only_if_its_mode_with_no_vote_is_not_pulled_the_other_way(
    slopes, is_named
):
    false, named = pulls_falsely(np.array([[*slopes, 0, 0]]), np.array([[np.nan, -0.7]]))
    assert false[0] and named[0] == is_named


@pytest.mark.slow
def test_no_honest_area_is_excluded_when_a_stabiliser_drops_out(tmp_path):
    w = modal_grid.World(np.random.default_rng(5), 40, 56, 2, 3)
    w.blow(at_s := w.draw(22, 24), w.draw(25, 120))
    w.main.damping_pct = w.ramp(w.draw(7, 11), w.spread(-1, 2.5), at_s + w.draw(4, 9))
    w.record(tmp_path / "case.npz")
    records = swingwatch.analyze(tmp_path / "case.npz").records
    assert [record.excluded for record in records if record.excluded] == []


def test_ly9_liars_who_plead_a_failed_check_are_excluded_all_the_same():
    lie = fit_of([(hz, pct + 8, 0.3, 10, 0, 0.5) for hz, pct in MODES])
    lie = replace(lie, problem=honest_fits(1)[0].problem)  # only its votes are false
    windows = [honest_fits(20, seed=seed) | {18: lie, 19: lie} for seed in range(12)]
    assert {each.area for each in verdicts_of(windows, 2)[-1].excluded} == {18, 19}
