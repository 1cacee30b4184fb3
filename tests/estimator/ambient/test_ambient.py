import numpy as np
import pytest
from scipy.signal import lfilter
from support.known import xfail_always
from support.traces import (
    MODES_HZ,
    MODES_PCT,
    TICKS,
    assert_finds,
    fit_trace,
    simple_trace,
    swings,
    tone,
    trace_of,
    vote_near,
)

from swingwatch.estimator.area.ambient.estimate import fit_traces
from swingwatch.estimator.area.ambient.trace import PIECE_TICKS
from swingwatch.estimator.model import (
    AMPLITUDE_MHZ,
    DAMPING_PCT,
    ERROR_PCT,
)


@pytest.mark.slow
@pytest.mark.parametrize("loads", ["independent", "correlated", "coloured"])
def test_errors_match_the_scatter(loads):
    scores = []
    for seed in range(40):
        rng = np.random.default_rng(seed)
        mhz = swings(rng, shared=0.5 * (loads == "correlated")).T @ [1, -1, 1]
        fit = fit_trace(trace_of(lfilter([1], [1, -0.9], mhz) if loads == "coloured" else mhz, rng))
        for hz, pct in zip(MODES_HZ, MODES_PCT, strict=True):
            if (vote := vote_near(fit, hz)) is not None:
                scores.append((vote[DAMPING_PCT] - pct) / vote[ERROR_PCT])
    assert len(scores) > 114
    assert abs(np.mean(scores)) < 0.5
    assert 0.6 < np.std(scores) < 1.3


def test_amplitude_is_that_of_a_sine_of_equal_power():
    assert fit_trace(simple_trace(1)).modes[:, AMPLITUDE_MHZ] == pytest.approx(2**0.5, rel=0.15)


def test_plain_noise_gets_no_modes_to_speak_of():
    fits = [fit_trace(np.random.default_rng(seed).standard_normal(TICKS)) for seed in range(20)]
    votes = np.concatenate([fit.modes for fit in fits])
    assert (votes[:, DAMPING_PCT] > 5).all()
    assert (votes[:, ERROR_PCT] > 0.2 * votes[:, DAMPING_PCT]).all()
    assert not any(len(fit.swings) for fit in fits)


def test_ringdowns_and_gaps_do_no_harm():
    impulses = np.zeros(TICKS)
    impulses[[500, 2100]] = 500
    trace = simple_trace(2, drive=impulses)
    trace[1200:1400] = trace[3000:3010] = np.nan
    trace[3300:3500] = 0  # frozen
    assert_finds(fit_trace(trace))


@pytest.mark.parametrize("from_s", [0, 900])
def test_a_lasting_tone_is_a_notice_and_never_a_vote(from_s):
    fit = fit_trace(simple_trace(3) + tone(0.42, 20, from_s))
    assert_finds(fit, (2,))
    assert vote_near(fit, 0.42) is None
    assert fit.swings[["hz", "mhz"]][0].tolist() == pytest.approx([0.42, 20], rel=0.1)


def is_unsure_or_absent(vote):
    return vote is None or (vote[DAMPING_PCT] > 5 and vote[ERROR_PCT] > 0.35 * vote[DAMPING_PCT])


def test_a_tone_in_resonance_hides_its_mode_only_while_it_lasts():
    lasting = fit_trace(simple_trace(4) + tone(0.55, 20))
    assert is_unsure_or_absent(vote_near(lasting, 0.55))
    assert_finds(lasting, (0,))
    fits = [fit_trace(simple_trace(seed) + tone(0.55, 20, 400, 600)) for seed in range(10)]
    votes = np.array([[vote_near(fit, hz) for hz in MODES_HZ] for fit in fits])
    calm = [[vote_near(fit_trace(simple_trace(seed)), hz) for hz in MODES_HZ] for seed in range(10)]
    expected = np.mean(calm, axis=0)[:, DAMPING_PCT]
    assert votes[..., DAMPING_PCT].mean(0) == pytest.approx(expected, rel=0.1)
    assert np.std((votes[..., DAMPING_PCT] - MODES_PCT) / votes[..., ERROR_PCT]) < 1.4


@xfail_always(reason="JE19: a faint tone that came and went sharpens a lone area's vote")
def test_a_faint_tone_that_came_and_went_does_not_sharpen_its_mode():
    bursts = tone(0.55, 2, 500, 800)
    votes = [vote_near(fit_trace(simple_trace(seed) + bursts), 0.55) for seed in range(10)]
    scores = [(vote[DAMPING_PCT] - 5) / vote[ERROR_PCT] for vote in votes if vote is not None]
    assert len(scores) == 10
    assert max(map(abs, scores)) < 3


def test_a_faint_tone_that_still_sounds_is_a_notice_and_hides_its_mode():
    fit = fit_trace(simple_trace(4) + tone(0.55, 3, 900))
    assert is_unsure_or_absent(vote_near(fit, 0.55))
    assert fit.swings[["hz", "mhz"]][0].tolist() == pytest.approx([0.55, 3], rel=0.2)
    assert_finds(fit, (0, 2))


def test_old_calm_does_not_speak_for_a_grid_that_has_been_loud_since():
    trace = simple_trace(5)
    trace[-600:] = 30 * np.random.default_rng(5).standard_normal(600)
    fit = fit_trace(trace)
    assert (fit.state, len(fit.modes)) == ("disturbance_in_progress", 0)


@pytest.mark.parametrize("value", [np.nan, np.inf, 0.0, 1.0, 1e30])
@pytest.mark.parametrize("ticks", [PIECE_TICKS, TICKS])
def test_a_degenerate_trace_gives_no_votes(value, ticks):
    fit = fit_traces(np.full(ticks, value))
    assert fit is None or len(fit.local.modes) == 0
