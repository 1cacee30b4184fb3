"""Hosts, ports and URLs."""

import errno
import ipaddress
import random
import socket
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import psutil

FREE_PORTS = range(14_000, 21_000)
MOST_RESERVED = 64
_reservations: list[socket.socket] = []
AddressInfo = tuple[int, int, int, str, tuple[Any, ...]]  # as `getaddrinfo` gives it


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def look_up(hosts: set[str]) -> dict[str, str]:
    """One address for each that this machine knows, IPv4 if it has any."""
    return {host: addresses[0] for host, addresses in look_up_all(hosts).items()}


def look_up_all(hosts: set[str]) -> dict[str, list[str]]:
    """All the addresses of each that this machine knows, with those of IPv4 first."""
    addresses = {}
    for host in sorted(hosts):
        try:
            found = socket.getaddrinfo(host.encode(), None)
        except socket.gaierror as error:
            if error.errno == socket.EAI_AGAIN:  # each further name would wait as long
                break
        else:
            addresses[host] = [at for _, at in sorted({(f[0], str(f[4][0])) for f in found})]
    return addresses


def own_addresses(host: str) -> list[str]:
    """Those of the host's addresses at which this machine can listen. Raises OSError if none."""
    own, failure = [], OSError()
    for family, *_, address in socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM):
        try:
            socket.create_server(address, family=family).close()
            own.append(str(address[0]))
        except OSError as error:
            failure = error
    if not own:
        raise failure
    return list(dict.fromkeys(own))


def dialling_from(host: str) -> Callable[[AddressInfo], socket.socket]:
    """Makes sockets that leave from that host of this machine, by which firewalls know it.

    Linux would take their interface's first address. A socket that leaves by another interface is
    left alone, since the other side may have no route back to the host.
    """
    named = look_up_all({host}).get(host, [])
    sources: dict[str, str] = {}  # for each address that Linux may choose
    for interface in psutil.net_if_addrs().values():
        for wanted in (each for each in interface if each.address in named):
            others = (each.address for each in interface if each.family == wanted.family)
            sources |= {other: wanted.address for other in others if other not in named}

    def make_socket(info: AddressInfo) -> socket.socket:
        family, kind, protocol, _, target = info
        made = socket.socket(family, kind, protocol)
        if sources:
            with suppress(OSError), socket.socket(family, socket.SOCK_DGRAM) as probe:
                probe.connect(target)  # which sends nothing, and shows the route's address
                if source := sources.get(probe.getsockname()[0]):
                    made.bind((source, 0))
        return made

    return make_socket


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
