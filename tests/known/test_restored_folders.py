"""Open bugs after a restore: of the folder of `init`, and of a backup with only held samples."""

import shutil
from contextlib import closing
from pathlib import Path

import msgspec
from support.known import xfail_always

from swingwatch.cli.main import dispatch
from swingwatch.cluster import readiness
from swingwatch.cluster.in_force import InForce
from swingwatch.config import load_config
from swingwatch.gateway.history import survey
from swingwatch.gateway.tokens import add_token, revoke_token
from tests.cluster.test_backup_of_flows import Flows

TRIAL = Path(__file__).parents[2] / "deploy" / "trial.toml"


@xfail_always(reason="ZT1: a refused bundle with the version in force passes for installed")
def test_zt1_the_wait_fails_while_a_machine_refuses_a_restored_folders_bundle(tmp_path):
    root, saved, machine, text = (tmp_path / name for name in ("init", "saved", "a", "grid.toml"))
    text.write_text(TRIAL.read_text().replace("40", "4").replace("hostile", "default"))

    def change():
        dispatch(["init", str(text), f"--dir={root}"])
        shutil.copytree(root / "bundles" / "a", machine, dirs_exist_ok=True)
        return InForce(machine).start().config

    change()
    for name in ("first", "second"):
        add_token(root, name, "viewer")
    change()
    shutil.copytree(root, saved)
    revoke_token(root, "first")
    change()
    shutil.rmtree(root)
    saved.rename(root)
    revoke_token(root, "second")
    in_force, wanted = change(), load_config(root)
    assert in_force == wanted or readiness._outdated(wanted, {"gateway-0": in_force.version}, ())


@xfail_always(reason="ZT2: a flow from a backup is replaced by the mean of its held samples")
def test_zt2_a_flow_from_a_backup_outlasts_a_survey_of_fewer_samples():
    with closing(Flows()) as flows:
        row = 0, survey.FROM_A_BACKUP, b"", msgspec.msgpack.encode({"Tie": 700.0})
        survey.fill_in(flows.connection, [row])
        assert flows.survey(0, 1, Tie=900.0)[1] == {0: 700}
