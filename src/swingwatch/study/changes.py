"""Each alarm's whole life as one row, and how other settings change those rows."""

from collections.abc import Iterable
from math import inf
from typing import Literal, NamedTuple

from swingwatch.alarms.alarm import Alarm, AlarmEvent
from swingwatch.events.words import moment
from swingwatch.signals.swing import same_swing

Happened = Literal["new", "gone", "changed"]
MOST_LEVELS_TOLD = 4


class Life(NamedTuple):
    gravest: (
        Alarm  # as it first stood at its highest level, with any source, or as it grew the most
    )
    ended_at: float | None
    levels: tuple[tuple[float, str], ...]  # when it rose and each time its level changed

    def is_up(self, from_s: float, to_s: float) -> bool:
        return self.gravest.raised_at <= to_s and from_s <= (self.ended_at or inf)

    def gravity(self) -> tuple[bool, int]:
        return self.gravest.confirmed, self.gravest.rank

    def is_like(self, other: "Life") -> bool:
        """Whether both are about one thing at one time. An alarm's id has its time of rising."""
        one, two = self.gravest, other.gravest
        if not self.is_up(two.raised_at, other.ended_at or inf):
            return False
        if one.frequency_hz is None or two.frequency_hz is None:
            return one.kind == two.kind
        return same_swing(one.frequency_hz, two.frequency_hz)

    def facts(self) -> tuple[object, ...]:
        return self.gravest.kind, self.gravest.level, self.gravest.raised_at, self.ended_at

    def when(self) -> str:
        start = self.gravest.raised_at
        lasted = "still up" if self.ended_at is None else f"for {self.ended_at - start:.0f} s"
        if len(self.levels) == 1:
            return f"{moment(start)}  {self.gravest.level} {lasted}"
        end = lasted if self.ended_at is None else f"ended at {self._time(self.ended_at)}"
        return f"{moment(start)}  {self.course()}, {end}"

    def course(self) -> str:
        """Its levels in turn, so that the highest is not dated from when the alarm rose."""
        (_, first), *later = self.levels
        untold = ""
        if len(self.levels) > MOST_LEVELS_TOLD:
            highest = next(each for each in self.levels if each[1] == self.gravest.level)
            later = [each for each in later if each is highest]
            untold = f", {len(self.levels) - 1 - len(later)} other changes of level"
        steps = (f"{level} from {self._time(at)}" for at, level in later)
        return ", ".join([first, *steps]) + untold

    def _time(self, at: float) -> str:
        """Without its date, if that is the day on which the alarm rose."""
        return moment(at).removeprefix(moment(self.gravest.raised_at).partition(" ")[0] + " ")

    def __str__(self) -> str:
        return f"{self.when()}: {self.gravest.text}"


class Change(NamedTuple):
    before: Life | None
    after: Life | None

    @property
    def happened(self) -> Happened:
        return "new" if self.before is None else "gone" if self.after is None else "changed"

    @property
    def life(self) -> Life:
        life = self.after or self.before
        assert life is not None
        return life

    def __str__(self) -> str:
        was = f" (It was {self.before.when()}.)" if self.before and self.after else ""
        return f"{self.happened:8}{self.life}{was}"


def lives_of(log: Iterable[AlarmEvent]) -> list[Life]:
    """In the order in which they rose."""
    lives: dict[str, Life] = {}
    for change in log:
        alarm = change.alarm
        levels = lives[alarm.id].levels if alarm.id in lives else ((alarm.raised_at, alarm.level),)
        if alarm.level != levels[-1][1] and alarm.ended_at is None:
            levels += ((change.at, alarm.level),)
        gravest = lives[alarm.id].gravest if alarm.id in lives else alarm
        gravest = max(gravest, alarm, key=_gravity)
        lives[alarm.id] = Life(gravest, alarm.ended_at, levels)
    return list(lives.values())


def _gravity(alarm: Alarm) -> tuple[bool, int, float, bool]:
    grown = alarm.size.scale if alarm.kind == "growing" else -inf
    return alarm.confirmed, alarm.rank, grown, bool(alarm.source_areas)


def changes_between(before: list[Life], after: list[Life]) -> list[Change]:
    """Leaves out the alarms that have the same kind, level and times in both."""
    same = {(life.gravest.id, life.facts()) for life in before}
    same &= {(life.gravest.id, life.facts()) for life in after}
    old, new = (
        [life for life in lives if (life.gravest.id, life.facts()) not in same]
        for lives in (before, after)
    )
    changes = []
    for life in new:
        if like := next((each for each in old if each.is_like(life)), None):
            old.remove(like)
        changes.append(Change(like, life))
    changes += (Change(life, None) for life in old)
    return sorted(changes, key=lambda change: change.life.gravest.raised_at)
