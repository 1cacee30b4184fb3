"""Which bundles come into force, and which nodes then restart."""

import json
import shutil
from pathlib import Path

import pytest

from swingwatch.cli.main import dispatch
from swingwatch.cluster.bundles import bundle_of
from swingwatch.cluster.changes import must_restart, restarted_roles
from swingwatch.cluster.in_force import InForce
from swingwatch.config import load_config
from swingwatch.errors import UserError

EXAMPLE = (Path(__file__).parents[2] / "deploy" / "example.toml").read_text()
COAST = 'host = "198.51.100.1"'


def init(root, text=EXAMPLE, *options):
    (description := root.with_suffix(".toml")).write_text(text)
    dispatch(["init", str(description), f"--dir={root}", *options])
    return load_config(root)


@pytest.fixture
def root(tmp_path):
    init(root := tmp_path / "cluster")
    return root


@pytest.fixture
def north(root, tmp_path):
    InForce(machine := shutil.copytree(bundle_of(root, "north"), tmp_path / "north")).start()
    return machine


def in_use(in_force):
    return {path: path.read_bytes() for path in in_force.folder.rglob("*.*")}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("old", "new", "roles"),
    [
        ("[machines]", "gateway.alert_below_pct = 4\n[machines]", ""),
        ("[machines]", "gateway.c37 = {}\n[machines]", ""),
        ('"Plain"', '"Plains"\npmus = 7', ""),
        ("port = 4713", 'port = 4713, also = [{ host = "192.0.2.99" }]', ""),
        ("[machines]", 'gateway.webhook_url = "https://example.com"\n[machines]', "gateway"),
        ("id = 5", "id = 50", "coordinator"),
        ("id = 5", 'id = 5\nstandby = "coast"', "coordinator"),
        ("hostile_budget = 1", "hostile_budget = 0", "coordinator"),
        ("[machines]", "ledger.quota_mib = 99\n[machines]", "ledger coordinator gateway"),
        (COAST, f'{COAST}, roles = ["coordinator"]', "area coordinator gateway"),
    ],
)
def test_only_the_roles_that_cannot_follow_a_change_restart(root, old, new, roles):
    before, after = load_config(root), init(root, EXAMPLE.replace(old, new))
    assert after.version == before.version + 1
    assert {after.named(name).role for name in must_restart(before, after)} == set(roles.split())


def test_an_area_restarts_when_none_of_its_sensors_is_left(root):
    before, after = load_config(root), load_config(root)
    for stream in after.named("area-5").streams:
        stream.host = "192.0.2.99"
    assert must_restart(before, after) == {"area-5"}


def test_a_setting_that_the_table_lacks_restarts_everything():
    assert restarted_roles(["something_new"]) > {"area", "store", "ledger", "splitter"}


def test_the_version_rises_only_with_a_change(root):
    assert [init(root, EXAMPLE, *o).version for o in ([], ["--renew"], [])] == [1, 2, 2]


@pytest.mark.parametrize("backwards", [False, True])
def test_a_bundle_comes_into_force_only_with_its_last_byte(root, north, backwards):
    init(root, EXAMPLE, "--renew", "--rekey=area-0")
    running, new = InForce(north), bundle_of(root, "north")
    before = in_use(running)
    for source in sorted(filter(Path.is_file, new.rglob("*")), reverse=backwards):
        target, content = north / source.relative_to(new), source.read_bytes()
        for part in (content[:99], content) if target.read_bytes() != content else ():
            assert InForce(north).start().config.version == 1 and in_use(running) == before
            target.write_bytes(part)
            running.renew()
    assert load_config(running.folder).version == 2
    key = "certificates/cluster/area-0.key"
    assert (running.folder / key).read_bytes() == (new / key).read_bytes()


