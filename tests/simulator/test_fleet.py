"""A fleet's frames are as large, mixed and late as real ones, and carry the grid's true motion."""

import numpy as np
import pytest

from swingwatch.arrays import RATE_HZ
from swingwatch.cluster.cores import cores_needed
from swingwatch.cluster.local import lay_out
from swingwatch.phasor.codec.configuration import Kind, encode_configuration
from swingwatch.phasor.codec.data import layout_of
from swingwatch.simulator.metering import fleet_counts
from swingwatch.simulator.outbox import Outbox
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.setup import Simulation

AREAS, ORIGIN_S = 10, 1_800_000_000


@pytest.fixture(scope="module")
def simulation():
    return Simulation.of(load_scenario("fleet"), AREAS, 3, ORIGIN_S)


def test_forty_areas_have_5000_pmus_and_from_10_to_1000_each():
    counts = fleet_counts(40, 125, seed=1)
    assert (counts.sum(), counts.min(), counts.max()) == (5000, 10, 1000)


@pytest.mark.parametrize("areas", [4, 5, 40, 4000])
@pytest.mark.parametrize("mean", [1, 2, 30, 250])
def test_any_fleet_has_its_mean_size_and_no_empty_area(areas, mean):
    counts = fleet_counts(areas, mean, seed=1)
    assert counts.sum() == areas * mean and counts.min() >= 1


def test_the_largest_area_lies_and_reads_all_its_concentrators(simulation):
    counts, config = simulation.world.sensor_counts, lay_out(AREAS, "127.0.0", 1)
    assert simulation.world.hostile == {counts.argmax()}
    simulation.describe_areas(config)
    for node in config.with_role("area"):
        layouts = [simulation.layout(stream.idcode - 1) for stream in node.streams]
        assert sum(len(own.configuration.stations) for own in layouts) == counts[node.number]
        assert node.pmus == counts[node.number]
        terminals = {name for own in layouts for name in own.terminal_names}
        assert len(terminals) == 2 * counts[node.number]
        assert node.lines and {line.terminal for line in node.lines} <= terminals


def test_a_span_of_frames_can_begin_and_end_between_two_samples(simulation):
    assert simulation.rate(0) == 60
    at_s, size = simulation.origin_s + 3, simulation.layout(0).frame_bytes
    whole = simulation.frames(0, at_s, at_s + 2)
    assert simulation.frames(0, at_s + 0.01, at_s + 1.01) == whole[size : 61 * size]


def test_large_areas_need_more_cores():
    areas = (config := lay_out(4, "127.0.0", 1)).with_role("area")
    assert cores_needed(config, areas) == 1
    for area in areas:
        area.pmus = 1250
    assert cores_needed(config, areas) == 2


@pytest.mark.parametrize("kind", [Kind.CFG2, Kind.CFG3])
def test_a_client_reads_the_true_values_in_every_number_format(simulation, kind):
    stream, block = AREAS, 2
    layout = layout_of(encode_configuration(simulation.layout(stream).configuration, kind))
    assert len({station.format for station in layout.configuration.stations}) == 4
    read = layout.decode(b"".join(simulation.block_frames(stream, block)))
    true_hz = simulation.fleet.reported_hz(stream, block)
    np.testing.assert_allclose(read.frequency_hz[:, ::2], true_hz, atol=6e-4)
    mw = 3e-6 * read.terminal_v * read.current_a * np.cos(read.terminal_rad - read.current_rad)
    true_mw = simulation.fleet.phasors(stream, block).power_mva.real
    np.testing.assert_allclose(mw[: len(true_mw), ::2], true_mw, atol=0.5)


def test_frames_leave_with_their_concentrators_latency(simulation):
    for stream in (0, 9):
        outbox, layout = Outbox(simulation, stream, 0), simulation.layout(stream)
        outbox.prepare_block()
        late_s = ORIGIN_S + 2 - layout.times_s(outbox.take(2 * RATE_HZ))[-1]
        assert 0 <= late_s - simulation.fleet.concentrators[stream].latency_s <= 1.5 / RATE_HZ
