"""Puts each stream's signal map into the cluster's configuration, which every machine gets."""

from functools import cache
from pathlib import Path

from swingwatch.config import ClusterConfig
from swingwatch.errors import UserError
from swingwatch.phasor.codec.configuration import map_frames
from swingwatch.phasor.codec.framing import FrameError
from swingwatch.phasor.signal_map import load_map


def attach_maps(config: ClusterConfig, folder: Path) -> None:
    """`folder` is the description's, from which its `map` keys name their files."""
    load = cache(load_map)
    for stream in (stream for node in config.nodes for stream in node.streams):
        stream.signal_map = (
            load(folder / stream.map).for_stream(stream.stations) if stream.map else ""
        )
        try:
            map_frames(stream.idcode, stream.signal_map)
        except FrameError as error:
            raise UserError(f"{stream.map}: {error}") from None
