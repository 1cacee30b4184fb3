"""Readies a process so that those forked from it go on sharing as many of its pages as can be.

Nothing here changes what a node does. journal/area-memory.md says what each step saves.
"""

import ctypes
import gc
import ssl
import sys
from contextlib import suppress
from importlib import import_module
from typing import Any

from swingwatch.config import NodeContext
from swingwatch.net.tls import new_tls_context

LOADED_ON_FIRST_USE = ("numpy.ma", "numpy.fft", "encodings.idna", "concurrent.futures.thread")
HANDSHAKE_FLIGHTS = 2
OBJECT_SIZES, HEAP_SIZES = range(512, 0, -16), range(1032, 8, -16)  # of pymalloc and of glibc
BLOCK_OVERHEAD_BYTES = 16
UNBROKEN_BYTES = 15_000  # nearly one of pymalloc's pools
MOST_BLOCKS = 50_000  # of one size, in case of an allocator that never lays them side by side


def prepare_to_fork(area: NodeContext | None) -> None:
    """`area` lends its certificate. Without one there are few children, and less is worthwhile."""
    if area:
        for module in LOADED_ON_FIRST_USE:
            import_module(module)
        # Or each area would load a copy of the models.
        import_module("swingwatch.estimator.learned").version()
        _warm_up_tls(area)
    gc.collect()
    gc.freeze()  # a child's collector would otherwise copy every page of ours
    gc.collect()  # or it would put off full collections as if it still had all those to scan
    if area:
        _clear_method_cache()
        _plug_holes(ctypes.pythonapi["PyObject_Malloc"], OBJECT_SIZES)
        _plug_holes(ctypes.pythonapi["PyMem_RawMalloc"], HEAP_SIZES)


def _warm_up_tls(area: NodeContext) -> None:
    """OpenSSL builds its tables of algorithms during the first one."""
    with suppress(OSError):  # the area will report a bad certificate itself
        up, down, credentials = ssl.MemoryBIO(), ssl.MemoryBIO(), area.credentials()
        client = new_tls_context(credentials, server=False).wrap_bio(down, up, False, area.name)
        server = new_tls_context(credentials, server=True).wrap_bio(up, down, True)
        for end in (client, server) * HANDSHAKE_FLIGHTS:
            with suppress(ssl.SSLWantReadError):
                end.do_handshake()


def _clear_method_cache() -> None:
    """A child that evicts a name from it writes to that name's page."""
    if sys.version_info >= (3, 13):
        sys._clear_internal_caches()
    else:
        sys._clear_type_cache()


def _plug_holes(allocate: Any, sizes: range) -> None:
    """Takes, for good, the free blocks among live ones. A child would copy a page for each."""
    allocate.argtypes, allocate.restype = [ctypes.c_size_t], ctypes.c_size_t
    for size in sizes:
        unbroken_from = previous = 0
        for _ in range(MOST_BLOCKS):
            address = allocate(size)
            if not 0 < address - previous <= size + BLOCK_OVERHEAD_BYTES:
                unbroken_from = address
            elif address - unbroken_from >= UNBROKEN_BYTES:
                break
            previous = address
