"""A month of the ledger in brief: the modes and exclusions of each ten minutes.

A period's digest depends on its own records alone. So every gateway has the same ones, and one that
has lost its disk works out those that no checkpoint has, the newest first.
"""

import asyncio
import logging
from collections.abc import Collection, Iterable
from contextlib import suppress
from itertools import groupby
from sqlite3 import Connection
from typing import NamedTuple, get_args

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple
from numpy.typing import NDArray

from swingwatch.arrays import STEP_S, Floats
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.history.database import Database
from swingwatch.gateway.history.rows import Row, checked, insert
from swingwatch.ledger.chain import RecordsLost
from swingwatch.ledger.client import Unavailable
from swingwatch.record import Exclusion, Record, Series
from swingwatch.signals.swing import SAME_SWING_HZ

log = logging.getLogger(__name__)

PERIOD_S = 600
KEPT_S = 30 * 24 * 3600
REVISED_WITHIN_S = 120
UNSETTLED_RECORDS = 2 * (PERIOD_S + REVISED_WITHIN_S) // STEP_S  # of both series, with revisions
LOOK_EVERY_S = 5.0
BIN_HZ = SAME_SWING_HZ / 6
SERIES: tuple[Series, ...] = get_args(Series)
FIGURES = ("frequency_hz", "damping_pct", "amplitude_mhz")
# One mode in one period and one series, by the medians of its certified readings.
# So few estimates, in a period in which another mode had so many, are no mode of their own.
STRAY_ESTIMATES, BUSY_ESTIMATES = 2, 30
NO_EVIDENCE = "too_few_witnesses", "forced_or_undamped"  # such a range may be liars', or a tone's
Range = tuple[int, float, float, float]  # a period's start, Hz, and the damping's bounds in %
READING = np.dtype([("start", "<i8"), ("series", "u1"), *((name, "<f4") for name in FIGURES)])

Readings = NDArray[np.void]


class Spell(Struct):
    """An area's exclusion for one reason, from the first such window's end to the last's."""

    reason: str
    first: int
    last: int
    windows: int  # of 20 s. Ambient records end at the same times, and are not counted


class _Brief(NamedTuple):
    series: Series
    end: int
    modes: list[tuple[float, float, float]]  # as in FIGURES
    excluded: list[Exclusion]


