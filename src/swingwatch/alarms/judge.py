"""Decides how each record changes the alarms. A decision depends only on recent records and the
active alarms, so every gateway reaches the same one, whenever it started."""

from collections.abc import Iterable, Iterator, Sequence
from copy import copy
from functools import partial
from itertools import chain, islice
from statistics import fmean

from msgspec.structs import asdict, replace

from swingwatch.alarms.alarm import Alarm, AlarmEvent, Statement, ended, raised, restated
from swingwatch.alarms.book import Book, ShelvedBand
from swingwatch.alarms.conditions import (
    UNRESOLVED,
    Condition,
    Conditions,
    is_beside,
    is_silenced,
    outlasts_its_swing,
)
from swingwatch.alarms.cover import Cover
from swingwatch.alarms.earlier import Earlier
from swingwatch.alarms.evidence import UNJUDGED, Evidence, Look
from swingwatch.alarms.minority import STEADY_S, Minority
from swingwatch.alarms.rules import (
    HOLD_S,
    LAPSE_WINDOWS,
    NEWS_FACTOR,
    RECORDS_TO_CLEAR,
    RULES,
    SWING_KINDS,
    UNRECORDED_KINDS,
    Finding,
    Kind,
    Level,
    exceeds,
)
from swingwatch.alarms.shelf import Shelf
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.config import GatewaySettings
from swingwatch.events import Event
from swingwatch.events.event import present_size
from swingwatch.events.sightings import DISPUTED_FACTOR, Sighting, same_place
from swingwatch.events.size import Size, largest
from swingwatch.events.words import Names, area_names
from swingwatch.record import Record
from swingwatch.swing import SAME_SWING_HZ, same_swing

RESTATE_EVERY_S = 6
RENAME_AREAS_EVERY_S = 120  # the excluded areas change all the time during an attack
MOST_CHANGES_A_RECORD = 100  # the rest wait for the next, so that its confirmed swings do not
# A swing has levelled off if it reads under this share of its growth, and its size changes by less
# than this factor from one window to the next.
LEVEL_SHARE, LEVEL_FACTOR = 0.25, 1.1

Pair = tuple[Alarm | None, Condition | None]


