"""How much each store must have room for. `init`, `status` and the shares all ask here."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field

from swingwatch.archive.placement import centres, homes, writable_stores
from swingwatch.config import ClusterConfig


@dataclass
class Duty:
    paired: set[int]
    liars: int  # at least one, as honest halves may differ too
    own: set[int] = field(default_factory=set)  # the areas whose home it is
    takeovers: defaultdict[frozenset[str], set[int]] = field(  # by the machines that are lost
        default_factory=lambda: defaultdict(set)
    )

    def load(self, sizes: Mapping[int, float]) -> float:
        """After the loss of a machine or a centre that gives it the most, in the unit of `sizes`.

        Either half of a pair may store the whole area, and any area may write to any store. So the
        liars that would add the most are counted as well.
        """

        def with_liars(held: set[int]) -> float:
            kept = sum(size for area, size in sizes.items() if area in held)
            more = (size * ((a in self.paired) + (a not in held)) for a, size in sizes.items())
            return kept + sum(sorted(more)[-self.liars :])

        return max(with_liars(self.own | more) for more in self.takeovers.values() or [set()])


def duties(config: ClusterConfig) -> dict[str, Duty]:
    """By store. One that is retiring may still have any area."""
    stores, areas = writable_stores(config), config.area_ids()
    paired, liars = {n.number for n in config.with_role("standby")}, config.hostile_budget or 1
    found = {node.name: Duty(paired, liars) for node in stores}
    lost_centres = [
        frozenset(node.machine for node in stores if node.site == site) for site in centres(config)
    ]
    for area in areas:
        usual = homes(area, stores)
        for node in usual:
            found[node.name].own.add(area)
        for lost in (*(frozenset([node.machine]) for node in usual), *lost_centres):
            for node in homes(area, (each for each in stores if each.machine not in lost)):
                if area not in (duty := found[node.name]).own:
                    duty.takeovers[lost].add(area)
    return found | {name: Duty(paired, liars, set(areas)) for name in config.archive.retiring}
