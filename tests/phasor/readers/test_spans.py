"""A file's frames are decoded once, and give the same samples however they are asked for."""

import numpy as np
import pytest

from swingwatch.phasor.codec.configuration import encode_configuration
from swingwatch.phasor.recording import open_recording
from swingwatch.phasor.track import Track
from swingwatch.simulator.scenario import FleetSettings, GridSettings, LinkFault, Scenario
from swingwatch.simulator.setup import Simulation

START_S, LENGTH_S = 1_800_000_000, 80


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    scenario = Scenario(
        grid=GridSettings(sensors_per_area=6, frames_per_s=60),
        fleet=FleetSettings(),
        link_faults=[LinkFault(kind="loss", share=1)],
    )
    simulation = Simulation.of(scenario, 4, 1, START_S)
    stream = int(simulation.world.sensor_counts.argmax())
    path = tmp_path_factory.mktemp("spans") / "stream.c37"
    frames = simulation.frames(stream, START_S, START_S + LENGTH_S)
    path.write_bytes(encode_configuration(simulation.layout(stream).configuration) + frames)
    return path


def read(recording, *span):
    (readings,) = recording.readings(*span)
    return recording.samples(*span), recording.terminals(*span).mw, readings.hz, readings.mvar


@pytest.mark.slow
@pytest.mark.parametrize("narrowed", [False, True])
def test_a_span_is_the_same_whatever_was_read_before(path, narrowed):
    recording, rng, areas = open_recording([path]), np.random.default_rng(5), [7, 2, 4]
    if narrowed:
        recording.keep_to(areas)
    start_s = START_S - 3
    for _ in range(25):
        start_s += float(rng.choice([2, 2, 2, 2, 0.3, -1, -20, 31]))
        start_s = START_S - 3 + (start_s - START_S + 3) % LENGTH_S
        span = int(rng.choice(areas)), start_s, start_s + float(rng.choice([28, 28, 28, 4.5]))
        for got, fresh in zip(
            read(recording, *span), read(open_recording([path]), *span), strict=True
        ):
            np.testing.assert_array_equal(got, fresh)
            assert np.isfinite(fresh).any() or not START_S < start_s < START_S + LENGTH_S - 5


def test_windows_in_order_take_each_frame_once(path, monkeypatch):
    recording, taken, add = open_recording([path]), [], Track.add
    monkeypatch.setattr(Track, "add", lambda own, frames: (taken.append(frames), add(own, frames)))
    for start_s in range(START_S, START_S + LENGTH_S - 26, 2):
        for area in recording.area_ids:
            read(recording, area, start_s, start_s + 28)
    assert 0.99 * path.stat().st_size < sum(map(len, taken)) < path.stat().st_size