class Digest:
    def __init__(self, feed: Feed, database: Database) -> None:
        self._feed, self._database = feed, database
        self._first_start: int | None = None  # of the ledger's first period
        self._unsettled: dict[tuple[Series, int], _Brief] = {}
        self._read_sequence = 0
        self._read_end: int | None = None  # of the newest window among those records

    async def run(self) -> None:
        await self._feed.started.wait()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow())
            tasks.create_task(self._keep_storing())

    async def readings(self) -> Readings:
        """All the readings of the month. Raises DiskTrouble."""
        stored = await self._database.run(_stored_readings)
        fresh = [_readings_of(start, briefs) for start, briefs in self._periods_beyond(stored)]
        return np.concatenate([np.frombuffer(b"".join(stored.values()), READING), *fresh])

    async def exclusions(self, area: int) -> list[Spell]:
        """The area's spells of the month, the newest first. Raises DiskTrouble."""
        starts, spells = await self._database.run(_stored_spells, area)
        for _, briefs in self._periods_beyond(starts):
            spells += [spell for (of, _), spell in _spells_of(briefs).items() if of == area]
        return sorted(_joined(spells), key=lambda spell: -spell.last)

    async def lacking(self) -> list[tuple[int, int]]:
        """The spans that this gateway has yet to read. Raises DiskTrouble."""
        feed = self._feed
        spans: list[tuple[int, int]] = []
        if feed.started.is_set() and self._read_sequence >= feed.found.sequence:
            unread, starts = await feed.unread_after(self._read_end), await self._due()
        else:  # it has only what it stored before its start
            now_s = int(feed.clock.now_s())
            unread, starts = [], await self._unstored(now_s, now_s + 1)
        for start in starts:
            from_s = spans.pop()[0] if spans and spans[-1][1] == start else start
            spans.append((from_s, start + PERIOD_S))
        return spans + unread

    def _periods_beyond(self, stored: Collection[int]) -> list[tuple[int, list[_Brief]]]:
        briefs = sorted(self._unsettled.values(), key=lambda brief: brief.end)
        periods = groupby(briefs, lambda brief: start_of(brief.end))
        return [(start, list(group)) for start, group in periods if start not in stored]

    async def _follow(self) -> None:
        after_sequence = max(0, self._feed.sequence - UNSETTLED_RECORDS)
        async for sequence, record in self._feed.records(after_sequence):
            self._read_sequence = sequence
            if record.series == "window":
                self._read_end = max(self._read_end or 0, record.window.end)
            self._unsettled[record.series, record.window.end] = _brief(record)
            if len(self._unsettled) > UNSETTLED_RECORDS:
                del self._unsettled[next(iter(self._unsettled))]

    async def _due(self) -> list[int]:
        """The periods that can no longer change, and are not stored."""
        newest_end = self._feed.last_window_end
        if newest_end is None:
            return []
        return await self._unstored(newest_end, start_of(newest_end - REVISED_WITHIN_S))

    async def _unstored(self, newest_end: int, before_s: int) -> list[int]:
        first = max(start_of(newest_end - KEPT_S), self._first_start or 0)
        starts = range(first, before_s, PERIOD_S)
        return sorted(set(starts) - await self._database.run(_stored_starts))

    async def _keep_storing(self) -> None:
        _, first = await anext(self._feed.records(0))
        self._first_start = start_of(first.window.end)
        while True:
            try:
                for start in reversed(await self._due()):
                    with suppress(RecordsLost):  # `lacking` goes on naming that period
                        await self._fill(start)
            except Unavailable as error:
                log.info("the baselines are waiting for the ledger: %s", error)
            await asyncio.sleep(LOOK_EVERY_S)

    async def _fill(self, start: int) -> None:
        async with self._database.filling:
            is_stored = await self._database.run(_is_stored, start)
        if not is_stored:
            await self._database.run(_store, start, await self._read(start))

    async def _read(self, start: int) -> list[_Brief]:
        """The standing version of each of the period's windows."""
        briefs: list[_Brief] = []
        for series in SERIES:
            await self._feed.give_way()
            async for page in self._feed.standing(series, start, start + PERIOD_S - 1):
                briefs += map(_brief, page)
                await self._feed.give_way()
        return briefs


def start_of(time_s: int) -> int:
    return time_s - time_s % PERIOD_S


