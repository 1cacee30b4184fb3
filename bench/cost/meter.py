"""Divides a process's CPU time, its arrays or its calls among the stages of its work."""

import ctypes
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from ctypes import c_char_p, c_size_t, c_void_p, py_object
from functools import wraps
from types import FrameType
from typing import Any

from numpy._core import _multiarray_umath  # type: ignore[attr-defined]

SET_HANDLER, GET_HANDLER = 304, 305  # in numpy's C API
CAPSULE_NAME = b"mem_handler"


class Meter:
    """A stage is not charged for the stages inside it."""

    def __init__(self, read: Callable[[], float]) -> None:
        self._read, self._stages, self._last = read, [""], read()
        self.spent = defaultdict[str, float](float)

    def charging(self, stage: str, function: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(function)
        def charged(*arguments: Any, **named: Any) -> Any:
            self._settle()
            self._stages.append(stage)
            try:
                return function(*arguments, **named)
            finally:
                self._settle()
                self._stages.pop()

        return charged

    def _settle(self) -> None:
        last, self._last = self._last, self._read()
        if stage := self._stages[-1]:
            self.spent[stage] += self._last - last


class _Handler(ctypes.Structure):
    _fields_ = (
        ("name_and_version", ctypes.c_char * 128),
        ("context", c_void_p),
        ("malloc", ctypes.PYFUNCTYPE(c_void_p, c_void_p, c_size_t)),
        ("calloc", ctypes.PYFUNCTYPE(c_void_p, c_void_p, c_size_t, c_size_t)),
        ("realloc", c_void_p),
        ("free", c_void_p),
    )


_handlers: list[_Handler] = []  # an array needs its handler until it is freed


@contextmanager
def counting_arrays() -> Iterator[Callable[[], int]]:
    """Gives a count of the arrays made so far. A view has no memory of its own, so is none."""
    api, made = ctypes.pythonapi, 0
    unwrap = ctypes.PYFUNCTYPE(c_void_p, py_object, c_char_p)(("PyCapsule_GetPointer", api))
    wrap = ctypes.PYFUNCTYPE(py_object, c_void_p, c_char_p, c_void_p)(("PyCapsule_New", api))
    table = ctypes.cast(unwrap(_multiarray_umath._ARRAY_API, None), ctypes.POINTER(c_void_p))
    set_handler = ctypes.PYFUNCTYPE(py_object, py_object)(table[SET_HANDLER])
    usual_capsule = ctypes.PYFUNCTYPE(py_object)(table[GET_HANDLER])()
    usual = _Handler.from_address(unwrap(usual_capsule, CAPSULE_NAME))

    def counted(allocate: Any) -> Any:
        def call(*arguments: int) -> Any:
            nonlocal made
            made += 1
            return allocate(*arguments)

        return type(allocate)(call)

    _handlers.append(own := _Handler.from_buffer_copy(usual))
    own.malloc, own.calloc = counted(usual.malloc), counted(usual.calloc)
    set_handler(wrap(ctypes.addressof(own), CAPSULE_NAME, None))
    try:
        yield lambda: made
    finally:
        set_handler(usual_capsule)


@contextmanager
def counting_calls() -> Iterator[Callable[[], int]]:
    """Gives a count of the calls so far, of Python's functions and of built-in ones."""
    made = 0

    def count(_: FrameType, event: str, __: object) -> None:
        nonlocal made
        made += event in ("call", "c_call")

    sys.setprofile(count)
    try:
        yield lambda: made
    finally:
        sys.setprofile(None)
