"""Alarms for what areas say of themselves, which is in the coordinators' status and in no record.

It is each area's own word, so shelving the area silences it. Such an alarm changes seldom, so that
neither a liar nor two gateways that have heard different things can fill the log."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from swingwatch.alarms.alarm import AlarmEvent, Statement, ended
from swingwatch.alarms.book import Book
from swingwatch.alarms.calls import Call, change_for
from swingwatch.alarms.rules import RULES, UNCONFIRMED_HOLD_S, Level, StatusKind
from swingwatch.archive.backlog import spans_text
from swingwatch.events.words import Names, area_names
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.gateway.coordinators import Coordinators
from swingwatch.ledger.client import Unavailable
from swingwatch.protocol.messages import MAX_STREAMS
from swingwatch.protocol.status import AreaStatus

LOOK_EVERY_S = 2.0
LOOKS_TO_RISE = 6  # an area assesses its streams every 10 s, and its first look may find none
LOST_BELOW_PCT = 50  # of a stream's frames in the last minute
STOPPED_BELOW_PCT = 90  # a shorter silence is a new connection
LOST_SHARE = 1 / 3  # of an area's sensors. One dead PMU among many is an ordinary day's business
WAITING_S = 30  # of samples. A store's restart or a failover holds up fewer


def _waiting(area: AreaStatus) -> str | None:
    waiting_s = area.backlog.waiting_s
    return f"{waiting_s:.0f} s of its samples wait on its disk." if waiting_s > WAITING_S else None


def _dropped(area: AreaStatus) -> str | None:
    spans = area.backlog.dropped
    return f"No store will get its samples of {spans_text(sorted(spans)[-2:])}." if spans else None


def _has_many_unheard(area: AreaStatus) -> bool:
    """An area does not know the sensors of a stream that it has not heard since it started."""
    dead = sum(not each.good_pct for each in area.streams)
    return dead > area.sensors - area.usable_sensors and dead >= LOST_SHARE * len(area.streams)


def _stream_lost(area: AreaStatus) -> str | None:
    for each in area.streams if area.usable_sensors else ():
        if each.is_redundant and each.latency_ms is None and each.good_pct < STOPPED_BELOW_PCT:
            return f"Its PMUs no longer come through {each.name}."
    lost = [each.name for each in area.streams if each.good_pct < LOST_BELOW_PCT]
    is_large = area.sensors - area.usable_sensors >= LOST_SHARE * area.sensors
    # Usable sensors came by some stream. If all streams seem dead, their meters are too new.
    is_metered = not area.usable_sensors or any(each.good_pct for each in area.streams)
    are_all_listed = len(area.streams) < MAX_STREAMS  # or only its worst are
    if is_metered and are_all_listed and not area.is_starting:
        is_large |= _has_many_unheard(area)
    if not (lost and is_large):
        return None
    if area.usable_sensors:
        return f"It goes on without its stream {lost[0]}."
    return None if area.is_starting else f"It sees nothing without its stream {lost[0]}."


def _half_lost(area: AreaStatus) -> str | None:
    return f"{area.absent_half} is down, cut off or without samples." if area.absent_half else None


def _halves_differ(area: AreaStatus) -> str | None:
    return "The stores keep both." if area.halves_differ else None


# What is wrong with an area, in a sentence. A new condition is a row here, and one in `RULES`.
CONDITIONS: dict[StatusKind, Callable[[AreaStatus], str | None]] = {
    "samples_waiting": _waiting,
    "samples_dropped": _dropped,
    "stream_lost": _stream_lost,
    "half_lost": _half_lost,
    "halves_differ": _halves_differ,
}


def _can_tell(kind: StatusKind, area: AreaStatus | None) -> bool:
    """Whether its status would show that trouble. A worse fault can hide it, and is no recovery."""
    if area is None or not area.is_reporting or area.is_starting:
        return False
    if kind == "stream_lost" and _has_many_unheard(area):
        return False
    return kind in ("samples_waiting", "samples_dropped") or area.usable_sensors > 0


class StatusAlarms:
    def __init__(
        self, log: AlarmLog, coordinators: Coordinators, names: Names, now_s: Callable[[], float]
    ) -> None:
        self._log, self._coordinators, self._names, self._now_s = log, coordinators, names, now_s
        self._looks_lost: dict[int, int] = {}  # by area, those in a row with no usable sensor

    async def run(self) -> None:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            lost = (n for n, area in self._coordinators.areas().items() if not area.usable_sensors)
            self._looks_lost = {n: self._looks_lost.get(n, 0) + 1 for n in lost}
            with suppress(Unavailable):
                if self._next_change(self._log.book):
                    await self._log.commit(self._next_change)

    def _next_change(self, book: Book) -> AlarmEvent | None:
        return next(filter(None, (self._change(kind, book) for kind in CONDITIONS)), None)

    def _change(self, kind: StatusKind, book: Book) -> AlarmEvent | None:
        now, areas = round(self._now_s()), self._coordinators.areas()
        alarm = next((each for each in book.active() if each.kind == kind), None)
        shelved = book.shelved_at(now)
        said = {n: own for n in areas if n not in shelved and (own := CONDITIONS[kind](areas[n]))}
        known = {n for n in (alarm.areas if alarm else ()) if n in self._names and n not in shelved}
        if kind == "stream_lost":
            too_new = {n for n, looks in self._looks_lost.items() if looks < LOOKS_TO_RISE} - known
            said = {n: own for n, own in said.items() if n not in too_new}
        named = [*said, *(n for n in known - said.keys() if not _can_tell(kind, areas.get(n)))]
        if set(named) == set(alarm.areas if alarm else ()):
            return None
        logged = (each.alarm for each in reversed(self._log.history) if each.alarm.kind == kind)
        if (last := alarm or next(logged, None)) and now - last.changed_at < UNCONFIRMED_HOLD_S:
            return None
        if alarm and not named:
            return ended("cleared", alarm, now)
        named.sort(key=lambda area: (area in known, area))
        first = (
            f" {area_names(named[:1], self._names)}: {said[named[0]]}" if named[0] in said else ""
        )
        text = f"{RULES[kind].title}, in {area_names(named, self._names)}.{first}"
        statement = Statement(kind=kind, text=text, areas=named)
        call = Call(alarm, statement, Level.ALERT, not known.issuperset(named), is_news=True)
        return change_for(call, now, book.taken_ids())
