"""Asks the stores to keep events' raw samples beyond the retention. They keep to the budget."""

import asyncio
import logging
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import NamedTuple, get_args

from swingwatch.alarms.rules import level_by_damping, settings_at
from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.messages import MAX_HOLD_MS, MAX_HOLDS
from swingwatch.config import ClusterConfig, GatewaySettings
from swingwatch.events import Event
from swingwatch.events.sightings import Kind, Sighting
from swingwatch.gateway.clock import ClusterClock
from swingwatch.gateway.history.database import DiskTrouble
from swingwatch.gateway.history.event_index import Behind, Query
from swingwatch.gateway.history.recent_events import RecentEvents
from swingwatch.gateway.report.material import AFTER_S, BEFORE_S, span_shown
from swingwatch.ledger.client import Unavailable

log = logging.getLogger(__name__)

PASS_EVERY_S = 30.0
HOLDS_A_PASS = 30  # each is a synced write on every store
# Liars can make a thousand events in a pass. So each pass reads those of the last minutes, and goes
# on through the older ones, which revisions may have changed.
LATELY_S, EVENTS_A_PAGE, PAGES_A_PASS = 120, 1000, 8
EVERY_AREA = -1
ROUTINE: tuple[Kind, ...] = ("oscillating", "ringdown")
DANGEROUS: tuple[Kind, ...] = tuple(kind for kind in get_args(Kind) if kind not in ROUTINE)


class WantedHold(NamedTuple):
    name: str
    from_s: int
    to_s: int
    areas: tuple[int, ...] | None  # None for all
    rank: int


def is_worth_holding(event: Event | Sighting, settings: GatewaySettings) -> bool:
    """Well-damped ringdowns and faint ambient peaks come every day, and their records will do."""
    pct = event.damping_pct
    if pct is None and isinstance(event, Sighting):
        pct = event.falling_from_pct
    elif pct is None and event.kind == "ringdown" and event.damping_range_pct:  # it has fallen
        pct = event.damping_range_pct[1]
    if event.kind in DANGEROUS or pct is None:
        return event.kind in DANGEROUS
    return bool(level_by_damping(pct, settings_at(event.frequency_hz, settings)))


def holds_of(event: Event, now_s: float, retention_s: float) -> Iterator[WantedHold]:
    """An event's first half hour is kept, and so is its peak if that comes later. While it lasts,
    a peak waits for half the retention, or a swing that keeps growing would fill the budget."""
    areas = None if event.confirmed else tuple(event.areas)
    # An ambient event lasts so long that a few would take the room of all the swings.
    is_swing = event.confirmed and event.series == "window"
    rank = (2 if event.kind in DANGEROUS else 1) if is_swing else 0
    from_s = event.start - BEFORE_S
    last_s = int(now_s) if event.end is None else event.end
    to_s = min(last_s + AFTER_S, from_s + MAX_HOLD_MS // 1000)
    yield WantedHold(f"event-{event.id}", from_s, to_s, areas, rank)
    is_due = event.end is not None or event.peak_at < now_s - retention_s / 2
    if is_due and (shown := span_shown(event, now_s))[1] > to_s:
        yield WantedHold(f"event-{event.id}-peak", *shown, areas, rank)


async def keep_retaining(
    events: RecentEvents, archive: Archive, clock: ClusterClock, config: ClusterConfig
) -> None:
    """Every gateway asks for the same holds, so losing one loses none."""
    retention_s, retainer = config.archive.retention_s, Retainer(events, archive, config)
    while True:
        await asyncio.sleep(min(PASS_EVERY_S, retention_s / 4))
        try:
            await retainer.ask_for_some(clock.now_s())
        except (ArchiveUnavailable, Behind, DiskTrouble, Unavailable) as error:
            log.warning(
                "cannot ask the stores to keep events' samples, and will try again: %s", error
            )


class Retainer:
    """Within a rank, areas take turns, so that liars' events wait only behind their own."""

    def __init__(self, events: RecentEvents, archive: Archive, config: ClusterConfig) -> None:
        self._events, self._archive, self._config = events, archive, config
        self._asked: dict[str, WantedHold] = {}
        self._due: dict[str, WantedHold] = {}
        self._last_turns: dict[int, int] = {}  # by area: how many holds had been asked for by then
        self._turns = 0
        self._read_until: str | None = None  # the last of the older events that it has read

    async def ask_for_some(self, now_s: float) -> None:
        retention_s, health = self._config.archive.retention_s, await self._archive.health()
        # A stop does not count towards the samples' age, so they can be far older by the calendar.
        from_s = min([now_s - retention_s, *filter(None, (s.oldest_s for s in health.stores))])
        for event in await self._read(from_s, now_s):
            if is_worth_holding(event, self._config.gateway):
                self._due |= {hold.name: hold for hold in holds_of(event, now_s, retention_s)}
        self._asked = {n: h for n, h in self._asked.items() if h.to_s >= from_s - retention_s}
        due = self._in_turn(h for name, h in self._due.items() if h != self._asked.get(name))
        self._due = {hold.name: hold for hold, _ in due[:MAX_HOLDS]}  # the rest will be read again
        for hold, area in due[:HOLDS_A_PASS]:
            self._last_turns[area] = self._turns = self._turns + 1
            await self._archive.retain(*hold)
            self._asked[hold.name] = hold

    async def _read(self, from_s: float, now_s: float) -> list[Event]:
        """The dangerous ones are read apart, so that they never wait for the others."""
        every = Query(from_s, now_s, EVENTS_A_PAGE, get_args(Kind), newest_first=True)
        older, self._read_until = await self._pages(every._replace(after=self._read_until))
        dangerous = await self._events.find(every._replace(kinds=DANGEROUS, only_confirmed=True))
        lately, _ = await self._pages(every._replace(from_s=now_s - LATELY_S))
        return older + dangerous + lately

    async def _pages(self, query: Query) -> tuple[list[Event], str | None]:
        """With the last one's id, if there may be more."""
        found: list[Event] = []
        for _ in range(PAGES_A_PASS):
            found += (page := await self._events.find(query))
            if len(page) < query.limit:
                return found, None
            query = query._replace(after=page[-1].id)
        return found, query.after

    def _in_turn(self, holds: Iterable[WantedHold]) -> list[tuple[WantedHold, int]]:
        """Each with the area whose turn it takes. An area's newest comes first."""
        taken, turns = Counter[tuple[int, int]](), {}
        for hold in sorted(holds, key=lambda hold: (hold.from_s, hold.name), reverse=True):
            count, last, area = min(
                (taken[hold.rank, area], self._last_turns.get(area, 0), area)
                for area in hold.areas or [EVERY_AREA]
            )
            taken[hold.rank, area] += 1
            turns[hold, area] = -hold.rank, count, last
        return sorted(turns, key=turns.__getitem__)
