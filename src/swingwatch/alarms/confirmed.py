"""Confirmed alarms about swings. A frequency has one, which all the grounds there hold up."""

from collections.abc import Iterator, Sequence
from itertools import islice
from math import inf

from msgspec.structs import replace

from swingwatch.alarms import grounds, harmonics, wording
from swingwatch.alarms.absence import Absence
from swingwatch.alarms.alarm import Alarm, Statement
from swingwatch.alarms.book import Book
from swingwatch.alarms.calls import Call, ending
from swingwatch.alarms.cover import Cover, is_beside, is_same_time, stands_for
from swingwatch.alarms.evidence import Evidence, Look
from swingwatch.alarms.grounds import UNRESOLVED, Ground, holds_zero, standing_damping
from swingwatch.alarms.rules import (
    HOLD_S,
    MARGIN_FACTOR,
    NEWS_FACTOR,
    RECORDS_TO_CLEAR,
    RULES,
    SWING_KINDS,
    Kind,
    Level,
    exceeds,
)
from swingwatch.alarms.shelf import Shelf
from swingwatch.alarms.urgency import is_new_danger, is_new_source
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.events.sightings import DISPUTED_FACTOR
from swingwatch.events.words import area_names
from swingwatch.signals.swing import SAME_SWING_HZ, same_swing

RESTATE_EVERY_S = 6
YOUNG_S = 4  # for so long after it rose, an alarm may have a poor frequency
CLOSE_SHARE = 0.2  # of its frequency, by which a swing of three cycles can be misplaced
MASKED_WITHIN_HZ = 2 / WINDOW_S
ABOUT_DAMPING = "withheld", "poorly_damped", "low_damping"


def present_calls(evidence: Evidence, book: Book) -> Iterator[Call]:
    """One for each alarm that is up, and then one for the most pressing ground that has none."""
    up = [a for a in book.active() if a.kind in (*SWING_KINDS, "split") and not a.earlier_ends]
    own, free = {alarm.id: list[Ground]() for alarm in up}, list[Ground]()
    for each in sorted(grounds.current(evidence, book), key=_pressure, reverse=True):
        hz = each.said.frequency_hz or 0.0
        about = (alarm for alarm in up if alarm.is_about(each.said.kind, hz))
        alarm = min(about, key=lambda a: abs((a.frequency_hz or 0) - hz), default=None)
        (own[alarm.id] if alarm else free).append(each)
    rising, tones = [], {alarm.id: list[Statement]() for alarm in up}
    lowest = sorted(up, key=lambda alarm: alarm.frequency_hz or 0)
    for each in (each for each in free if each.raises):
        if rough := next((a for a in up if _is_placed_by(each, a, own[a.id], evidence)), None):
            own[rough.id] = [each]
        elif young := next((a for a in up if _was_misplaced(a, own[a.id], each, evidence)), None):
            yield _moved(young, each)
        elif load := next((a for a in lowest if harmonics.is_one_load(each, a, evidence)), None):
            if harmonics.is_cause_of(each, load):
                yield Call(load, each.said, each.raises, is_news=True)
            else:
                tones[load.id].append(each.said)
        elif not any(_is_stray_of(alarm, each, evidence) for alarm in up):
            rising.append(each)
    shelf = Shelf(book, evidence)
    for alarm in up:
        poor, is_better = standing_damping(alarm, evidence)
        if alarm.kind == "low_damping" and grounds.was_never_poor(alarm, evidence):
            poor, is_better = None, True
        if poor and not shelf.silences_confirmed(poor.said.frequency_hz, poor.said.size):
            own[alarm.id].append(poor)
        if own[alarm.id]:
            yield _with_harmonics(_held(alarm, own[alarm.id], evidence), tones[alarm.id])
        elif poor or _is_shelved(alarm, shelf, evidence):
            yield ending(alarm, "shelved")
        elif evidence.now - alarm.raised_at >= HOLD_S and not tones[alarm.id]:
            yield from _unsupported(alarm, is_better, evidence)
    for each in (rising or list(_still_unheard(up, shelf, evidence, book)))[:1]:
        yield _rise(each.said, each.raises, evidence, book)


