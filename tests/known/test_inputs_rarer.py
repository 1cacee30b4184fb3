"""Open bugs in trios of currents, tables of several rates, and a pair's two reports."""

import numpy as np
from support.known import xfail_always

from swingwatch.estimator.model import SWING, are_told
from swingwatch.protocol.heard import NOTABLY_LARGER


@xfail_always(reason="XI9: a report does not say how few samples it rests on")
def test_xi9_a_starting_standbys_rough_reading_is_an_echo():
    starting, whole = np.zeros((2, 1), SWING)
    starting["hz"], starting["width_hz"], starting["mw"] = 0.66, 0.3, 46
    whole["hz"], whole["width_hz"], whole["mw"] = 0.7, 0.05, 40
    assert are_told(starting, whole, NOTABLY_LARGER)
