"""What the evidence calls for, and the one change that brings an alarm into line with it."""

from collections.abc import Container, Mapping
from typing import NamedTuple

from swingwatch.alarms.alarm import Alarm, AlarmEvent, Happening, Statement, ended, raised, restated
from swingwatch.alarms.rules import Level


class Part(NamedTuple):
    """One area's own part in an unconfirmed alarm."""

    level: Level
    hz: float | None  # a split has none
    called_at: int | None = None  # when its last growth, or further earlier swing, was announced


class Call(NamedTuple):
    alarm: Alarm | None  # that is up for it
    said: Statement
    level: Level
    is_urgent: bool = False  # it must be acknowledged again, even at the same level
    is_news: bool = False  # it is worth logging, even at the same level
    ends_as: Happening | None = None
    parts: Mapping[int, Part] = {}


def ending(alarm: Alarm, how: Happening) -> Call:
    return Call(alarm, alarm, alarm.rank, ends_as=how)


def change_for(call: Call, now: int, taken_ids: Container[str]) -> AlarmEvent | None:
    alarm, said, level = call[:3]
    if alarm is None:
        event = raised(said, level, now, taken_ids)
    elif now < alarm.changed_at:
        # The records that fill a gap are older than an alarm that rose in it. Their only news is a
        # higher level from before it rose.
        if now >= alarm.raised_at or level <= alarm.rank:
            return None
        event = restated("escalated", alarm, said, level, round(alarm.changed_at))
    elif call.ends_as:
        return ended(call.ends_as, alarm, now)
    elif call.is_urgent or level > alarm.rank:
        event = restated("escalated", alarm, said, level, now)
    elif level < alarm.rank:
        event = restated("eased", alarm, said, level, now)
    elif call.is_news:
        event = restated("updated", alarm, said, level, now)
    else:
        return None
    new, parts = event.alarm, call.parts.items()
    new.area_levels = {area: own.level.word for area, own in parts}
    new.area_hz = {area: own.hz for area, own in parts if own.hz is not None}
    new.area_grew_at = {area: own.called_at for area, own in parts if own.called_at is not None}
    return event


def parts_of(alarm: Alarm) -> dict[int, Part]:
    return {
        area: Part(
            Level[alarm.area_levels.get(area, alarm.level).upper()],
            alarm.area_hz.get(area, alarm.frequency_hz),
            alarm.area_grew_at.get(area),
        )
        for area in alarm.areas
    }
