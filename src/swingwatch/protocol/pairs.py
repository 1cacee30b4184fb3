"""Which half of a pair has its one vote. The halves never talk, and each coordinator chooses alone.

1. The first half reports every window. Its standby does too, unless it is told to rest.
2. The speaker is the half that has had whole windows for longer, then the one that has had more
   sensors with no break, then more usable ones, and then the first. Only its clocks and its health
   count for the area.
3. The speaker's report stands. Once that is overdue the standby is called, and either's may.
   The rounds begin meanwhile, and the last of them waits for it.
   One of a shorter run of samples stands only once the wait for the speaker is over.
   If neither was in time for the last solve, the first gets longer, as its standby is no faster.
4. All of a solve's targets go to the half whose report stood, and only its replies count.
5. The swings of both halves are listed, whichever has the vote (`heard.py`).

A half that lies can take the vote, so its pair is then one of the hostile areas.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from math import inf

from swingwatch.arrays import LEAD_S, STEP_S, WINDOW_S
from swingwatch.config.halves import name_of
from swingwatch.protocol.messages import Duty, OldSwing, WindowClosed
from swingwatch.protocol.timing import EARLY_S, STANDBY_WAIT_S

WHOLE_S = LEAD_S + WINDOW_S
FRESH_S = 2 * STEP_S - EARLY_S  # after a window's end: until the next but one closes
ABSENT_S = 10.0


@dataclass(slots=True)
class _Half:
    said: WindowClosed | None = None  # the newest
    # The first and last ends of its unbroken run of windows with samples.
    first_end: float = inf
    last_end: float = -inf
    whole_sensors: dict[int, int] = field(default_factory=dict)  # by the ends of its last windows


class Pair:
    def __init__(self, area: int) -> None:
        self.speaker = self._area = area
        self._linked: dict[int, _Half] = {}
        self._called_end = self._called_at_s = self._reported_end = -inf
        self._lag_s = 0.0  # by which the sooner of the last window's reports was overdue
        self._is_resting: bool | None = None  # as the standby was last told on this link
        self._sound_at_s: dict[int, float] = {}

    def link_up(self, half: int) -> None:
        self._linked[half] = _Half()
        self._is_resting = self._is_resting if half == self._area else None

    def link_down(self, half: int) -> None:
        self._linked.pop(half, None)

    def forget_times(self) -> None:
        self._linked = {half: _Half() for half in self._linked}
        self._called_end, self._reported_end, self._sound_at_s = -inf, -inf, {}

    def closed(self, half: int, said: WindowClosed, now_s: float) -> None:
        own = self._linked.get(half) or self._linked.setdefault(half, _Half())
        is_repeat = own.said is not None and own.said.end == said.end
        if not said.is_resting and said.end > self._reported_end:
            self._reported_end = said.end
            self._lag_s = now_s - self._called_at_s if said.end == self._called_end else 0.0
        own.said = own.said if is_repeat and said.is_resting else said
        if said.whole_sensors is not None:
            own.whole_sensors[said.end] = said.whole_sensors
            for end in tuple(own.whole_sensors):
                if abs(said.end - end) > 2 * STEP_S:
                    del own.whole_sensors[end]
        if said.report or said.is_resting:
            is_unbroken = said.end - own.last_end <= STEP_S
            own.first_end, own.last_end = own.first_end if is_unbroken else said.end, said.end
            self._sound_at_s.setdefault(~half, now_s)
            self._sound_at_s[half] = now_s
        else:
            own.first_end, own.last_end = inf, -inf

    def _whole_sensors(self) -> dict[int, int]:
        """One half reports later than the other, so they are counted in a window that both have."""
        if len(self._linked) < 2:
            return dict.fromkeys(self._linked, 0)
        first, standby = (
            self._linked[self._area].whole_sensors,
            self._linked[~self._area].whole_sensors,
        )
        end = max(first.keys() & standby.keys(), default=-1)
        return {self._area: first.get(end, 0), ~self._area: standby.get(end, 0)}

    def choose(self, now_s: float | None) -> None:
        whole = self._whole_sensors()

        def rank(half: int) -> tuple[float, int, int, int]:
            own = self._linked[half]
            if now_s is None or own.said is None or now_s - own.said.end > FRESH_S:
                return -inf, -1, -1, half
            sensors = whole[half], own.said.health.usable_sensors
            return self._run_s(half, now_s), *sensors, half

        self.speaker = max(self._linked, key=rank, default=self._area)

    def _run_s(self, half: int, now_s: float) -> float:
        return min(now_s - self._linked[half].first_end, WHOLE_S)

    def call(self, end: int, now_s: float) -> None:
        """The speaker's report is overdue."""
        self._called_end, self._called_at_s = end, now_s

    def may_report(self, end: int) -> bool:
        """True if either half's report of that window is worth waiting for."""
        return any(not own.said or own.last_end >= end - STEP_S for own in self._linked.values())

    def standing(self, end: int, now_s: float) -> tuple[int, WindowClosed] | None:
        """The half whose report of that window may stand now, and what it said."""
        for half in self.speaker, ~self.speaker:
            said = self._linked[half].said if half in self._linked else None
            if said is None or said.end != end or said.is_resting:
                continue
            is_shorter = self._run_s(half, now_s) < self._run_s(self.speaker, now_s)
            is_due = now_s >= self._called_at_s + STANDBY_WAIT_S[0] * is_shorter
            if half == self.speaker or (said.report and end <= self._called_end and is_due):
                return half, said
        return None

    def new_duty(self, now_s: float | None) -> Duty | None:
        """What the standby must be told, if anything."""
        first, was_resting = self._linked.get(self._area), self._is_resting
        is_slow = self._lag_s > STANDBY_WAIT_S[0]
        is_due = not is_slow or (now_s or 0.0) > self._called_at_s + 1.5 * self._lag_s
        is_awaited = not (first and first.said) or (is_due and first.said.end < self._called_end)
        self._is_resting = self.speaker == self._area and not is_awaited
        is_news = self._is_resting != was_resting and ~self._area in self._linked
        return Duty(self._is_resting) if is_news else None

    def usual_report(self) -> tuple[int, int] | None:
        """The end and the fewest usable sensors of a report by which the first half is sure to stay
        the speaker, while its standby rests on. None unless both are level after a whole window."""
        first, standby = self._linked.get(self._area), self._linked.get(~self._area)
        if not (self._is_resting and first and standby and standby.said):
            return None
        end = max(standby.whole_sensors, default=None)
        if end is None or end != first.last_end or end < self._called_end or standby.said.old_swing:
            return None
        is_whole = end - first.first_end >= WHOLE_S
        if not is_whole or first.whole_sensors.get(end, -1) < standby.whole_sensors[end]:
            return None
        return end + STEP_S, standby.said.health.usable_sensors

    def to_ask(self) -> int:
        """For a revision or an ambient vote. The speaker may have failed just now."""
        return max(self._linked, key=lambda h: (self._linked[h].last_end, h == self.speaker))

    def old_swing(self) -> OldSwing | None:
        for own in self._linked.values():
            if own.said and own.said.old_swing:
                return own.said.old_swing
        return None

    def is_filling(self, now_s: float) -> bool:
        """Whether a half has samples, but not yet a whole window of them."""
        return any(now_s - WHOLE_S < own.first_end < inf for own in self._linked.values())

    def short(self) -> str:
        """The name of the half that has the whole window of fewer sensors."""
        whole = self._whole_sensors()
        return next((name_of(half) for half in whole if whole[half] < whole.get(~half, 0)), "")

    def absent(self, now_s: float) -> str:
        """The name of the half that the area goes on without."""
        sound = {half for half, at_s in self._sound_at_s.items() if now_s - at_s < ABSENT_S}
        sound &= self._linked.keys()
        return name_of(~sound.pop()) if len(sound) == 1 else ""


