import numpy as np
import pytest
from support.pmu import ORIGIN_S, configuration, frames, run_of

from swingwatch.estimator.area.ambient.trace import PIECE_S, make_piece
from swingwatch.phasor.buffer import SampleBuffer


@pytest.mark.parametrize("rate", [10, 12, 15, 20, 25, 30, 50])
def test_the_trace_has_no_holes_at_any_frame_rate(rate):
    config, buffer = configuration(rate=rate), SampleBuffer(60)
    buffer.add(run_of(config, frames(config, 0, 50)))
    assert np.isfinite(make_piece(buffer.samples, int(ORIGIN_S + 3) // PIECE_S + 1)).all()