def earlier_calls(evidence: Evidence, book: Book) -> Iterator[Call]:
    """An earlier swing's alarm is up for as long as its entries count."""
    found = [each for each in evidence.earlier(confirmed=True) if each.holds]
    up = [alarm for alarm in book.active() if alarm.confirmed and alarm.earlier_ends]
    present = [a for a in (*book.active(), *book.lately_cleared) if a.confirmed and a not in up]
    calls: dict[str, Call] = {}
    tones = {alarm.id: list[Statement]() for alarm in up}
    for each in sorted(found, key=lambda each: (each.raises, each.size.scale), reverse=True):
        ends, hz = each.earlier_ends or (0, 0), each.sighting.frequency_hz
        if all(Shelf(book, evidence, end).silences(hz, each.size) for end in ends):
            continue
        said = wording.of_earlier(each.kind, each.sighting, ends, each.sighting.areas, evidence)
        if each.by_peaks:
            said = replace(said, text=f"{said.text} {wording.BY_PEAKS}")
        own = (a for a in up if a.is_about(each.kind, hz) and is_same_time(a.earlier_ends, ends))
        if (alarm := next(own, None)) is None:
            as_high = (Cover(a, evidence) for a in present if a.rank >= each.raises)
            if not each.raises or any(cover.tells_earlier(each) for cover in as_high):
                continue
            sharing = (
                a for a in up if harmonics.is_one_earlier_load(said, each.raises, a, evidence)
            )
            if (load := next(sharing, None)) is None:
                yield _rise(said, each.raises, evidence, book)
                return
            if not any(same_swing(hz, tone.frequency_hz or 0) for tone in tones[load.id]):
                tones[load.id].append(said)
        elif alarm.id not in calls:
            has_grown = exceeds(each.size, alarm.size, DISPUTED_FACTOR, evidence.settings)
            calls[alarm.id] = Call(alarm, said, max(each.raises, alarm.rank), is_urgent=has_grown)
    for alarm in up:
        if call := calls.get(alarm.id) or (tones[alarm.id] and Call(alarm, alarm, alarm.rank)):
            yield _with_harmonics(call, tones[alarm.id])
        else:
            yield ending(alarm, "cleared")


def _still_unheard(
    up: Sequence[Alarm], shelf: Shelf, evidence: Evidence, book: Book
) -> Iterator[Ground]:
    """A shelved alarm returns if its areas have not been able to say that the swing has gone."""
    for alarm in book.lately_shelved:
        hz = alarm.frequency_hz or 0.0
        is_gone = not any(each.is_about(alarm.kind, hz) for each in up)
        is_due = is_gone and alarm.kind != "low_damping" and shelf.frees(hz, alarm.size)
        if is_due and Absence(alarm, Level.ALERT, evidence).is_out_of_sight():
            yield Ground(alarm.rank, alarm.rank, alarm.statement)


def _pressure(ground: Ground) -> tuple[Level, Level, int]:
    return ground.raises, ground.holds, ground.said.gravity


def _rise(said: Statement, level: Level, evidence: Evidence, book: Book) -> Call:
    """It takes over an unconfirmed alarm if it stands for all of that one's areas."""
    cover = [Cover(said, evidence)]
    early = (a for a in book.active() if not a.confirmed and stands_for(cover, a, evidence))
    return Call(next(early, None), said, level, is_urgent=True)


def _is_stray_of(alarm: Alarm, ground: Ground, evidence: Evidence) -> bool:
    """Whether the alarm stands for all its witnesses, or leaves too few to confirm it. A young
    swing is only roughly placed, so one that is close to an alarm must first last."""
    said, witnesses, seen = ground.said, ground.rough_witnesses, evidence.last_added
    hz, cover = said.frequency_hz, Cover(alarm, evidence)
    if ground.is_young and alarm.rank >= ground.raises and _is_close(alarm, hz):
        return True
    if witnesses is None or seen is None or alarm.rank < ground.raises or not is_beside(alarm, hz):
        return False
    untold = sum(not cover.tells(area, hz, said.size, False, said.seen_at) for area in witnesses)
    return untold <= seen.hostile_budget


def _is_close(alarm: Alarm, hz: float | None) -> bool:
    own_hz = alarm.frequency_hz or 0.0
    return alarm.kind in SWING_KINDS and abs((hz or 0) - own_hz) < CLOSE_SHARE * own_hz


def _is_placed_by(tone: Ground, alarm: Alarm, own: Sequence[Ground], evidence: Evidence) -> bool:
    """Whether rough notices raised it, which have stopped since a tone beside it is certified.
    Silent areas have not said that theirs has stopped."""
    is_certified = tone.rough_witnesses is None and evidence.is_of_tone(tone.said)
    is_rough = alarm.kind in UNRESOLVED and not evidence.is_of_tone(alarm)
    if not (is_certified and is_rough and tone.raises >= alarm.rank):
        return False
    since, witnesses = _since_last_seen(alarm, evidence)
    is_heard = all(
        look.silent.isdisjoint(witnesses) or len(witnesses - look.silent) > look.hostile_budget
        for look in since[:RECORDS_TO_CLEAR]
    )
    has_stopped = all((g.said.seen_at or 0) < (tone.said.seen_at or 0) - STEP_S for g in own)
    return is_heard and has_stopped and is_beside(alarm, tone.said.frequency_hz)


