"""Stands in for `socket.socket`: TCP between machines, and Unix datagrams within one.

asyncio, aiohttp and the PMUs' readers all run on it unchanged. No real socket is opened.
"""

import errno
import fcntl
import os
import socket
import struct
import sys
from collections import deque
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from math import inf
from selectors import EVENT_READ, EVENT_WRITE
from typing import Any, NamedTuple, Self
from unittest.mock import patch

from bench.simulation.kernel import Machine, Process, kernel

LATENCY_S = 0.001  # the mean, one way
WINDOW_BYTES, SEND_BYTES, UNACKNOWLEDGED_BYTES = 4 << 20, 256 << 10, 16 << 10
RETRY_S = (0.2, 120.0)  # TCP's first and longest waits before it sends again
GIVE_UP_S, GIVE_UP_DIALLING_S = 900.0, 127.0
SWEEP_S = RETRY_S[0]
SO_TIMESTAMPNS, SIOCOUTQNSD = 35, 0x894B


class Vacancy(NamedTuple):
    """Stands for a process at an address where none has listened yet."""

    machine: Machine
    name: str = ""


End = Process | Vacancy


@dataclass(eq=False)
class Trouble:
    """What happens to the packets on some routes, each between two machines or two processes."""

    routes: set[tuple[str, str]]
    until_s: float
    is_cut: bool = False
    is_for_calls: bool = False  # both ways, on the connections that were dialled along the routes
    delay_s: float = 0.0
    loss: float = 0.0
    bytes_per_s: float = inf
    free_s: float = 0.0  # when its narrow link has sent all that it was given

    def meets(self, source: End, target: End, caller: End | None = None) -> bool:
        if self.is_for_calls and caller is target:
            source, target = target, source
        elif self.is_for_calls and caller is not source:
            return False
        machines = source.machine.name, target.machine.name
        return machines in self.routes or (source.name, target.name) in self.routes


class Network:
    def __init__(self) -> None:
        self.troubles: list[Trouble] = []
        self.bound: dict[object, Socket] = {}
        self.machines: dict[str, Machine] = {}  # by address
        self.listeners: dict[object, Process] = {}  # the last at each address, dead or alive
        self.connected: dict[int, Socket] = {}

    def carries(self, source: End, target: End, caller: End | None = None) -> bool:
        for each in self.troubles:
            if each.is_cut and each.meets(source, target, caller):
                return False
        return source.machine.is_on and target.machine.is_on

    def joins(self, one: End, other: End, caller: End | None = None) -> bool:
        return self.carries(one, other, caller) and self.carries(other, one, caller)

    def delay_s(self, source: End, target: End, size: int = 0) -> float:
        is_near = source.machine is target.machine
        delay_s = kernel.chance.expovariate(1 / LATENCY_S) / (20 if is_near else 1)
        for each in self.troubles:
            if not each.is_cut and each.meets(source, target):
                each.free_s = max(each.free_s, kernel.now_s) + size / each.bytes_per_s
                delay_s += each.delay_s + max(min(each.free_s, each.until_s) - kernel.now_s, 0)
                retry_s = RETRY_S[0]
                while kernel.chance.random() < each.loss:
                    delay_s, retry_s = delay_s + retry_s, 2 * retry_s
        return delay_s

    def install(self, undo: ExitStack) -> None:
        def ioctl(number: int, request: int, _: bytes) -> bytes:
            own = self.connected.get(number)
            sent = own.flying_bytes if own and request != SIOCOUTQNSD else 0
            return (sent + (len(own.unsent) if own else 0)).to_bytes(4, sys.byteorder)

        undo.enter_context(patch.object(socket, "socket", Socket))
        undo.enter_context(patch.object(socket, "socketpair", _pair))
        undo.enter_context(patch.object(fcntl, "ioctl", ioctl))
        kernel.every(SWEEP_S, self._sweep)

    def _sweep(self) -> None:
        is_troubled = any(each.is_cut for each in self.troubles)
        is_troubled |= not all(machine.is_on for machine in self.machines.values())
        for each in list(self.connected.values()):
            if is_troubled or each.stuck_since_s is not None or each.peer.is_gone:
                each.keep_trying()


network = Network()


def _error(number: int) -> OSError:
    return OSError(number, os.strerror(number))


