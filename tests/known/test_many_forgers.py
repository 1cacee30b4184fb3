"""More liars than the budget should get a refusal, or the true figure."""

import numpy as np
import pytest
from support import modal_grid
from support.known import xfail_mostly
from support.stories import windows_of

import swingwatch


@xfail_mostly(reason="JE38: camps under 2 points apart pass for honest scatter")
def test_je38_many_forgers_who_add_under_two_points_move_no_figure(tmp_path):
    world = modal_grid.World(np.random.default_rng(0), 40, 44)
    world.main.damping_pct, forged = 3.0, np.zeros(40, complex)
    liars = np.argsort(-abs(world.main.shape))[1:19]
    forged[liars], world.main.shape[liars] = world.main.shape[liars], 0
    world.add_mode(world.main.hz, 4.8, forged)
    world.blow(16, 60)
    world.record(path := tmp_path / "case.npz")
    modes = (mode for record in windows_of(path) for mode in record.modes)
    own = [mode.damping_pct for mode in modes if abs(mode.frequency_hz - world.main.hz) < 0.02]
    assert max(own, default=3) < 4


@pytest.mark.slow
@xfail_mostly(reason="YD3: a second camp is not named in the first 12 s after each fault")
def test_yd3_a_second_camp_among_repeated_faults_raises_blind(tmp_path):
    world = modal_grid.World(np.random.default_rng([0, 913]), 20, 100)
    main, is_forged = world.main, np.zeros(20)
    main.damping_pct = 3.0
    is_forged[np.argsort(-abs(main.shape))[1:14:2]] = 1
    world.add_mode(main.hz, 9.0, main.shape * is_forged + 1e-9, 1.0)
    main.shape = main.shape * (1 - is_forged)
    for at_s in range(14, 100, 24):
        world.blow(at_s, 80)
    world.record(path := tmp_path / "case.npz")
    assert "blind" in {each.alarm.kind for each in swingwatch.analyze(path).alarms}
