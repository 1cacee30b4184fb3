"""The alarms and mode identities that gateways agree on: the sum of a log of changes."""

from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from swingwatch.alarms.alarm import Alarm, AlarmEvent
from swingwatch.arrays import DEADLINE_S
from swingwatch.events.identity import Fix, Tracks

MOST_ENDED = 100
MOST_SHELVED_BANDS = 50
MOST_SHELVED_TONES = 500
MOST_LATELY_CLEARED = 10
REACH_BACK_S = DEADLINE_S  # of a shelving, to the windows that were still on their way


class Delivered(Struct, tag="delivered", omit_defaults=True):
    """Moves a route's cursor for that change's alarm past it."""

    event_id: str  # as `owed_key` gives it
    carried: int = 0  # the earlier changes in its post, whose count is part of the post's id


class Shelving(Struct, kw_only=True, tag="shelving"):
    """These areas' unconfirmed notices raise no alarm before `until`."""

    areas: list[int]
    at: float
    until: float
    by: str
    reason: str = ""


class Shelved(Struct, kw_only=True):
    area: int
    at: float = 0.0
    until: float
    by: str
    reason: str = ""


class ShelvedBand(Struct, kw_only=True, tag="band"):
    """Before `until`, only a large swing raises an alarm at these frequencies."""

    from_hz: float
    to_hz: float
    at: float
    until: float
    by: str
    reason: str = ""


class ShelvedTone(Struct, kw_only=True, tag="tone"):
    """Before `until`, a tone at these frequencies counts only towards that terminal's emergency
    limit."""

    area: int
    terminal: str
    from_hz: float
    to_hz: float
    at: float
    until: float
    by: str
    reason: str = ""

    @property
    def place(self) -> tuple[int, str, float, float]:
        return self.area, self.terminal, self.from_hz, self.to_hz


Verdict = Literal["real", "false", "test"]


class Note(Struct, kw_only=True, tag="note"):
    """An operator's words on an alarm or an event. They are in the log, and change no alarm."""

    at: float
    by: str
    alarm: str | None = None
    event: str | None = None
    text: str = ""
    verdict: Verdict | None = None
    cause: str = ""


Action = Shelving | ShelvedBand | ShelvedTone | Note  # an operator's, besides acknowledging
Change = AlarmEvent | Delivered | Fix | Action


WEBHOOK = ""  # the name of the route that `webhook_url` makes


def owed_key(route: str, event_id: str) -> str:
    return f"{route}/{event_id}" if route else event_id


class Owed(Struct, omit_defaults=True):
    """An event that a route has not had. The gateway that logged it tries first."""

    event: AlarmEvent
    gateway: str
    route: str = WEBHOOK


