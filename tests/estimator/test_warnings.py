"""When an area's swing becomes a warning, and how long that stands."""

import math
from types import SimpleNamespace

import numpy as np
import pytest

from swingwatch.estimator.area.detection.envelope import UNKNOWN, EnvelopeTrend
from swingwatch.estimator.area.detection.kinds import Classifier
from swingwatch.estimator.model import SWING_KINDS, no_modes

STEADY, DECAYING = EnvelopeTrend(0.0, 0.01, 8.0), EnvelopeTrend(-0.5, 0.01, 8.0)


def swing(over_ambient, trend=STEADY, hz=1.2):
    sizes = {"mhz": over_ambient, "mw": math.nan, "mvar": math.nan, "over_ambient": over_ambient}
    return SimpleNamespace(hz=hz, width_hz=0.05, trend=trend, **sizes)


def kinds(areas, swings, modes=None):
    """Of one swing in consecutive windows."""
    classifier, modes = Classifier(areas), no_modes() if modes is None else np.array(modes)
    found = (classifier.swings(2 * number, [each], modes) for number, each in enumerate(swings))
    return [SWING_KINDS[own["kind"][0]] for own in found]


@pytest.mark.parametrize(
    ("areas", "over_ambient", "hz", "first_window"),
    [(1, 4, 1.2, 0), (40, 6, 1.2, 5), (400, 6, 1.2, 24), (400, 6, 0.3, 0), (1000, 20, 1.2, 0)],
)
def test_a_faint_local_swing_must_last_longer_among_many_areas(
    areas, over_ambient, hz, first_window
):
    told = kinds(areas, [swing(over_ambient, hz=hz)] * 30)
    assert told == ["oscillating"] * first_window + ["sustained"] * (30 - first_window)


def test_a_chance_warning_is_not_handed_on_to_the_ringdown_that_follows():
    assert set(kinds(400, [swing(5), *[swing(300, UNKNOWN)] * 5])) == {"oscillating"}


def test_a_warning_outlasts_a_disturbance_and_a_dip_but_not_a_sure_decay():
    trends = [swing(30), swing(60, UNKNOWN), swing(10, UNKNOWN), swing(30, UNKNOWN)]
    told = kinds(400, [*trends, swing(30, DECAYING), swing(30, UNKNOWN)])
    assert [kind == "sustained" for kind in told] == [True, True, False, True, False, False]


def test_a_healthy_fit_overrules_the_envelope_unless_a_poor_mode_lies_beside_it():
    healthy, poor_and_failed = (1.21, 8, 0.5, 10, 0, 1), (1.2, 0, 0.2, 30, 0, 0.3)
    assert kinds(40, [swing(30)], [healthy]) == ["oscillating"]
    assert kinds(40, [swing(30)], [poor_and_failed, healthy]) == ["sustained"]
