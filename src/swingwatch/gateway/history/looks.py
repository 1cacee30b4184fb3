"""Brief looks at the stored samples, for the paths' flows and the PMUs' availability.

All of this runs in a process beside the gateway, which has a few workers read the areas' samples.
"""

import asyncio
import logging
import random
from collections import Counter, defaultdict
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Mapping
from contextlib import aclosing, closing, suppress
from functools import partial
from pathlib import Path
from typing import BinaryIO, NamedTuple, TypeVar

import msgspec
import numpy as np
import zstandard

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import (
    ArchiveUnavailable,
    TooCostly,
    UnknownArea,
    Unreadable,
    own_part,
)
from swingwatch.archive.readers import Readers
from swingwatch.arrays import STEP_S, Floats
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.gateway.associations import terminals as stored
from swingwatch.gateway.history.digest import KEPT_S, PERIOD_S
from swingwatch.gateway.waveforms import bounded_runs
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.framing import FrameError
from swingwatch.phasor.names import folded, numbered
from swingwatch.phasor.quality import SPIKING_S
from swingwatch.phasor.terminal_names import TerminalIndex
from swingwatch.record import Record
from swingwatch.system.files import write_durably

log = logging.getLogger(__name__)

LOOK_S, LOOK_EVERY_S = 2, 60
LOOKS = "\0"  # with which no path's name begins
PMUS_EVERY = 5  # looks. The others read only the paths' areas
FOLDER = "availability"  # in a gateway's own, with a file for each period
MOST_PMUS = 4000  # of one area, which may lie
SUSPECT_OVER_USUAL = 4  # in roughness. Well under the factor at which an area calls a PMU noisy
EARLIER_EVERY = 72  # periods. So many of the month's files say which PMUs there should be
# Of the processor's time in one survey. Each area first gets so little that all the liars together
# use no more than the first. Those that need more then share what is left of the second.
SHARED_S = (60.0, 300.0)
LEAST_SHARE_S = 2.0  # less is not worth the start of another worker
RANGES_S = 2.0  # to look through one area's ranges
# A look mostly waits for three round trips to the stores. Each area that is read takes a process.
AREAS_AT_ONCE, LOOKS_AT_ONCE = 4, 2

Result = TypeVar("Result")
Shares = dict[int, dict[str, float]]  # of usable samples, by area and PMU
Awaited = list[tuple[int, int]]  # the area and time of each look whose samples may yet come


class Flows(NamedTuple):
    """Of one period, by path."""

    mw: dict[str, float]  # and, under LOOKS and its name, how many looks each mean rests on
    unread: dict[str, str]  # a terminal that had no power in the last look


class _Look(NamedTuple):
    usable: dict[str, float]  # by PMU
    mw: dict[str, float]  # by terminal, as a path names it
    every_mw: dict[str, float]  # by terminal, as it is shown


Looks = dict[int, tuple[_Look | None, bool]]  # by time, with whether its samples may yet come


def look_times(start: int) -> range:
    """Each period has another second of the minute, so a fault that recurs cannot always hide."""
    first_s = start + random.Random(start).randrange(LOOK_EVERY_S - LOOK_S)
    return range(first_s, start + PERIOD_S, LOOK_EVERY_S)


def while_running(times_s: list[int], standing: Iterable[Record]) -> list[int]:
    """A stop of the monitor must not count against the PMUs."""
    windows = (each for each in standing if each.series == "window")
    ends = {each.window.end for each in windows if each.reason != "missed_deadline"}
    return [at_s for at_s in times_s if at_s + at_s % STEP_S in ends]


