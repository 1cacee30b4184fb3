"""The supervisor, with one real area, and stand-in nodes that only start a child and wait."""

import os
import signal
import subprocess
import sys
from itertools import pairwise
from types import SimpleNamespace

import psutil
import pytest
from support.waiting import is_gone, wait_until

from swingwatch.cluster import logs
from swingwatch.cluster import supervisor as supervising
from swingwatch.cluster.local import create_local
from swingwatch.cluster.presence import holder

SCRIPT = """
import asyncio, sys
from pathlib import Path
from swingwatch.cluster import supervisor
from swingwatch.cluster.local import lay_out

async def idle(context):
    if context.name == sys.argv[2]:
        await asyncio.create_subprocess_exec("sleep", "600")
    await asyncio.Event().wait()

supervisor.RESTART_S = 0.2
supervisor.AREAS_PER_FORK_SERVER = supervisor.FEWEST_FOR_A_FORK_SERVER = 1
config = lay_out(2, "127.9.9", 1)
runners = {node.name: idle for node in config.nodes if node.name != "area-1"}
sys.exit(supervisor.Supervisor(Path(sys.argv[1]), config, config.nodes, runners).run())
"""


@pytest.fixture
def start(tmp_path):
    started = []

    def start(parent_of_sleep=""):
        started.append(subprocess.Popen([sys.executable, "-c", SCRIPT, tmp_path, parent_of_sleep]))
        wait_until(lambda: all(holder(tmp_path, f"area-{n}") for n in range(2)))
        return started[-1]

    yield start
    for process in started:
        process.kill()
        process.wait()


@pytest.mark.slow
def test_a_dead_node_is_restarted_and_what_it_started_dies(tmp_path, start):
    start("ledger-0")
    keeper = psutil.Process(wait_until(lambda: holder(tmp_path, "ledger-0")))
    [child] = wait_until(keeper.children)
    keeper.kill()
    wait_until(lambda: holder(tmp_path, "ledger-0") not in (None, keeper.pid))
    wait_until(lambda: is_gone(child))


@pytest.mark.slow
@pytest.mark.parametrize("name", ["area-0", "area-1"])
def test_a_fork_server_restarts_its_areas_and_is_restarted_itself(tmp_path, start, name):
    supervisor = start()
    area = psutil.Process(holder(tmp_path, name))
    fork_server = area.parent()
    assert fork_server.ppid() == supervisor.pid
    for victim in (area, fork_server):
        before = holder(tmp_path, name)
        victim.kill()
        wait_until(lambda old=before: holder(tmp_path, name) not in (None, old))


@pytest.mark.slow
def test_a_plain_area_carries_none_of_what_the_supervisor_has_loaded(tmp_path, start):
    def has_cryptography(name):
        maps = psutil.Process(holder(tmp_path, name)).memory_maps()
        return any("cryptography" in region.path for region in maps)

    start()
    assert has_cryptography("area-0")
    assert not has_cryptography("area-1")


@pytest.mark.slow
@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_nothing_outlives_the_supervisor_even_a_stopped_node(tmp_path, start, how):
    supervisor = start()
    nodes = psutil.Process(supervisor.pid).children(recursive=True)
    assert len(nodes) == 17
    for name in ("area-0", "area-1"):
        os.kill(holder(tmp_path, name), signal.SIGSTOP)
    supervisor.send_signal(how)
    assert supervisor.wait() == (-how if how == signal.SIGKILL else 0)
    wait_until(lambda: all(map(is_gone, nodes)))
    assert holder(tmp_path, "area-0") is None


def test_a_node_restarts_after_2_s_and_settings_are_read_each_second(tmp_path, monkeypatch):
    """In virtual time, since the tests with real processes wait far longer."""
    now_s, starts_s, looks_s, deaths = 0.0, [], [], [("area-0", -signal.SIGKILL)]

    def wait(until_s):
        nonlocal now_s
        now_s = max(now_s, until_s)

    def reap():
        return [deaths.pop()] if deaths and now_s >= 3 else []

    config = create_local(tmp_path, 2, 1)
    own = supervising.Supervisor(tmp_path, config, [config.named("area-0")])
    monkeypatch.setattr(supervising, "time", SimpleNamespace(monotonic=lambda: now_s))
    monkeypatch.setattr(supervising, "_wait_for_signal", wait)
    monkeypatch.setattr(supervising, "saved_config", lambda _: str(now_s).encode())
    own._follow_settings = lambda: looks_s.append(now_s)
    own._fork, own._reap = lambda _: starts_s.append(now_s), reap
    own._supervise(20, None)
    assert starts_s == [0, 5]
    assert max(later - earlier for earlier, later in pairwise([0, *looks_s, 20])) < 1


def test_a_log_is_trimmed_under_its_writer(tmp_path):
    path = tmp_path / "area-0.log"
    with path.open("ab", buffering=0) as writer:
        writer.write(b"old\n" * logs.LOG_BYTES)
        logs.trim(path)
        writer.write(b"new\n")
    assert path.read_bytes() == b"new\n"
    assert path.with_suffix(".log.1").stat().st_size == logs.LOG_BYTES
