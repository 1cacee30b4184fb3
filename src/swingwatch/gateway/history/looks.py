"""Brief looks at the stored samples, for the paths' flows and the PMUs' availability.

All of this runs in a process beside the gateway.
"""

import asyncio
import random
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec
import numpy as np
import zstandard

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.files import write_durably
from swingwatch.gateway.history.digest import KEPT_S, PERIOD_S
from swingwatch.gateway.waveforms import bounded_runs
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.framing import FrameError
from swingwatch.phasor.names import folded, numbered

LOOK_S, LOOK_EVERY_S = 2, 60
PMUS_EVERY = 5  # looks. The others read only the paths' areas
FOLDER = "availability"  # in a gateway's own, with a file for each period
MOST_PMUS = 4000  # of one area, which may lie
EARLIER_EVERY = 72  # periods. So many of the month's files say which PMUs there should be

Shares = dict[int, dict[str, float]]  # of usable samples, by area and PMU


class Flows(NamedTuple):
    """Of one period, by path."""

    mw: dict[str, float]
    unread: dict[str, str]  # a terminal that had no power in the last look


class _Look(NamedTuple):
    usable: dict[str, float]  # by PMU
    mw: dict[str, float]  # by terminal


def look_times(start: int) -> range:
    """Each period has another second of the minute, so a fault that recurs cannot always hide."""
    first_s = start + random.Random(start).randrange(LOOK_EVERY_S - LOOK_S)
    return range(first_s, start + PERIOD_S, LOOK_EVERY_S)


def look_at(context: NodeContext, times_s: dict[int, list[int]], output: BinaryIO) -> None:
    """Saves each of those periods' shares, and writes out their flows."""

    async def survey() -> None:
        async with Archive(context) as archive:
            for start, own_s in times_s.items():
                shares, flows[start] = await _period(context, archive, own_s)
                write_durably(folder / f"{start}.zst", compress(msgspec.json.encode(shares)))

    flows, compress = dict[int, Flows](), zstandard.ZstdCompressor(write_checksum=True).compress
    (folder := context.data_dir / FOLDER).mkdir(exist_ok=True)
    for path in sorted(folder.glob("*.zst"))[: -KEPT_S // PERIOD_S]:
        path.unlink()
    asyncio.run(survey())
    output.write(msgspec.msgpack.encode(flows))


async def _period(
    context: NodeContext, archive: Archive, times_s: list[int]
) -> tuple[Shares, Flows]:
    paths, shares, flows, powers = context.config.gateway.paths, Shares(), Flows({}, {}), {}
    metering = {end.area for path in paths for end in path.terminals}
    for area in metering.union(context.config.area_ids()):
        own_s = times_s if area in metering else times_s[::PMUS_EVERY]
        looks = [await _look(archive, area, at_s) for at_s in own_s]
        powers[area], known = [look.mw if look else {} for look in looks], [*filter(None, looks)]
        for look in known:
            own = shares.setdefault(area, {})
            own |= {
                name: own.get(name, 0) + part / len(known) for name, part in look.usable.items()
            }
    for path in paths if times_s else ():
        total_mw = np.zeros(len(times_s))
        for end in path.terminals:
            mw = np.array([look.get(folded(end.terminal), np.nan) for look in powers[end.area]])
            total_mw += end.sign * mw
            if np.isnan(mw[-1]):
                flows.unread[path.name] = f"{end.terminal} in area {end.area}"
        if 2 * np.isfinite(total_mw).sum() >= len(times_s):
            flows.mw[path.name] = round(float(np.nanmean(total_mw)), 1)
    return shares, flows


async def _look(archive: Archive, area: int, at_s: int) -> _Look | None:
    """None if that is not known. Raises ArchiveUnavailable."""
    buffer, span = SampleBuffer(LOOK_S + 1), (at_s, at_s + LOOK_S)
    try:
        async for run in bounded_runs(archive, area, *span):
            buffer.add(run)
    except ArchiveUnavailable:
        raise
    except (UserError, FrameError):
        return None
    keys, samples = buffer.keyed_samples(*span)
    names = numbered([key[0][1] for _, key in keys[:MOST_PMUS]])
    look = _Look(dict(zip(names, np.isfinite(samples).mean(axis=1).tolist(), strict=False)), {})
    if terminals := buffer.terminals(*span):
        for name, mw in zip(map(folded, terminals.names), terminals.mw, strict=True):
            is_clear = name not in look.mw and np.isfinite(mw).any()  # two may have one name
            look.mw[name] = float(np.nanmean(mw)) if is_clear else np.nan
    return look


def availability(folder: Path, from_s: int, to_s: int) -> tuple[Shares, Counter[int]]:
    """The sums of the span's shares, and each area's count of periods. A PMU that was heard
    earlier in the month, but not in the span, is there with 0."""
    sums, counts = defaultdict[int, dict[str, float]](dict), Counter[int]()
    starts = sorted(int(path.stem) for path in folder.glob("*.zst"))
    earlier = [start for start in starts if start < from_s][::-EARLIER_EVERY]
    for start in [start for start in starts if from_s <= start < to_s] + earlier:
        with suppress(OSError, zstandard.ZstdError):  # the counts show that it is missing
            content = zstandard.decompress((folder / f"{start}.zst").read_bytes())
            for area, own in msgspec.json.decode(content, type=Shares).items():
                counts[area] += (weight := start >= from_s)
                for name in own if len(sums[area]) < MOST_PMUS else own.keys() & sums[area]:
                    sums[area][name] = sums[area].get(name, 0) + weight * own[name]
    return sums, counts
