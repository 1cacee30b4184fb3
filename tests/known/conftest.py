import ctypes
import shutil
import subprocess
from pathlib import Path

import pytest
from support.archive import open_rig
from support.gateway import gateway_rig
from support.site import Site

CLONE_NEWNET = 0x40000000


@pytest.fixture
def folder(tmp_path):
    """For what is too large to keep."""
    yield tmp_path
    shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
async def rig(tmp_path):
    async with gateway_rig(tmp_path) as rig:
        yield rig


@pytest.fixture
async def stores(folder, monkeypatch, request):
    """Four stores, all running. The parameter is the number of areas."""
    (folder / "cluster").mkdir()
    async with open_rig(folder / "cluster", monkeypatch, getattr(request, "param", 2)) as rig:
        rig.start()
        await rig.settled()
        yield rig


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
