"""Open bugs of replays of PMUs that have one IDCODE and configuration."""

import numpy as np
import pytest
from support import pmu

from swingwatch.phasor.export import FrameCopy
from swingwatch.phasor.recording import open_recording


@pytest.mark.xfail(reason="ST35: twins can change places between two replays", strict=True)
def test_st35_twins_keep_their_places_in_consecutive_replays(tmp_path):
    """PMU a is silent when the second file begins."""
    config, sent_hz = pmu.configuration(1), {"a": 60.01, "b": 60.02}
    files = {
        tmp_path / "1.c37": [("a", 0, 4), ("b", 0, 4)],
        tmp_path / "2.c37": [("b", 4, 8), ("a", 5, 8)],
    }
    for path, spans in files.items():
        copy, content = FrameCopy(), b""
        for stream, *span in spans:
            frames = pmu.frames(config, *span, frequency_hz=sent_hz[stream])
            content += copy.encode(pmu.run_of(config, frames, stream))
        path.write_bytes(content)
    recording = open_recording(list(files))
    for area in recording.area_ids:
        read_hz = recording.samples(area, pmu.ORIGIN_S, pmu.ORIGIN_S + 8)
        assert np.nanmax(read_hz) - np.nanmin(read_hz) < 0.001
