"""Recordings are unpacked to a nameless temporary file, so that their values take no memory."""

import mmap
import os
import tempfile
import weakref
from collections.abc import Hashable, Iterable
from functools import cached_property
from typing import Any, BinaryIO, Literal, NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray


class Scratch:
    def __init__(self) -> None:
        self.size = 0
        self._purpose: Hashable = None

    @cached_property
    def _file(self) -> BinaryIO:
        file = tempfile.TemporaryFile()  # noqa: SIM115  (it lives as long as this object)
        weakref.finalize(self, file.close)
        return file

    def write(self, content: bytes) -> int:
        self.size += self._file.write(content)
        self._file.flush()
        return len(content)

    def clear(self) -> None:
        if file := vars(self).pop("_file", None):
            file.close()
        self.size, self._purpose = 0, None

    def read(self, offsets: Iterable[int], size: int) -> bytes:
        return b"".join([os.pread(self._file.fileno(), size, offset) for offset in offsets])

    def view(self, purpose: Hashable) -> mmap.mmap:
        """Mapped afresh for each purpose, such as a span. That lets go of the pages read."""
        if self._purpose != (purpose, self.size):
            self._purpose = purpose, self.size
            self._view = mmap.mmap(self._file.fileno(), 0, access=mmap.ACCESS_READ)
        return self._view


class Matrix(NamedTuple):
    scratch: Scratch
    offset: int
    shape: tuple[int, ...]
    dtype: DTypeLike = np.float64
    order: Literal["C", "F"] = "C"

    def scattered(self, rows: NDArray[np.int64]) -> NDArray[np.float64]:
        """For rows from all over a table of doubles. A mapping would bring in all between them."""
        size = 8 * self.shape[1]
        content = self.scratch.read((self.offset + size * rows).tolist(), size)
        return np.frombuffer(content).reshape(-1, self.shape[1])

    def mapped(self, purpose: Hashable) -> NDArray[Any]:
        view = self.scratch.view(purpose)
        return np.ndarray(self.shape, self.dtype, view, self.offset, order=self.order)
