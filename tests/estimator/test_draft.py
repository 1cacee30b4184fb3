"""A draft saves time at the close. When it was made changes no answer."""

import numpy as np
import pytest
from support.swings import MODES, TIMES_S, swings

from swingwatch.estimator.area import monitor
from swingwatch.estimator.area.conditioning import condition
from swingwatch.estimator.area.draft import LAST_SAMPLES
from swingwatch.estimator.area.local import draft_of, fit_conditioned, fit_window
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.area.span import Signals
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT, HZ

END = 1000


def so_far(samples):
    early = samples.copy()
    early[:, -LAST_SAMPLES:] = np.nan
    return early


def polished(samples):
    draft, signals = draft_of(samples), Signals(condition(samples))
    return draft.polished(signals, slice(draft.fitted.span.start, signals.end), draft.onset)


def in_one_stage(samples):
    return fit_conditioned(condition(samples), lambda: None)


def test_a_prepared_draft_is_used_and_gives_what_audit_gets(monkeypatch):
    samples, area = swings({4: 40}, MODES, 8, 1), Monitor()
    area.prepare(so_far(samples))
    monkeypatch.setattr(monitor, "draft_of", None)
    for _ in range(2):  # the second is a revision
        assert np.array_equal(area.observe(END, samples, None).modes, fit_window(samples).modes)


def test_frames_that_came_after_the_draft_are_not_missed():
    samples, area = swings({4: 40}, MODES, 8, 1), Monitor()
    lacking = so_far(samples)
    lacking[:, -90:-80] = np.nan
    area.prepare(lacking)
    assert np.array_equal(area.observe(END, samples, None).modes, fit_window(samples).modes)


@pytest.mark.parametrize("onset_s", [-4, 4, 10])
def test_two_stages_agree_with_one(onset_s):
    apart = []
    for seed in range(12):
        samples = swings({onset_s: 40}, MODES, 8, seed)
        two, one = fit_window(samples).modes, in_one_stage(samples).modes
        for hz, _ in MODES:
            ours, theirs = (modes[abs(modes[:, HZ] - hz).argmin()] for modes in (two, one))
            apart.append(abs(ours - theirs)[DAMPING_PCT] / theirs[ERROR_PCT])
    assert np.median(apart) < 0.3


def test_the_last_samples_move_the_estimate_and_a_surprise_ends_the_draft():
    samples = swings({10: 40}, MODES, 8, 1)
    last = np.maximum(TIMES_S - TIMES_S[-LAST_SAMPLES], 0) ** 2
    moved = polished(samples + 1e-4 * last).estimates()[0]
    assert not np.array_equal(moved, polished(samples).estimates()[0])
    assert polished(samples + 0.1 * last) is None


def test_a_late_gap_that_reorders_the_sensors_keeps_the_draft():
    samples = swings({4: 40}, MODES, 8, 1)
    gappy = samples.copy()
    gappy[0, -10] = np.nan
    assert condition(gappy).sensors.tolist() == [*range(1, 8), 0]
    whole, mended = (polished(one).estimates()[0][1:, DAMPING_PCT] for one in (samples, gappy))
    assert mended == pytest.approx(whole, abs=0.02)
