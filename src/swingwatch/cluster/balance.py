"""Shares the areas whose size is known evenly among the stores: journal/adding-a-store.md.

Hashing alone leaves the stores uneven where a few areas have most of the PMUs.
"""

from collections import Counter

from swingwatch.archive.placement import homes, writable_stores
from swingwatch.config import ClusterConfig, Node

Homes = dict[int, list[Node]]  # by area


def balance(config: ClusterConfig, before: ClusterConfig | None) -> None:
    """Sets each store's `home_of`. Samples move only to a store that is new."""
    earlier = {node.name: node for node in before.with_role("store")} if before else {}
    for node in config.with_role("store"):
        if node.name in earlier:
            node.home_of = earlier[node.name].home_of
    stores = writable_stores(config)
    old, new = ([n for n in stores if (n.name in earlier) == was] for was in (True, False))
    pmus = {node.number: node.pmus for node in config.with_role("area") if node.pmus}
    if not (new and pmus):
        return
    _note({area: homes(area, old) for area in pmus}, stores)
    placed = {area: homes(area, stores) for area in pmus}
    loads = Counter(dict.fromkeys((node.name for node in stores), 0))
    for area, nodes in placed.items():
        loads.update({node.name: pmus[area] for node in nodes})
    while _move_one(placed, pmus, loads, new):
        pass
    _note(placed, stores)


def _note(placed: Homes, stores: list[Node]) -> None:
    names = {area: {node.name for node in nodes} for area, nodes in placed.items()}
    for node in stores:
        node.home_of = sorted(area for area in names if node.name in names[area])


def _move_one(placed: Homes, pmus: dict[int, int], loads: Counter[str], new: list[Node]) -> bool:
    """From the fullest store that can give one. It is the largest area that takes neither store
    past the mean, or else the smallest that makes them more even."""
    mean = loads.total() / len(loads)
    for source, load in loads.most_common():
        moves = []
        for target in new:
            fitting = min(load - mean, mean - loads[target.name])
            for area, size in pmus.items():
                if size < load - loads[target.name] and (
                    nodes := _moved(placed[area], source, target)
                ):
                    moves.append((-size if size <= fitting else size, area, target.name, nodes))
        if moves:
            _, area, name, placed[area] = min(moves, key=lambda move: move[:3])
            loads.update({source: -pmus[area], name: pmus[area]})
            return True
    return False


def _moved(nodes: list[Node], source: str, target: Node) -> list[Node]:
    """Empty unless the copies stay on as many machines, and in as many sites."""
    after = [*(node for node in nodes if node.name != source), target]
    is_apart = len({node.machine for node in after}) == len(after) == len(nodes)
    return (
        after if is_apart and len({n.site for n in after}) >= len({n.site for n in nodes}) else []
    )
