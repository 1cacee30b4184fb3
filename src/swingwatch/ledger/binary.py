"""Finding an etcd that the keeper was tested with: on PATH, installed with us, or else fetched."""

import fcntl
import logging
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from swingwatch.errors import UserError
from swingwatch.ledger import release
from swingwatch.system.files import cache_folder, write_durably

log = logging.getLogger(__name__)

VERSION_TIMEOUT_S = 60
ADVICE = "put etcd 3.5.28 or a later 3.5 on PATH, or see `swingwatch ledger download --help`"


def find_etcd() -> Path:
    """An older etcd on PATH is passed over, as a later one reads its files. Not a newer one."""
    if found := shutil.which("etcd"):
        version = version_of(Path(found))
        named = f"{found} is etcd {'.'.join(map(str, version))}"
        if version >= release.NEXT_SERIES:
            raise UserError(f"{named}, which swingwatch has not been tested with: {ADVICE}")
        if version >= release.OLDEST:
            return Path(found)
        log.info("%s, which is too old", named)
    # The offline archive puts it here, and a service's PATH does not lead here.
    if (own := Path(sys.prefix, "bin", "etcd")).is_file():
        return own
    try:
        return _cached() or _fetch()
    except (OSError, UserError) as error:
        raise UserError(f"could not fetch etcd ({error}): {ADVICE}") from None


def _cached() -> Path | None:
    return max(cache_folder().glob("etcd-3.5.*"), default=None)


def _fetch() -> Path:
    cache_folder().mkdir(parents=True, exist_ok=True)
    with (cache_folder() / "fetch.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        return _cached() or install(None)


def install(archive: bytes | None, folder: Path | None = None) -> Path:
    """From the first source whose build runs here, unless an archive is given."""
    if archive is None:
        log.info("fetching etcd")
        return release.download(release.own_processor(), lambda fetched: install(fetched, folder))
    place = folder or cache_folder()
    place.mkdir(parents=True, exist_ok=True)
    draft = place / f".etcd-{os.getpid()}"
    write_durably(draft, release.program_in(archive), mode=0o755)
    try:
        version = version_of(draft)
        number = ".".join(map(str, version))
        if not release.OLDEST <= version < release.NEXT_SERIES:
            raise UserError(f"the archive holds etcd {number}: {ADVICE}")
        return draft.replace(place / ("etcd" if folder else f"etcd-{number}"))
    finally:
        draft.unlink(missing_ok=True)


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
