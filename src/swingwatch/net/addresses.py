"""Hosts, ports and URLs."""

import errno
import ipaddress
import random
import socket
from contextlib import suppress

FREE_PORTS = range(14_000, 21_000)
MOST_RESERVED = 64
_reservations: list[socket.socket] = []


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def look_up(hosts: set[str]) -> dict[str, str]:
    """One address for each that this machine knows, IPv4 if it has any."""
    addresses = {}
    for host in sorted(hosts):
        try:
            found = socket.getaddrinfo(host.encode(), None)
        except socket.gaierror as error:
            if error.errno == socket.EAI_AGAIN:  # each further name would wait as long
                break
        else:
            _, addresses[host] = min((each[0], str(each[4][0])) for each in found)
    return addresses


def reserve(name: str) -> bool:
    """False if another process has it. It lasts until this one ends, or has reserved many more."""
    reservation = socket.socket(socket.AF_UNIX)
    try:
        reservation.bind(f"\0swingwatch {name}")
    except OSError:
        reservation.close()
        return False
    _reservations.append(reservation)
    if len(_reservations) > MOST_RESERVED:
        _reservations.pop(0).close()
    return True


def free_port() -> int:
    """One that Linux lends to no outgoing connection, and that no other process gets from here."""
    for port in random.SystemRandom().sample(FREE_PORTS, 100):
        with suppress(OSError), socket.socket() as probe:
            if reserve(f"free port {port}"):  # first, or the probe could take another's port
                probe.bind(("127.0.0.1", port))
                return port
    raise OSError(errno.EADDRINUSE, "no free port was found")


def https_url(host: str, port: int) -> str:
    return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"
