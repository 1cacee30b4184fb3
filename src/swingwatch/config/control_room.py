"""The gateway's settings for the control room's other systems, and the libraries that they need."""

import ipaddress
from importlib import import_module
from types import ModuleType
from typing import Annotated, Literal
from urllib.parse import urlsplit

from msgspec import Meta, Struct

from swingwatch.errors import UserError

GatewayName = Annotated[str, Meta(pattern=r"^gateway-[0-9]+$")]
Syslog = Annotated[str, Meta(pattern=r"^(/[^:]+|(udp|tcp)://[\w.:\[\]-]+:[1-9][0-9]{0,4})$")]


class EmsOutput(Struct, kw_only=True, forbid_unknown_fields=True):
    """DNP3 or IEC 60870-5-104. docs/outputs.md explains each."""

    listen: Annotated[dict[GatewayName, str], Meta(min_length=1)]  # each one's HOST:PORT
    allow: Annotated[list[str], Meta(min_length=1)]  # the masters' addresses and networks
    address: Annotated[int, Meta(ge=1, le=65519)] = 10

    def __post_init__(self) -> None:
        for address in self.listen.values():
            host_and_port(address)
        for network in self.allow:
            ipaddress.ip_network(network)  # its ValueError names the entry


class OpenId(Struct, kw_only=True, forbid_unknown_fields=True):
    """docs/security.md explains each."""

    issuer: str
    client_id: str
    viewers: list[str] = []  # groups
    operators: list[str] = []
    scope: str = "openid profile"
    name_claim: str = "preferred_username"
    groups_claim: str = "groups"
    session_hours: Annotated[float, Meta(gt=0, le=24 * 366)] = 13  # a long shift, and its handover
    # Files on each gateway's machine: absolute, or relative to the cluster's folder.
    client_secret_file: str | None = None
    authority_file: str | None = None

    def __post_init__(self) -> None:
        if not is_safe_url(self.issuer):
            raise ValueError("issuer must start with https://")
        if not self.viewers + self.operators:
            raise ValueError("name a group in viewers or in operators")


class PathTerminal(Struct, kw_only=True, forbid_unknown_fields=True):
    area: int
    terminal: str
    sign: Literal[1, -1] = 1


class FlowPath(Struct, kw_only=True, forbid_unknown_fields=True):
    """A sum of terminals' MW, as they are metered."""

    name: str
    terminals: Annotated[list[PathTerminal], Meta(min_length=1)]


def is_safe_url(url: str) -> bool:
    parts = urlsplit(url)
    is_local = parts.scheme == "http" and parts.hostname in ("localhost", "127.0.0.1", "::1")
    return parts.scheme == "https" or is_local


def host_and_port(address: str) -> tuple[str, int]:
    if not ((parts := urlsplit(f"//{address}")).hostname and parts.port):
        raise ValueError(f"{address!r} is not a host and a port, such as 10.1.2.5:2404")
    return parts.hostname, parts.port


def import_extra(module: str, extra: str) -> ModuleType:
    """One of our modules that needs an optional library."""
    try:
        return import_module(module)
    except ModuleNotFoundError as error:
        raise UserError(
            f"the library {error.name} is not installed: run `./run setup {extra}`, or"
            f" `pip install 'swingwatch[{extra}]'`"
        ) from None
