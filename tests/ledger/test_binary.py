import hashlib
import io
import shlex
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
    monkeypatch.setattr("sys.prefix", str(tmp_path / "installation"))
    monkeypatch.setattr("platform.machine", lambda: "x86_64")
    monkeypatch.setattr(release, "UPSTREAM", tmp_path.as_uri())


def pack(path, script):
    with tarfile.open(path, "w:gz") as files:
        member = tarfile.TarInfo("release/etcd")
        member.size, member.mode = len(script), 0o755
        files.addfile(member, io.BytesIO(script.encode()))
    return hashlib.sha256(path.read_bytes()).hexdigest()


@pytest.fixture
def archive(tmp_path, monkeypatch):
    path = tmp_path / f"etcd-v{release.VERSION}-linux-amd64.tar.gz"
    monkeypatch.setitem(release.UPSTREAM_SHA256, "amd64", pack(path, printing(release.VERSION)))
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


def test_an_installations_own_etcd_serves_unless_path_has_a_tested_one(tmp_path):
    (own := tmp_path / "installation" / "bin").mkdir(parents=True)
    put_on_path(own, printing("3.5.30"))
    assert binary.find_etcd() == own / "etcd"
    put_on_path(tmp_path, printing("3.4.23"))
    assert binary.find_etcd() == own / "etcd"
    put_on_path(tmp_path, printing("3.5.37"))
    assert binary.find_etcd() == tmp_path / "etcd"


@pytest.mark.parametrize("version", ["3.3.25", "3.4.16", "3.5.5", "3.5.27"])
def test_an_old_etcd_is_never_run(tmp_path, archive, version):
    put_on_path(tmp_path, printing(version))
    assert binary.find_etcd().read_text() == printing(release.VERSION)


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


def test_many_callers_share_one_fetch(archive, monkeypatch):
    fetched = []

    def fetch(processor):
        fetched.append(processor)
        time.sleep(0.05)
        return archive.read_bytes()

    monkeypatch.setattr(release, "_from_upstream", fetch)
    with ThreadPoolExecutor(4) as pool:
        found = set(pool.map(lambda _: binary.find_etcd(), range(4)))
    assert (len(found), fetched) == (1, ["amd64"])


def test_any_tested_build_of_debian_will_do():
    def listing(*versions):
        return "".join(f"etcd-server |   {each} | a mirror sid/main\n" for each in versions)

    assert release._newest_tested(listing("3.6.4-1", "3.5.33-1+b2", "3.5.30-2")) == "3.5.33-1+b2"
    with pytest.raises(UserError, match="Debian has no etcd"):
        release._newest_tested(listing("3.6.4-1", "3.5.16-4"))


@pytest.mark.parametrize("script", [printing("3.5.33"), "for a newer C library"])
def test_a_build_of_debian_is_used_only_if_it_runs_here(tmp_path, archive, monkeypatch, script):
    pack(tmp_path / "debian", script)
    monkeypatch.setattr(release, "_from_debian", lambda *_: (tmp_path / "debian").read_bytes())
    version = "3.5.33" if "3.5.33" in script else release.VERSION
    assert binary.find_etcd().name == f"etcd-{version}"


def test_an_altered_download_is_refused_in_one_line_with_advice(archive):
    archive.write_bytes(archive.read_bytes() + b"\0")
    with pytest.raises(UserError, match=r"^could not fetch etcd .*SHA-256 is not.*: put etcd.*$"):
        binary.find_etcd()
    assert not list(binary.cache_folder().glob("*etcd*"))


def test_a_download_installs_with_no_network_by_the_command_that_it_prints(
    tmp_path, archive, monkeypatch, capsys
):
    monkeypatch.chdir(tmp_path)
    assert dispatch(["ledger", "download", "carried"]) == 0
    archive.unlink()
    _, *command, _ = shlex.split(capsys.readouterr().out)
    assert dispatch([*command, "bin"]) == 0
    assert (tmp_path / "bin" / "etcd").read_text() == printing(release.VERSION)
    assert dispatch(["ledger", "install", "carried"]) == 0
    assert binary.find_etcd().read_text() == printing(release.VERSION)


def test_an_unknown_archive_needs_its_hash_and_a_tested_etcd(tmp_path):
    digest = pack(path := tmp_path / "carried", printing("3.6.1"))
    for options, cause in [
        ([], "no other was given"),
        (["--sha256", "0" * 64], "not the one given"),
        (["--sha256", digest], "holds etcd 3.6.1"),
    ]:
        with pytest.raises(UserError, match=cause):
            dispatch(["ledger", "install", str(path), *options])
    assert not list(binary.cache_folder().glob("*etcd*"))
