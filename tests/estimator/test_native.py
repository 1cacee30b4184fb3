"""The C module's bounds, and plans that no coordinator would send."""

from dataclasses import replace

import numpy as np
import pytest
from support.swings import swings

from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.area.ringdown import refine
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.consensus.plan import TAG_BYTES

POLE = -0.1 + 2j


@pytest.fixture(scope="module")
def fit():
    return fit_window(swings({0.5: 80}))


def resized(spectrum, bins=28, channels=2, terms=4, span_s=20.0):
    rng = np.random.default_rng(0)
    values, background = (
        rng.normal(size=(rows, 2 * columns)).view(complex)
        for rows, columns in ((bins, channels), (terms, bins))
    )
    s = 0.1j * np.pi * np.arange(1, bins + 1)
    return replace(spectrum, values=values, s=s, background=background, span_s=span_s)


@pytest.mark.parametrize(
    ("name", "accepted", "refused"),
    [
        ("bins", [32], [0, 33]),
        ("channels", [1, 3], [0, 4]),
        ("terms", [4, 64], [3, 65]),
        ("span_s", [8], [0, np.nan, np.inf]),
    ],
)
def test_a_spectrum_of_a_wrong_size_is_refused(fit, name, accepted, refused):
    for size in accepted:
        assert len(refine(resized(fit.problem.spectrum, **{name: size}), [POLE]).poles) == 1
    for size in refused:
        with pytest.raises(ValueError, match="wrong size"):
            refine(resized(fit.problem.spectrum, **{name: size}), [POLE])


@pytest.mark.parametrize("count", [0, 25])
def test_too_few_or_too_many_poles_are_refused(fit, count):
    with pytest.raises(ValueError, match="wrong size"):
        fit.problem.quadratic(np.full(count, POLE))


def test_a_model_that_is_none_is_refused(fit):
    model = fit.problem.model
    for wrong in (b"", model[:-1], model + model, bytes(len(model)), b"\x7f" * len(model)):
        with pytest.raises(ValueError, match="no fitted model"):
            replace(fit.problem, model=wrong).quadratic(np.array([POLE]))


@pytest.mark.parametrize("poles", [[POLE] * 8, [1e-300j], [1e200 * POLE], [500 + 2j], [np.pi * 1j]])
def test_an_odd_plan_gets_a_finite_reply(fit, poles):
    plan, size = np.array(poles).tobytes(), 2 * len(poles)
    reply = Participant(fit).respond(plan, np.ones(2 * size).tobytes())
    assert np.isfinite(np.frombuffer(reply[TAG_BYTES:])).sum() == size


def test_a_penalty_too_small_to_solve_with_gets_no_reply(fit):
    plan = np.full(8, POLE).tobytes()
    assert Participant(fit).respond(plan, np.full(32, 1e-320).tobytes()) is None
