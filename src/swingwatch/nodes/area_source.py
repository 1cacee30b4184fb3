"""What an area has learnt of one grid must not be taken for another's."""

import hashlib
import logging
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from swingwatch.config import SIMULATION_PLAN, NodeContext
from swingwatch.system.files import read_at_most

log = logging.getLogger(__name__)

SOURCE_FILE = "ambient.source"
MAX_FILE_BYTES = 1 << 20


def source_since_s(context: NodeContext) -> float:
    """When the simulated grid or recording was chosen. Its streams have the last one's names."""
    try:
        return (context.root / SIMULATION_PLAN).stat().st_mtime
    except OSError:
        return 0.0


def forget_other_map(context: NodeContext, levels: Path) -> bool:
    """True if the maps have changed. A power's ambient level holds only for one map's scales."""
    maps = "".join(dict.fromkeys(stream.signal_map for stream in context.node.streams))
    digest = hashlib.sha256(maps.encode()).digest() if maps else b""
    marker = levels.with_suffix(".map")
    if has_changed := read_at_most(marker, MAX_FILE_BYTES) != digest:
        with suppress(OSError):
            levels.unlink(missing_ok=True)
            marker.write_bytes(digest)
    return has_changed


def forget_other_source(context: NodeContext, learnt: Sequence[Path]) -> None:
    """Deletes `learnt` if no stream or station is left, or the simulation is another."""
    marker = context.data_dir / SOURCE_FILE
    grid = read_at_most(context.root / SIMULATION_PLAN, MAX_FILE_BYTES)
    names = context.node.sources()
    sources = {hashlib.sha256(name.encode() + grid).hexdigest().encode() for name in names}
    if (before := set(read_at_most(marker, MAX_FILE_BYTES).split())) == sources:
        return
    try:
        for path in filter(Path.exists, learnt):
            # Release 0.5.0 left no marker.
            is_older = path.stat().st_mtime < source_since_s(context)
            if before.isdisjoint(sources) if before else is_older:
                log.info("the area's source has changed, so %s is learnt again", path.name)
                path.unlink()
        marker.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        marker.write_bytes(b"\n".join(sorted(sources)))
    except OSError as error:
        log.warning("cannot note the area's source: %s", error)
