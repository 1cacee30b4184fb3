"""More liars than the budget should get a refusal, or the true figure."""

import numpy as np
from support import modal_grid
from support.known import seeds
from support.stories import windows_of


@seeds(0, failing=2, reason="JE38: camps under 2 points apart pass for honest scatter")
def test_je38_many_forgers_who_add_under_two_points_move_no_figure(tmp_path, seed):
    world = modal_grid.World(np.random.default_rng(seed), 40, 44)
    world.main.damping_pct, forged = 3.0, np.zeros(40, complex)
    liars = np.argsort(-abs(world.main.shape))[1:19]
    forged[liars], world.main.shape[liars] = world.main.shape[liars], 0
    world.add_mode(world.main.hz, 4.8, forged)
    world.blow(16, 60)
    world.record(path := tmp_path / "case.npz")
    modes = (mode for record in windows_of(path) for mode in record.modes)
    own = [mode.damping_pct for mode in modes if abs(mode.frequency_hz - world.main.hz) < 0.02]
    assert max(own, default=3) < 4
