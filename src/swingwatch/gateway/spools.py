"""The temporary files of downloads, which several processes write at once."""

import asyncio
import os
import shutil
import tempfile
from array import array
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from itertools import count

from swingwatch.errors import UserError
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.system.linux import memory_file

SIZE = array("Q").itemsize


class NoRoom(UserError):
    def __init__(self) -> None:
        super().__init__(
            "this gateway's temporary folder has too little room to make that file: ask for a"
            " shorter span, or for the format c37, which needs none"
        )


class Spools:
    """Each spool notes its size at a place of its own in one file, which all the workers have."""

    def __init__(self) -> None:
        self.fd, self._taken = memory_file("spools"), set[int]()

    def close(self) -> None:
        os.close(self.fd)

    @contextmanager
    def place(self) -> Iterator["Spool"]:
        self._taken.add(place := next(n for n in count() if n not in self._taken))
        try:
            yield Spool(self.fd, place)
        finally:
            self._taken.remove(place)
            _note(self.fd, place, 0)


class Spool(Scratch):
    """Together, these take at most half of the room that the temporary folder has without them."""

    def __init__(self, fd: int, place: int) -> None:
        super().__init__()
        self._fd, self._place = fd, place

    def write(self, content: bytes) -> int:
        """Raises NoRoom before it can fill the disk."""
        _note(self._fd, self._place, self.size + len(content))
        taken = sum(array("Q", os.pread(self._fd, os.fstat(self._fd).st_size, 0)))
        with suppress(OSError):  # a full disk may leave no usable folder at all
            if taken + len(content) <= shutil.disk_usage(tempfile.gettempdir()).free:
                return super().write(content)
        raise NoRoom

    def close(self) -> None:
        if self.size:
            self._file.close()


def _note(fd: int, place: int, size_bytes: int) -> None:
    os.pwrite(fd, array("Q", [size_bytes]), SIZE * place)


@contextmanager
def closed_aside(close: Callable[[], None]) -> Iterator[None]:
    """Closing waits for a write that a client has left behind, and so for a disk that hangs."""

    def try_to_close() -> None:
        with suppress(OSError):  # it tries again to write what a full disk has refused
            close()

    loop = asyncio.get_running_loop()
    try:
        yield
    finally:
        loop.run_in_executor(None, try_to_close)
