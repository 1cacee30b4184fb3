"""Alarms for what too few areas report to confirm it, now or earlier. It may be real, or lies.

Each area is judged by its own claims, and has room of its own. So liars can neither touch an honest
area's alarm, nor keep more than a few alarms each up."""

from collections import defaultdict
from collections.abc import Iterator, Sequence, Set
from dataclasses import dataclass, field
from functools import partial
from itertools import islice, takewhile

from msgspec.structs import replace

from swingwatch.alarms import wording
from swingwatch.alarms.absence import is_still_listed, lost_witnesses, newest_windows
from swingwatch.alarms.alarm import Alarm, Happening, Statement
from swingwatch.alarms.book import Book
from swingwatch.alarms.calls import Call, Part, ending, parts_of
from swingwatch.alarms.cover import Cover, is_same_time, stands_for
from swingwatch.alarms.evidence import Evidence, Look, claim_level, is_harmonic
from swingwatch.alarms.findings import Account, Finding
from swingwatch.alarms.rules import (
    HOLD_S,
    LAPSE_WINDOWS,
    NEWS_FACTOR,
    ROOM_OF_AN_AREA,
    UNCONFIRMED_HOLD_S,
    Level,
    exceeds,
    share_of_large,
)
from swingwatch.alarms.shelf import Shelf
from swingwatch.alarms.urgency import growth_since_pause, has_outgrown
from swingwatch.arrays import WINDOW_S
from swingwatch.events.sightings import same_place
from swingwatch.events.size import Size, largest
from swingwatch.events.words import area_names

ALL_ROOM = 2 * ROOM_OF_AN_AREA  # at both levels, for present and earlier swings together
ENDINGS: tuple[Happening, ...] = "lapsed", "cleared", "shelved"  # the first that any area gives


@dataclass(eq=False)
class Group:
    """The areas that share an alarm. It keeps its frequency, so that no liar can lead it away."""

    alarm: Alarm | None
    hz: float | None
    is_earlier: bool
    parts: dict[int, Part] = field(default_factory=dict)
    news: list[Finding] = field(default_factory=list)  # the claims that it must announce
    ends_as: Happening = "cleared"  # if no area is left in it

    def is_about(self, claim: Finding) -> bool:
        hz = self.parts.get(claim.area, self).hz
        return self.is_earlier == bool(claim.earlier_ends) and same_place(hz, claim.hz)


def calls(evidence: Evidence, book: Book, confirmed: Sequence[Alarm]) -> Iterator[Call]:
    """`confirmed` are the alarms that are up, as they are logged and as they are shown."""
    groups, shelf = _groups(book), Shelf(book, evidence)
    covers, gravity = [Cover(each, evidence) for each in confirmed], partial(_gravity, evidence)
    heard = [*_present_claims(evidence, book, covers), *_earlier_claims(evidence, book, covers)]
    of_area = defaultdict[int, list[Group]](list)
    for group in groups:
        calling = {f.area for f in heard if f.area in group.parts and group.is_about(f)}
        _let_go(group, calling, covers, shelf, evidence)
        for area in group.parts:
            of_area[area].append(group)
    for claim in sorted(heard, key=gravity, reverse=True):
        _seat(claim, groups, of_area[claim.area], evidence)
    # An area's present swings come first when it has too little room.
    for area, own in of_area.items():
        earlier = sorted((g for g in own if g.is_earlier), key=lambda g: g.parts[area].level)
        for group in earlier[: max(0, len(own) - ALL_ROOM)]:
            group.news = [each for each in group.news if each.area != area]
            del group.parts[area]
    for group in sorted(groups, key=lambda each: [*map(gravity, each.news[:1])], reverse=True):
        if not _is_named(group, covers, evidence) and (call := _call(group, evidence)):
            yield call


def statements(evidence: Evidence, book: Book) -> dict[str, Statement]:
    present = (group for group in _groups(book) if not group.is_earlier)
    return {g.alarm.id: said for g in present if g.alarm and (said := _said(g, evidence))}


