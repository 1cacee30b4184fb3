"""The gateway's settings for the control room's other systems, and the libraries that they need."""

import ipaddress
from importlib import import_module
from types import ModuleType
from typing import Annotated
from urllib.parse import urlsplit

from msgspec import Meta, Struct

from swingwatch.errors import UserError

GatewayName = Annotated[str, Meta(pattern=r"^gateway-[0-9]+$")]


class _Settings(Struct, kw_only=True, forbid_unknown_fields=True):
    pass


class EmsOutput(_Settings, kw_only=True):
    """DNP3 or IEC 60870-5-104. docs/outputs.md explains each."""

    listen: Annotated[dict[GatewayName, str], Meta(min_length=1)]  # each one's HOST:PORT
    allow: Annotated[list[str], Meta(min_length=1)]  # the masters' addresses and networks
    address: Annotated[int, Meta(ge=1, le=65519)] = 10

    def __post_init__(self) -> None:
        for address in self.listen.values():
            host_and_port(address)
        for network in self.allow:
            ipaddress.ip_network(network)  # its ValueError names the entry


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
