"""A service runs as a user of its own, while its administrator gives commands as root."""

import configparser
import os
import shutil
from pathlib import Path

import pytest

from swingwatch.cli import up
from swingwatch.cli.main import dispatch
from swingwatch.cluster.bundles import bundle_of
from swingwatch.cluster.description import OneServer
from swingwatch.cluster.local import install_local, lay_out_server
from swingwatch.config import load_toml
from swingwatch.gateway.tokens import load_holders, start_session
from swingwatch.ledger import resumes

DEPLOY = Path(__file__).parents[2] / "deploy"
NOBODY = 65534
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files to another user")


def give_away(root):
    for path in (root, *root.rglob("*")):
        os.chown(path, NOBODY, NOBODY)


def not_the_services(root):
    return [path for path in root.rglob("*") if path.stat().st_uid != NOBODY]


@as_root
def test_pk1_the_gateway_can_use_the_tokens_and_the_log_that_root_has_changed(tmp_path):
    dispatch(["init", str(DEPLOY / "example.toml"), f"--dir={tmp_path / 'init'}"])
    root = shutil.copytree(bundle_of(tmp_path / "init", "north"), tmp_path / "north")
    (sessions := root / "data/gateway-0").mkdir(parents=True)
    start_session(sessions, "desk", "viewer", 2**40)
    give_away(root)
    for action in ("add", "revoke"):
        dispatch(["token", action, "desk", f"--dir={root}"])
        assert not_the_services(root) == []
    assert not load_holders(sessions) and any((root / "logs/security").iterdir())


@as_root
def test_pk1_an_area_that_root_adds_to_one_server_can_read_its_key(tmp_path, monkeypatch):
    (root := tmp_path / "server").mkdir()
    first = DEPLOY / "one-server.toml"
    install_local(root, lay_out_server(load_toml(first, OneServer), None, None))
    give_away(root)
    area = '[[areas]]\nid = 3\nstreams = [{ host = "127.0.0.1", port = 4712, idcode = 3 }]'
    (second := tmp_path / "site.toml").write_text(first.read_text() + area)
    monkeypatch.setattr(up, "holder", lambda *_: 1)  # as if it were running
    dispatch(["up", f"--streams={second}", f"--dir={root}", "--apply"])
    assert any(root.rglob("area-3.key")) and not_the_services(root) == []


def test_pk2_a_node_with_a_unit_of_its_own_has_the_same_limits_and_policies():
    def settings(name):
        unit = configparser.ConfigParser(interpolation=None)
        unit.read(DEPLOY / name)
        del unit["Unit"]["Description"], unit["Service"]["ExecStart"]
        return {section: dict(unit[section]) for section in unit}

    assert settings("swingwatch@.service") == settings("swingwatch.service")


def test_the_service_may_read_the_device_that_shows_a_resume():
    lines = (DEPLOY / "swingwatch.service").read_text().splitlines()
    assert {f"BindReadOnlyPaths=-{resumes.DEVICE}", f"DeviceAllow={resumes.DEVICE} r"} <= set(lines)
    assert any(f"chmod a+r {resumes.DEVICE}" in line for line in lines)
