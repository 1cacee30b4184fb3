"""`drill upgrade` heeds its options, and keeps what a failure needs."""

import pytest

from drill import upgrade
from swingwatch.cli.main import dispatch
from swingwatch.config import load_config
from swingwatch.errors import UserError
from swingwatch.simulator.setup import load_simulation


@pytest.mark.slow
def test_it_lays_its_grid_out_in_the_folder_and_leaves_it_there(tmp_path, monkeypatch):
    async def fail_after_init(site, *_):
        site.init()
        raise UserError("not healthy")

    monkeypatch.setattr(upgrade, "_record", fail_after_init)
    with pytest.raises(UserError, match="not healthy"):
        dispatch(["drill", "upgrade", "--areas=12", "--seed=5", f"--dir={tmp_path}"])
    root = tmp_path / "in-turn" / "init"
    assert len(load_config(root).area_ids()) == 12 and load_simulation(root).seed == 5
    with pytest.raises(UserError, match="not empty"):
        dispatch(["drill", "upgrade", f"--dir={tmp_path}"])


def test_it_refuses_options_that_it_cannot_heed():
    with pytest.raises(UserError, match="--faults"):
        dispatch(["drill", "upgrade", "--faults=3"])
