"""The disk and the bandwidth that the samples take in each site."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from swingwatch.archive.duties import duties
from swingwatch.archive.limits import PMU_BYTES_PER_S, needed_bytes
from swingwatch.archive.placement import COPIES_TO_ACKNOWLEDGE, homes, writable_stores
from swingwatch.config import ClusterConfig

# With TCP's headers and 30% to spare, for a backlog.
PMU_MBIT_S = 0.035


def site_needs(config: ClusterConfig) -> Iterator[str]:
    areas, store_gb = config.with_role("area"), _store_gb(config)
    pmus = sum(area.pmus for area in areas)
    text = (
        f"Each store needs {store_gb:.2g} GB of disk for a PMU of 12 phasors at 60 frames a second"
    )
    if pmus:
        text += f", so {pmus * store_gb:,.0f} GB for the {pmus:,} that areas give as `pmus`"
    yield f"{text}. Once it runs, `status` measures that."
    stores = Counter(node.site for node in writable_stores(config))
    sites = sorted({*stores, *(node.site for node in config.with_role("area", "standby"))})
    if len(sites) < 2:
        return
    inward, outward = _pmus_carried(config)
    for site in sites if pmus else ():
        text = (
            f"The site {site or 'with no name'} needs {PMU_MBIT_S * inward[site]:,.1f} Mbit/s in "
            f"and {PMU_MBIT_S * outward[site]:,.1f} Mbit/s out for samples"
        )
        disk = f", and {stores[site] * pmus * store_gb:,.0f} GB for its stores"
        yield f"{text}{disk if stores[site] else ''}."
    if unsized := sum(not area.pmus for area in areas):
        yield (
            f"{unsized} areas give no `pmus`. Allow {PMU_MBIT_S} Mbit/s for each of their PMUs, "
            "from its site to every other that has stores."
        )


def _store_gb(config: ClusterConfig) -> float:
    """For one PMU, on the store that needs the most. With no `pmus`, the areas count as equal."""
    pmus = {node.number: node.pmus for node in config.with_role("area")}
    sizes = pmus if any(pmus.values()) else dict.fromkeys(pmus or [0], 1)
    of_store = duties(config)
    load = max((of_store[node.name].load(sizes) for node in writable_stores(config)), default=0)
    return needed_bytes(config.archive, PMU_BYTES_PER_S) * load / sum(sizes.values()) / 1e9


def _pmus_carried(config: ClusterConfig) -> tuple[Counter[str], Counter[str]]:
    """Into each site and out of it, with whichever half of each pair makes that the most."""
    stores, inward, outward = writable_stores(config), Counter[str](), Counter[str]()
    sites_of = defaultdict[int, set[str]](set)
    for node in config.with_role("area", "standby"):
        sites_of[node.number].add(node.site)
    for area in config.with_role("area"):
        targets = {node.site for node in homes(area.number, stores)}
        size = area.pmus * (COPIES_TO_ACKNOWLEDGE if len(targets) == 1 else 1)
        inward.update({site: size for site in targets if sites_of[area.number] - {site}})
        outward.update({site: size * len(targets - {site}) for site in sites_of[area.number]})
    return inward, outward