def _groups(book: Book) -> list[Group]:
    up = (alarm for alarm in book.active() if not (alarm.confirmed or alarm.is_disputed))
    return [Group(a, a.frequency_hz, bool(a.earlier_ends), parts_of(a)) for a in up]


def _is_named(group: Group, covers: list[Cover], evidence: Evidence) -> bool:
    """Whether a new alarm would only repeat a confirmed one's words about one area. A forced swing
    is often far larger at its source than anywhere else."""
    if group.alarm or len(group.parts) != 1:
        return False
    return all(any(c.names(f, _grows(f, evidence)) for c in covers) for f in group.news)


def _gravity(evidence: Evidence, claim: Finding) -> tuple[float, ...]:
    return claim.raises, share_of_large(claim.size, evidence.settings)


def _present_claims(evidence: Evidence, book: Book, covers: list[Cover]) -> Iterator[Finding]:
    """The last record's new claims that are neither told nor shelved, at the level that lasted."""
    seen, replaced = evidence.last_added, evidence.replaced
    if seen is None or not seen.claims.listed:
        return
    looks = evidence.windows(WINDOW_S, end := seen.window.end)
    around = evidence.across_gaps(end)
    before = [look for look in (*looks, replaced) if look and look is not seen]
    shelf, shelf_then = Shelf(book, evidence), Shelf(book, evidence, end)
    for claim in (each for area in _untold_areas(seen, covers) for each in seen.claims.of(area)):
        area, hz, size = claim.area, claim.hz, claim.size
        is_known = replaced and claim in replaced.claims.of(area)
        if is_known or shelf_then.silences(hz, size, area) or not claim_level(claim, looks):
            continue
        # A late claim is also told by an alarm of its time, or one that its window helped to raise.
        lead_s = HOLD_S * any(each.raises and same_place(each.hz, hz) for each in seen.findings)
        were_up = (a for a in book.lately_cleared if a.raised_at - lead_s <= end)
        then = [Cover(alarm, evidence) for alarm in were_up if end <= alarm.changed_at - HOLD_S]
        is_growing = _grows(claim, evidence)
        if any(each.tells(area, hz, size, is_growing, end) for each in (*covers, *then)):
            continue
        own = [look for look in looks if _has_own_swing(look, claim, around)]
        # What had lasted before a shelving was told then, and may be why it was shelved.
        known = claim_level(claim, before) if shelf.silences(hz, size, area) else 0
        if (level := claim_level(claim, own)) > known and _has_own_swing(seen, claim, around):
            yield claim._replace(raises=level)


def _untold_areas(seen: Look, covers: list[Cover]) -> dict[int, None]:
    """A first sifting, so that a swing of a thousand areas is not weighed area by area."""
    untold: dict[int, None] = {}
    for notice, claims in seen.claims.listed:
        is_split, figures = notice.kind == "split", (notice.kind == "growing", seen.window.end)
        nearest = sorted(covers, key=lambda each: abs(each.hz - notice.frequency_hz))
        for each in claims:
            own = each.area, None if is_split else each.frequency_hz, Size.of(each)
            if not any(cover.tells(*own, *figures) for cover in nearest):
                untold[each.area] = None
    return untold


def _has_own_swing(look: Look, claim: Finding, looks: list[Look]) -> bool:
    own = look.claims_at(claim.area, claim.hz)
    return not all(is_harmonic(f.area, f.hz, f.size, f.end, claim.raises, looks) for f in own)


def _earlier_claims(evidence: Evidence, book: Book, covers: list[Cover]) -> Iterator[Finding]:
    """A liar chooses its dates, so an area that is shelved now is not heard either."""
    shelved = Shelf(book, evidence).areas
    covers = [*covers, *(Cover(each, evidence) for each in book.lately_cleared)]
    for claim in (f for f in evidence.earlier(False) if f.raises and f.area not in shelved):
        then = (Shelf(book, evidence, end) for end in claim.earlier_ends or ())
        was_silenced = all(each.silences(claim.hz, claim.size, claim.area) for each in then)
        if not (was_silenced or any(each.tells_earlier(claim) for each in covers)):
            yield claim


