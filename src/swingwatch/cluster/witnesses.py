"""Refuses a description in which one PMU, or one concentrator, would pass for several witnesses."""

from collections import defaultdict
from collections.abc import Collection, Sequence

from swingwatch.config import Node, Stream
from swingwatch.errors import UserError
from swingwatch.net.addresses import is_loopback, look_up
from swingwatch.phasor.names import folded


def check_repeated_pmus(areas: Sequence[Node]) -> None:
    """One PMU can be reached at several addresses, so its IDCODE or name is what identifies it."""
    owners: dict[str, tuple[Node, Stream]] = {}
    for area in areas:
        for stream in (stream for stream in area.streams if not stream.distinct):
            for station in stream.stations or [stream.idcode]:
                label = f"IDCODE {station}" if isinstance(station, int) else f"name {station!r}"
                first, other = owners.setdefault(folded(label), (area, stream))
                if first.number != area.number:
                    raise UserError(
                        f"areas {first.number} and {area.number} both have a PMU with the {label},"
                        f" at {other.name} and {stream.name}. If that is one PMU, list it in one"
                        " area. If they are two, give one of the streams `distinct = true`"
                    )


def sources_over_budget(areas: Sequence[Node], budget: int, trusted: Collection[str]) -> list[str]:
    """The trusted hosts that feed more areas than may lie. Any other such host is refused.

    PMUs sign nothing, so whatever sends their frames can forge them. A budget of 0 trusts all.
    """
    if not budget:
        return []
    hosts = {stream.host.lower() for area in areas for stream in area.streams}
    if strays := sorted(host for host in trusted if host.lower() not in hosts):
        raise UserError(f"trusted_sources has {strays[0]}, which is the host of no stream")
    addresses = look_up(hosts)
    fed, names = defaultdict[object, set[int]](set), defaultdict[object, set[str]](set)
    for area in areas:
        for host in (stream.host.lower() for stream in area.streams):
            address = addresses.get(host, host)
            source = area.machine if is_loopback(address) else "", address
            fed[source].add(area.number)
            names[source].add(host)
    marked, found = {host.lower() for host in trusted}, set[str]()
    for large in (source for source in fed if len(fed[source]) > budget):
        if not names[large] & marked:
            host = min(names[large])
            raise UserError(
                f"{host} feeds {len(fed[large])} areas, and only {budget} may lie, so it could"
                " forge the estimates. Feed the areas from more hosts, or accept that risk with"
                f' `trusted_sources = ["{host}"]` at the top of the description'
            )
        found |= names[large] & marked
    return sorted(found)