def look_at(context: NodeContext, times_s: dict[int, list[int]], output: BinaryIO) -> None:
    """Saves each of those periods' shares and terminals. Writes out their flows, and the starts of
    the periods that have had samples since they were looked at."""

    async def survey() -> set[int]:
        steps = dict.fromkeys(context.config.area_ids(), PMUS_EVERY)
        steps |= dict.fromkeys(_metering(context), 1)
        wanted = {a: [t for own in times_s.values() for t in own[:: steps[a]]] for a in steps}
        with closing(Readers(context)) as readers:
            looks = await _within_shares(readers, wanted, context.config.hostile_budget)
            for start, own_s in times_s.items():
                means = stored.PeriodMeans()
                shares, flows[start], awaited = _period(context, own_s, looks, means)
                stored.save(context.data_dir / stored.FOLDER, start, means)
                write_durably(folder / f"{start}.zst", compress(msgspec.json.encode(shares)))
                write_durably(folder / f"{start}.awaited", compress(msgspec.json.encode(awaited)))
            return await _outdated(readers, folder)

    flows, compress = dict[int, Flows](), zstandard.ZstdCompressor(write_checksum=True).compress
    (folder := context.data_dir / FOLDER).mkdir(exist_ok=True)
    for path in sorted(folder.glob("*.zst"))[: -KEPT_S // PERIOD_S]:
        path.unlink()
    for path in folder.glob("*.awaited"):
        if int(path.stem) < max(times_s) - context.config.archive.retention_s:
            path.unlink()
    outdated = asyncio.run(survey())
    output.write(msgspec.msgpack.encode((flows, outdated)))


def _metering(context: NodeContext) -> set[int]:
    return {end.area for path in context.config.gateway.paths for end in path.terminals}


async def _within_shares(
    readers: Readers, times_s: dict[int, list[int]], hostile_budget: int
) -> dict[int, Looks]:
    """An area that cannot be read lacks its own looks, and costs the others none."""
    looks: dict[int, Looks] = {area: {} for area in times_s}

    async def look_through(limit_s: float, area: int) -> None:
        work = partial(_looks, area, [at_s for at_s in times_s[area] if at_s not in looks[area]])
        try:
            async with aclosing(readers.stream(area, work, limit_s)) as results:
                async for taken in results:
                    looks[area] |= taken
        except TooCostly:
            return
        except Unreadable as error:
            log.warning("%s", error)
        left.remove(area)

    left, share_s = {area for area in times_s if times_s[area]}, SHARED_S[0] / (hostile_budget + 1)
    while True:
        await _for_each(sorted(left), partial(look_through, share_s))
        if not left:
            return looks
        if (share_s := (SHARED_S[1] - readers.used_s) / len(left)) < LEAST_SHARE_S:
            log.warning("the samples of areas %s take too long to look at", sorted(left))
            return looks


async def _for_each(areas: Iterable[int], read: Callable[[int], Awaitable[None]]) -> None:
    unread = iter(areas)

    async def keep_reading() -> None:
        for area in unread:
            await read(area)

    await _together([keep_reading() for _ in range(AREAS_AT_ONCE)])


async def _together(reads: Iterable[Awaitable[Result]]) -> list[Result]:
    """Unlike a task group, it raises the first failure as it is."""
    tasks = [asyncio.ensure_future(read) for read in reads]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def _outdated(readers: Readers, folder: Path) -> set[int]:
    """An area that was cut off sends its samples once it can."""
    by_area, starts = defaultdict[int, dict[int, int]](dict), set[int]()
    for path in folder.glob("*.awaited"):
        try:
            awaited = msgspec.json.decode(zstandard.decompress(path.read_bytes()), type=Awaited)
        except (OSError, zstandard.ZstdError):
            starts.add(int(path.stem))
            continue
        for area, at_s in awaited:
            by_area[area][at_s] = int(path.stem)

    async def ask(area: int) -> None:
        with suppress(Unreadable):
            work = partial(_acknowledged, area, list(own := by_area[area]))
            starts.update([own[at_s] for at_s in await readers.read(area, work, RANGES_S)])

    await _for_each(by_area, ask)
    return starts


async def _acknowledged(area: int, times_s: list[int], archive: Archive) -> list[int]:
    """Those of these looks whose samples are known to be in the stores."""
    try:
        spans = await archive.acknowledged(area)
    except (ArchiveUnavailable, UnknownArea):
        return []
    return [at for at in times_s if any(a <= at and at + LOOK_S <= b for a, b in spans)]


async def path_flows(
    context: NodeContext, archive: Archive, times_s: list[int]
) -> dict[str, float]:
    """Reads only the paths' areas, and saves nothing."""
    looks = {area: Looks() for area in _metering(context)}
    for area, own in looks.items():
        async for taken in _looks(area, times_s, archive):
            own |= taken
    return _period(context, times_s, looks, stored.PeriodMeans())[1].mw


async def _looks(area: int, times_s: list[int], archive: Archive) -> AsyncGenerator[Looks]:
    """A few at a time, without those that its frames spoil."""

    async def take(at_s: int) -> Looks:
        try:
            with own_part(area):
                look, is_awaited = await _look(archive, area, at_s), False
                if look and 1 not in look.usable.values():
                    is_awaited = not await _acknowledged(area, [at_s], archive)
                    if not is_awaited:  # its samples may have come only just now
                        look = await _look(archive, area, at_s)
        except Unreadable as error:
            log.warning("%s", error)
            return {}
        return {at_s: (look, is_awaited)}

    for first in range(0, len(times_s), LOOKS_AT_ONCE):
        for taken in await _together(map(take, times_s[first : first + LOOKS_AT_ONCE])):
            yield taken


def _mw_of(terminal: str, mw: Mapping[str, float]) -> float:
    if folded(terminal) in mw:
        return mw[folded(terminal)]
    rows = TerminalIndex(mw).rows(terminal)
    return [*mw.values()][rows[0]] if len(rows) == 1 else np.nan


def _period(
    context: NodeContext,
    times_s: list[int],
    looks_by_area: Mapping[int, Looks],
    means: stored.PeriodMeans,
) -> tuple[Shares, Flows, Awaited]:
    paths, shares, flows, powers = context.config.gateway.paths, Shares(), Flows({}, {}), {}
    awaited = Awaited()
    for area, taken in looks_by_area.items():
        looks = [taken[at_s][0] if at_s in taken else None for at_s in times_s]
        awaited += [(area, at_s) for at_s in times_s if at_s in taken and taken[at_s][1]]
        powers[area], known = [look.mw if look else {} for look in looks], [*filter(None, looks)]
        for look in known:
            means.add(area, look.every_mw)
            own = shares.setdefault(area, {})
            own |= {
                name: own.get(name, 0) + part / len(known) for name, part in look.usable.items()
            }
    for path in paths if times_s else ():
        total_mw = np.zeros(len(times_s))
        for end in path.terminals:
            mw = np.array([_mw_of(end.terminal, look) for look in powers[end.area]])
            total_mw += end.sign * mw
            if np.isnan(mw[-1]):
                flows.unread[path.name] = f"{end.terminal} in area {end.area}"
        if 2 * np.isfinite(total_mw).sum() >= len(times_s):
            flows.mw[path.name] = round(float(np.nanmean(total_mw)), 1)
            flows.mw[LOOKS + path.name] = float(np.isfinite(total_mw).sum())
    return shares, flows, awaited


async def _read(archive: Archive, area: int, from_s: int, to_s: int) -> SampleBuffer | None:
    """None if the samples are not known. Raises ArchiveUnavailable."""
    buffer = SampleBuffer(to_s - from_s + 1)
    try:
        async for run in bounded_runs(archive, area, from_s, to_s):
            buffer.add(run)
    except ArchiveUnavailable:
        raise
    except (UserError, FrameError):
        return None
    return buffer


async def _noisy(archive: Archive, area: int, to_s: int, bends: Floats) -> list[str]:
    """The stations that the area itself finds noisy or spiking. Its test needs a longer span, which
    is read only if one of them stands out by the `bends` of its samples in the look."""
    bends = np.sort(bends[bends > 0])
    if not len(bends) or bends[-1] < SUSPECT_OVER_USUAL * bends[(len(bends) - 1) // 2]:
        return []
    buffer = await _read(archive, area, to_s - SPIKING_S, to_s)
    ailing = buffer.quality().ailing if buffer else []
    return [name for name, state in ailing if state in ("noisy", "spiking")]


async def _look(archive: Archive, area: int, at_s: int) -> _Look | None:
    span = at_s, at_s + LOOK_S
    if (buffer := await _read(archive, area, *span)) is None:
        return None
    keys, samples = buffer.keyed_samples(*span)
    names, shares = [key[0][1] for _, key in keys], np.isfinite(samples).mean(axis=1)
    bends = np.abs(np.nan_to_num(np.diff(samples, 2))).sum(axis=1)
    noisy = Counter(await _noisy(archive, area, at_s + LOOK_S, bends))
    for row in np.argsort(-bends):  # of two with one name, it is the rougher
        if noisy[names[row]]:
            shares[row], noisy[names[row]] = 0, noisy[names[row]] - 1
    look = _Look(dict(zip(numbered(names[:MOST_PMUS]), shares.tolist(), strict=False)), {}, {})
    if terminals := buffer.terminals(*span):
        look.every_mw.update(stored.mean_mw(terminals))
        for name, mw in zip(map(folded, terminals.names), terminals.mw, strict=True):
            is_clear = name not in look.mw and np.isfinite(mw).any()  # two may have one name
            look.mw[name] = float(np.nanmean(mw)) if is_clear else np.nan
        for name, copies in buffer.readings(*span)[0].copies.items():
            for copy in map(folded, copies if folded(name) in look.mw else ()):
                look.mw.setdefault(copy, look.mw[folded(name)])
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