class Judge:
    def __init__(self, settings: GatewaySettings, area_names: Names) -> None:
        self.evidence = Evidence(settings)
        self._settings, self._names = settings, area_names
        self._conditions = Conditions(self.evidence, area_names)
        self._minority = Minority(self.evidence, settings, area_names)
        self._earlier = Earlier(self.evidence, settings, area_names)
        self._current: tuple[list[ShelvedBand], list[Condition]] | None = None
        self._age_s: float | None = None
        self._proposals = 0

    def see(self, record: Record, age_s: float | None = None) -> list[Event]:
        """`age_s` is the time since the window's end, for a record that came late. Returns the
        events that no later record can change."""
        self._minority.forget_claims(keep_unheard=self._proposals > MOST_CHANGES_A_RECORD)
        self._current, self._age_s, self._proposals = None, age_s, 0
        final = self.evidence.add(record)
        if self.evidence.last_added:
            self._earlier.see(record)
        return final

    def next_event(self, book: Book) -> AlarmEvent | None:
        """Gives a change that the last record calls for. Apply it to the book, and ask again."""
        self._proposals += 1
        if self.evidence.last_added is None or self._proposals > MOST_CHANGES_A_RECORD:
            return None
        shelf = Shelf(book, self.evidence, self._settings)
        paired = self._paired(book, shelf)
        if (event := next(self._changes(book, paired, shelf), None)) is None:
            up = [alarm for alarm, _ in paired if alarm]
            up += [alarm.saying(now.statement) for alarm, now in paired if alarm and now]
            claimed = (each.changes(book, shelf, up) for each in (self._minority, self._earlier))
            event = next(chain.from_iterable(claimed), None)
        age_s = self._age_s
        if event and event.alarm.earlier_ends:
            age_s = (age_s or 0.0) + self.evidence.now - event.alarm.earlier_ends[1]
        is_news = event is not None and event.event in ("raised", "escalated")
        if event and is_news and age_s and event.alarm.kind != "blind":
            text = f"Known {age_s:.0f} s late. {event.alarm.text}"
            event.alarm = replace(event.alarm, text=text, age_s=round(age_s, 1))
        return event

    def copy(self) -> "Judge":
        """One that can decide on the last record later, and again, while this one goes on."""
        own = copy(self)
        own.evidence, own._current, own._proposals = self.evidence.copy(), None, 0
        own._conditions = Conditions(own.evidence, self._names)
        own._minority = self._minority.reading(own.evidence)
        own._earlier = self._earlier.reading(own.evidence)
        return own

    def give_up(self, record: Record) -> None:
        """The rules have failed on this record, and must not fail on the next for its sake."""
        self._current = None
        self._minority.forget_claims(keep_unheard=False)
        self.evidence.discard(record)

    def failure_event(self, book: Book) -> AlarmEvent | None:
        """A record that was not judged may have held a danger. This needs none of the rules."""
        if any(alarm.kind == "blind" for alarm in book.active()):
            return None
        said = Statement(kind="blind", text=f"{RULES['blind'].title}. {UNJUDGED}")
        return raised(said, Level.ALERT, self.evidence.now, book.alarms)

    def statements(self, book: Book) -> dict[str, Statement]:
        """Gives each active alarm's newest figures, by id. The log has only large changes."""
        paired = self._paired(book, Shelf(book, self.evidence, self._settings))
        said = {alarm.id: now.statement for alarm, now in paired if alarm and now}
        for alarm in book.active():
            if alarm.is_present_claim and (own := self._minority.current(alarm, alarm.areas)):
                said[alarm.id] = own
        return said

    def _changes(self, book: Book, paired: list[Pair], shelf: Shelf) -> Iterator[AlarmEvent]:
        now = self.evidence.now
        for alarm, condition in paired:
            if alarm is not None:
                if event := self._change(alarm, condition, shelf):
                    yield event
            elif condition is not None and condition.raises:
                level, said = condition.raises, condition.statement
                minor = (each for each in book.active() if each.is_present_claim)
                cover = [Cover(said, self.evidence)]
                told = (a for a in minor if self._minority.is_told(a, a.areas, cover))
                if early := next(told, None):
                    yield restated("escalated", early, said, level, now)
                elif not any(self._is_stray_of(alarm, condition) for alarm in book.active()):
                    yield raised(said, level, now, book.alarms)

    def _is_stray_of(self, alarm: Alarm, condition: Condition) -> bool:
        """Whether the alarm stands for all its witnesses, or leaves too few to confirm it."""
        said, now = condition.statement, self.evidence.now
        hz, end = said.frequency_hz, said.seen_at or now
        if not condition.is_placed_roughly or alarm.rank < condition.raises:
            return False
        if alarm.earlier_ends or not is_beside(alarm, hz) or self.evidence.last_added is None:
            return False
        cover = Cover(alarm, self.evidence)
        untold = sum(
            not cover.tells(area, hz, said.size, False, end) for area in set(condition.witnesses)
        )
        return untold <= self.evidence.last_added.hostile_budget

    def _paired(self, book: Book, shelf: Shelf) -> list[Pair]:
        """Pairs each confirmed alarm with its condition. Conditions with no alarm come last."""
        if self._current is None or self._current[0] != shelf.bands:
            current = sorted(self._conditions.current(shelf), key=_pressure, reverse=True)
            self._current = shelf.bands, current
        present = (alarm for alarm in book.active() if not alarm.earlier_ends)
        alarms = [a for a in present if a.confirmed and a.kind not in UNRECORDED_KINDS]
        own: dict[str, list[Condition]] = {alarm.id: [] for alarm in alarms}
        others = []
        for each in self._current[1]:
            hz = each.statement.frequency_hz or 0.0
            about = (alarm for alarm in alarms if _is_about(alarm, each.statement.kind, hz))
            if alarm := min(about, key=lambda a: abs((a.frequency_hz or 0) - hz), default=None):
                own[alarm.id].append(each)
            else:
                others.append(each)
        for each in [each for each in others if each.raises and each.statement.kind == "forced"]:
            beside = (a for a in alarms if _is_placed_by(each, a, own[a.id]))
            if early := next(filter(self._is_heard, beside), None):
                own[early.id] = [each]
                others.remove(each)
        paired: list[Pair] = []
        for alarm in alarms:
            poor = self._conditions.of_damping(alarm)[0] if alarm.kind in SWING_KINDS else None
            if poor and not is_silenced(poor.statement, shelf):
                own[alarm.id].append(poor)
            if (now := _joined(own[alarm.id], alarm)) and self._may_still_grow(alarm, now):
                text = now.statement.text.replace(now.statement.title, alarm.title, 1)
                said = replace(now.statement, kind=alarm.kind, text=text)
                now = now._replace(statement=Statement(**asdict(said)), is_only_shown=True)
            paired.append((alarm, now))
        return paired + [(None, each) for each in others]

    def _is_heard(self, alarm: Alarm) -> bool:
        """Whether its swing would be confirmed if it went on. Silent areas have not said it has
        stopped."""
        since, witnesses = self._since_last_seen(alarm)
        return all(
            look.silent.isdisjoint(witnesses) or len(witnesses - look.silent) > look.hostile_budget
            for look in since[:RECORDS_TO_CLEAR]
        )

    def _may_still_grow(self, alarm: Alarm, now: Condition) -> bool:
        """Windows that hold a gap or a fault call a growing swing steady, so that must last."""
        said = now.statement
        is_renamed = alarm.kind == "growing" and said.kind == "sustained"
        if not (is_renamed and now.raises <= alarm.rank <= now.holds):
            return False
        if exceeds(said.size, alarm.size, DISPUTED_FACTOR, self._settings) or _is_new_source(
            said, alarm
        ):
            return False
        seeing = (look for look in self.evidence.newest_first("window") if look.sees_grid)
        found = (each for look in islice(seeing, HOLD_S // STEP_S) for each in look.findings)
        return any(each.kind == "growing" and _supports(each, alarm) for each in found)

    def _is_shelved(self, alarm: Alarm, shelf: Shelf) -> bool:
        """Nothing holds it up. It is shelved if something that is silenced would, or if an operator
        has shelved its band since it rose. Otherwise it ends as any other."""
        if not shelf.bands or alarm.kind not in SWING_KINDS:
            return False
        hz = alarm.frequency_hz or 0.0
        since = (band for band in shelf.bands if band.at >= alarm.raised_at)
        if is_silenced(alarm, shelf) and any(band.from_hz <= hz < band.to_hz for band in since):
            return True
        looks = self.evidence.windows(HOLD_S)
        if any(_supports(each, alarm) for look in looks for each in shelf.findings(look)):
            return False
        is_seen = any(_supports(each, alarm) for look in looks for each in look.findings)
        return is_seen or self._conditions.of_damping(alarm)[0] is not None

    def _change(self, alarm: Alarm, condition: Condition | None, shelf: Shelf) -> AlarmEvent | None:
        now = self.evidence.now
        if condition is None and self._is_shelved(alarm, shelf):
            return ended("shelved", alarm, now)
        if condition is None:
            return self._end(alarm) if now - alarm.raised_at >= HOLD_S else None
        if condition.is_only_shown:
            return None
        raises, holds, said = condition[:3]
        if self._is_older_name(alarm.event, said.event):
            said = replace(said, event=alarm.event)
        is_fresh = now - (said.seen_at or now) < RESTATE_EVERY_S or said.kind == "low_damping"
        is_new = _is_new_danger(said, alarm) or self._grows_again(alarm, said)
        is_new = is_new or self._dwarfs_what_was_seen(alarm, said)
        if raises > alarm.rank or (is_new and is_fresh and holds >= alarm.rank):
            return restated("escalated", alarm, said, max(raises, alarm.rank), now)
        if now - alarm.changed_at < RESTATE_EVERY_S or not is_fresh:
            return None
        if holds < alarm.rank:
            return restated("eased", alarm, said, holds, now)
        is_news = _is_news(said, alarm, now, self._settings)
        return restated("updated", alarm, said, alarm.rank, now) if is_news else None

    def _dwarfs_what_was_seen(self, alarm: Alarm, said: Statement) -> bool:
        """A second swing at its frequency gives the alarm its size, and must not pass unheard."""
        if alarm.acknowledged_at is None or said.kind not in SWING_KINDS:
            return False
        if self._has_outgrown(alarm, said, alarm.acknowledged_size):
            return True
        # A steady swing may have become smaller since, which the log does not say.
        earlier = [
            each.sighting.size
            for look in self.evidence.windows(2 * HOLD_S)
            if alarm.acknowledged_at < look.window.end <= self.evidence.now - HOLD_S
            for each in look.findings
            if _supports(each, alarm)
        ]
        is_steady = alarm.kind in ("sustained", "forced") and len(earlier) >= RECORDS_TO_CLEAR
        return is_steady and self._has_outgrown(alarm, said, largest(earlier))

    def _has_outgrown(self, alarm: Alarm, said: Statement, size: Size) -> bool:
        dwarfs = partial(exceeds, other=size, factor=DISPUTED_FACTOR, settings=self._settings)
        if not dwarfs(said.size):
            return False
        loud = sum(
            any(_supports(each, alarm) and dwarfs(each.sighting.size) for each in look.findings)
            for look in self.evidence.windows(HOLD_S)
        )
        return loud >= RULES[said.kind].windows

    def _grows_again(self, alarm: Alarm, said: Statement) -> bool:
        """Since it was acknowledged, and after a pause that was too short to clear or rename it."""
        if alarm.acknowledged_at is None or not alarm.kind == said.kind == "growing":
            return False
        looks = self.evidence.windows(2 * HOLD_S)
        found = [[each for each in look.findings if _supports(each, alarm)] for look in looks]
        growth: list[Sighting] = []  # one for each window, the newest first
        paused_s = 0
        for at, (look, own) in enumerate(zip(looks, found, strict=True)):
            before = next(filter(None, found[at + 1 :]), [])
            if growing := [each.sighting for each in own if each.kind == "growing"]:
                growth, paused_s = [*growth, max(growing, key=present_size)], 0
            elif own and growth:
                paused_s += STEP_S * _has_levelled_off(own, before, growth[0])
            elif not own:
                paused_s += STEP_S * _shows_calm(look, before, alarm)
            if paused_s >= STEADY_S:
                has_lasted = len(growth) >= RULES["growing"].windows
                return has_lasted and growth[-1].end > max(alarm.acknowledged_at, alarm.raised_at)
        return False

    def _is_older_name(self, event: str | None, own: str | None) -> bool:
        """An event's id begins with its start, which a gateway that started later has not read."""
        if event is None or own is None:
            return False
        start, own_start = (int(each.partition("-")[0]) for each in (event, own))
        return start < self.evidence.first_end <= own_start <= self.evidence.first_end + WINDOW_S

    def _end(self, alarm: Alarm) -> AlarmEvent | None:
        """No recent window supports the alarm. But it is not cleared while its areas are silent."""
        now = self.evidence.now
        since, witnesses = self._since_last_seen(alarm)
        newest = since[:RECORDS_TO_CLEAR]
        if alarm.kind == "low_damping" and outlasts_its_swing(
            alarm.series, alarm.damping_range_pct
        ):
            is_over = self._conditions.of_damping(alarm)[1]
        elif alarm.kind == "areas_excluded":
            is_over = sum(each.excluded is not None for each in since) >= RECORDS_TO_CLEAR
        elif len(newest) < RECORDS_TO_CLEAR or now - newest[-1].window.end >= HOLD_S:
            is_over = False
        else:
            unheard = sorted(a for a in witnesses if any(a in each.silent for each in newest))
            is_over = len(unheard) <= (hostile := newest[0].hostile_budget)
            if is_over and unheard and len(witnesses) - len(unheard) <= hostile:
                # All that say it has stopped may be lying, and so may all that are silent.
                text = f"Unconfirmed: {area_names(unheard, self._names)} fell silent. {alarm.text}"
                hz = None if alarm.kind == "split" else alarm.frequency_hz
                said = Statement(kind="unconfirmed", text=text, frequency_hz=hz, areas=unheard)
                return restated("eased", alarm, said, Level(alarm.rank - 1), now)
        if is_over:
            return ended("cleared", alarm, now)
        return ended("lapsed", alarm, now) if len(since) >= LAPSE_WINDOWS else None

    def _since_last_seen(self, alarm: Alarm) -> tuple[list[Look], set[int]]:
        """The windows that have seen the grid since, newest first, and who reported the swing."""
        since: list[Look] = []
        for look in self.evidence.newest_first("window"):
            own = (each for each in look.findings if _supports(each, alarm))
            if witnesses := {area for each in own for area in each.sighting.areas}:
                return since, witnesses
            since += [look] * look.sees_grid
        return since, set()


def _pressure(condition: Condition) -> tuple[Level, Level, int]:
    return condition.raises, condition.holds, _gravity(condition.statement)


def _gravity(said: Statement) -> int:
    return SWING_KINDS.index(said.kind) if said.kind in SWING_KINDS else 0


def _joined(conditions: Sequence[Condition], alarm: Alarm) -> Condition | None:
    """Joins them. The gravest that has lasted and supports the alarm's level gives the text."""
    if not conditions:
        return None
    raises, holds = max(each.raises for each in conditions), max(each.holds for each in conditions)
    level = max(raises, min(holds, alarm.rank))
    bearing = [each for each in conditions if each.holds >= level]
    lasting = [c for c in bearing if c.raises or _gravity(c.statement) <= _gravity(alarm)]
    if raises > alarm.rank:  # an old figure may hold an alarm up, but does not say why it rises
        lasting = [each for each in lasting if each.raises]
    return Condition(raises, holds, max((c.statement for c in lasting or bearing), key=_gravity))


def _is_about(alarm: Alarm, kind: Kind, frequency_hz: float) -> bool:
    if alarm.kind in SWING_KINDS and kind in SWING_KINDS:
        return same_swing(alarm.frequency_hz or 0.0, frequency_hz)
    return alarm.kind == kind


def _supports(found: Finding, alarm: Alarm) -> bool:
    return bool(found.holds) and _is_about(alarm, found.kind, found.sighting.frequency_hz)


def _has_levelled_off(own: list[Finding], before: list[Finding], growth: Sighting) -> bool:
    """Size alone cannot tell. In a gap, areas repeat their last size and their last, negative
    damping. A fault spoils that reading, but moves the size."""
    if not before:
        return False
    now, then = (max((f.sighting for f in said), key=present_size) for said in (own, before))
    growth_pct = growth.reported_damping_pct or fmean(growth.damping_range_pct or [0])
    pct = now.reported_damping_pct
    is_still = then.size.scale / LEVEL_FACTOR < now.size.scale < then.size.scale * LEVEL_FACTOR
    return is_still and pct is not None and pct > LEVEL_SHARE * growth_pct


def _shows_calm(look: Look, before: list[Finding], alarm: Alarm) -> bool:
    """For a window that confirms nothing. More than f of the swing's witnesses must be heard
    without it, or all but f, so that neither silent areas nor liars can keep it going."""
    witnesses = {area for each in before for area in each.sighting.areas} or set(alarm.areas)
    hz = alarm.frequency_hz
    if not look.sees_grid or look.silent.isdisjoint(witnesses):
        return look.sees_grid
    calm = (
        area
        for area in witnesses - look.silent
        if not any(same_place(each.sighting.place_hz, hz) for each in look.claims.of(area))
    )
    needed = max(1, min(look.hostile_budget + 1, len(witnesses) - look.hostile_budget))
    return len(list(islice(calm, needed))) == needed


def _is_placed_by(tone: Condition, alarm: Alarm, own: Sequence[Condition]) -> bool:
    """Whether rough notices raised it, which have stopped since a tone beside it is certified."""
    said = tone.statement
    if alarm.kind not in UNRESOLVED or tone.is_placed_roughly or tone.raises < alarm.rank:
        return False
    ages_s = ((said.seen_at or 0) - (each.statement.seen_at or 0) for each in own)
    return is_beside(alarm, said.frequency_hz) and all(age_s >= STEP_S * 2 for age_s in ages_s)


def _is_new_source(said: Statement, alarm: Alarm) -> bool:
    named = alarm.sources_named
    return bool(named and said.source_areas and said.source_areas[0] not in named)


def _is_new_danger(said: Statement, alarm: Alarm) -> bool:
    """Whether it starts to grow, or is not the swing or source that the operator saw."""
    is_graver = _gravity(said) > _gravity(alarm)
    is_other = _is_new_source(said, alarm) or (is_graver and said.event != alarm.event)
    return (is_graver and said.kind == "growing") or (is_other and bool(alarm.acknowledged_at))


def _is_news(said: Statement, alarm: Alarm, now: int, settings: GatewaySettings) -> bool:
    if said.kind not in SWING_KINDS:
        changed = len(set(said.areas) ^ set(alarm.areas))
        is_due = said.kind == "areas_excluded" and now - alarm.changed_at >= RENAME_AREAS_EVERY_S
        return changed >= (1 if is_due else max(1, len(alarm.areas)))
    has_grown = exceeds(said.size, alarm.size, NEWS_FACTOR, settings)
    # It follows a wandering swing before that is out of reach.
    has_moved = abs((said.frequency_hz or 0.0) - (alarm.frequency_hz or 0.0)) > SAME_SWING_HZ / 2
    is_other = said.kind != alarm.kind or said.source_areas[:1] != alarm.source_areas[:1]
    return has_grown or has_moved or is_other


class UnattendedAlarms:
    """It gives the changes that a gateway would log if nobody acknowledged anything."""

    def __init__(self, settings: GatewaySettings, area_names: Names) -> None:
        self.judge, self.book = Judge(settings, area_names), Book()
        self.final_events: list[Event] = []

    def add(self, record: Record) -> Iterator[AlarmEvent]:
        self.final_events += self.judge.see(record)
        while event := self.judge.next_event(self.book):
            self.book.apply(event)
            yield event


def alarm_events(
    records: Iterable[Record], settings: GatewaySettings, area_names: Names
) -> Iterator[AlarmEvent]:
    return chain.from_iterable(map(UnattendedAlarms(settings, area_names).add, records))
