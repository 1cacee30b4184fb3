"""Open bugs of a ringdown's figure and kind, and of the alarms that rest on them."""

import numpy as np
import pytest
from support import modal_grid
from support.known import xfail_always
from support.stories import analyzed, two_disturbances

import swingwatch
from bench.commands import falls
from bench.learn.ringdowns import cases
from swingwatch.estimator.solve import Solve
from swingwatch.simulator.scenario import GridSettings, Scenario
from swingwatch.simulator.world import World


def three_modes(seed, seconds, areas=12):
    return modal_grid.World(np.random.default_rng(seed), areas, seconds)


def simulated(folder, world, seconds):
    rows = [world.samples(area, 0, seconds) for area in range(world.areas)]
    return analyzed(folder / "case.npz", rows)


def with_a_burst(seed, **dampings):
    grid = GridSettings(sensors_per_area=3, ambient_mhz=0.5, **dampings)
    events = two_disturbances("burst", np.random.default_rng([seed, 7]))
    return World(Scenario(grid=grid, events=events), 10, seed)


def low_damping_left_up(path):
    last = {change.alarm.id: change for change in swingwatch.analyze(path).alarms}.values()
    return [c.alarm.text for c in last if c.event != "cleared" and c.alarm.kind == "low_damping"]


@pytest.mark.slow
@xfail_always(reason="JE1: a safe figure is still published after the damping has fallen")
def test_je1_the_old_damping_is_gone_4_s_after_a_fall():
    assert not [w.age_s for w in falls.drawn_fall(104) if w.is_stale and w.age_s >= falls.SOON_S]


@pytest.mark.slow
@pytest.mark.parametrize("seed", [94, 3])
def test_je12_a_window_with_no_liar_is_not_refused_as_having_too_many(tmp_path, seed):
    world = with_a_burst(seed, damping_range_pct=(2, 9))
    assert "second_camp" not in [record.reason for record in simulated(tmp_path, world, 58)]


@pytest.mark.slow
@xfail_always(reason="JE12: after a burst, honest areas can still pass for a second camp")
def test_je12_nor_is_it_when_the_burst_leaves_no_sign_in_the_votes():
    case, memory = cases.bursts(100_073), b""
    for reports in case.reports:
        verdict = Solve("window", range(case.areas), 1, reports, memory).conclude(out_of_time=True)
        assert verdict.reason != "second_camp"
        memory = verdict.reputation


@pytest.mark.slow
@xfail_always(reason="JE44: a tone that fades after a fault leaves a false emergency up")
def test_je44_no_alarm_of_low_damping_stands_two_minutes_after_a_tone_has_faded(tmp_path):
    world = three_modes(0, 200, areas=20)
    at_s = world.blow(world.draw(24, 28), world.draw(15, 60)).at_s
    level = world.ramp(0, 1, at_s) * world.ramp(1, 0, at_s, world.draw(20, 50))
    world.force((world.main.mean_hz + world.fast.mean_hz) / 2, world.draw(15, 40), level)
    world.record(tmp_path / "case.npz")
    assert not low_damping_left_up(tmp_path / "case.npz")
