"""An alarm, and what can happen to it. docs/console.md describes each kind."""

from enum import IntEnum
from typing import Literal, cast, get_args

from msgspec import Struct

from swingwatch.record import Source

# A swing has one alarm, whose kind follows what is known of it. From the mildest to the gravest.
SwingKind = Literal[
    "uncertified",  # only in alarms that 0.2.0 stored
    "withheld",
    "poorly_damped",
    "low_damping",
    "sustained",
    "forced",
    "growing",
]
Kind = Literal[SwingKind, "split", "unconfirmed", "areas_excluded", "unseen", "blind", "no_records"]
LevelName = Literal["advisory", "alert", "emergency"]
Happening = Literal[
    "raised", "escalated", "updated", "eased", "cleared", "lapsed", "shelved", "acknowledged"
]
SWING_KINDS: tuple[Kind, ...] = get_args(SwingKind)


class Level(IntEnum):
    NONE = 0
    ADVISORY = 1
    ALERT = 2
    EMERGENCY = 3

    @property
    def word(self) -> LevelName:
        return cast(LevelName, self.name.lower())


class Alarm(Struct, kw_only=True):
    id: str
    kind: Kind
    level: LevelName
    text: str
    frequency_hz: float | None = None
    amplitude_mhz: float | None = None
    amplitude_mw: float | None = None
    areas: list[int] = []
    source_areas: list[int] = []
    source: Source | None = None
    gateway: str | None = None  # the one that has no records, for that kind
    raised_at: float
    changed_at: float
    age_s: float | None = None  # of the window behind the last change, if it came late
    escalations: int = 0  # an acknowledgement names the count that the operator saw
    ended_at: float | None = None
    acknowledged_at: float | None = None
    acknowledged_by: str | None = None

    @property
    def rank(self) -> Level:
        return Level[self.level.upper()]

    @property
    def confirmed(self) -> bool:
        return self.kind != "unconfirmed"


class AlarmEvent(Struct, kw_only=True, tag="alarm"):
    id: str  # the same in every delivery
    event: Happening
    at: float
    alarm: Alarm  # as the event left it


def alarm_event(event: Happening, at: float, alarm: Alarm) -> AlarmEvent:
    stage = f".{alarm.escalations}" if alarm.escalations else ""
    return AlarmEvent(id=f"{alarm.id}.{event}.{at:.0f}{stage}", event=event, at=at, alarm=alarm)


def most_pressing_first(alarm: Alarm) -> tuple[bool, bool, int, bool, float]:
    """What liars can invent comes after all that they cannot."""
    has_ended, is_acknowledged = alarm.ended_at is not None, alarm.acknowledged_at is not None
    return has_ended, not alarm.confirmed, -alarm.rank, is_acknowledged, -alarm.raised_at
