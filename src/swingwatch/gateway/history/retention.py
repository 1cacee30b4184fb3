"""Asks the stores to keep events' raw samples beyond the retention. They keep to the budget."""

import asyncio
import logging
from collections.abc import Iterator
from typing import NamedTuple, get_args

from swingwatch.alarms.rules import level_by_damping, settings_at
from swingwatch.archive.client import Archive, ArchiveHealth
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.messages import MAX_HOLD_MS, MAX_HOLDS
from swingwatch.config import ClusterConfig, GatewaySettings
from swingwatch.events import Event
from swingwatch.events.sightings import Kind, Sighting
from swingwatch.gateway.clock import ClusterClock
from swingwatch.gateway.history.database import DiskTrouble
from swingwatch.gateway.history.event_index import Behind, EventIndex, Query
from swingwatch.gateway.report.material import AFTER_S, BEFORE_S, span_shown
from swingwatch.ledger.client import Unavailable

log = logging.getLogger(__name__)

PASS_EVERY_S = 30.0
HOLDS_A_PASS = 30  # each is a synced write on every store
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
    events: EventIndex, archive: Archive, clock: ClusterClock, config: ClusterConfig
) -> None:
    """Every gateway asks for the same holds, so losing one loses none."""
    retention_s = config.archive.retention_s
    asked: set[WantedHold] = set()
    while True:
        await asyncio.sleep(min(PASS_EVERY_S, retention_s / 4))
        try:
            wanted = await _wanted(events, await archive.health(), clock.now_s(), config)
            asked &= wanted
            due = sorted(wanted - asked, key=lambda hold: (hold.rank, hold.from_s), reverse=True)
            for hold in due[:HOLDS_A_PASS]:
                await archive.retain(*hold)
                asked.add(hold)
        except (ArchiveUnavailable, Behind, DiskTrouble, Unavailable) as error:
            log.warning(
                "cannot ask the stores to keep events' samples, and will try again: %s", error
            )


async def _wanted(
    events: EventIndex, health: ArchiveHealth, now_s: float, config: ClusterConfig
) -> set[WantedHold]:
    """Asked for apart, so that routine events and liars' cannot push the dangerous ones out."""
    retention_s = config.archive.retention_s
    # A stop does not count towards the samples' age, so they can be far older by the calendar.
    from_s = min([now_s - retention_s, *filter(None, (store.oldest_s for store in health.stores))])
    recent = Query(from_s, now_s, MAX_HOLDS // 2, get_args(Kind), newest_first=True)
    dangerous = recent._replace(kinds=DANGEROUS, only_confirmed=True)
    found = await events.find(dangerous) + await events.find(recent)
    worthy = (each for each in found if is_worth_holding(each, config.gateway))
    return {hold for event in worthy for hold in holds_of(event, now_s, retention_s)}
