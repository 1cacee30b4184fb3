import hashlib
import io
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from swingwatch.cli.main import dispatch
from swingwatch.errors import UserError
from swingwatch.ledger import binary, release


@pytest.fixture(autouse=True)
def bare_machine(tmp_path, monkeypatch):
    """It has no etcd and no apt, and upstream is a folder."""
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr("platform.machine", lambda: "x86_64")
    monkeypatch.setattr(release, "UPSTREAM", tmp_path.as_uri())


@pytest.fixture
def archive(tmp_path, monkeypatch):
    path = tmp_path / f"etcd-v{release.VERSION}-linux-amd64.tar.gz"
    with tarfile.open(path, "w:gz") as files:
        member = tarfile.TarInfo("etcd")
        member.size = len(b"the program")
        files.addfile(member, io.BytesIO(b"the program"))
    digest = hashlib.sha256(path.read_bytes()).hexdigest()
    monkeypatch.setitem(release.ARCHIVES, digest, ("amd64", "etcd"))
    return path


def put_on_path(folder, script):
    (folder / "etcd").write_text(script)
    (folder / "etcd").chmod(0o755)


def printing(version):
    return f"#!/bin/sh\necho 'etcd Version: {version}'\necho 'Go Version: go1.16.3'\n"


@pytest.mark.parametrize("version", ["3.5.28", "3.5.36"])
def test_a_tested_etcd_on_path_is_preferred(tmp_path, version):
    put_on_path(tmp_path, printing(version))
    assert binary.find_etcd() == tmp_path / "etcd"


@pytest.mark.parametrize("version", ["3.3.25", "3.4.16", "3.5.5", "3.5.27"])
def test_an_old_etcd_is_never_run(tmp_path, archive, version):
    put_on_path(tmp_path, printing(version))
    assert binary.find_etcd().read_bytes() == b"the program"


@pytest.mark.parametrize(
    ("script", "cause"),
    [
        (printing("3.6.0-rc.1"), "3.6.0, which swingwatch has not been tested with"),
        (printing("3.7.4"), "3.7.4, which swingwatch has not been tested with"),
        (printing("unknown"), "does not say which version"),
        ("", "does not run"),
    ],
)
def test_an_untested_etcd_is_refused(tmp_path, script, cause):
    put_on_path(tmp_path, script)
    with pytest.raises(UserError, match=f"{cause}.*: put etcd"):
        binary.find_etcd()


def test_many_callers_share_one_fetch(monkeypatch):
    fetched = []

    def fetch(path):
        fetched.append(path)
        time.sleep(0.05)
        path.touch()

    monkeypatch.setattr(release, "fetch", fetch)
    with ThreadPoolExecutor(4) as pool:
        found = list(pool.map(lambda _: binary.find_etcd(), range(4)))
    assert found == fetched * 4


def test_an_altered_download_is_refused_in_one_line_with_advice(archive):
    archive.write_bytes(archive.read_bytes() + b"\0")
    with pytest.raises(UserError, match=r"^could not fetch etcd .*SHA-256 is not.*: put etcd.*$"):
        binary.find_etcd()
    assert not binary.cached_etcd().exists()


def test_an_archive_carried_by_hand_installs_with_no_network(tmp_path, archive, monkeypatch):
    carried = archive.rename(tmp_path / "carried")
    assert dispatch(["ledger", "install", str(carried)]) == 0
    assert binary.find_etcd().read_bytes() == b"the program"
    assert dispatch(["ledger", "install", str(carried), "--to", str(tmp_path / "bin")]) == 0
    assert (tmp_path / "bin" / "etcd").read_bytes() == b"the program"
    monkeypatch.setattr("platform.machine", lambda: "aarch64")
    with pytest.raises(UserError, match="for this processor"):
        dispatch(["ledger", "install", str(carried)])
