"""What the DNP3 and IEC 60870-5-104 outputs share: where they listen, and whom they admit."""

import ipaddress
import socket
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from swingwatch.config.control_room import EmsOutput, host_and_port
from swingwatch.errors import UserError
from swingwatch.gateway.delivery import UNDELIVERED_S

MOST_MASTERS = 8
READ_BYTES, REQUEST_PAUSE_S = (
    512,
    0.02,
)  # so that a master that floods us cannot hold up the records


def is_among(address: str, networks: Iterable[str]) -> bool:
    return any(ipaddress.ip_address(address) in ipaddress.ip_network(each) for each in networks)


@dataclass
class Outstation:
    settings: EmsOutput
    gateway: str
    now_s: Callable[[], float]
    points: Callable[[], list[float | None]]  # as they are now. None is invalid
    is_time_in_doubt: Callable[[], bool]
    _closers: list[Callable[[], object]] = field(default_factory=list)

    def listener(self) -> socket.socket:
        host, port = host_and_port(address := self.settings.listen[self.gateway])
        try:
            family = socket.AF_INET6 if ":" in host else socket.AF_INET
            listener = socket.create_server((host, port), family=family)
        except OSError as error:
            raise UserError(f"it cannot listen on {address}: {error.strerror}") from None
        # Connections inherit this, so old values are not delivered once a cut has healed.
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(1000 * UNDELIVERED_S))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, READ_BYTES)
        return listener

    @contextmanager
    def admitted(self, host: str, close: Callable[[], object]) -> Iterator[Callable[[], None]]:
        """Raises ConnectionError unless the master is listed. The idlest gives way to a new one,
        so call what this gives whenever the master is heard."""
        try:
            if not is_among(host, self.settings.allow):
                raise ConnectionRefusedError
            if len(self._closers) == MOST_MASTERS:
                self._closers.pop(0)()
            self._closers.append(close)
            yield lambda: self._closers.sort(key=lambda other: other == close)
        finally:
            self._closers = [other for other in self._closers if other != close]
            close()