def _was_misplaced(alarm: Alarm, own: Sequence[Ground], new: Ground, evidence: Evidence) -> bool:
    """A swing's first windows place it only roughly. If they stop as a close swing calls for as
    much, that is the same one. Were it not, the first would raise a new alarm once it lasts."""
    is_young = evidence.now - alarm.raised_at <= YOUNG_S and all(each.is_young for each in own)
    has_stopped = all((each.said.seen_at or 0) < (new.said.seen_at or 0) for each in own)
    is_as_high = new.raises >= alarm.rank and new.said.kind in SWING_KINDS
    return is_young and has_stopped and is_as_high and _is_close(alarm, new.said.frequency_hz)


def _moved(alarm: Alarm, ground: Ground) -> Call:
    """Whoever has acknowledged it has not seen this."""
    is_urgent = alarm.acknowledged_at is not None or ground.said.kind == "growing"
    return Call(alarm, ground.said, ground.raises, is_urgent=is_urgent, is_news=True)


def _held(alarm: Alarm, own: Sequence[Ground], evidence: Evidence) -> Call:
    """The gravest ground that has lasted, and that supports the alarm's level, gives its text."""
    raises, holds = max(each.raises for each in own), max(each.holds for each in own)
    level, now = max(raises, min(holds, alarm.rank)), evidence.now
    bearing = [each for each in own if each.holds >= level]
    # An old figure may hold an alarm up, but does not say why it rises.
    lasting = [
        g for g in bearing if g.raises or (g.said.gravity <= alarm.gravity and level <= alarm.rank)
    ]
    said = max((each.said for each in lasting or bearing), key=lambda each: each.gravity)
    if _is_older_name(alarm.event, said.event, evidence.first_end):
        said = replace(said, event=alarm.event)
    if level == alarm.rank and _may_still_grow(alarm, said, evidence):
        return Call(alarm, _renamed(said, alarm.kind), level)
    # A steady swing reads as a range that holds no damping at all, so that does not rename it.
    is_level = said.kind == "withheld" and holds_zero(said.damping_range_pct)
    if is_level and level <= alarm.rank and alarm.kind in harmonics.STEADY:
        said = _renamed(said, "sustained")
    is_fresh = now - (said.seen_at or now) < RESTATE_EVERY_S or said.kind == "low_damping"
    is_unheard = level < alarm.rank and not _has_eased(alarm, evidence)
    if is_fresh and (holds >= alarm.rank or is_unheard) and is_new_danger(alarm, said, evidence):
        return Call(alarm, said, max(level, alarm.rank), is_urgent=True)
    # It follows a wandering swing at once if that would soon be out of reach.
    is_due = now - alarm.changed_at >= RESTATE_EVERY_S or _is_slipping_away(alarm, said, evidence)
    if not is_fresh or not is_due or is_unheard:
        return Call(alarm, said, max(level, alarm.rank))
    return Call(alarm, said, level, is_news=_is_news(alarm, said, evidence))


def _with_harmonics(call: Call, tones: list[Statement]) -> Call:
    """A harmonic has no alarm of its own, so it is news when this one first lists it."""
    said = harmonics.listing(call.said, tones)
    known_hz = call.alarm.harmonics_hz if call.alarm else []
    are_known = all(any(same_swing(hz, own) for own in known_hz) for hz in said.harmonics_hz)
    return call._replace(said=said, is_news=call.is_news or not are_known)


def _is_slipping_away(alarm: Alarm, said: Statement, evidence: Evidence) -> bool:
    hz, own_hz = said.frequency_hz or 0.0, alarm.frequency_hz or 0.0
    is_newer = (said.seen_at or 0) > (alarm.seen_at or 0)
    is_far = said.kind == "sustained" and not same_swing(own_hz, 2 * hz - own_hz)
    return is_newer and is_far and not evidence.is_of_tone(said)


def _has_eased(alarm: Alarm, evidence: Evidence) -> bool:
    """A swing also reads smaller if the areas where it is largest are no longer heard."""
    absence = Absence(alarm, alarm.rank, evidence)
    return alarm.kind == "low_damping" or absence.unheard() is not None or absence.has_lapsed()


def _is_older_name(event: str | None, own: str | None, first_end: int) -> bool:
    """An event's id begins with its start, which a gateway that started later has not read."""
    if event is None or own is None:
        return False
    start, own_start = (int(each.partition("-")[0]) for each in (event, own))
    return start < first_end <= own_start <= first_end + WINDOW_S


