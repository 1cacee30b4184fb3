"""Puts each stream's signal map into the cluster's configuration, which every machine gets."""

import logging
from collections import defaultdict
from functools import cache
from pathlib import Path

from swingwatch.config import ClusterConfig, Stream
from swingwatch.errors import UserError
from swingwatch.phasor.names import folded, some_of
from swingwatch.phasor.shared_maps import are_listed_by_name
from swingwatch.phasor.signal_map import SignalMap, load_map

log = logging.getLogger(__name__)


def attach_maps(config: ClusterConfig, folder: Path) -> None:
    """`folder` is the description's, from which its `map` keys name their files."""
    load, users = cache(load_map), defaultdict[Path, list[Stream]](list)
    for stream in (stream for node in config.nodes for stream in node.streams):
        if stream.map:
            stream.signal_map = load(folder / stream.map).for_stream(stream.stations)
            users[folder / stream.map].append(stream)
        elif stream.signal_map:
            raise UserError(f"{stream.name}: name its signal map's file with the key `map`")
    for path, streams in users.items():
        if rows := _unlisted(load(path), streams):
            log.warning(
                "%s: %d rows name no station that an area lists: %s", path, len(rows), some_of(rows)
            )


def _unlisted(signal_map: SignalMap, streams: list[Stream]) -> list[str]:
    """No area gets these rows, so none can name them. Only a device knows its IDCODEs' names."""
    if not are_listed_by_name(streams):
        return []
    names = {folded(str(station)) for stream in streams for station in stream.stations}
    return [
        channel
        for channel in (row.channel for row in signal_map.rows)
        if channel and channel[0] != "#" and "*" not in channel.split("/")[0]
        if names.isdisjoint(folded(channel[:at]) for at, mark in enumerate(channel) if mark == "/")
    ]
