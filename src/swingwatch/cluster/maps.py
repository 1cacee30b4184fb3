"""Puts each stream's signal map into the cluster's configuration, which every machine gets."""

from functools import cache
from pathlib import Path

from swingwatch.config import ClusterConfig
from swingwatch.errors import UserError
from swingwatch.phasor.signal_map import load_map


def attach_maps(config: ClusterConfig, folder: Path) -> None:
    """`folder` is the description's, from which its `map` keys name their files."""
    load = cache(load_map)
    for stream in (stream for node in config.nodes for stream in node.streams):
        if stream.map:
            stream.signal_map = load(folder / stream.map).for_stream(stream.stations)
        elif stream.signal_map:
            raise UserError(f"{stream.name}: name its signal map's file with the key `map`")
