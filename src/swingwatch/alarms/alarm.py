"""An alarm, and what can happen to it. rules.py says when."""

from collections.abc import Container
from typing import Any, Literal

from msgspec import Struct, json
from msgspec.structs import asdict, replace

from swingwatch.alarms.rules import (
    EARLIER,
    FAST_ADVICE,
    OVER_LIMIT,
    RULES,
    SWING_KINDS,
    Kind,
    Level,
    LevelName,
    Rule,
)
from swingwatch.events.size import Size
from swingwatch.record import Series, Source
from swingwatch.signals.swing import FAST_ABOVE_HZ, same_swing

Happening = Literal[
    "raised",
    "escalated",
    "updated",
    "eased",
    "cleared",
    "lapsed",
    "shelved",
    "acknowledged",
    "unacknowledged",  # for so long that further routes are called
]


class Outlier(Struct, frozen=True):
    """The one area where a swing is far over its confirmed size, by that area's word alone."""

    area: int
    amplitude_mhz: float
    amplitude_mw: float | None = None
    amplitude_mvar: float | None = None
    amplitude_voltage_pct: float | None = None


class Statement(Struct, kw_only=True):
    """What an alarm says."""

    kind: Kind
    title: str = ""
    runbook: str = ""  # the heading in docs/runbook.md, as an anchor
    text: str
    event: str | None = None  # the id of its swing
    series: Series = "window"
    seen_at: int | None = None  # the end of the window that its figures are from
    earlier_ends: tuple[int, int] | None = None  # of an earlier swing's first and last windows
    frequency_hz: float | None = None
    image_hz: float | None = None
    amplitude_mhz: float | None = None
    amplitude_mw: float | None = None
    amplitude_mvar: float | None = None
    amplitude_voltage_pct: float | None = None
    damping_pct: float | None = None
    damping_range_pct: tuple[float, float] | None = None
    describes_until: float | None = None
    areas: list[int] = []
    outlier: Outlier | None = None
    source_areas: list[int] = []
    source: Source | None = None
    source_named_at: int | None = None
    harmonics_hz: list[float] = []  # that would otherwise have alerts of their own
    terminal: str | None = None  # that is over its own limit, by the word of its area alone
    tones_mw: list[tuple[float, float]] = []  # that terminal's largest: the Hz and MW of each

    def __post_init__(self) -> None:
        self.title, self.runbook = self.rule.title, self.rule.runbook

    @property
    def rule(self) -> Rule:
        if self.terminal:
            return OVER_LIMIT
        return EARLIER if self.earlier_ends else RULES[self.kind]

    @property
    def size(self) -> Size:
        return Size.of(self)

    @property
    def gravity(self) -> int:
        return SWING_KINDS.index(self.kind) if self.kind in SWING_KINDS else 0

    def is_about(self, kind: Kind, frequency_hz: float) -> bool:
        if self.kind in SWING_KINDS and kind in SWING_KINDS:
            return same_swing(self.frequency_hz or 0.0, frequency_hz)
        return self.kind == kind

    def reworded(self, **fields: Any) -> "Statement":
        """With the title of its new kind."""
        return Statement(**asdict(self) | fields)

    @property
    def advice(self) -> str:
        """A fast swing is no mode of the grid, so a cut in a transfer would not help."""
        is_fast = self.kind in SWING_KINDS and (self.frequency_hz or 0) > FAST_ABOVE_HZ
        return FAST_ADVICE if is_fast and not self.earlier_ends else self.rule.advice


