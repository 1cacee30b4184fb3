"""Where etcd comes from, and how to unpack it.

Debian drops a build when the next one arrives, so any that its signed lists offer will do, within
the tested range. etcd's own release stays for good, and is known by its hash.
"""

import hashlib
import io
import platform
import re
import shutil
import subprocess
import tarfile
import tempfile
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from http.client import HTTPException
from pathlib import Path
from typing import TypeVar

from swingwatch.errors import UserError

# Earlier ones can answer a stale read after a pause. Later series may change the log's format,
# which wal.py reads, and 3.7 renames a flag that process.py passes.
OLDEST, NEXT_SERIES = (3, 5, 28), (3, 6, 0)
DEBIAN_PACKAGE, DEBIAN_SUITES = "etcd-server", ("forky", "sid")
DEBIAN_KEYRING = "/usr/share/keyrings/debian-archive-keyring.gpg"
VERSION = "3.5.37"
UPSTREAM = f"https://github.com/etcd-io/etcd/releases/download/v{VERSION}"
UPSTREAM_SHA256 = {
    "amd64": "0efac60d0d5546b1745a52856fd7d3317b1485a2b5f4abbed0f45a2d39cd8974",
    "arm64": "36cb9db788a32623dcdd2695d2f69eed46ea308907e00d37fe057710bf841aa0",
}
EARLIER_SHA256 = (  # of 3.5.30: etcd's own two archives, and Debian's
    "a495115162845640be08c6cda069ff961260dbced53207c5a83b1b006ff2ea8e",
    "4d19473d2567a58e1dbf556e0813b91d506666e58d23bfd5370660c67639eb5e",
    "11a4f7e350c5020b83edff5160a6063d4e56ac9cd014d21ce8916378bf96de79",
)
PROCESSORS = {"x86_64": "amd64", "aarch64": "arm64"}
DEB_MAGIC = b"!<arch>\n"
MOST_ARCHIVE_BYTES = 64 << 20
TIMEOUT_S = 120
Used = TypeVar("Used")


def own_processor() -> str:
    if platform.machine() not in PROCESSORS:
        raise UserError(f"no build is known for {platform.machine()}")
    return PROCESSORS[platform.machine()]


def download(processor: str, use: Callable[[bytes], Used], *, upstream_first: bool = False) -> Used:
    """Tries each source until `use` takes its archive. Sites often allow only their own mirror."""
    sources: list[Callable[[str], bytes]] = [partial(_from_debian, each) for each in DEBIAN_SUITES]
    sources.insert(0 if upstream_first else len(sources), _from_upstream)
    causes = []
    for source in sources:
        try:
            return use(source(processor))
        except (OSError, HTTPException, subprocess.SubprocessError, UserError) as error:
            causes.append(str(error).partition("\n")[0])
    raise UserError("; ".join(dict.fromkeys(causes)))


def check_hash(archive: bytes, expected: str | None) -> None:
    known = [expected.lower()] if expected else [*UPSTREAM_SHA256.values(), *EARLIER_SHA256]
    if hashlib.sha256(archive).hexdigest() not in known:
        what = "the one given" if expected else f"that of etcd {VERSION}, and no other was given"
        raise UserError(f"the archive's SHA-256 is not {what}")


def program_in(archive: bytes) -> bytes:
    if archive.startswith(DEB_MAGIC):
        archive = _run("dpkg-deb", "--fsys-tarfile", "/dev/stdin", content=archive)
    with suppress(tarfile.TarError), tarfile.open(fileobj=io.BytesIO(archive)) as files:
        for member in files:
            is_program = (
                member.isfile() and member.mode & 0o100 and Path(member.name).name == "etcd"
            )
            if is_program and (program := files.extractfile(member)):
                return program.read()
    raise UserError("the archive holds no program named etcd")


def _from_debian(suite: str, processor: str) -> bytes:
    """With package lists of its own, so it needs no root and changes nothing on the machine."""
    source = f"deb [signed-by={DEBIAN_KEYRING}] {_debian_mirror()} {suite} main\n"
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        (folder / "sources.list").write_text(source)
        (folder / "lists" / "partial").mkdir(parents=True)
        settings = {
            "Dir::Etc::SourceList": folder / "sources.list",
            "Dir::Etc::SourceParts": "-",
            "Dir::State::Lists": folder / "lists",
            "Dir::State::Status": "/dev/null",
            "Dir::Cache": folder,
            "APT::Architecture": processor,
            "Acquire::Languages": "none",
        }
        lines = [f'{name} "{value}";' for name, value in settings.items()]
        hooks_and_processors = "#clear APT::Update; #clear APT::Architectures;"
        (folder / "apt.conf").write_text("\n".join([hooks_and_processors, *lines, ""]))
        options = ["-c", str(folder / "apt.conf")]
        _run("apt-get", "-qq", *options, "update")
        version = _newest_tested(_run("apt-cache", *options, "madison", DEBIAN_PACKAGE).decode())
        _run("apt-get", "-qq", *options, "download", f"{DEBIAN_PACKAGE}={version}", folder=folder)
        return b"".join(path.read_bytes() for path in folder.glob("*.deb"))


def _newest_tested(listing: str) -> str:
    """Of `apt-cache madison`'s lines, which have the newest first."""
    for version, *numbers in re.findall(r"\| +((\d+)\.(\d+)\.(\d+)\S*) \|", listing):
        if OLDEST <= tuple(map(int, numbers)) < NEXT_SERIES:
            return str(version)
    raise UserError("Debian has no etcd from 3.5.28 to a later 3.5")


def _debian_mirror() -> str:
    if shutil.which("apt-get"):
        listed = _run("apt-get", "indextargets", "--no-release-info", "--format", "$(REPO_URI)")
        for mirror in listed.decode().split():
            if mirror.endswith("/debian/"):
                return mirror
    raise UserError("this machine has no Debian mirror")


def _from_upstream(processor: str) -> bytes:
    url = f"{UPSTREAM}/etcd-v{VERSION}-linux-{processor}.tar.gz"
    with urllib.request.urlopen(url, timeout=TIMEOUT_S) as response:
        archive = bytes(response.read(MOST_ARCHIVE_BYTES))
    check_hash(archive, UPSTREAM_SHA256[processor])
    return archive


def _run(*command: str, content: bytes = b"", folder: Path | None = None) -> bytes:
    done = subprocess.run(
        command, input=content, capture_output=True, cwd=folder, timeout=TIMEOUT_S
    )
    if done.returncode:
        last_line = done.stderr.decode(errors="replace").strip().rpartition("\n")[2]
        raise UserError(f"{command[0]}: {last_line}")
    return done.stdout