def test_a_bundle_that_was_refused_at_the_start_is_taken_once_it_is_whole(root, north):
    init(root, EXAMPLE, "--renew")
    shutil.copy(root / "cluster.json", north)
    running = InForce(north)
    assert running.start().config.version == 1
    shutil.copytree(bundle_of(root, "north"), north, dirs_exist_ok=True)
    running.renew()
    assert load_config(running.folder).version == 2


def assert_refused(machine, message):
    before = in_use(in_force := InForce(machine))
    with pytest.raises(UserError, match=message):
        in_force.offered()
    in_force.renew()
    assert in_force.start().machine == "north" and in_use(in_force) == before


def test_another_machines_bundle_is_refused(root, north):
    shutil.copytree(bundle_of(root, "south"), north, dirs_exist_ok=True)
    assert_refused(north, "the bundle of south")
    shutil.copytree(bundle_of(root, "operator"), north, dirs_exist_ok=True)
    assert_refused(north, "the bundle of operator")


def test_another_clusters_bundle_is_refused(north, tmp_path):
    init(other := tmp_path / "other")
    shutil.copytree(bundle_of(other, "north"), north, dirs_exist_ok=True)
    assert_refused(north, "another cluster's")


@pytest.mark.parametrize("name", ["machine", "cluster.json", "certificates/api.key"])
@pytest.mark.parametrize("content", [b"", b"\xff\xfe", None])
def test_a_damaged_or_missing_file_is_refused(north, name, content):
    (north / name).unlink()
    if content is not None:
        (north / name).write_bytes(content)
    assert_refused(north, None)


@pytest.mark.parametrize("edit", [{"hostile_budget": 2}, {"nodes": []}, {"format": 2}, {"x": 1}])
def test_settings_that_cannot_run_are_refused(north, edit):
    path = north / "cluster.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | edit))
    assert_refused(north, None)


def test_a_certificate_for_the_api_that_does_not_fit_its_key_is_refused(root, north):
    for name, source in ("own.pem", "gateway-0.pem"), ("own.key", "gateway-1.key"):
        shutil.copy(root / "certificates" / "cluster" / source, root / name)
    init(root, EXAMPLE + '\n[gateway]\ntls_certificate = "own.pem"\ntls_key = "own.key"\n')
    shutil.copytree(bundle_of(root, "north"), north, dirs_exist_ok=True)
    assert_refused(north, "cannot use own.pem")


def test_an_older_bundle_can_be_put_back_unless_a_key_was_revoked_since(root, north, tmp_path):
    first = shutil.copytree(bundle_of(root, "north"), tmp_path / "first")
    for option, version in ("--renew", 1), ("--rekey=area-3", 3):
        init(root, EXAMPLE, option)
        for bundle in bundle_of(root, "north"), first:
            kept = InForce(shutil.copytree(bundle, north, dirs_exist_ok=True)).start()
        assert kept.config.version == version


def test_a_machine_that_is_removed_keeps_no_key(root, tmp_path):
    InForce(coast := shutil.copytree(bundle_of(root, "coast"), tmp_path / "coast")).start()
    init(root, EXAMPLE.replace('machine = "coast"', 'machine = "hills"'))
    InForce(shutil.copytree(bundle_of(root, "coast"), coast, dirs_exist_ok=True)).start()
    assert not any(b"PRIVATE" in path.read_bytes() for path in coast.rglob("*.*"))


def test_the_copy_is_private(north):
    assert (north / "in-force").stat().st_mode & 0o077 == 0


def test_ck3_what_nodes_read_outside_the_copy_survives_a_power_cut(root, north, monkeypatch):
    synced = set()
    monkeypatch.setattr("os.sync", lambda: synced.add("everything"))
    monkeypatch.setattr("os.fsync", lambda file: synced.add(getattr(file, "name", None)))
    (running := InForce(north)).start()
    assert "everything" in synced
    running.renew()
    synced.clear()
    (north / "simulation").mkdir()
    for path in (copied := [north / "tokens.json", north / "simulation" / "plan.json"]):
        path.write_text("{}")
    running.renew()
    assert synced - {None} == set(map(str, copied))
