"""A picture shows a fast swing at its own frequency, and in every quantity."""

import numpy as np
import pytest
from support.gateway import reading_from
from support.pmu import run_of

from swingwatch.archive.readers import Readers
from swingwatch.config import ClusterConfig, NodeContext
from swingwatch.errors import UserError
from swingwatch.gateway import waveforms
from swingwatch.gateway.waveforms import WaveformReader, rate_for
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.setup import Simulation

ORIGIN_S = 1_800_000_000


class Simulated:
    simulation = Simulation.of(load_scenario("converter"), 4, 0, ORIGIN_S)

    async def replay(self, area, from_s, to_s):
        configuration = self.simulation.layout(area).configuration
        yield run_of(configuration, self.simulation.frames(area, from_s, to_s))


def reader():
    context = NodeContext(None, ClusterConfig(nodes=[], hostile_budget=0), "gateway-0")
    return WaveformReader(reading_from(Simulated(), Readers(context)))


@pytest.mark.parametrize("rate", [rate_for(19), 120])
async def test_a_swing_at_19_hz_is_drawn_at_19_hz(rate):
    read = await reader().read(1, ORIGIN_S + 100, ORIGIN_S + 110, rate=rate)
    traces = read.stations_hz, read.stations_kv, read.lines_mw
    for own, size in zip(traces, (0.03, 1.328, 20), strict=True):
        spectrum = abs(np.fft.rfft(next(iter(own.kept.values())))[1:]) / (5 * rate)
        assert spectrum.argmax() + 1 == 190 and spectrum.max() == pytest.approx(size, rel=0.1)
    assert list(read.lines_mvar.kept) == list(read.lines_mw.kept)


async def test_sx2_a_large_area_is_read_in_shorter_pieces_with_the_same_result(monkeypatch):
    span = ORIGIN_S + 100, ORIGIN_S + 111
    whole = await reader().read(1, *span)
    bytes_a_second = len(Simulated.simulation.frames(1, span[0], span[0] + 1))
    monkeypatch.setattr(waveforms, "MOST_BYTES", 9 * bytes_a_second)
    pieces = await reader().read(1, *span)
    assert pieces.frequency_hz == pytest.approx(whole.frequency_hz, abs=1e-5)
    for name, mw in whole.lines_mw.kept.items():
        assert pieces.lines_mw.kept[name] == pytest.approx(mw, abs=0.01)
    monkeypatch.setattr(waveforms, "MOST_BYTES", bytes_a_second)
    with pytest.raises(UserError, match="too much"):
        await reader().read(1, *span)
