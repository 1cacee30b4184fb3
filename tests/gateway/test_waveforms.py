"""A picture shows a fast swing at its own frequency, and in every quantity."""

import numpy as np
import pytest
from support.pmu import run_of

from swingwatch.gateway.waveforms import WaveformReader, rate_for
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.setup import Simulation

ORIGIN_S = 1_800_000_000


class Simulated:
    simulation = Simulation.of(load_scenario("converter"), 4, 0, ORIGIN_S)

    async def replay(self, area, from_s, to_s):
        configuration = self.simulation.layout(area).configuration
        yield run_of(configuration, self.simulation.frames(area, from_s, to_s))


@pytest.mark.parametrize("rate", [rate_for(19), 120])
async def test_a_swing_at_19_hz_is_drawn_at_19_hz(rate):
    read = await WaveformReader(Simulated()).read(1, ORIGIN_S + 100, ORIGIN_S + 110, rate=rate)
    traces = read.stations_hz, read.stations_kv, read.lines_mw
    for own, size in zip(traces, (0.03, 1.328, 20), strict=True):
        spectrum = abs(np.fft.rfft(next(iter(own.kept.values())))[1:]) / (5 * rate)
        assert spectrum.argmax() + 1 == 190 and spectrum.max() == pytest.approx(size, rel=0.1)
    assert list(read.lines_mvar.kept) == list(read.lines_mw.kept)