class Socket:
    """Never blocks."""

    peer: "Socket"
    _caller: Process

    def __init__(self, family: int = socket.AF_INET, type: int = 1, proto: int = 0) -> None:
        self.family, self.type, self.proto = family, type & ~socket.SOCK_NONBLOCK, proto
        self.process, self._number = kernel.process, next(kernel.numbers)
        self.machine = self.process.machine
        self.process.descriptors[self._number] = self
        self._options: dict[tuple[int, int], int] = {}
        self._address: Any = (self.machine.host, self._number % 30_000 + 30_000)
        self._far_address: Any = None
        self._queue: deque[Any] = deque()  # connections to accept, or datagrams
        self._unread, self.unsent = bytearray(), bytearray()
        self._arrived_s = self._last_due_s = 0.0
        self.flying_bytes = self._unacknowledged_bytes = self._errno = 0
        self.stuck_since_s: float | None = None
        self._retry_s = 0.0
        self._is_closed = self._is_ending = self._has_ended = self._has_read_end = False
        self.is_gone = False  # its machine no longer knows of the connection

    def fileno(self) -> int:
        return -1 if self._is_closed else self._number

    def setblocking(self, _: bool) -> None: ...

    def gettimeout(self) -> float:
        return 0.0

    def setsockopt(self, level: int, option: int, value: int) -> None:
        self._options[level, option] = value

    def getsockopt(self, level: int, option: int, size: int = 0) -> int | bytes:
        if size:  # TCP_INFO, of a link that is short and empty
            return bytes(size)
        is_error = (level, option) == (socket.SOL_SOCKET, socket.SO_ERROR)
        return self._errno if is_error else self._options.get((level, option), 0)

    def getsockname(self) -> Any:
        return self._address

    def getpeername(self) -> Any:
        return self._far_address

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def events(self) -> int:
        least_bytes = self._options.get((socket.SOL_SOCKET, socket.SO_RCVLOWAT), 1)
        can_read = self._queue or len(self._unread) >= least_bytes or self._has_read_end
        can_write = self._number in network.connected and len(self.unsent) < SEND_BYTES
        return EVENT_READ * bool(can_read or self._errno) | EVENT_WRITE * bool(
            can_write or self._errno
        )

    def _stir(self) -> None:
        if not self._is_closed:
            self.process.stir(self._number)

    def _key(self, address: Any) -> object:
        return (self.machine.name, address) if self.family == socket.AF_UNIX else address[:2]

    def bind(self, address: Any) -> None:
        self._address = address or b"\0%d" % self._number
        if network.bound.setdefault(self._key(self._address), self) is not self:
            raise _error(errno.EADDRINUSE)

    def listen(self, _backlog: int = 0) -> None:
        network.listeners[self._key(self._address)] = self.process

    def accept(self) -> tuple["Socket", Any]:
        if not self._queue:
            raise BlockingIOError
        accepted = self._queue.popleft()
        return accepted, accepted.getpeername()

    def connect(self, address: Any) -> None:
        self._far_address = address
        if self.family != socket.AF_UNIX:
            self._dial(1.0)
            raise BlockingIOError
        if self._key(address) not in network.bound:
            raise _error(errno.ECONNREFUSED)

    def _dial(self, wait_s: float) -> None:
        vacancy = Vacancy(network.machines[self._far_address[0]])
        own, far = self.process, network.listeners.get(self._key(self._far_address), vacancy)
        if self._is_closed:
            return
        if network.joins(own, far, own):
            trip_s = network.delay_s(own, far) + network.delay_s(far, own)
            kernel.at(kernel.now_s + trip_s, self._meet)
        elif wait_s > GIVE_UP_DIALLING_S:
            self._fail(errno.ETIMEDOUT)
        else:
            kernel.at(kernel.now_s + wait_s, partial(self._dial, 2 * wait_s))

    def _meet(self) -> None:
        listener = network.bound.get(self._key(self._far_address))
        if self._is_closed or not listener:
            return self._fail(errno.ECONNREFUSED)
        kernel.current = listener.process
        far, kernel.current = Socket(self.family, self.type), None
        far._address, far._far_address = self._far_address, self._address
        self.peer, far.peer = far, self
        self._caller = far._caller = self.process
        network.connected |= {self._number: self, far._number: far}
        listener._queue.append(far)
        listener._stir()
        return self._stir()

    def sendto(self, datagram: bytes, address: Any) -> int:
        if not (far := network.bound.get(self._key(address))):
            raise _error(errno.ECONNREFUSED)
        far._queue.append((datagram, self._address))
        far._stir()
        return len(datagram)

    def recvfrom(self, size: int) -> tuple[bytes, Any]:
        if not self._queue:
            raise BlockingIOError
        datagram, sender = self._queue.popleft()
        return datagram[:size], sender

    def send(self, content: bytes) -> int:
        if self.family == socket.AF_UNIX:
            return self.sendto(content, self._far_address)
        if self._errno or self._is_ending:
            raise _error(self._errno or errno.EPIPE)
        if (room := SEND_BYTES - len(self.unsent)) <= 0:
            raise BlockingIOError
        self.unsent += content[:room]
        self._transmit()
        return min(room, len(content))

    def _transmit(self) -> None:
        """While only the way back is cut, a little still arrives."""
        if self.is_gone:
            return
        far = self.peer
        room = WINDOW_BYTES - len(far._unread) - self.flying_bytes
        if self.stuck_since_s is not None or not self._is_joined():
            self._note_stuck()
            is_heard = self._is_heard() and not self._retry_s
            room = (UNACKNOWLEDGED_BYTES - self._unacknowledged_bytes) * is_heard
            self._unacknowledged_bytes += min(room, len(self.unsent))
            self._retry_s = self._retry_s or (0.0 if is_heard else kernel.now_s + RETRY_S[0])
        if piece := bytes(self.unsent[: max(room, 0)]):
            del self.unsent[: len(piece)]
            self._fly(piece)
        if self._is_ending and not self._has_ended and not self.unsent and room > 0:
            self._has_ended = True
            self._fly(b"")

    def _is_heard(self) -> bool:
        return network.carries(self.process, self.peer.process, self._caller)

    def _is_joined(self) -> bool:
        return self._is_heard() and self.peer._is_heard()

    def _note_stuck(self) -> None:
        if self.stuck_since_s is None:
            self.stuck_since_s = kernel.now_s

    def _fly(self, piece: bytes) -> None:
        self.flying_bytes += len(piece)
        delay_s = network.delay_s(self.process, self.peer.process, len(piece))
        self._last_due_s = max(self._last_due_s, kernel.now_s + delay_s)
        kernel.at(self._last_due_s, partial(self._land, piece))

    def _land(self, piece: bytes) -> None:
        far, self.flying_bytes = self.peer, self.flying_bytes - len(piece)
        if far.is_gone or far._is_closed:
            if far._is_heard() and (piece or self._is_closed):
                far._forget()
                self._fail(errno.ECONNRESET)
            return
        far._unread += piece
        far._arrived_s, far._has_read_end = kernel.now_s, not piece
        far._stir()
        if self.unsent:
            self._transmit()
            self._stir()

    def keep_trying(self) -> None:
        """TCP's retries, its keep-alive probes and its patience."""
        probes = self._options.get((socket.IPPROTO_TCP, socket.TCP_KEEPIDLE))
        if self.stuck_since_s is None:
            if probes and not self._is_joined():
                self.stuck_since_s = kernel.now_s + kernel.chance.uniform(-1, 1)
            elif probes and self.peer.is_gone and not self.peer.flying_bytes:
                self._fail(errno.ECONNRESET)
            return
        stuck_s = kernel.now_s - self.stuck_since_s
        patience_ms = self._options.get((socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT))
        if stuck_s > (patience_ms / 1000 if patience_ms else GIVE_UP_S):
            self._fail(errno.ETIMEDOUT)
        elif kernel.now_s >= self._retry_s:
            self._retry_s = kernel.now_s + min(max(stuck_s, RETRY_S[0]), RETRY_S[1])
            if (is_joined := self._is_joined()) and self.peer.is_gone:
                self._fail(errno.ECONNRESET)
            elif is_joined:
                self.stuck_since_s, self._retry_s, self._unacknowledged_bytes = None, 0.0, 0
                self._transmit()
                self._stir()

    def _fail(self, number: int) -> None:
        self._errno = self._errno or number
        self._forget()
        self._stir()

    def _forget(self) -> None:
        self.is_gone = True
        network.connected.pop(self._number, None)

    def recv(self, size: int, flags: int = 0) -> bytes:
        if self.family == socket.AF_UNIX:
            return self.recvfrom(size)[0]
        if not self._unread and not self._has_read_end:
            raise _error(self._errno) if self._errno else BlockingIOError
        content = bytes(self._unread[:size])
        if not flags & socket.MSG_PEEK:
            del self._unread[:size]
            if self.peer.unsent:
                self.peer._transmit()
                self.peer._stir()
        return content

    def recv_into(self, room: memoryview, flags: int = 0) -> int:
        content = self.recv(len(room), flags)
        room[: len(content)] = content
        return len(content)

    def recvmsg_into(self, rooms: list[memoryview], _: int, flags: int = 0) -> tuple[Any, ...]:
        seconds, part = divmod(kernel.wall_s() - kernel.now_s + self._arrived_s, 1)
        stamp = struct.pack("@ll", int(seconds), int(part * 1e9))
        return self.recv_into(rooms[0], flags), [(socket.SOL_SOCKET, SO_TIMESTAMPNS, stamp)], 0, ""

    def shutdown(self, _: int) -> None:
        self._is_ending = True
        self._transmit()

    def close(self) -> None:
        if self._is_closed:
            return
        self._is_closed = True
        del self.process.descriptors[self._number]
        if network.bound.get(key := self._key(self._address)) is self:
            del network.bound[key]
        if not self.machine.is_on:
            self._forget()
        elif self._number in network.connected:
            self.shutdown(socket.SHUT_WR)
        for waiting in self._queue if self.family != socket.AF_UNIX else ():
            waiting.close()


def _pair() -> tuple[Socket, Socket]:
    """For a loop to wake itself."""
    one, other = Socket(socket.AF_UNIX), Socket(socket.AF_UNIX)
    one.bind("")
    other.connect(one.getsockname())
    return one, other
