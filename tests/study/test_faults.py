"""A study whose processes are killed."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psutil
import pytest

from swingwatch import UserError, make_study, open_study
from swingwatch.study.pool import local_pool
from swingwatch.study.store import Store

pytestmark = pytest.mark.slow
PATIENCE_S = 120


def until(holds):
    deadline_s = time.monotonic() + PATIENCE_S
    while not (found := holds()):
        assert time.monotonic() < deadline_s
        time.sleep(0.01)
    return found


def parts_done(out):
    with suppress(UserError):
        return Store(out).parts()


def test_a_run_that_is_killed_halfway_resumes_to_the_same_study(archive, study, tmp_path):
    command = [sys.executable, "-m", "swingwatch", "analyze", archive, "--out", tmp_path]
    with subprocess.Popen([*command, "--jobs", "1"]) as first:
        until(lambda: parts_done(tmp_path))
        [worker] = psutil.Process(first.pid).children()
        worker.suspend()
        with pytest.raises(UserError, match="another `analyze` is working"):
            make_study(archive, tmp_path)
        first.kill()
    until(lambda: not worker.is_running() or worker.status() == psutil.STATUS_ZOMBIE)
    with pytest.raises(UserError, match="not finished"):
        open_study(tmp_path)
    second = subprocess.run(command, capture_output=True, text=True, check=True)
    assert "Analyzing 1 of 2 parts" in second.stderr
    assert open_study(tmp_path).findings == study.findings
    assert list(open_study(tmp_path).records()) == list(study.records())


def test_an_interrupted_run_does_not_wait_for_its_workers():
    with pytest.raises(KeyboardInterrupt), local_pool(1, False) as pool:
        endless = pool.executor.submit(time.sleep, 86400)
        until(endless.running)
        raise KeyboardInterrupt
    assert endless.done()


def test_a_dask_cluster_that_loses_a_worker_gives_the_same_study(archive, study, tmp_path):
    from distributed import Client, LocalCluster

    def busy_pid():
        working = (at for at, keys in client.processing().items() if "work_out" in str(keys))
        return pids.get(next(working, None))

    hidden = {"dashboard_address": None, "host": "127.0.0.1", "local_directory": tmp_path}
    with (
        LocalCluster(n_workers=2, threads_per_worker=1, **hidden) as cluster,
        Client(cluster, set_as_default=False) as client,
        ThreadPoolExecutor(1) as thread,
    ):
        pids = client.run(os.getpid)
        made = thread.submit(make_study, archive, tmp_path / "out", dask=cluster.scheduler_address)
        os.kill(until(busy_pid), signal.SIGKILL)
        assert not made.done()
        assert made.result().findings == study.findings
    assert list(made.result().records()) == list(study.records())
