"""Which stores hold an area's samples. Everyone works it out alike, so nobody has to be asked."""

import hashlib
from collections.abc import Iterable
from typing import Final

from swingwatch.config import ClusterConfig, Node

COPIES: Final = 3
COPIES_TO_ACKNOWLEDGE: Final = 2


def writable_stores(config: ClusterConfig) -> list[Node]:
    return [node for node in config.with_role("store") if node.name not in config.archive.retiring]


def areas_at(store: str, areas: Iterable[int], stores: list[Node]) -> set[int]:
    """Those whose home it is."""
    return {area for area in areas if any(node.name == store for node in homes(area, stores))}


def failure_domains(config: ClusterConfig) -> dict[str, str]:
    """What each store may be lost with: its site if two others are left, or else its machine."""
    stores = config.with_role("store")
    sites = {node.site for node in writable_stores(config)}
    by_site = len(sites) > COPIES_TO_ACKNOWLEDGE and all(node.site for node in stores)
    return {node.name: node.site if by_site else node.machine for node in stores}


def homes(area: int, stores: Iterable[Node]) -> list[Node]:
    """Rendezvous hashing, so that adding or losing a store moves only its share.

    It takes one store to a machine, and one to a site for as long as there are sites left.
    """
    ranked = sorted(
        stores, key=lambda node: hashlib.sha256(f"{area} {node.name}".encode()).digest()
    )
    best_on_machine: dict[str, Node] = {}
    best_on_site: dict[str, Node] = {}
    for node in ranked:
        best_on_site.setdefault(node.site, node)
    for node in (*best_on_site.values(), *ranked):
        best_on_machine.setdefault(node.machine, node)
    return list(best_on_machine.values())[:COPIES]
