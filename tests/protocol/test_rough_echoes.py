"""A half that has just started reads its area's swings roughly (XI9)."""

import numpy as np
import pytest

from swingwatch.estimator.model import GROWING, OSCILLATING, SWING, are_told
from swingwatch.protocol.heard import NOTABLY_LARGER


@pytest.mark.parametrize(
    ("hz", "width_hz", "mw", "kind", "is_echo"),
    [
        (0.66, 0.3, 46, OSCILLATING, True),
        (0.66, 0.05, 40, OSCILLATING, False),
        (0.4, 0.3, 40, OSCILLATING, False),
        (0.66, 0.3, 60, OSCILLATING, False),
        (0.66, 0.3, 40, GROWING, False),
    ],
)
def test_a_rough_reading_of_a_swing_that_is_told_is_an_echo(hz, width_hz, mw, kind, is_echo):
    starting, whole = np.zeros((2, 1), SWING)
    starting["hz"], starting["width_hz"], starting["mw"], starting["kind"] = hz, width_hz, mw, kind
    whole["hz"], whole["width_hz"], whole["mw"] = 0.7, 0.05, 40
    assert are_told(starting, whole, NOTABLY_LARGER) == is_echo