def _may_still_grow(alarm: Alarm, said: Statement, evidence: Evidence) -> bool:
    """Windows that hold a gap or a fault call a growing swing steady, so that must last, unless a
    model has found it so."""
    if (alarm.kind, said.kind) != ("growing", "sustained") or is_new_source(alarm, said):
        return False
    found = (f for look in islice(evidence.seeing(), HOLD_S // STEP_S) for f in look.backing(alarm))
    has_leapt = exceeds(said.size, alarm.size, DISPUTED_FACTOR, evidence.settings)
    is_open = not (has_leapt or evidence.is_of_tone(said))
    return is_open and any(each.kind == "growing" for each in found)


def _renamed(said: Statement, kind: Kind) -> Statement:
    return said.reworded(kind=kind, text=said.text.replace(said.title, RULES[kind].title, 1))


def _is_news(alarm: Alarm, said: Statement, evidence: Evidence) -> bool:
    if said.kind == "split":
        return len(set(said.areas) ^ set(alarm.areas)) >= max(1, len(alarm.areas))
    # It follows a wandering swing before that is out of reach.
    has_moved = abs((said.frequency_hz or 0.0) - (alarm.frequency_hz or 0.0)) > SAME_SWING_HZ / 2
    is_other = said.kind != alarm.kind or said.source_areas[:1] != alarm.source_areas[:1]
    is_other |= len(alarm.areas) == 1 < len(said.areas)  # its text blames one PMU
    return has_moved or is_other or exceeds(said.size, alarm.size, NEWS_FACTOR, evidence.settings)


def _is_shelved(alarm: Alarm, shelf: Shelf, evidence: Evidence) -> bool:
    """Nothing holds it up. It is shelved if something that is silenced would, or if an operator
    has shelved its band since it rose."""
    if not shelf.bands or alarm.kind == "split":
        return False
    hz, looks = alarm.frequency_hz or 0.0, evidence.windows(HOLD_S)
    since = (b for b in shelf.bands if b.at >= alarm.raised_at and b.from_hz <= hz < b.to_hz)
    if any(since) and shelf.silences_confirmed(hz, alarm.size):
        return True
    is_heard = [each in shelf.findings(look) for look in looks for each in look.backing(alarm)]
    return bool(is_heard) and not any(is_heard)


def _unsupported(alarm: Alarm, is_better_damped: bool, evidence: Evidence) -> Iterator[Call]:
    """It ends on evidence: a better damping, or windows that hear its areas without the swing. A
    poorly damped swing dies away too, so without a better damping its alarm only lapses."""
    absence = Absence(alarm, Level.ALERT, evidence)
    is_damping = alarm.series == "ambient" or not holds_zero(alarm.damping_range_pct)
    is_damping = is_damping and alarm.kind == "low_damping"
    if is_damping and is_better_damped:
        yield ending(alarm, "cleared")
    elif absence.has_lapsed():
        yield ending(alarm, "lapsed")
    elif is_damping or (unheard := absence.unheard()) is None:
        return
    elif unheard:
        # All that say it has stopped may be lying, and so may all that are silent.
        text = f"Unconfirmed: {area_names(unheard, evidence.names)} fell silent. {alarm.text}"
        said = Statement(kind="unconfirmed", text=text, frequency_hz=absence.hz, areas=unheard)
        yield Call(alarm, said, Level(alarm.rank - 1))
    else:
        is_unproved = alarm.kind in ABOUT_DAMPING and not grounds.has_read_well(alarm, evidence)
        is_unproved &= not (is_better_damped and alarm.kind == "low_damping")
        yield ending(alarm, "lapsed" if is_unproved or _is_masked(alarm, evidence) else "cleared")


def _is_masked(alarm: Alarm, evidence: Evidence) -> bool:
    """Areas lose sight of a swing beside a far larger one, so they cannot say that it has gone."""
    sizes = (each for look in evidence.windows(HOLD_S) for each in look.sizes)
    return any(
        abs(hz - (alarm.frequency_hz or inf)) <= MASKED_WITHIN_HZ
        and not alarm.is_about(alarm.kind, hz)
        and size.scale > MARGIN_FACTOR * alarm.size.scale
        for hz, size in sizes
    )


def _since_last_seen(alarm: Alarm, evidence: Evidence) -> tuple[list[Look], set[int]]:
    """The windows that have seen the grid since, newest first, and who reported the swing."""
    since: list[Look] = []
    for look in evidence.newest_first("window"):
        if witnesses := {area for each in look.backing(alarm) for area in each.sighting.areas}:
            return since, witnesses
        since += [look] * look.sees_grid
    return since, set()
