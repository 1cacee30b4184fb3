"""Starting and stopping. tests/live has the cluster at work."""

import json
import resource
import socket
import subprocess
import urllib.request

import psutil
import pytest
from support.waiting import is_gone, wait_until

from swingwatch.cli.main import dispatch
from swingwatch.cluster.local import create_local
from swingwatch.cluster.preflight import check_machine
from swingwatch.drill.live import SWINGWATCH, LiveCluster, free_port
from swingwatch.errors import UserError

FAULT = '[[faults]]\naction = "kill"\ntarget = "{}"\nat_s = 2\nevery_s = 3\n'


def fetch(url):
    with urllib.request.urlopen(url) as response:
        return response.read()


def test_it_leaves_nothing_when_killed_and_resumes_with_its_records(tmp_path):
    root, scenario = tmp_path / "cluster", tmp_path / "scenario.toml"
    scenario.write_text(FAULT.format("area-1"))
    with LiveCluster(root, 4, scenario=scenario) as first:
        body = fetch(f"{first.urls[0]}/v1/windows/latest")
        wait_until(lambda: "area-1 ended" in first.errors.read_text())
        processes = psutil.Process(first.process.pid).children(recursive=True)
        assert sum(p.name().startswith("etcd") for p in processes if not is_gone(p)) == 3
        psutil.Process(first.pid("ledger-0")).suspend()
        first.process.kill()
        wait_until(lambda: all(map(is_gone, processes)))
    end = json.loads(body)["window"]["end"]
    with LiveCluster(root, 4) as second:
        assert fetch(f"{second.urls[1]}/v1/windows/{end}?version=1") == body
        processes = psutil.Process(second.process.pid).children(recursive=True)
    assert second.process.returncode == 0
    assert all(map(is_gone, processes))


def up(root, *options):
    dispatch(["up", f"--dir={root}", f"--port={free_port()}", "--duration=0", *options])


def test_a_busy_port_is_named(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as busy:
        port = busy.getsockname()[1]
        with pytest.raises(UserError, match=f"127.0.0.1:{port}: the port is already in use"):
            up(tmp_path, "--areas=4", f"--port={port}")


def test_a_port_stays_taken_while_its_gateway_is_down(tmp_path):
    config = create_local(tmp_path / "first", 4, port := free_port())
    with (
        check_machine(tmp_path / "first", config, config.with_role("gateway")),
        pytest.raises(UserError, match="the port is already in use"),
    ):
        up(tmp_path / "second", "--areas=4", f"--port={port}")


def test_a_folder_of_another_size_is_refused(tmp_path):
    create_local(tmp_path, 4, 8000)
    with pytest.raises(UserError, match="4 areas, not 5"):
        up(tmp_path, "--areas=5")


def test_a_fault_with_no_such_target_is_refused(tmp_path):
    (scenario := tmp_path / "scenario.toml").write_text(FAULT.format("leeder"))
    with pytest.raises(UserError, match="has no 'leeder'"):
        up(tmp_path, "--areas=4", f"--scenario={scenario}")


def test_an_unknown_attack_is_refused_before_anything_is_written(tmp_path):
    (scenario := tmp_path / "scenario.toml").write_text('[[liars]]\nattack = "nope"\n')
    with pytest.raises(UserError, match="no attack named 'nope'"):
        up(tmp_path / "cluster", f"--scenario={scenario}")
    assert not (tmp_path / "cluster").exists()


def test_an_etcd_that_cannot_be_had_is_one_line(tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "file"))
    with pytest.raises(UserError, match="install etcd"):
        up(tmp_path, "--areas=4")


def test_too_few_descriptors_is_one_line(tmp_path):
    done = subprocess.run(
        [*SWINGWATCH, "up", f"--dir={tmp_path}", "--areas=4"],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64)),
        capture_output=True,
        text=True,
    )
    [line] = done.stderr.splitlines()
    assert done.returncode == 1
    assert "file descriptors, but the limit is 64" in line
