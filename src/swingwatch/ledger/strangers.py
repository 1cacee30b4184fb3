"""Ends connections to etcd's client port that show no certificate, as etcd would wait for ever.

The keeper borrows the sockets of its own child, and judges each by how much etcd has sent on it.
"""

import asyncio
import os
import socket
import struct
from collections.abc import Callable, Container, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from swingwatch.net.addresses import look_up_all
from swingwatch.system.linux import system_call

LOOK_S = 5.0
HANDSHAKE_BYTES = 4096  # more than etcd sends before it has seen a certificate
MOST_DOUBTFUL = 100  # some of these are our own, and have been used only once or twice
OWN_MACHINE = "127.0.0.1", "::1"
_PIDFD_OPEN, _PIDFD_GETFD, _LISTENING = 434, 438, 10
_INFO = struct.Struct("B119xQ")  # tcpi_state, tcpi_bytes_acked


async def keep_ending_strangers(
    etcd_pid: Callable[[], int | None], port: int, hosts: Callable[[], set[str]]
) -> None:
    """`hosts` are those of the ledger's clients. It can do nothing before Linux 5.6, or where a
    process may not trace its child."""
    doubtful: set[int] = set()
    while True:
        await asyncio.sleep(LOOK_S)
        with suppress(OSError):  # also when etcd has just ended
            ours = set(OWN_MACHINE).union(*(await asyncio.to_thread(look_up_all, hosts())).values())
            doubtful = await _look(pid, port, ours, doubtful) if (pid := etcd_pid()) else set()


async def _look(pid: int, port: int, ours: Container[str], before: set[int]) -> set[int]:
    """Returns the inodes of the sockets that may still be in their handshake."""
    doubtful = set()
    with ExitStack() as stack:
        stack.callback(os.close, process := system_call("syscall", _PIDFD_OPEN, pid, 0))
        for turn, path in enumerate(Path(f"/proc/{pid}/fd").iterdir()):
            if turn % 50 == 0:
                await asyncio.sleep(0)
            with suppress(OSError):  # it has been closed, or is not TCP
                if not path.readlink().name.startswith("socket:"):
                    continue
                with _borrowed(process, int(path.name)) as link:
                    info = link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _INFO.size)
                    state, sent_bytes = _INFO.unpack(info)
                    is_accepted = state != _LISTENING and link.getsockname()[1] == port
                    if is_accepted and sent_bytes < HANDSHAKE_BYTES:
                        doubtful.add(inode := os.fstat(link.fileno()).st_ino)
                        may_be_ours = sent_bytes and link.getpeername()[0] in ours
                        if inode in before and (not may_be_ours or len(before) > MOST_DOUBTFUL):
                            link.shutdown(socket.SHUT_RDWR)
    return doubtful


@contextmanager
def _borrowed(process: int, number: int) -> Iterator[socket.socket]:
    descriptor = system_call("syscall", _PIDFD_GETFD, process, number, 0)
    with ExitStack() as stack:
        stack.callback(os.close, descriptor)
        stack.callback((link := socket.socket(fileno=descriptor)).detach)
        yield link
