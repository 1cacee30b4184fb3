"""Finding an etcd that the keeper was tested with: the one on PATH, or else the pinned release."""

import fcntl
import logging
import os
import re
import shutil
import subprocess
from pathlib import Path

from swingwatch.errors import UserError
from swingwatch.ledger import release

log = logging.getLogger(__name__)

# Earlier ones can answer a stale read after a pause. Later series may change the log's format,
# which wal.py reads, and 3.7 renames a flag that process.py passes.
OLDEST, NEXT_SERIES = (3, 5, 28), (3, 6, 0)
VERSION_TIMEOUT_S = 60
ADVICE = "put etcd 3.5.28 or a later 3.5 on PATH, or see `swingwatch ledger install --help`"


def cached_etcd() -> Path:
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    return cache / "swingwatch" / f"etcd-{release.VERSION}"


def find_etcd() -> Path:
    """An older etcd on PATH is passed over, as the pinned one reads its files. Not a newer one."""
    if found := shutil.which("etcd"):
        version = version_of(Path(found))
        named = f"{found} is etcd {'.'.join(map(str, version))}"
        if version >= NEXT_SERIES:
            raise UserError(f"{named}, which swingwatch has not been tested with: {ADVICE}")
        if version >= OLDEST:
            return Path(found)
        log.info("%s, which is too old; using %s", named, release.VERSION)
    binary = cached_etcd()
    if binary.exists():
        return binary
    try:
        binary.parent.mkdir(parents=True, exist_ok=True)
        with binary.with_name("fetch.lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not binary.exists():
                log.info("fetching etcd %s into %s", release.VERSION, binary.parent)
                release.fetch(binary)
    except (OSError, UserError) as error:
        raise UserError(f"could not fetch etcd {release.VERSION} ({error}): {ADVICE}") from None
    return binary


def version_of(binary: Path) -> tuple[int, ...]:
    try:
        printed = subprocess.run(
            [binary, "--version"], capture_output=True, timeout=VERSION_TIMEOUT_S
        ).stdout
    except (OSError, subprocess.TimeoutExpired) as error:
        raise UserError(f"{binary} does not run ({error}): {ADVICE}") from None
    if not (match := re.search(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", printed)):
        raise UserError(f"{binary} does not say which version of etcd it is: {ADVICE}")
    return tuple(map(int, match.groups()))
