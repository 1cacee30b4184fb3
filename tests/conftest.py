"""Shares the tests among worker processes, so that real clusters do not starve each other."""

import ctypes
import gc
import inspect
import itertools
import os
import runpy
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from support.stalls import CLOCKS

# isort: split
# Only now, so that the product binds those clocks.
from support.site import Site

# Before any test imports numpy: the package limits BLAS to one thread, and on a busy machine
# more threads make a two-second test take minutes.
import swingwatch  # noqa: F401
from swingwatch.phasor import transport

CLONE_NEWNET = 0x40000000
CORES = len(os.sched_getaffinity(0))
MOST_WORKERS = 8
CORES_A_CLUSTER = 3
LANES = max(1, CORES // CORES_A_CLUSTER)
# These start etcd or a whole cluster. Each entry stays on one worker, and the slowest come first.
CLUSTER_TESTS = (
    "tests/drill/test_drill.py",
    "tests/ledger/",
    "tests/live/",
    "tests/control_room/",
    "tests/cli/test_up",
)


class EarlyFailures:
    """A long run shows each failure as it comes, and again at its end."""

    def __init__(self, config):
        self._config = config

    @pytest.hookimpl(trylast=True)
    def pytest_runtest_logreport(self, report):
        if report.failed:
            terminal = self._config.pluginmanager.get_plugin("terminalreporter")
            terminal.write(f"\nFAILED {report.nodeid}\n{report.longreprtext}\n", flush=True)


def pytest_configure(config):
    roomy = Path(__file__).parent / "support/roomy"
    os.environ["ROOMY_DEVICE"] = str(Path(tempfile.gettempdir()).stat().st_dev)
    paths = str(roomy), os.environ.get("PYTHONPATH")
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    runpy.run_path(roomy / "sitecustomize.py")
    if config.getoption("numprocesses", None):
        config.pluginmanager.register(EarlyFailures(config))


def pytest_xdist_auto_num_workers(config):
    return LANES if config.option.markexpr == "slow" else min(CORES, MOST_WORKERS)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    def rank(item):
        ranks = (n for n, prefix in enumerate(CLUSTER_TESTS) if item.nodeid.startswith(prefix))
        return next(ranks, len(CLUSTER_TESTS))

    slow_tests = itertools.count()
    items.sort(key=rank)
    for item in items:
        starts_cluster = rank(item) < len(CLUSTER_TESTS)
        if not item.get_closest_marker("slow"):
            group = f"cluster-{rank(item) % LANES}" if starts_cluster else item.path.stem
        elif starts_cluster:
            group = f"slow-{next(slow_tests) % LANES}"
        else:
            continue  # it goes to the next worker that is free
        item.add_marker(pytest.mark.xdist_group(group))


def pytest_collection_finish():
    CLOCKS.uninstall()
    gc.freeze()  # or each full collection would stop a test to look through all the others


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    """A cluster of real processes keeps the real time, so its test must too."""
    is_real = "site" in item.fixturenames or item.get_closest_marker("real_time")
    if is_real or not inspect.iscoroutinefunction(item.obj):
        return (yield)

    def arrival_s(notes, by_the_kernel=transport._arrival_s):
        return (real_s := by_the_kernel(notes)) and CLOCKS.shown_at(real_s)

    with CLOCKS.without_stalls(), pytest.MonkeyPatch.context() as patch:
        patch.setattr(transport, "_arrival_s", arrival_s)
        return (yield)


@pytest.fixture
def folder(tmp_path):
    """For what is too large to keep."""
    yield tmp_path
    shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
def site(folder):
    site = Site(folder)
    yield site
    site.stop(*site.running)


@pytest.fixture
def ip():
    """Moves the test into a network of its own, and gives the means to change that."""

    def ip(*commands):
        for command in commands:
            subprocess.run(["ip", *command.split()], check=True)

    libc = ctypes.CDLL(None)
    with Path("/proc/thread-self/ns/net").open() as usual:
        if not shutil.which("ip") or libc.unshare(CLONE_NEWNET):
            pytest.skip("it needs `ip`, and root's right to make a network namespace")
        try:
            ip("link set lo up")
            yield ip
        finally:
            libc.setns(usual.fileno(), CLONE_NEWNET)
