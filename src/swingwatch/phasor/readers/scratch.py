"""Recordings are unpacked to a nameless temporary file, so that memory does not grow with them."""

import mmap
import os
import tempfile
import weakref
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swingwatch.arrays import Floats

TIME_BYTES = 8


class Scratch:
    def __init__(self) -> None:
        self.size = 0
        self._file = tempfile.TemporaryFile()  # noqa: SIM115  (it lives as long as this object)
        weakref.finalize(self, self._file.close)

    def append(self, content: bytes | memoryview) -> int:
        offset = self.size
        self.size += self._file.write(content)
        self._file.flush()
        return offset

    def read(self, offset: int, size: int) -> bytes:
        return os.pread(self._file.fileno(), size, offset)

    def view(self) -> mmap.mmap:
        """Pages count towards this process only for as long as the view is held."""
        return mmap.mmap(self._file.fileno(), 0, access=mmap.ACCESS_READ)


class _Chunk(NamedTuple):
    earliest_s: float
    latest_s: float
    offset: int
    rows: int


class Spool:
    """A table of [channel, time], appended in chunks whose times may be in any order."""

    def __init__(self, scratch: Scratch, channels: int, dtype: type = np.float64) -> None:
        self._scratch = scratch
        self._channels = channels
        self._dtype: np.dtype[Any] = np.dtype(dtype)
        self._chunks: list[_Chunk] = []

    def append(self, times_s: Floats, values: NDArray[Any]) -> None:
        offset = self._scratch.append(times_s.tobytes())
        self._scratch.append(np.ascontiguousarray(values).data)
        self._chunks.append(_Chunk(times_s.min(), times_s.max(), offset, len(times_s)))

    def read(
        self, channels: Sequence[int] | slice, start_s: float, end_s: float
    ) -> tuple[Floats, NDArray[Any]]:
        """The times in the span, in the order of appending, and these channels' values."""
        chunks = [c for c in self._chunks if c.earliest_s < end_s and c.latest_s >= start_s]
        picked = range(self._channels)[channels] if isinstance(channels, slice) else channels
        runs = _runs(picked)
        times_s = np.concatenate([np.empty(0), *map(self._times, chunks)])
        parts = [np.empty((len(picked), 0), self._dtype), *(self._values(c, runs) for c in chunks)]
        wanted = (times_s >= start_s) & (times_s < end_s)
        return times_s[wanted], np.concatenate(parts, axis=1).compress(wanted, axis=1)

    def times(self) -> Iterator[Floats]:
        return map(self._times, self._chunks)

    def _times(self, chunk: _Chunk) -> Floats:
        return np.frombuffer(self._scratch.read(chunk.offset, TIME_BYTES * chunk.rows))

    def _values(self, chunk: _Chunk, runs: list[list[int]]) -> NDArray[Any]:
        first, size = chunk.offset + TIME_BYTES * chunk.rows, self._dtype.itemsize * chunk.rows
        content = b"".join(self._scratch.read(first + at * size, n * size) for at, n in runs)
        return np.frombuffer(content, self._dtype).reshape(-1, chunk.rows)


def _runs(channels: Iterable[int]) -> list[list[int]]:
    """The first channel and the length of each run of neighbours, which one read can fetch."""
    runs: list[list[int]] = []
    for channel in channels:
        if runs and sum(runs[-1]) == channel:
            runs[-1][1] += 1
        else:
            runs.append([channel, 1])
    return runs
