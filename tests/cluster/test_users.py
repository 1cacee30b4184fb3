"""A machine's areas have a bundle of their own, which holds no key of a service."""

import asyncio
import random
import re
import shutil
from types import SimpleNamespace

import pytest

from swingwatch.cli.main import dispatch
from swingwatch.cluster import readiness, survey
from swingwatch.cluster.bundles import bundle_of
from swingwatch.cluster.in_force import InForce
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.gateway.tokens import add_token, revoke_token
from tests.cli.test_init import COAST, EXAMPLE, init, keys_in, root  # noqa: F401

MACHINES = "north", "south", "east", "coast", "hills", "plain"


@pytest.fixture(autouse=True)
def _no_sync(monkeypatch):
    monkeypatch.setattr("os.sync", lambda: None)


@pytest.mark.parametrize("seed", range(5))
def test_js13_no_areas_bundle_has_a_services_key(init, root, seed):  # noqa: F811
    chance = random.Random(seed)

    def placed(_):
        return 'machine = "{}"\nstandby = "{}"'.format(*chance.sample(MACHINES, 2))

    for _ in range(2):
        text = re.sub(r'machine = "\w+"', placed, EXAMPLE)
        config = init(text.replace("idcode = 10", "idcode = 10, stations = ['ASH']"))
        for node in config.with_role("area", "standby", "splitter"):
            keys = keys_in(bundle := bundle_of(root, node.bundle))
            assert f"certificates/cluster/{node.name}.key" in keys
            assert all(re.search(r"cluster/(area|standby|splitter)-", key) for key in keys)
            assert not (bundle / "tokens.json").exists()


def test_an_earlier_site_keeps_its_layout_until_it_is_moved(init, root, tmp_path, capsys):  # noqa: F811
    def shipped(name):
        shutil.copytree(bundle_of(root, name), tmp_path / name, dirs_exist_ok=True)
        return InForce(tmp_path / name).start().config

    with pytest.MonkeyPatch.context() as earlier:
        earlier.setattr("swingwatch.cli.init.separate_areas", lambda *_: None)
        init()
    capsys.readouterr()
    assert init().named("area-0").bundle == "north"
    assert "the areas on east, north, south can read" in capsys.readouterr().out
    shipped("north")
    moved = init(EXAMPLE, "--separate-areas")
    assert shipped("north") == shipped("north+areas") == moved == init()
    assert not moved.revoked
    assert not any("area-" in key for key in keys_in(tmp_path / "north"))


@pytest.mark.parametrize("name", ["north", "north+areas", "coast"])
def test_a_bundle_that_leaves_out_its_machines_areas_says_so(
    init,  # noqa: F811
    root,  # noqa: F811
    name,
    monkeypatch,
    caplog,
):
    def stop(*_):
        raise UserError("no node is started")

    init()
    monkeypatch.setattr("swingwatch.cli.node.claim_folder", stop)
    with pytest.raises(UserError, match="no node is started"):
        dispatch(["node", f"--dir={bundle_of(root, name)}"])
    assert ("run north+areas too" in caplog.text) == (name == "north")


def test_a_service_cannot_join_the_bundle_of_running_areas(init):  # noqa: F811
    init()
    text = EXAMPLE.replace(COAST, f'{COAST}, roles = ["store"]')
    with pytest.raises(UserError, match="--separate-areas"):
        init(text)
    assert init(text, "--separate-areas").named("area-3").bundle == "coast+areas"


def test_zt1_the_wait_fails_while_a_machine_refuses_a_restored_folders_bundle(
    init,  # noqa: F811
    root,  # noqa: F811
    tmp_path,
    monkeypatch,
):
    def change():
        wanted = init()
        shutil.copytree(bundle_of(root, "north"), tmp_path / "north", dirs_exist_ok=True)
        in_force = InForce(tmp_path / "north").start().config
        told = SimpleNamespace(
            settings_versions={"coordinator-0": in_force.version},
            settings_checksums={"coordinator-0": in_force.short_checksum()},
        )
        monkeypatch.setattr(survey, "_ask", lambda *_: asyncio.sleep(0, told))
        versions = asyncio.run(survey.settings_versions(NodeContext(root, wanted, "operator")))
        return in_force.version == wanted.version, readiness._outdated(wanted, versions, ())

    def absent(*_):
        raise OSError

    for name in ("ask_keeper", "conversation", "Etcd"):
        monkeypatch.setattr(survey, name, absent)
    change()
    for name in ("first", "second"):
        add_token(root, name, "viewer")
    change()
    shutil.copytree(root, tmp_path / "saved")
    revoke_token(root, "first")
    assert change() == (True, "")
    shutil.rmtree(root)
    (tmp_path / "saved").rename(root)
    revoke_token(root, "second")
    has_the_number, complaint = change()
    assert has_the_number and "coordinator-0 lacks version" in complaint
