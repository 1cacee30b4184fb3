"""The archive that `deploy/build-archive` makes, and the installer inside it."""

import configparser
import hashlib
import platform
import re
import shutil
import subprocess
import sys
from importlib.metadata import version
from pathlib import Path

import pytest
from support.waiting import wait_until

from bench.live import LiveCluster

ROOT = Path(__file__).parents[2]
PYTHON = "{}.{}".format(*sys.version_info)
TARGET = {"version": "9.9.9", "processor": platform.machine(), "python": PYTHON, "glibc": "2.17"}
# All that the installer may run, apart from Python.
TOOLS = "chmod cp dirname getconf grep ln mkdir nice readlink realpath rm sha256sum sort sync uname"


def install(unpacked, under, environment=None):
    command = [unpacked / "install", "--python", sys.executable, "--under", under]
    return subprocess.run(command, capture_output=True, text=True, env=environment)


def pins(group):
    return set((ROOT / "requirements" / f"{group}.txt").read_text().split())


@pytest.fixture
def archive(folder):
    """Request it before `ip`, since building needs the network."""
    command = [ROOT / "deploy/build-archive", "--python", PYTHON, "--to", folder]
    return Path(subprocess.check_output(command, text=True).strip())


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_it_installs_and_publishes_with_no_network_and_no_compiler(
    archive, ip, folder, monkeypatch
):
    monkeypatch.chdir(folder)
    subprocess.run(["sha256sum", "--check", f"{archive.name}.sha256"], check=True)
    subprocess.run(["tar", "-xf", archive], check=True)
    (tools := folder / "tools").mkdir()
    for tool in TOOLS.split():
        (tools / tool).symlink_to(shutil.which(tool))
    bare = {"PATH": str(tools), "HOME": str(folder / "home")}
    (old := folder / "opt/swingwatch-old").mkdir(parents=True)
    (link := folder / "opt/swingwatch").symlink_to(old)

    done = install(archive.with_suffix(""), folder / "opt", bare)
    assert done.returncode == 0, done.stderr
    assert link.resolve() == old
    [change_over] = re.findall(r"ln -sfT .*", done.stdout)
    subprocess.run(change_over, shell=True, check=True)

    for service in (ROOT / "deploy").glob("*.service"):
        unit = configparser.ConfigParser(interpolation=None)
        unit.read(link / "deploy" / service.name)
        assert unit["Service"]["ExecStart"].startswith("/opt/swingwatch/bin/swingwatch ")
    licences = (link / "LICENCES.txt").read_text().replace("_", "-")
    listed = {"==".join(line.split()[:2]) for line in licences.splitlines()}
    assert listed > pins("archive") and "not stated" not in licences
    extras = "import apprise, hat.drivers.iec104, joserfc.jwt, py1815, pyarrow.parquet"
    subprocess.run([link / "bin/python", "-c", extras], env=bare, check=True)

    program = ["env", "-i", *map("=".join, bare.items()), str(link / "bin/swingwatch")]
    printed = subprocess.check_output([*program, "--version"], text=True)
    assert printed == f"swingwatch {version('swingwatch')}\n"
    # The simulated grid rings every 36 s, so a slow start only makes this wait for a later one.
    with LiveCluster(folder / "cluster", 6, program=program) as cluster:
        wait_until(lambda: re.search(r"Z  0\.\d\d Hz \d+\.\d%", cluster.output.read_text()), 300)


def test_it_packs_the_versions_that_the_tests_run():
    packed = {pin for pin in pins("archive") if not pin.startswith("pip==")}
    assert pins("runtime") < packed < pins("dev")
    for extra in ("apprise", "dnp3", "iec104", "oidc"):
        assert pins(extra) <= packed


def stand_in(folder, **target):
    """An unpacked archive whose checksums hold, though its one wheel is no wheel."""
    (folder / "wheels").mkdir(parents=True)
    shutil.copy(ROOT / "deploy/archive/install", folder)
    (folder / "TARGET").write_text("".join(f"{k}={v}\n" for k, v in (TARGET | target).items()))
    (folder / "wheels/pip-1-py3-none-any.whl").write_text("no wheel")
    sums = [
        f"{hashlib.sha256(path.read_bytes()).hexdigest()}  {path.relative_to(folder)}\n"
        for path in folder.rglob("*")
        if path.is_file()
    ]
    (folder / "SHA256SUMS").write_text("".join(sums))
    return folder


@pytest.mark.parametrize(
    ("target", "cause"),
    [
        (
            {"processor": "s390x"},
            f"for Linux s390x, and this machine is Linux {platform.machine()}",
        ),
        ({"glibc": "2.100"}, "needs glibc 2.100 or later, and this machine has glibc 2."),
        ({"python": "3.1"}, f"is for Python 3.1, and {sys.executable} is Python {PYTHON}"),
    ],
    ids=["processor", "glibc", "python"],
)
def test_another_kind_of_machine_is_refused_with_the_cause(tmp_path, target, cause):
    done = install(stand_in(tmp_path / "archive", **target), tmp_path / "opt")
    assert done.returncode == 1 and cause in done.stderr
    assert not (tmp_path / "opt").exists()


@pytest.mark.parametrize("name", ["TARGET", "wheels/pip-1-py3-none-any.whl", "SHA256SUMS"])
@pytest.mark.parametrize("damage", [Path.unlink, lambda path: path.write_text("other")])
def test_a_damaged_or_missing_file_is_named_and_nothing_is_installed(tmp_path, name, damage):
    damage(stand_in(tmp_path / "archive") / name)
    done = install(tmp_path / "archive", tmp_path / "opt")
    assert done.returncode == 1 and f"{name}: " in done.stderr
    assert "damaged or missing" in done.stderr and not (tmp_path / "opt").exists()


def test_a_release_that_is_installed_is_never_touched(tmp_path):
    (installed := tmp_path / "opt/swingwatch-9.9.9/bin").mkdir(parents=True)
    done = install(stand_in(tmp_path / "archive"), tmp_path / "opt")
    assert done.returncode == 1 and "exists already" in done.stderr
    assert list(installed.parent.rglob("*")) == [installed]


def test_an_installation_that_fails_leaves_nothing_behind(tmp_path):
    done = install(stand_in(tmp_path / "archive"), tmp_path / "opt")
    assert done.returncode != 0 and "nothing was installed" in done.stderr
    assert list((tmp_path / "opt").iterdir()) == []
