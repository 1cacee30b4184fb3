"""The ringdowns' error model: what is done with its forecast, and what liars can do to it."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest
from support.estimates import FALLING, fit_of, verdicts_of
from support.tracks import AREAS, FAULT, HOSTILE, HZ, QUIET, rung

from bench.commands.calibration import scored
from swingwatch.estimator import learned
from swingwatch.estimator.certify import forecast, survey
from swingwatch.estimator.certify.forecast import Forecast
from swingwatch.estimator.certify.signs import signs_of
from swingwatch.estimator.model import MODEL_HOLDS, LocalFit
from swingwatch.record import REFUSALS, Mode, Window, Withheld

RINGDOWN = [QUIET, *FAULT, *[rung(6, mhz=40)] * 3]


def last_entry(*windows):
    verdict = verdicts_of(windows, HOSTILE)[-1]
    return min(verdict.modes + verdict.withheld, key=lambda each: abs(each.frequency_hz - HZ))


def foreseen(monkeypatch, error_pct=0.3, wrong=0.0, too_safe=0.0):
    given = Forecast(error_pct, 2 * error_pct, error_pct, wrong, too_safe)
    monkeypatch.setattr(forecast, "forecast", lambda _: given)
    return last_entry(*RINGDOWN)


def test_a_figure_has_the_models_interval(monkeypatch):
    mode = foreseen(monkeypatch)
    assert mode.damping_interval_pct == pytest.approx((5.7, 6.6), abs=0.02)
    assert mode.standard_error_pct == 0.3


@pytest.mark.parametrize(
    ("error_pct", "wrong", "listed_as"),
    [(0.3, 0.03, Mode), (0.3, 0.2, Withheld), (4, 0.03, Withheld)],
)
def test_a_rough_figure_is_worth_less_risk(monkeypatch, error_pct, wrong, listed_as):
    assert isinstance(foreseen(monkeypatch, error_pct, wrong), listed_as)


@pytest.mark.parametrize(
    ("too_safe", "reason", "warns"), [(0.5, "model_fails", True), (0.15, "too_uncertain", False)]
)
def test_after_a_likely_fall_the_range_reaches_zero_and_alarms_keep_the_figure(
    monkeypatch, too_safe, reason, warns
):
    entry = foreseen(monkeypatch, too_safe=too_safe)
    assert entry.damping_range_pct == pytest.approx((0, 6.6), abs=0.05)
    assert (entry.reason, entry.may_be_poorly_damped) == (reason, warns)
    assert entry.falling_from_pct == pytest.approx(6, abs=0.1)


def test_gc6_a_healthy_mode_that_is_merely_rough_has_no_range_from_zero(monkeypatch):
    entry = foreseen(monkeypatch, error_pct=1.5, wrong=0.2, too_safe=0.01)
    assert entry.damping_range_pct == pytest.approx((4.5, 9), abs=0.05)


def test_gc6_a_slight_chance_of_a_fall_lowers_a_range_only_as_far_as_it_must(monkeypatch):
    entry = foreseen(monkeypatch, wrong=0.2, too_safe=0.03)
    assert entry.damping_range_pct == pytest.approx((2.75, 6.6), abs=0.05)


def test_gc8_a_large_swing_that_is_withheld_is_not_called_weak(monkeypatch):
    foreseen(monkeypatch, wrong=0.5)
    assert "weak" not in REFUSALS[verdicts_of(RINGDOWN, HOSTILE)[-1].reason]


def test_a_reading_outside_the_trained_range_is_withheld(monkeypatch):
    assert isinstance(last_entry(*RINGDOWN), Mode)
    model = learned.network(forecast.MODEL)
    narrow = replace(model, most=np.where(np.array(model.inputs) == "damping", 3, model.most))
    monkeypatch.setattr(forecast, "network", lambda _: narrow)
    assert last_entry(*RINGDOWN).reason == "too_uncertain"


def test_a_record_names_the_models_version():
    record = verdicts_of(RINGDOWN, HOSTILE)[-1].as_record(Window(0, 20))
    assert record.models == learned.version() and forecast.MODEL in learned.versions()


def marked(areas):
    fits = rung(6, mhz=40)
    for area in areas:
        fits[area].modes[:, MODEL_HOLDS] = FALLING
    return fits


def test_liars_can_neither_claim_a_fall_nor_hide_one():
    assert isinstance(last_entry(*RINGDOWN, marked(range(HOSTILE))), Mode)
    assert isinstance(last_entry(*RINGDOWN, marked(range(HOSTILE, AREAS))), Withheld)


LIES = {
    "a disturbance": LocalFit("disturbance_in_progress"),
    "sharpness": fit_of([(HZ, 6, 0.001, 9000, 1.5)]),
    "doubt": fit_of([(HZ, -20, 90, 0, 1.5, 0), (HZ + 0.1, 0, 0.1), (HZ / 2, 0, 0.1)]),
    "a hidden disturbance": rung(6, mhz=40)[0].but(struck_again=True),
    "a trend": rung(6, mhz=40)[0].but(means_hz=(40.0, 70.0), newest_hz=10.0),
}


@pytest.mark.parametrize("lie", LIES)
def test_liars_move_no_sign_on_which_the_honest_areas_agree(monkeypatch, lie):
    def signs(liars):
        seen = []
        monkeypatch.setattr(survey, "judged", lambda it: seen.append(it) or it.candidate)
        fit = fit_of([(HZ, 6, 0.2, 40)])
        verdicts_of([*FAULT, *[dict.fromkeys(range(AREAS), fit) | liars] * 3], HOSTILE)
        return signs_of(seen[-1])

    absent, honest = signs(dict.fromkeys(range(HOSTILE), LocalFit("quiet"))), signs({})
    for name, value in signs(dict.fromkeys(range(HOSTILE), LIES[lie])).items():
        low, high = sorted((absent[name], honest[name]))
        assert low - 1e-6 <= value <= high + 1e-6, name
    assert tuple(honest) == learned.network(forecast.MODEL).inputs


@pytest.mark.slow
def test_new_ringdowns_are_answered_and_their_intervals_hold_while_liars_sow_doubt(tmp_path):
    counts = sum((scored(tmp_path, "core", 700_000 + n, "veto") for n in range(5)), Counter())
    assert counts["answered"] > 0.8 * counts["answerable"] > 0
    assert counts["held"] > 0.88 * counts["published"]
    assert counts["misleading"] <= 1
