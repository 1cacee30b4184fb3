"""Which stores hold an area's samples. Everyone works it out alike, so nobody has to be asked."""

import hashlib
from collections import Counter
from collections.abc import Iterable
from typing import Final

from swingwatch.config import ClusterConfig, Node
from swingwatch.net.addresses import is_loopback

COPIES: Final = 3
COPIES_TO_ACKNOWLEDGE: Final = 2


def writable_stores(config: ClusterConfig) -> list[Node]:
    return [node for node in config.with_role("store") if node.name not in config.archive.retiring]


def areas_at(store: str, areas: Iterable[int], stores: list[Node]) -> set[int]:
    """Those whose home it is."""
    return {area for area in areas if any(node.name == store for node in homes(area, stores))}


def areas_taken_over(
    store: str, areas: Iterable[int], stores: list[Node], behind: set[str]
) -> set[int]:
    """Those for which it comes first in its site, if the stores that are `behind` are left out."""
    sites = {node.site for node in stores if node.name in behind}
    rest = [node for node in stores if node.site in sites and node.name not in behind]
    return {area for area in areas if rest and homes(area, rest)[0].name == store}


def failure_domains(config: ClusterConfig) -> dict[str, str]:
    """What each store may be lost with: its site if two others are left, or else its machine."""
    stores = config.with_role("store")
    sites = {node.site for node in writable_stores(config)}
    by_site = len(sites) > COPIES_TO_ACKNOWLEDGE and all(node.site for node in stores)
    return {node.name: node.site if by_site else node.machine for node in stores}


def centres(config: ClusterConfig) -> list[str]:
    """The two control centres, if the layout lets either be lost. Otherwise none."""
    stores, members = config.with_role("store"), config.with_role("ledger")
    sites = sorted({node.site for node in stores})
    writable = Counter(node.site for node in writable_stores(config))
    votes = Counter(node.site for node in members)
    can_go_on = all(writable[site] >= COPIES_TO_ACKNOWLEDGE and votes[site] for site in sites)
    is_even = all(site and 2 * count <= len(members) for site, count in votes.items())
    return sites if len(sites) == 2 and can_go_on and is_even else []


def fewest_machines(config: ClusterConfig) -> int:
    """That hold an acknowledged sample. `up` only pretends that its stores have one each."""
    hosts = {"" if is_loopback(node.host) else node.host for node in config.with_role("store")}
    return min(COPIES_TO_ACKNOWLEDGE, len(hosts))


def has_witness(config: ClusterConfig) -> bool:
    """Whether a ledger member stands outside the two centres."""
    return len({node.site for node in config.with_role("ledger")}) > 2


class CopyRule:
    """Which stores are enough to acknowledge samples, and so which a reader cannot do without."""

    def __init__(self, config: ClusterConfig) -> None:
        self.alone: set[str] = set()  # the stores that say they go on without the other centre
        self._domains = failure_domains(config)
        stores = config.with_role("store") if centres(config) else []
        self._centres = {node.name: node.site for node in stores}

    def may_acknowledge(self, stores: Iterable[str]) -> bool:
        names = set(stores)
        return _are_apart(names, self._centres or self._domains) or self._go_on_alone(names)

    def may_hide(self, stores: Iterable[str]) -> bool:
        """Whether they could hold an acknowledgement that no other store has. Two of one centre
        could, unless the other centre is known to be the one that is alone."""
        names, domains = set(stores), self._domains
        if self._go_on_alone(others := self.alone - names):
            survivor = self._centres[min(others)]
            domains = domains | {n: site for n, site in self._centres.items() if site != survivor}
        return _are_apart(names, domains)

    def _go_on_alone(self, stores: set[str]) -> bool:
        known = stores & self.alone & self._centres.keys()
        return _are_apart(known, self._domains) and not _are_apart(known, self._centres)


def _are_apart(stores: set[str], domains: dict[str, str]) -> bool:
    return len({domains.get(name, name) for name in stores}) >= COPIES_TO_ACKNOWLEDGE


def homes(area: int, stores: Iterable[Node]) -> list[Node]:
    """Those that `init` has chosen, and then by rendezvous hashing, so that adding or losing a
    store moves only its share.

    It takes one store to a machine, and one to a site for as long as there are sites left.
    """

    def rank(node: Node) -> tuple[bool, bytes]:
        is_chosen = area in (node.home_of or ())
        return not is_chosen, hashlib.sha256(f"{area} {node.name}".encode()).digest()

    ranked = sorted(stores, key=rank)
    best_on_machine: dict[str, Node] = {}
    best_on_site: dict[str, Node] = {}
    for node in ranked:
        best_on_site.setdefault(node.site, node)
    for node in (*best_on_site.values(), *ranked):
        best_on_machine.setdefault(node.machine, node)
    return list(best_on_machine.values())[:COPIES]
