"""Caches of what each stream's configuration gives.

An area reads its streams in turn, so a cache that is too small for them all never finds anything.
"""

from collections.abc import Callable
from functools import lru_cache, wraps
from typing import Any, TypeVar, cast

LEAST_KEPT = 256
KEPT_A_STREAM = 4  # as it came, with its map, with its trios settled, and a newer answer

Function = TypeVar("Function", bound=Callable[..., Any])
_caches: dict[Callable[..., Any], Any] = {}
_size = LEAST_KEPT


def kept_for_each_stream(function: Function) -> Function:
    _caches[function] = lru_cache(_size)(function)
    return cast(Function, wraps(function)(lambda *arguments: _caches[function](*arguments)))


def make_room_for(streams: int) -> None:
    """That this process reads."""
    global _size
    if KEPT_A_STREAM * streams > _size:
        _size = KEPT_A_STREAM * streams
        _caches.update({function: lru_cache(_size)(function) for function in _caches})