class Book(Struct):
    alarms: dict[str, Alarm] = {}  # those that are active, or ended but unacknowledged
    owed: dict[str, Owed] = {}
    tracks: Tracks = msgspec.field(default_factory=Tracks)
    shelved: dict[int, Shelved] = {}
    bands: list[ShelvedBand] = []
    judged_sequence: int = 0  # the newest record that led to a change, or to a note of progress
    lately_cleared: list[Alarm] = []  # confirmed, which stand for late claims of their time
    lately_shelved: list[Alarm] = []  # confirmed, which return unless their cause has gone
    unshelved: list[ShelvedBand] = []  # those that were ended early, with that time as `until`
    seen_by_shelving: list[str] = []  # alarms that an operator has shelved since they last rose
    lately_gone: list[str] = []  # the ids of alarms that have left `alarms`
    tones: list[ShelvedTone] = []
    called: dict[str, list[str]] = {}  # by alarm: the routes that get all its further changes

    def copy(self) -> "Book":
        """Changes can be tried on it. They replace alarms and lists, and never alter them."""
        tracks = Tracks(dict(self.tracks.fixes), self.tracks.last_id)
        alarms, owed, shelved = dict(self.alarms), dict(self.owed), dict(self.shelved)
        return replace(self, alarms=alarms, owed=owed, tracks=tracks, shelved=shelved)

    def is_judged_as(self, other: "Book") -> bool:
        own, others = ((b.alarms, b.shelved, b.bands, b.tones) for b in (self, other))
        return own == others

    def of_records(self) -> "Book":
        """A copy without the terminals' alarms, which no record can change."""
        own = self.copy()
        own.alarms = {key: each for key, each in own.alarms.items() if not each.terminal}
        own.lately_gone = [*self.lately_gone, *(a.id for a in self.alarms.values() if a.terminal)]
        return own

    def active(self) -> list[Alarm]:
        return [alarm for alarm in self.alarms.values() if alarm.ended_at is None]

    def taken_ids(self) -> set[str]:
        """An id has its alarm's second, in which that alarm may have come and gone already."""
        return {*self.alarms, *self.lately_gone}

    def shelved_at(self, time_s: float) -> dict[int, Shelved]:
        return {area: each for area, each in self.shelved.items() if time_s < each.until}

    def bands_at(self, time_s: float) -> list[ShelvedBand]:
        return [band for band in self.bands if time_s < band.until]

    def tones_at(self, time_s: float) -> list[ShelvedTone]:
        return [tone for tone in self.tones if time_s < tone.until]

    def in_force_at(self, end: int) -> tuple[set[int], list[ShelvedBand]]:
        """The shelving for a window. It does not reach back to those that were judged before it."""
        areas = {a for a, each in self.shelved_at(end).items() if each.at <= end + REACH_BACK_S}
        return areas, [band for band in self.bands_at(end) if band.at <= end + REACH_BACK_S]

    def apply(self, change: Change) -> None:
        if isinstance(change, Fix):
            self.tracks.apply(change)
        elif isinstance(change, Delivered):
            self.owed.pop(change.event_id, None)
        elif isinstance(change, Shelving):
            self._shelve_areas(change)
        elif isinstance(change, ShelvedBand):
            self._shelve_band(change)
        elif isinstance(change, ShelvedTone):
            self._shelve_tone(change)
        elif isinstance(change, AlarmEvent):
            self._keep(change)
            self._take_up(change.alarm.id, change.routes)

    def owe(self, event: AlarmEvent, gateway: str, route: str = WEBHOOK) -> None:
        self.owed[owed_key(route, event.id)] = Owed(event, gateway, route)

    def call(self, event: AlarmEvent, gateway: str, routes: Iterable[str]) -> None:
        """These routes take up its alarm. Each that has is owed every change, up to its end."""
        self._take_up(event.alarm.id, routes)
        for route in self.called.get(event.alarm.id, ()):
            self.owe(event, gateway, route)
        self.called = {key: each for key, each in self.called.items() if key in self.alarms}

    def _take_up(self, alarm_id: str, routes: Iterable[str]) -> None:
        if own := [*dict.fromkeys([*self.called.get(alarm_id, ()), *routes])]:
            self.called = self.called | {alarm_id: own}

    def owe_at_most(self, count: int) -> None:
        owed = list(self.owed.items())
        kept = _least_wanted_last([each.event.alarm for _, each in owed])[:count]
        self.owed = dict(owed[place] for place in sorted(kept))

    def _shelve_areas(self, change: Shelving) -> None:
        anew = set()
        for area in change.areas:
            at = _kept_start(self.shelved.pop(area, None), change)
            if change.until > change.at:
                start = change.at if at is None else at
                self.shelved[area] = Shelved(
                    area=area, at=start, until=change.until, by=change.by, reason=change.reason
                )
                anew |= {area} if at is None else set()
        self._note_seen(a for a in self.active() if not a.confirmed and anew.intersection(a.areas))

    def _shelve_band(self, change: ShelvedBand) -> None:
        low, high = change.from_hz, change.to_hz
        before = next((b for b in self.bands if (b.from_hz, b.to_hz) == (low, high)), None)
        self.bands = [band for band in self.bands if band is not before]
        if change.until <= change.at:
            self._end_early(before, change.at)
            return
        if (at := _kept_start(before, change)) is None:
            self._note_seen(a for a in self.active() if low <= (a.frequency_hz or -1) < high)
        self.bands.append(change if at is None else replace(change, at=at))
        if len(self.bands) > MOST_SHELVED_BANDS:  # one wrong clock must not expire the others
            self.bands.remove(soonest := min(self.bands[:-1], key=lambda band: band.until))
            self._end_early(soonest, change.at)

    def _shelve_tone(self, change: ShelvedTone) -> None:
        self.tones = [each for each in self.tones if each.place != change.place]
        if change.until > change.at:
            longest = sorted(self.tones, key=lambda each: each.until)[1 - MOST_SHELVED_TONES :]
            self.tones = [*longest, change]
            place = [change.area], change.terminal
            self._note_seen(a for a in self.active() if (a.areas, a.terminal) == place)

    def _end_early(self, band: ShelvedBand | None, at: float) -> None:
        if band:
            ended = replace(band, until=min(band.until, at))
            self.unshelved = [*self.unshelved, ended][-MOST_SHELVED_BANDS:]

    def _note_seen(self, alarms: Iterable[Alarm]) -> None:
        self.seen_by_shelving = sorted({*self.seen_by_shelving, *(each.id for each in alarms)})

    def _keep(self, change: AlarmEvent) -> None:
        alarm = self.alarms[change.alarm.id] = change.alarm
        is_put_away = change.event == "shelved" and alarm.id in self.seen_by_shelving
        is_seen = alarm.acknowledged_at is not None or is_put_away
        if change.event == "escalated" or alarm.ended_at is not None:
            self.seen_by_shelving = [each for each in self.seen_by_shelving if each != alarm.id]
        if alarm.ended_at is not None and is_seen:
            del self.alarms[alarm.id]
            self.lately_gone = [*self.lately_gone, alarm.id][-MOST_ENDED:]
        is_present_swing = alarm.frequency_hz is not None and not alarm.earlier_ends
        if change.event in ("cleared", "lapsed") and alarm.confirmed and is_present_swing:
            self.lately_cleared = [*self.lately_cleared, alarm][-MOST_LATELY_CLEARED:]
        if change.event == "shelved" and alarm.confirmed and is_present_swing:
            others = (
                a for a in self.lately_shelved if not alarm.is_about(a.kind, a.frequency_hz or 0)
            )
            self.lately_shelved = [*others, alarm][-MOST_SHELVED_BANDS:]
        ended = [alarm for alarm in self.alarms.values() if alarm.ended_at is not None]
        if len(ended) > MOST_ENDED:
            del self.alarms[ended[_least_wanted_last(ended)[-1]].id]


def _kept_start(
    before: Shelved | ShelvedBand | None, change: Shelving | ShelvedBand
) -> float | None:
    """A shelving that is renewed while in force still holds for the windows since it began."""
    return min(before.at, change.at) if before and change.at <= before.until else None


def _least_wanted_last(alarms: Sequence[Alarm]) -> list[int]:
    """The places of these alarms, which are given oldest first. Confirmed ones come first. The
    others follow area by area in turn, the newest first, so that a liar pushes out only its own."""
    of_area, turns = Counter[int](), dict[int, int]()
    for place, alarm in reversed(list(enumerate(alarms))):
        areas = [] if alarm.confirmed else alarm.areas
        of_area.update(areas)
        turns[place] = min((of_area[area] for area in areas), default=0)
    return sorted(turns, key=turns.__getitem__)
