"""Plans that no coordinator would send."""

import numpy as np
import pytest
from support.swings import swings

from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.consensus.plan import TAG_BYTES

POLE = -0.1 + 2j


@pytest.fixture(scope="module")
def fit():
    return fit_window(swings({0.5: 80}))


@pytest.mark.parametrize("poles", [[POLE] * 8, [1e-300j], [1e200 * POLE], [500 + 2j], [np.pi * 1j]])
def test_an_odd_plan_gets_a_finite_reply(fit, poles):
    plan, size = np.array(poles).tobytes(), 2 * len(poles)
    reply = Participant(fit).respond(plan, np.ones(2 * size).tobytes())
    assert np.isfinite(np.frombuffer(reply[TAG_BYTES:])).sum() == size


def test_a_penalty_too_small_to_solve_with_gets_no_reply(fit):
    plan = np.full(8, POLE).tobytes()
    assert Participant(fit).respond(plan, np.full(32, 1e-320).tobytes()) is None
