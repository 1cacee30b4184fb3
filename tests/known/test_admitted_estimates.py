"""Open bugs of detection and of the estimates, on seeded samples and on outside recordings."""

from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pytest
from support.known import xfail_mostly
from support.scenes import QUIET, records_of

import swingwatch
from bench.commands import pooled
from bench.detection.signals import ambient_mhz, rung_by_noise_mhz, watch
from swingwatch.arrays import RATE_HZ
from swingwatch.cluster.description import OneServer
from swingwatch.cluster.local import lay_out_server
from swingwatch.errors import UserError
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.model import OSCILLATING
from swingwatch.simulator.scenario import (
    DampingChange,
    Forgery,
    GridSettings,
    Scenario,
    ShortCircuit,
)
from swingwatch.simulator.world import World

FIELD_CASES = Path(__file__).parents[3] / "shared/field/cases"


@xfail_mostly(reason="AD15: a swing very near a larger one is named late")
def test_ad15_a_swing_is_named_in_two_cycles_and_2_s_within_an_eighth_of_a_larger_one():
    assert min(sizes_beside_a_larger_swing(0.56), default=90) <= 66


@xfail_mostly(reason="ES60: a swing is given the size of a larger one at another sensor")
def test_es60_a_swing_beside_a_larger_one_has_its_own_size():
    assert sizes_beside_a_larger_swing(0.62)[90] == pytest.approx(20, rel=0.25)


def sizes_beside_a_larger_swing(hz):
    """By window. One sensor has 60 mHz at 0.5 Hz, and from 60 s another has 20 mHz at `hz`."""
    mhz = ambient_mhz(90, np.random.default_rng(0))
    time_s = np.arange(mhz.shape[1]) / RATE_HZ
    mhz[0] += 60 * np.sin(2 * np.pi * 0.5 * time_s) * (time_s > 30)
    mhz[1] += 20 * np.sin(2 * np.pi * hz * time_s) * (time_s > 60)
    swings = [(end, swing) for end, fit in watch(mhz, Monitor()) for swing in fit.swings]
    return {end: swing["mhz"] for end, swing in swings if abs(swing["hz"] - hz) < 0.03}


@xfail_mostly(reason="AD18: ordinary wander passes for a growing swing")
def test_ad18_slow_wander_gives_no_warning():
    """The governors' mode has 20% damping, and only load noise drives it."""
    rng = np.random.default_rng(4)
    mhz = ambient_mhz(1200, rng) + 10 * rung_by_noise_mhz(1200, 0.03, 20, rng)
    fits = watch(mhz[:, : 240 * RATE_HZ], Monitor())
    assert [end for end, fit in fits if any(fit.swings["kind"] > OSCILLATING)] == []


@pytest.mark.slow
@pytest.mark.skipif(not FIELD_CASES.is_dir(), reason="the outside recordings are absent")
@xfail_mostly(reason="AD25: the pooled fit gives modes that the grid does not have")
def test_ad25_the_pooled_fit_gives_no_wrong_mode_on_outside_grids():
    score = pooled.score(pooled.METHODS["analyze --pooled"], list(pooled.cases_in(FIELD_CASES, 0)))
    _, _, wrong, _ = score.split(" | ")
    assert wrong.startswith("0 of"), wrong


@pytest.mark.slow
@xfail_mostly(reason="AD30: one concentrator can forge more than f areas")
def test_ad30_a_concentrator_that_feeds_most_areas_is_refused_or_cannot_move_an_estimate(tmp_path):
    areas, fed = range(12), list(range(10))
    streams = [
        {"host": "127.0.0.1", "port": 4712 + (a not in fed) * a, "idcode": 1, "stations": [f"S{a}"]}
        for a in areas
    ]
    listed = [{"id": area, "streams": [stream]} for area, stream in enumerate(streams)]
    try:
        config = lay_out_server(msgspec.convert({"areas": listed}, OneServer), None, None)
    except UserError:
        return
    scenario = Scenario(
        grid=GridSettings(least_damping_pct=5, sensors_per_area=4),
        events=[DampingChange(at_s=0, damping_pct=2), ShortCircuit(at_s=24, size_mhz=60)],
        forgeries=[Forgery(kind="calm", areas=fed, strength=8)],
    )
    world = World(scenario, len(areas), 0)
    poor = min(world.true_modes(30), key=lambda mode: mode.damping_pct)
    rows = [world.samples(area, 0, 50) for area in areas]
    of_sensor = np.concatenate([[area] * len(own) for area, own in enumerate(rows)])
    np.savez(tmp_path / "a.npz", freq_hz=np.concatenate(rows), area_of_sensor=of_sensor, rate=30)
    records = swingwatch.analyze(tmp_path / "a.npz", max_hostile=config.hostile_budget).records
    modes = [m for r in records for m in r.modes if abs(m.frequency_hz - poor.frequency_hz) < 0.03]
    assert [mode.damping_pct for mode in modes if mode.damping_pct > 5] == []


@xfail_mostly(reason="AD17: wrong clocks can get a split notice")
def test_ad17_two_areas_with_wrong_clocks_never_get_a_split_notice():
    rng, windows = np.random.default_rng(0), []
    for _ in range(40):
        grid_hz = 60 + rng.normal(0, 0.002, (2, 2))[0]
        means_hz = [grid_hz + 0.03] * 2 + [grid_hz] * 38 + rng.normal(0, 0.0002, (40, 2))
        windows.append({a: replace(QUIET, means_hz=tuple(own)) for a, own in enumerate(means_hz)})
    assert not any(record.notices for record in records_of(windows))
