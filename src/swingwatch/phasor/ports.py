"""Which UDP port a stream's data comes to, and which process must listen there."""

from collections import defaultdict
from collections.abc import Iterable

from swingwatch.config import Node, Stream

DEFAULT_DATA_PORT = 4713


def listen_port(stream: Stream) -> int:
    """0 for any free one, or for none."""
    defaults = {"udp": 0, "tcp+udp": DEFAULT_DATA_PORT, "udp-listen": stream.port}
    return 0 if stream.transport == "tcp" else stream.listen_port or defaults[stream.transport]


def relayed_streams(areas: Iterable[Node]) -> dict[str, list[Stream]]:
    """By area, those that its machine's splitter reads.

    They are the streams that list `stations`, and those whose UDP port another process needs too.
    """
    uses = [(area, stream) for area in areas for stream in area.streams]
    listeners: dict[tuple[str, int], set[str]] = defaultdict(set)
    for area, stream in uses:
        if port := listen_port(stream):
            listeners[area.machine, port].add("splitter" if stream.stations else area.name)
    relayed: dict[str, list[Stream]] = defaultdict(list)
    for area, stream in uses:
        if stream.stations or len(listeners[area.machine, listen_port(stream)]) > 1:
            relayed[area.name].append(stream)
    return dict(relayed)
