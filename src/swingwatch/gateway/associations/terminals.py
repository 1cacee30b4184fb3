"""Every terminal's mean MW in ten minutes, as a gateway and a study store it."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
import zstandard

from swingwatch.arrays import Terminals
from swingwatch.gateway.history.digest import KEPT_S, PERIOD_S
from swingwatch.phasor.names import numbered
from swingwatch.system.files import write_durably

FOLDER = "terminals"  # in a gateway's own, with a file for each period
MOST_TERMINALS = 12_000  # of one area, which may lie
MOST_MW = 1e6

# By area: its terminals' names as a packed list, and their MW as float32. The names seldom change,
# so a reader that has seen those bytes before need not unpack them.
Period = dict[int, tuple[bytes, bytes]]
_decode = msgspec.msgpack.Decoder(Period).decode


def mean_mw(terminals: Terminals | None) -> dict[str, float]:
    """Of the terminals that have a value."""
    if terminals is None:
        return {}
    is_known = np.abs(mw := terminals.mw[:MOST_TERMINALS]) < MOST_MW
    sums, counts = np.where(is_known, mw, 0).sum(axis=1).tolist(), is_known.sum(axis=1).tolist()
    each = zip(numbered(terminals.names[:MOST_TERMINALS]), sums, counts, strict=True)
    return {name: total / count for name, total, count in each if count}


class PeriodMeans:
    """Gathers the brief looks of one period."""

    def __init__(self) -> None:
        self._mw = defaultdict[int, dict[str, list[float]]](dict)

    def add(self, area: int, mw: dict[str, float]) -> None:
        for name, value in mw.items():
            if name in (own := self._mw[area]) or len(own) < MOST_TERMINALS:
                own.setdefault(name, []).append(value)

    def packed(self) -> bytes:
        period: Period = {
            area: (
                msgspec.msgpack.encode(list(own)),
                np.array([sum(mw) / len(mw) for mw in own.values()], "<f4").tobytes(),
            )
            for area, own in self._mw.items()
        }
        compressor = zstandard.ZstdCompressor(write_checksum=True)
        return compressor.compress(msgspec.msgpack.encode(period))


def unpacked(content: bytes) -> Period:
    return _decode(zstandard.decompress(content))


def save(folder: Path, start: int, means: PeriodMeans) -> None:
    folder.mkdir(exist_ok=True)
    write_durably(folder / f"{start}.zst", means.packed())
    for path in sorted(folder.glob("*.zst"))[: -KEPT_S // PERIOD_S]:  # so no clock can hurry it
        path.unlink()


def saved(folder: Path, from_s: int, to_s: int) -> Iterator[tuple[int, Period]]:
    """The newest first. A damaged file is left out, as the count of hours then shows."""
    for start in sorted((int(path.stem) for path in folder.glob("*.zst")), reverse=True):
        if from_s <= start < to_s:
            with suppress(OSError, zstandard.ZstdError):
                yield start, unpacked((folder / f"{start}.zst").read_bytes())
