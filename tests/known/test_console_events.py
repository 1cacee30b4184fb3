"""An open bug of the estimates, on the simulator's own scenarios with 12 areas and seed 0."""

import json

import msgspec
import numpy as np
import pytest
from support.known import xfail_mostly

import swingwatch
from swingwatch.arrays import RATE_HZ
from swingwatch.record import Record
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.world import World

pytestmark = [pytest.mark.slow, pytest.mark.xdist_group("simulated events")]

AREAS = 12
TONE_HZ, FORCED_UNTIL_S = 0.708, 130


def world_of(name):
    return World(load_scenario(name), AREAS, 0)


def records_of(folder, world, to_s, gap_s=(0, 0)):
    """The window records. No sample of the gap reaches any area."""
    rows = [world.samples(area, 0, to_s) for area in range(AREAS)]
    for own in rows:
        own[:, gap_s[0] * RATE_HZ : gap_s[1] * RATE_HZ] = np.nan
    areas = np.concatenate([[area] * len(own) for area, own in enumerate(rows)])
    path = folder / "case.npz"
    np.savez(path, freq_hz=np.concatenate(rows), area_of_sensor=areas, rate=RATE_HZ)
    found = msgspec.json.decode(json.dumps(swingwatch.analyze(path).records), type=list[Record])
    return [each for each in found if each.series == "window"]


@pytest.fixture(scope="module")
def forced(tmp_path_factory):
    return records_of(tmp_path_factory.mktemp("forced"), world_of("forced"), 144)


def near(entries, hz, within_hz=0.03):
    return [each for each in entries if abs((each.frequency_hz or 0) - hz) <= within_hz]


@xfail_mostly(reason="PC13: a mode is published between two true ones")
def test_pc13_every_published_mode_is_one_that_the_grid_has(forced):
    """The tone has stopped by then. While it sounds, a false mode would be ES3."""
    true = world_of("forced").true_modes(1)
    modes = [m for each in forced if each.window.end > FORCED_UNTIL_S + 6 for m in each.modes]
    inter_area = [m for m in modes if m.frequency_hz < true[-1].frequency_hz]
    assert [m.frequency_hz for m in inter_area if not near(true, m.frequency_hz)] == []