class Pairs:
    """A window's solve waits while the reports are read, and the usual one changes nothing that the
    solve needs of its pair. So the pair is told of it only when the pair is next looked up."""

    def __init__(self, areas: Iterable[int]) -> None:
        self._pairs = {area: Pair(area) for area in areas}
        self.areas = self._pairs.keys()
        self._usual: dict[int, tuple[int, int] | None] = {}
        self._put_off: dict[int, tuple[WindowClosed, float]] = {}

    def __getitem__(self, area: int) -> Pair:
        pair = self._pairs[area]
        if area in self._put_off:
            pair.closed(area, *self._put_off.pop(area))
        return pair

    def expect(self, area: int) -> None:
        """After every change to that pair."""
        self._usual[area] = self[area].usual_report()

    def put_off(self, half: int, said: WindowClosed, now_s: float) -> bool:
        """True if this is the usual report, which stands."""
        if not (usual := self._usual.get(half)) or not said.report or said.is_resting:
            return False
        end, usable_sensors = usual
        if said.end != end or said.health.usable_sensors < usable_sensors or now_s - end > FRESH_S:
            return False
        self._usual[half], self._put_off[half] = None, (said, now_s)
        return True

    def forget_times(self) -> None:
        for area in self.areas:
            self[area].forget_times()
        self._usual.clear()
