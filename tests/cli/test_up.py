"""Starting and stopping. tests/live has the cluster at work."""

import asyncio
import json
import resource
import socket
import subprocess
import time
import urllib.request
from contextlib import AsyncExitStack, suppress
from pathlib import Path

import psutil
import pytest
from support.pmu import Device, configuration, frames
from support.recordings import FREQUENCY_HZ, STATIONS, TIMES_S, save, table
from support.waiting import is_gone, wait_until

from bench.live import LiveCluster
from drill import SWINGWATCH
from swingwatch.cli.main import dispatch
from swingwatch.cluster.description import OneServer
from swingwatch.cluster.local import create_local, lay_out_server
from swingwatch.cluster.preflight import check_machine
from swingwatch.config import load_config, load_toml
from swingwatch.errors import UserError
from swingwatch.net.addresses import free_port
from swingwatch.phasor.codec.framing import Command

FAULT = '[[faults]]\naction = "kill"\ntarget = "{}"\nat_s = 2\nevery_s = 3\n'


def all_members_vote(root):
    command = [*SWINGWATCH, "ledger", "status", f"--dir={root}"]
    return subprocess.run(command, capture_output=True).returncode == 0


def fetch(url):
    with urllib.request.urlopen(url) as response:
        return response.read()


@pytest.mark.slow
def test_it_leaves_nothing_when_killed_and_resumes_with_its_records(tmp_path):
    root, scenario = tmp_path / "cluster", tmp_path / "scenario.toml"
    scenario.write_text(FAULT.format("area-1"))
    with LiveCluster(root, 4, scenario=scenario) as first:
        body = fetch(f"{first.urls[0]}/v1/windows/latest")
        wait_until(lambda: "area-1 ended" in first.errors.read_text())
        # Two members are enough for a record, so the third may still be joining.
        wait_until(lambda: all_members_vote(root))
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


@pytest.mark.slow
def test_one_server_reads_real_streams_and_keeps_its_folder_private(tmp_path, capsys):
    root, file, port = tmp_path / "cluster", tmp_path / "site.toml", free_port()
    command = [*SWINGWATCH, "up", f"--streams={file}", f"--dir={root}", f"--port={port}"]

    def acknowledged(area):
        with suppress(OSError):
            url = f"http://127.0.0.1:{port}/v1/areas/{area}/acknowledged"
            return json.loads(fetch(url))["ranges"]

    def is_healthy():
        dispatch(["status", f"--dir={root}"])
        return "2 of 2 areas are connected. The cluster is healthy." in capsys.readouterr().out

    async def serve(areas, check):
        async with AsyncExitStack() as stack:
            lines = []
            for area in range(areas):
                device = Device(configuration(idcode=area + 1))
                stack.callback(asyncio.create_task(send_live(device)).cancel)
                where = f"port = {await stack.enter_async_context(device.on_tcp())}"
                stream = f'host = "127.0.0.1", {where}, idcode = {area + 1}'
                lines += ["[[areas]]", f"id = {area}", f"streams = [{{ {stream} }}]"]
            file.write_text("\n".join(lines))
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE))
            stack.callback(process.terminate)
            return await asyncio.to_thread(check, process)

    def first(process):
        assert any(b"if its disk is lost" in line for line in process.stderr)
        wait_until(lambda: acknowledged(0))
        return acknowledged(0)[0][0]

    def with_another_area(_):
        wait_until(lambda: acknowledged(0) and acknowledged(1) and is_healthy())
        return acknowledged(0)[0][0]

    assert asyncio.run(serve(1, first)) == asyncio.run(serve(2, with_another_area))
    assert all(p.stat().st_mode & 0o077 == 0 for p in [root, *(root / "data").rglob("*")])
    with pytest.raises(UserError, match="reads real PMUs"):
        up(root)


async def send_live(device):
    """Each tenth of a second's frames as it passes."""
    tenth = int(time.time() * 10)
    while True:
        await asyncio.sleep((tenth + 1) / 10 - time.time())
        if Command.START in device.commands:
            device.send(frames(device.config, tenth / 10, (tenth + 1) / 10, origin_s=0))
        tenth += 1


def test_streams_do_not_mix_with_a_simulation(tmp_path):
    (file := tmp_path / "site.toml").write_text(
        'areas = [{ id = 0, streams = [{ host = "127.0.0.1", port = 1, idcode = 1 }] }]'
    )
    with pytest.raises(UserError, match="--areas does not go with --streams"):
        up(tmp_path, f"--streams={file}", "--areas=4")
    create_local(tmp_path, 4, 8000)
    with pytest.raises(UserError, match="holds a simulated grid"):
        up(tmp_path, f"--streams={file}")


def test_the_example_server_is_valid():
    server = load_toml(Path(__file__).parents[2] / "deploy" / "one-server.toml", OneServer)
    assert lay_out_server(server, None, None).named("area-2").label == "Coast"


@pytest.mark.slow
def test_a_recordings_stations_name_the_areas_while_it_plays(tmp_path):
    head = ["time," + ",".join(f"{station} frequency" for station in STATIONS)]
    recording = save(tmp_path / "event.csv", table(head, TIMES_S, *FREQUENCY_HZ))
    command = [
        *SWINGWATCH,
        "up",
        f"--dir={tmp_path / 'c'}",
        f"--port={free_port()}",
        "--duration=0",
    ]
    subprocess.run([*command, f"--play={recording}"], check=True)
    assert [node.label for node in load_config(tmp_path / "c").with_role("area")] == STATIONS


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
    with pytest.raises(UserError, match="could not fetch etcd"):
        up(tmp_path, "--areas=4")


@pytest.mark.slow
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