class Alarm(Statement, kw_only=True):
    id: str
    level: LevelName
    gateway: str | None = None  # the one that has no records, for that kind
    recorded: bool = True  # false while no record has its swing
    raised_at: float
    changed_at: float
    age_s: float | None = None  # of the window behind the last change, if it came late
    escalations: int = 0  # an acknowledgement names the count that the operator saw
    sources_named: list[int] = []  # so far: another must be acknowledged again
    area_levels: dict[int, LevelName] = {}  # if unconfirmed, what each area's own word has reached
    area_hz: dict[int, float] = {}  # and the frequency at which each reported it
    area_grew_at: dict[int, int] = {}  # and the window for which its growth was last announced
    ended_at: float | None = None
    acknowledged_at: float | None = None
    acknowledged_by: str | None = None
    acknowledged_reason: str | None = None
    acknowledged_mhz: float | None = None  # its size then
    acknowledged_mw: float | None = None
    acknowledged_mvar: float | None = None
    acknowledged_voltage_pct: float | None = None

    @property
    def rank(self) -> Level:
        return Level[self.level.upper()]

    @property
    def confirmed(self) -> bool:
        return self.kind != "unconfirmed"

    @property
    def is_disputed(self) -> bool:
        """It rests on the votes for a damping, and on no area's own claim."""
        return not self.confirmed and not self.areas

    @property
    def acknowledged_size(self) -> Size:
        return self.size if self.acknowledged_mhz is None else Size.of(self, "acknowledged")

    @property
    def statement(self) -> Statement:
        return Statement(**{name: getattr(self, name) for name in Statement.__struct_fields__})

    def saying(self, statement: Statement) -> "Alarm":
        """Its outlier stays the one that it has announced."""
        return replace(self, **asdict(statement) | {"outlier": self.outlier})


class AlarmEvent(Struct, kw_only=True, tag="alarm"):
    id: str  # the same in every delivery
    event: Happening
    at: float
    alarm: Alarm  # as the event left it
    routes: list[str] = []  # that are called, for `unacknowledged`


def alarm_event(event: Happening, at: float, alarm: Alarm) -> AlarmEvent:
    stage = f".{alarm.escalations}" if alarm.escalations else ""
    made = AlarmEvent(id=f"{alarm.id}.{event}.{at:.0f}{stage}", event=event, at=at, alarm=alarm)
    # As it will be read back, so that a second delivery has the same bytes: 12 becomes 12.0.
    return json.decode(json.encode(made), type=AlarmEvent)


def raised(statement: Statement, level: Level, at: int, taken_ids: Container[str]) -> AlarmEvent:
    hz = statement.frequency_hz
    alarm_id = f"{statement.kind}-{at}" + ("" if hz is None else f"-{hz * 1000:.0f}")
    while alarm_id in taken_ids:
        alarm_id += "+"
    alarm = Alarm(id=alarm_id, level=level.word, raised_at=at, changed_at=at, **asdict(statement))
    return restated("raised", alarm, statement, level, at)


def restated(
    event: Happening, alarm: Alarm, statement: Statement, level: Level, at: int
) -> AlarmEvent:
    """An alarm that escalates must be acknowledged again."""
    if alarm.acknowledged_at is not None:
        alarm = replace(alarm, **alarm.acknowledged_size.fields("acknowledged"))
    alarm = replace(alarm.saying(statement), level=level.word, changed_at=at, age_s=None)
    if alarm.acknowledged_at is None or event == "escalated":  # otherwise it calls nobody
        alarm.outlier = statement.outlier
    if alarm.confirmed:
        alarm.area_levels, alarm.area_hz, alarm.area_grew_at = {}, {}, {}
        alarm.sources_named = list(dict.fromkeys(alarm.sources_named + alarm.source_areas[:1]))
    if event == "escalated":
        alarm.escalations += 1
        seen = (name for name in alarm.__struct_fields__ if name.startswith("acknowledged_"))
        alarm = replace(alarm, **dict.fromkeys(seen))
    return alarm_event(event, at, alarm)


def ended(event: Happening, alarm: Alarm, at: int) -> AlarmEvent:
    return alarm_event(event, at, replace(alarm, changed_at=at, ended_at=at))


def upgraded(stored: bytes) -> bytes:
    """0.2.0 stored a large growing or sustained swing as the kind `uncertified`."""
    return stored.replace(b'"kind":"uncertified"', b'"kind":"sustained"')


def most_pressing_first(alarm: Alarm) -> tuple[bool, bool, bool, int, bool, float]:
    """Unconfirmed alarms come after confirmed ones, since liars can invent them. But a terminal's
    emergency, which the site's own limit has made one, comes before all that is milder."""
    has_ended, is_acknowledged = alarm.ended_at is not None, alarm.acknowledged_at is not None
    is_milder = alarm.rank < Level.EMERGENCY
    grade = is_milder, not alarm.confirmed, -alarm.rank
    return has_ended, *grade, is_acknowledged, -alarm.raised_at
