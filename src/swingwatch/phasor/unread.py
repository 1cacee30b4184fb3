"""Frames that wait for a configuration, which are stored too, in case none comes."""

from collections import deque
from collections.abc import Iterable
from itertools import groupby
from pathlib import Path

from swingwatch.phasor.raw import RawRun

PATIENCE_S = 1.5  # a device that is asked answers sooner, and then nothing is stored twice
MAX_UNTAKEN_BYTES = 32 << 20  # as for frames that can be read
MAX_FILE_BYTES = 256 << 20


class UnreadFrames:
    """They outlive a connection, and whatever its decoder drops."""

    def __init__(self, stream: str) -> None:
        self._stream = stream
        self._new: list[bytes] = []
        self._new_bytes = 0
        self._dated: deque[tuple[float, list[bytes]]] = deque()

    def add(self, frames: Iterable[bytes]) -> None:
        for frame in frames:
            if self._new_bytes < MAX_UNTAKEN_BYTES:
                self._new.append(frame)
                self._new_bytes += len(frame)

    def discard(self, frames: Iterable[bytes]) -> None:
        read = set(frames)
        for waiting in (self._new, *(frames for _, frames in self._dated)):
            waiting[:] = [frame for frame in waiting if frame not in read]

    def take(self, now_s: float) -> list[RawRun]:
        """Those that have waited too long, filed by their arrival."""
        if self._new:
            self._dated.append((now_s, self._new))
        self._new, self._new_bytes = [], 0
        runs = []
        while self._dated and abs(now_s - self._dated[0][0]) > PATIENCE_S:
            runs += self._runs(*self._dated.popleft())
        return runs

    def waiting(self) -> list[RawRun]:
        """After `take`: those that it has left."""
        return [run for at_s, frames in self._dated for run in self._runs(at_s, frames)]

    def _runs(self, at_s: float, frames: list[bytes]) -> list[RawRun]:
        by_size = (list(alike) for _, alike in groupby(sorted(frames, key=len), len))
        return [
            RawRun(self._stream, b"", at_s, b"".join(own), [at_s] * len(own), True)
            for own in by_size
        ]


class UnreadFile:
    """A splitter's frames that it could not divide, back to back. One older file is kept."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self.problems: list[str] = []

    def add(self, frames: bytes) -> None:
        if not frames:
            return
        try:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            with self._path.open("ab") as file:
                file.write(frames)
                is_full = file.tell() > MAX_FILE_BYTES
            if is_full:
                self._path.replace(self._path.with_suffix(".old.c37"))
            self.problems = []
        except OSError as error:
            self.problems = [f"its splitter could not keep unread frames: {error.strerror}"]