def _grows(claim: Finding, evidence: Evidence) -> bool:
    if claim.kind != "growing" or claim.earlier_ends:
        return False
    return bool(claim_level(claim, evidence.windows(WINDOW_S, claim.end), "growing"))


def _seat(claim: Finding, groups: list[Group], own: list[Group], evidence: Evidence) -> None:
    """Gives it a part in its swing's alarm, if its area has room. `own` are that area's groups."""
    new = Group(None, claim.hz, bool(claim.earlier_ends))
    area, group = claim.area, next((each for each in own + groups if each.is_about(claim)), new)
    alike = (each for each in own if each.is_earlier == group.is_earlier)
    as_high = [each for each in alike if each.parts[area].level >= claim.raises]
    part = had = group.parts.get(area)
    is_crowded = group.is_earlier and had is None and len(own) >= ALL_ROOM
    if group not in as_high and len(as_high) < ROOM_OF_AN_AREA and not is_crowded:
        part = had._replace(level=claim.raises) if had else Part(claim.raises, claim.hz)
        part = part._replace(called_at=claim.end) if _grows(claim, evidence) else part
    elif part and _calls_again(claim, part, group.alarm, evidence):
        part = part._replace(called_at=evidence.now if group.is_earlier else claim.end)
    if part is None:
        return
    groups += [group] * (group is new)
    own += [group] * (had is None)
    group.news += [claim] * (part != had)
    group.parts[area] = part


def _calls_again(claim: Finding, part: Part, alarm: Alarm | None, evidence: Evidence) -> bool:
    """Whether it starts to grow, has outgrown what was acknowledged, or is an earlier swing of
    another time. So that liars cannot fill the log, a further call waits for two minutes or for an
    acknowledgement."""
    is_due = evidence.now - (part.called_at or 0) >= UNCONFIRMED_HOLD_S
    if claim.earlier_ends:
        return bool(alarm and is_due and not is_same_time(claim.earlier_ends, alarm.earlier_ends))
    is_seen, area = alarm is not None and alarm.acknowledged_at is not None, claim.area
    if alarm and is_seen:
        own = [f for look in evidence.windows(2 * HOLD_S) for f in look.claims_at(area, part.hz)]
        if has_outgrown(alarm, claim.size, claim.windows, own, evidence):
            return True
    if not (is_growing := _grows(claim, evidence)) or part.called_at is None:
        return is_growing
    recent = evidence.windows(UNCONFIRMED_HOLD_S)
    looks = [each for each in recent if part.called_at < each.window.end <= claim.end]
    found = [look.claims_at(area, part.hz) for look in looks if is_due or is_seen]

    def is_pause(place: int) -> bool:
        """A swing that comes and goes is no news to an alarm that is still calling."""
        return bool(found[place]) or (is_seen and looks[place].hears(area))

    return bool(growth_since_pause(found, is_pause))


def _let_go(
    group: Group, calling: set[int], covers: list[Cover], shelf: Shelf, evidence: Evidence
) -> None:
    """An area that has stopped leaves the alarm, so that it is heard again the next time."""
    alarm = group.alarm
    if alarm is None or alarm.changed_at >= evidence.now:
        return  # a late claim may have just changed it, where the area's newer ones would not
    gone = {a: _leaves(a, alarm, shelf, evidence) for a in group.parts if a not in calling}
    group.parts = {area: own for area, own in group.parts.items() if not gone.get(area)}
    if not group.parts:
        group.ends_as = next((how for how in ENDINGS if how in gone.values()), "cleared")
    elif not calling and stands_for(covers, replace(alarm, areas=[*group.parts]), evidence):
        group.parts = {}


