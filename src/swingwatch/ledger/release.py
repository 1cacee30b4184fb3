"""The pinned etcd release: where its builds come from, their hashes, and how to unpack them."""

import hashlib
import io
import platform
import shutil
import subprocess
import tarfile
import tempfile
import urllib.request
from http.client import HTTPException
from pathlib import Path

from swingwatch.errors import UserError
from swingwatch.files import write_durably

VERSION = "3.5.30"
DEBIAN_PACKAGE, DEBIAN_SUITE = f"etcd-server={VERSION}-2", "forky"
DEBIAN_KEYRING = "/usr/share/keyrings/debian-archive-keyring.gpg"
DEBIAN_GLIBC = 34  # the minor version that Debian's build needs
UPSTREAM = f"https://github.com/etcd-io/etcd/releases/download/v{VERSION}"
ARCHITECTURES = {"x86_64": "amd64", "aarch64": "arm64"}
# By SHA-256: each archive's architecture, and where the program is inside it.
ARCHIVES = {
    "11a4f7e350c5020b83edff5160a6063d4e56ac9cd014d21ce8916378bf96de79": ("amd64", "./usr/bin/etcd"),
    "a495115162845640be08c6cda069ff961260dbced53207c5a83b1b006ff2ea8e": (
        "amd64",
        f"etcd-v{VERSION}-linux-amd64/etcd",
    ),
    "4d19473d2567a58e1dbf556e0813b91d506666e58d23bfd5370660c67639eb5e": (
        "arm64",
        f"etcd-v{VERSION}-linux-arm64/etcd",
    ),
}
DEB_MAGIC = b"!<arch>\n"
MOST_ARCHIVE_BYTES = 64 << 20
TIMEOUT_S = 120


def fetch(binary: Path) -> None:
    """From the machine's own Debian mirror if it has one, since sites allow that, else upstream."""
    causes = []
    for download in (_from_debian, _from_upstream):
        try:
            return install(download(), binary)
        except (OSError, HTTPException, subprocess.SubprocessError, UserError) as error:
            causes.append(str(error).partition("\n")[0])
    raise UserError("; ".join(causes))


def install(archive: bytes, binary: Path) -> None:
    architecture, inside = ARCHIVES.get(hashlib.sha256(archive).hexdigest(), (None, ""))
    if architecture != _architecture():
        raise UserError(f"the archive's SHA-256 is not that of etcd {VERSION} for this processor")
    if archive.startswith(DEB_MAGIC):
        archive = _run("dpkg-deb", "--fsys-tarfile", "/dev/stdin", content=archive)
    with tarfile.open(fileobj=io.BytesIO(archive)) as files:
        program = files.extractfile(inside)
        assert program is not None
        write_durably(binary, program.read(), mode=0o755)


def _architecture() -> str:
    if platform.machine() not in ARCHITECTURES:
        raise UserError(f"no build is pinned for {platform.machine()}")
    return ARCHITECTURES[platform.machine()]


def _from_debian() -> bytes:
    """With package lists of its own, so it needs no root and changes nothing on the machine."""
    source = f"deb [signed-by={DEBIAN_KEYRING}] {_debian_mirror()} {DEBIAN_SUITE} main\n"
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        (folder / "sources.list").write_text(source)
        (folder / "lists" / "partial").mkdir(parents=True)
        settings = {
            "Dir::Etc::SourceList": folder / "sources.list",
            "Dir::Etc::SourceParts": "-",
            "Dir::State::Lists": folder / "lists",
            "Dir::Cache": folder,
            "Acquire::Languages": "none",
        }
        lines = [f'{name} "{value}";' for name, value in settings.items()]
        (folder / "apt.conf").write_text(
            "\n".join(["#clear APT::Update;", *lines, ""])
        )  # its hooks
        apt = ["apt-get", "-qq", "-c", str(folder / "apt.conf")]
        _run(*apt, "update")
        _run(*apt, "download", DEBIAN_PACKAGE, folder=folder)
        return b"".join(path.read_bytes() for path in folder.glob("*.deb"))


def _debian_mirror() -> str:
    library, version = platform.libc_ver()
    runs_here = library == "glibc" and int(version.split(".")[1]) >= DEBIAN_GLIBC
    if runs_here and _architecture() == "amd64" and shutil.which("apt-get"):
        listed = _run("apt-get", "indextargets", "--no-release-info", "--format", "$(REPO_URI)")
        for mirror in listed.decode().split():
            if mirror.endswith("/debian/"):
                return mirror
    raise UserError("no Debian mirror has a build for this machine")


def _from_upstream() -> bytes:
    url = f"{UPSTREAM}/etcd-v{VERSION}-linux-{_architecture()}.tar.gz"
    with urllib.request.urlopen(url, timeout=TIMEOUT_S) as response:
        return bytes(response.read(MOST_ARCHIVE_BYTES))


def _run(*command: str, content: bytes = b"", folder: Path | None = None) -> bytes:
    done = subprocess.run(
        command, input=content, capture_output=True, cwd=folder, timeout=TIMEOUT_S
    )
    if done.returncode:
        last_line = done.stderr.decode(errors="replace").strip().rpartition("\n")[2]
        raise UserError(f"{command[0]}: {last_line}")
    return done.stdout
