"""Sealed files, such as the ledger's old records. Every store keeps each one for ever."""

import logging
import os
from pathlib import Path

from swingwatch.archive.batch import checked, digest_of, with_checksum
from swingwatch.system.files import OWNER_ONLY, make_private, write_durably

log = logging.getLogger(__name__)


class SealedFiles:
    """A file is one byte of format, 16 of SHA-256, and the content."""

    def __init__(self, folder: Path) -> None:
        make_private(folder)
        self.folder = folder
        self.names = {path.name for path in folder.iterdir() if not path.name.startswith(".")}
        self._digest = b""
        self._unreadable: set[str] = set()

    def digest(self) -> bytes:
        """Of the names, so that stores that agree need not list them."""
        self._digest = self._digest or digest_of(" ".join(sorted(self.names)).encode())
        return self._digest

    def put(self, name: str, content: bytes) -> bool:
        """False if the name is taken by other content. Reads the new file back from the disk."""
        if (held := self.get(name)) is not None:
            return held == content
        path = self.folder / name
        write_durably(path, with_checksum(content), OWNER_ONLY)
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        self.names.add(name)
        self._digest = b""
        if self.get(name) != content:
            raise OSError(f"{path} does not read back as it was written")
        return True

    def retry_unreadable(self) -> None:
        for name in self._unreadable - self.names:
            self.names.add(name)
            self._digest = b""
            self.get(name)

    def get(self, name: str) -> bytes | None:
        """A damaged file is set aside, and so gets repaired."""
        if name not in self.names:
            return None
        path = self.folder / name
        try:
            stored = path.read_bytes()
        except FileNotFoundError:
            self._unreadable.discard(name)
            log.error("%s has gone, and will be copied again from the other stores", path)
        except OSError as error:  # it stays where it is, until it is replaced or can be read
            if name not in self._unreadable:
                log.error("%s cannot be read, and will be copied again: %s", path, error)
            self._unreadable.add(name)
        else:
            self._unreadable.discard(name)
            if (content := checked(stored)) is not None:
                return content
            log.error("%s is damaged, and will be copied again from the other stores", path)
            path.replace(path.with_name(f".{name}.damaged"))
        self.names.discard(name)
        self._digest = b""
        return None