def _call(group: Group, evidence: Evidence) -> Call | None:
    alarm, now = group.alarm, evidence.now
    if not group.parts:
        return ending(alarm, group.ends_as) if alarm else None
    if alarm and alarm.changed_at >= now and not group.news:
        return None
    group.parts = parts = {each.area: group.parts[each.area] for each in group.news} | group.parts
    said = _said(group, evidence) or Statement(
        kind="unconfirmed", text=alarm.text if alarm else "", frequency_hz=group.hz, areas=[*parts]
    )
    is_news = alarm is not None and (
        (len(parts) < len(alarm.areas) and now - alarm.raised_at >= UNCONFIRMED_HOLD_S)
        or (alarm.amplitude_mhz is not None and _has_doubled(said.size, alarm.size, evidence))
    )
    if alarm and alarm.acknowledged_at and said.seen_at and len(parts) < len(alarm.areas):
        # An area that has left must not set the size from which the others are heard again.
        left = alarm.acknowledged_size.at_most(said.size)
        alarm = replace(alarm, **left.fields("acknowledged"))
    level, is_urgent = max(own.level for own in parts.values()), bool(group.news)
    return Call(alarm, said, level, is_urgent, True, parts=parts) if is_urgent or is_news else None


def _leaves(area: int, alarm: Alarm, shelf: Shelf, evidence: Evidence) -> Happening | None:
    hz, is_earlier = alarm.area_hz.get(area, alarm.frequency_hz), bool(alarm.earlier_ends)
    claims = partial(evidence.last_claims, area, hz, is_earlier)
    if area in shelf.areas:
        return "shelved"
    if shelf.bands and not is_earlier:
        figures = [(each.hz, each.size) for each in claims()] or [(hz, alarm.size)]
        if all(shelf.silences(*each) for each in figures):
            return "shelved"
    if evidence.now - alarm.raised_at < UNCONFIRMED_HOLD_S or any(claims()):
        return None
    if is_earlier:
        return "cleared"
    newest = newest_windows(hz, evidence)
    if not newest or any(area in look.silent for look in newest):
        unheard = takewhile(lambda look: area in look.silent, evidence.seeing())
        return "lapsed" if any(islice(unheard, LAPSE_WINDOWS - 1, None)) else None

    def reports(look: Look, among: Set[int]) -> Set[int]:
        """Old claims are forgotten, but without them the area would have left by now."""
        may_have = look.claims.are_forgotten and area not in look.impaired[-1]
        return among if may_have or look.claims_at(area, hz) else set()

    if word := lost_witnesses(reports, newest, alarm.raised_at, evidence, [area]).get(area):
        return "lapsed" if word.windows_ago >= LAPSE_WINDOWS else None
    return None if is_still_listed(alarm, hz, Level.ALERT, newest, evidence, area) else "cleared"


def _has_doubled(size: Size, stated: Size, evidence: Evidence) -> bool:
    """A liar must not fill the log by trading its mHz for MW and back."""
    settings = evidence.settings
    if share_of_large(size, settings) > NEWS_FACTOR * share_of_large(stated, settings):
        return True
    has_fallen = any((a or 0) < (b or 0) for a, b in zip(size.parts, stated.parts, strict=True))
    return not has_fallen and exceeds(size, stated, NEWS_FACTOR, settings)


def _said(group: Group, evidence: Evidence) -> Statement | None:
    """By the gravest of its areas' newest claims."""
    areas, alarm, most = [*group.parts], group.alarm, None if group.is_earlier else 1
    last = {
        area: [*islice(evidence.last_claims(area, own.hz, group.is_earlier), most)]
        for area, own in group.parts.items()
    }
    newest = (each for own in last.values() for each in own)
    if not (lead := max([*group.news, *newest], key=partial(_gravity, evidence), default=None)):
        return None
    if group.is_earlier:  # it spans all that has been told
        told: list[Finding | Alarm] = [*last[lead.area], *group.news, *filter(None, [alarm])]
        ends = [end for each in told for end in each.earlier_ends or ()]
        size = largest(each.size for each in told)
        seen = replace(lead.sighting, frequency_hz=group.hz or 0, size=size)
        return wording.of_earlier("unconfirmed", seen, (min(ends), max(ends)), areas, evidence)
    account = next((a for a in evidence.accounts if same_place(a.place_hz, lead.hz)), Account())
    said = wording.of_present(lead.kind, lead.sighting, account, evidence)
    text = f"Unconfirmed, from {area_names(areas, evidence.names)} alone. {said.text}"
    return said.reworded(kind="unconfirmed", text=text, areas=areas, frequency_hz=group.hz)