def troughs_in(ascending_hz: Floats) -> NDArray[np.intp]:
    """The places that part these frequencies into peaks, by how often each is seen."""
    bins = (ascending_hz / BIN_HZ).astype(int)
    kernel = np.hanning(2 * round(SAME_SWING_HZ / BIN_HZ) + 1)
    density = np.convolve(np.bincount(bins), kernel)[len(kernel) // 2 :]
    troughs = np.flatnonzero((density[:-2] > density[1:-1]) & (density[1:-1] <= density[2:])) + 1
    return np.setdiff1d(np.searchsorted(bins, troughs), (0, len(bins)))


def readings_in(start: int, standing: Iterable[Record]) -> Readings:
    return _readings_of(start, [_brief(record) for record in standing])


def ranges_in(start: int, records: Iterable[Record]) -> list[Range]:
    """The medians of each ambient mode that was withheld for most of one period."""
    ambient = [record for record in records if record.series == "ambient"]
    withheld = (each for record in ambient for each in record.withheld)
    rows = sorted(
        (each.frequency_hz, *each.damping_range_pct)
        for each in withheld
        if each.damping_range_pct and not each.steady and each.reason not in NO_EVIDENCE
    )
    peaks = np.split(figures := np.array(rows), troughs_in(figures[:, 0])) if rows else []
    medians = (np.median(peak, 0).round(3) for peak in peaks if 2 * len(peak) > len(ambient))
    return [(start, float(hz), float(low), float(high)) for hz, low, high in medians]


def _brief(record: Record) -> _Brief:
    natural = (mode for mode in record.modes if mode.kind == "natural")
    modes = [(mode.frequency_hz, mode.damping_pct, mode.amplitude_mhz) for mode in natural]
    return _Brief(record.series, record.window.end, modes, record.excluded)


def _readings_of(start: int, briefs: list[_Brief]) -> Readings:
    rows = []
    for index, series in enumerate(SERIES):
        if modes := sorted(mode for each in briefs if each.series == series for mode in each.modes):
            figures = np.array(modes)
            peaks = np.split(figures, troughs_in(figures[:, 0]))
            is_busy = max(map(len, peaks)) >= BUSY_ESTIMATES
            peaks = [peak for peak in peaks if len(peak) > STRAY_ESTIMATES or not is_busy]
            rows += [(start, index, *np.median(peak, axis=0)) for peak in peaks]
    return np.array(rows, READING)


def _spells_of(briefs: Iterable[_Brief]) -> dict[tuple[int, str], Spell]:
    spells: dict[tuple[int, str], Spell] = {}
    for series, end, _, excluded in briefs:
        for each in excluded:
            spell = spells.setdefault((each.area, each.reason), Spell(each.reason, end, end, 0))
            spell.first, spell.last = min(spell.first, end), max(spell.last, end)
            spell.windows += series == "window"
    return spells


def _joined(spells: list[Spell]) -> list[Spell]:
    """Joins spells that are less than a period apart, since quiet windows exclude no area."""
    joined: list[Spell] = []
    for spell in sorted(spells, key=lambda spell: (spell.reason, spell.first)):
        before = joined[-1] if joined else None
        if before and before.reason == spell.reason and spell.first - before.last < PERIOD_S:
            before.last, before.windows = spell.last, before.windows + spell.windows
        else:
            joined.append(spell)
    return joined


def _store(connection: Connection, start: int, briefs: list[_Brief]) -> None:
    spells = [(area, *astuple(spell)) for (area, _), spell in _spells_of(briefs).items()]
    add_periods(connection, [(start, _readings_of(start, briefs).tobytes())], spells, start)


def add_periods(
    connection: Connection, periods: Iterable[Row], exclusions: Iterable[Row], newest_end: int
) -> None:
    """Stores those of the month that are new, each with its exclusions."""
    expired = start_of(newest_end - KEPT_S)
    new = {p[0]: p for p in periods if p[0] >= expired and not _is_stored(connection, p[0])}
    insert(connection, "periods", new.values())
    insert(connection, "exclusions", (row for row in exclusions if start_of(row[2]) in new))
    connection.execute("DELETE FROM periods WHERE start < ?", (expired,))
    connection.execute("DELETE FROM exclusions WHERE last < ?", (expired,))


def _is_stored(connection: Connection, start: int) -> bool:
    return bool(connection.execute("SELECT 1 FROM periods WHERE start = ?", (start,)).fetchall())


def _stored_starts(connection: Connection) -> set[int]:
    return {start for (start,) in connection.execute("SELECT start FROM periods")}


def _stored_readings(connection: Connection) -> dict[int, bytes]:
    return {row[0]: row[1] for row in checked(connection.execute("SELECT * FROM periods"))}


def _stored_spells(connection: Connection, area: int) -> tuple[set[int], list[Spell]]:
    rows = checked(connection.execute("SELECT * FROM exclusions WHERE area = ?", (area,)))
    return _stored_starts(connection), [Spell(*row[1:]) for row in rows]
