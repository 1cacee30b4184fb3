"""The grounds for confirmed alarms: swings that have lasted, and dampings that stand."""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import dropwhile, groupby, islice, takewhile
from statistics import median_low
from typing import NamedTuple

from msgspec.structs import replace

from swingwatch.alarms import wording
from swingwatch.alarms.alarm import Alarm, Statement
from swingwatch.alarms.book import Book
from swingwatch.alarms.evidence import Evidence, Look
from swingwatch.alarms.findings import Finding, lasting_level
from swingwatch.alarms.main_modes import has_fallen
from swingwatch.alarms.rules import (
    ALERT,
    AMBIENT_LASTS_S,
    HOLD_S,
    LARGE_DOUBT_PCT,
    MARGIN_PCT,
    NONE,
    RECORDS_TO_CLEAR,
    RULES,
    SWING_KINDS,
    Level,
    level_by_damping,
    settings_at,
)
from swingwatch.alarms.shelf import Shelf
from swingwatch.arrays import WINDOW_S
from swingwatch.events.event import present_size, uncertainty
from swingwatch.events.sightings import DISPUTED_FACTOR, Sighting, gravest, same_place
from swingwatch.signals.swing import same_swing

WINDOWS_TO_WORD, WINDOWS_TO_RENAME = 3, 2  # that give an alarm's text, and that must agree
WARNINGS = "poorly_damped", "sustained", "forced", "growing"
UNRESOLVED = "withheld", "poorly_damped", "sustained"  # no model has placed these in frequency
UNDECIDED_FACTOR = 1.5  # a ringdown or a beat often adds less than this to a swing's size
RINGDOWN_S = 3 * WINDOW_S  # over which the readings of one ringdown are compared

Reading = tuple[Look, Finding]


class Ground(NamedTuple):
    raises: Level
    holds: Level
    said: Statement
    rough_witnesses: set[int] | None = None  # if it may be the swing of an alarm beside it
    is_young: bool = False  # it is sure, but has not yet lasted for its kind's windows


def current(evidence: Evidence, book: Book) -> Iterator[Ground]:
    shelf, now, seen = Shelf(book, evidence), evidence.now, evidence.last_added
    for own in _by_swing(f for look in evidence.windows(2 * HOLD_S) for f in shelf.findings(look)):
        if recent := [each for each in own if each.end > now - HOLD_S]:
            yield _of_swing(lasting_level(recent, now, HOLD_S), recent, own, evidence)
    if seen is None:
        return
    yield from _of_unshelved(shelf, evidence, book)
    for new in (each for each in evidence.news() if each.raises):
        if new.kind == "low_damping":
            level = _level_of_reading(seen, new, evidence)
            if level and not shelf.silences_confirmed(new.hz, new.size):
                yield Ground(level, new.holds, _of_reading(seen, new, evidence))
        elif new.end < now:
            yield from _of_revision(new, Shelf(book, evidence, new.end), evidence)


def _of_unshelved(shelf: Shelf, evidence: Evidence, book: Book) -> Iterator[Ground]:
    """Shelving hides an alarm, and takes none of its grounds away. So as it ends, a poor damping
    that still stands raises the level that it had before, or would have reached meanwhile."""
    places: list[float] = []
    for look in evidence.newest_first() if shelf.just_ended else ():
        for each in (f for f in look.findings if f.holds and _is_measured(look, f)):
            hz = each.sighting.frequency_hz
            if any(same_swing(hz, own) for own in places) or not shelf.frees(hz, each.size):
                continue
            places.append(hz)
            poor, _ = standing_damping(said := _of_reading(look, each, evidence), evidence)
            ended = (a for a in book.lately_cleared if a.is_about(said.kind, hz))
            if any(each.end <= alarm.changed_at for alarm in ended):
                continue  # its alarm is over, even if a revision has withheld what cleared it
            if poor and (run := _poor_run(_readings(hz, evidence))):
                hidden = (a for a in book.lately_shelved if a.changed_at >= run[-1][1].end)
                levels = [a.rank for a in hidden if a.is_about(said.kind, hz)]
                if level := min(poor.holds, max([*levels, _level_reached(run, evidence)])):
                    yield poor._replace(raises=level)


def _poor_run(readings: Iterable[Reading]) -> list[Reading]:
    """The newest poor readings, back to where enough better ones would have cleared an alarm."""
    run: list[Reading] = []
    better = {"window": 0, "ambient": 0}
    for look, each in readings:
        if better[look.series] < RECORDS_TO_CLEAR:
            better[look.series] = 0 if each.holds else better[look.series] + 1
            if each.holds:
                run.append((look, each))
    return run


def _level_reached(run: list[Reading], evidence: Evidence) -> Level:
    """The highest that these readings have raised, each in its time."""
    count = RULES["low_damping"].windows
    fits = [each.raises for look, each in run if look.series == "window"]
    level = max((min(fits[at : at + count]) for at in range(len(fits) - count + 1)), default=NONE)
    for look, each in run:
        if look.series == "ambient" and each.raises > level:
            level = max(level, _level_of_reading(look, each, evidence))
    return level


def _by_swing(findings: Iterable[Finding]) -> list[list[Finding]]:
    """Liars can make a swing seem to die and start again. Its windows still add up."""
    swings: list[list[Finding]] = []
    by_event: dict[str | None, list[Finding]] = {}
    for each in findings:
        event, hz = each.account.event, each.account.place_hz
        near = (own for own in swings if same_place(own[0].account.place_hz, hz))
        own = by_event[event] = by_event.get(event or "") or next(near, [])
        swings += [] if own else [own]
        own.append(each)
    return swings


def _of_revision(new: Finding, shelf: Shelf, evidence: Evidence) -> Iterator[Ground]:
    """What a revision adds is judged with the windows around its own, and by the shelving of its
    time. It raises only a level that those windows had not reached without it."""

    def found_in(*looks: Look | None) -> list[Finding]:
        found = (each for look in looks if look for each in shelf.findings(look))
        return [f for f in found if f.kind != "low_damping" and same_place(f.hz, new.hz)]

    own = found_in(*evidence.windows(HOLD_S, new.end))
    before = [each for each in own if each.end != new.end] + found_in(evidence.replaced)
    if (level := lasting_level(own, new.end, HOLD_S)) > lasting_level(before, new.end, HOLD_S):
        raising = [each for each in own if each.raises >= level]
        yield _of_swing(level, raising, raising, evidence)


def _of_swing(
    raises: Level, counted: list[Finding], found: list[Finding], evidence: Evidence
) -> Ground:
    """`found` has the newest first. The text is as the newest window left it, from the findings
    that supported the level then."""
    end = found[0].end
    found = [each for each in found if each.end > end - HOLD_S]
    newest = max(each.holds for each in found if each.end == end)
    level = min(lasting_level(found, end, HOLD_S) or newest, newest)
    bearing = groupby((each for each in found if each.holds >= level), lambda each: each.end)
    windows = [_without_echoes(list(own)) for _, own in islice(bearing, WINDOWS_TO_WORD)]
    counts = Counter(kind for own in windows for kind in {each.kind for each in own})
    counts.update({each.kind for own in windows for each in own if each.windows == 1})  # it is sure
    kind = gravest(counts, WINDOWS_TO_RENAME, [*SWING_KINDS, "split"])
    is_young = len({each.end for each in counted}) < min(RULES[kind].windows, WINDOWS_TO_WORD)
    listed = next(own for own in windows if any(each.kind == kind for each in own))
    listed.sort(key=lambda each: present_size(each.sighting), reverse=True)
    own = [each for each in listed if each.kind == kind]
    seen, account, is_rough = own[0].sighting, own[0].account, kind in UNRESOLVED
    latest = next(each.account for each in found if each.account.event == account.event)
    account = latest._replace(sized=account.sized)
    since = max(each.account.took_over_at for each in found)
    driven = next((f.account for f in found if f.account.tone and f.end >= since), account)
    if kind == "split":
        said = wording.of_split([each.sighting for each in own], account, evidence)
    elif driven.tone and kind != "growing":
        seen = replace(driven.tone, end=end, frequency_hz=driven.tone_hz or seen.frequency_hz)
        if len(seen.areas) == 1:  # that older sighting would blame one PMU
            seen = replace(seen, areas=listed[0].sighting.areas or seen.areas)
        said = wording.of_present(
            "forced" if driven.is_forced else "sustained", seen, driven, evidence
        )
        is_rough = all(each.sighting.listed_as != "mode" for each in windows[0])
    else:
        # Few areas may give it this kind, while those where it is largest give another.
        warned = (f.sighting for f in listed if f.sighting.kind in WARNINGS)
        if kind in WARNINGS:
            seen = replace(next(warned, seen), frequency_hz=seen.frequency_hz)
        seen = replace(seen, areas=listed[0].sighting.areas)
        if len(seen.areas) == 1:  # which would blame one PMU, although others give it another kind
            areas = (area for each in listed for area in each.sighting.areas)
            seen = replace(seen, areas=[*dict.fromkeys(areas)])
        if is_young and kind in WARNINGS:
            seen = _with_undecided(seen, account.sized)
        fit = min((each.sighting for each in own), key=uncertainty)
        if fit.damping_pct is not None:
            seen = replace(seen, frequency_hz=fit.frequency_hz)
        said = wording.of_present(kind, seen, account, evidence, fit)
    witnesses = set[int]().union(*(each.sighting.areas for each in counted)) if is_rough else None
    return Ground(raises, max(each.holds for each in counted), said, witnesses, is_young)


def _with_undecided(warning: Sighting, whole: Sighting | None) -> Sighting:
    """The first areas to be sure of a swing are often not those where it is largest, which still
    call it `oscillating`. They give its size, but not its level."""
    if whole is None or whole.listed_as != "notice" or not whole.confirmed:
        return warning
    is_far_larger = whole.size.scale > UNDECIDED_FACTOR * warning.size.scale
    if not is_far_larger or set(whole.areas[:2]) <= set(warning.areas):
        return warning  # the rest of the whole may be a swing beside it
    return replace(warning, size=whole.size, loudest=whole.loudest, areas=whole.areas)


def _without_echoes(found: list[Finding]) -> list[Finding]:
    """Liars can help to confirm a graver kind at a fraction of the swing's size."""
    notices = [each for each in found if each.sighting.listed_as == "notice"]
    least = max((each.size.scale for each in notices), default=0) / DISPUTED_FACTOR
    echoes = [each for each in notices if each.size.scale < least and each.kind != "growing"]
    return [each for each in found if each not in echoes]


def standing_damping(alarm: Statement, evidence: Evidence) -> tuple[Ground | None, bool]:
    """Poor damping outlasts the swing that showed it, until a better one is measured. Also returns
    whether one has been."""
    readings = _standing_readings(alarm, evidence)
    better = [look for look, _ in takewhile(lambda each: not each[1].holds, readings)]
    poor = [(look, each) for look, each in readings if each.holds]
    if poor and _may_be_tone(poor[0]):
        # The last readings of a ringdown reach zero only for being rough, so its sharpest decides.
        ringdown = (each for each in poor if poor[0][1].end - each[1].end <= RINGDOWN_S)
        fits = (each for each in ringdown if each[0].series == "window")
        sharpest = min(fits, key=lambda each: round(uncertainty(each[1].sighting)[1], 3))
        poor = [] if _may_be_tone(sharpest) else [each for each in poor if not _may_be_tone(each)]
    if not poor:
        return None, len(better) >= RECORDS_TO_CLEAR
    look, newest = poor[0]
    since = look.window.end - WINDOW_S  # an average that predates a ringdown cannot overrule it
    news = sum(each.series == look.series or each.window.start >= since for each in better)
    is_lacking = look.series == "window" and len(poor) < _readings_needed(poor, evidence)
    if news >= RECORDS_TO_CLEAR or is_lacking:
        return None, news >= RECORDS_TO_CLEAR
    holds = max(each.holds for _, each in poor[:RECORDS_TO_CLEAR])
    withheld = [
        each for each in poor if not _is_measured(*each) and newest.end - each[1].end <= RINGDOWN_S
    ]
    if alarm.kind != "low_damping":
        # They take over a swing's alarm only at a level that they have raised themselves.
        run = _poor_run(each for each in readings if not each[1].holds or each[1].end <= newest.end)
        raised = [each.raises for _, each in poor[:RECORDS_TO_CLEAR]]
        raised += [max(each.raises, ALERT) for _, each in withheld]
        holds = min(holds, max(*raised, _level_reached(run, evidence)))
    if not _is_measured(look, newest):
        look, newest = min(withheld, key=lambda each: uncertainty(each[1].sighting))
    return Ground(NONE, holds, _of_reading(look, newest, evidence)) if holds else None, False


def _readings_needed(poor: list[Reading], evidence: Evidence) -> int:
    """After a fall, the swing may die away before a third. So two do, if the whole range of a
    withheld one is poor."""
    falls = (each.sighting for look, each in poor[:2] if not _is_measured(look, each))
    is_sure = any(
        _level_at(each.damping_range_pct[1], each, evidence)
        for each in falls
        if each.damping_range_pct
    )
    return min(poor[0][1].windows, 2 if is_sure else RULES["low_damping"].windows)


def was_never_poor(alarm: Alarm, evidence: Evidence) -> bool:
    """Readings within the margin, or the rough end of a healthy ringdown, keep up an alarm that
    notices raised while its swing lasts. They are no reason for it to outlast that."""
    readings = _standing_readings(alarm, evidence)
    run = _poor_run(readings)
    if evidence.first_end >= alarm.raised_at or len(readings) < RECORDS_TO_CLEAR or not run:
        return False
    good = [each.sighting for look, each in readings if look.series == "window" and not each.holds]
    return not any(
        look.series == "ambient"
        or (_is_poor(each, evidence) and not any(_repeats(each.sighting, own) for own in good))
        for look, each in run
    )


def has_read_well(alarm: Alarm, evidence: Evidence) -> bool:
    """Whether its mode's newest damping is over the limit, and was measured since it rose."""
    _, newest = next(_readings(alarm.frequency_hz or 0.0, evidence), (None, None))
    if newest is None or newest.end < alarm.raised_at:
        return False
    return not (newest.raises or _is_poor(newest, evidence))


def _repeats(rough: Sighting, sharp: Sighting) -> bool:
    """Whether it only reads again, with less left of the ringdown, what was read before. A withheld
    figure is among the readings only if it is sharp, whatever its range."""
    low_pct, high_pct = rough.damping_range_pct or (0, 0)
    is_rougher = sharp.damping_pct is None or uncertainty(rough) > uncertainty(sharp)
    is_later = 0 < rough.end - sharp.end <= WINDOW_S and is_rougher
    return is_later and low_pct < (sharp.damping_pct or sharp.falling_from_pct or 0) < high_pct


def _standing_readings(alarm: Statement, evidence: Evidence) -> list[Reading]:
    """They span half an hour, and most records add none."""
    if alarm.kind == "split":
        return []
    if (hz := alarm.frequency_hz or 0.0) not in evidence.readings_at:
        evidence.readings_at[hz] = [*_with_withheld(hz, evidence)]
    return evidence.readings_at[hz]


def _with_withheld(hz: float, evidence: Evidence) -> Iterator[Reading]:
    """With the withheld figures of a ringdown that has read poor. A burst reads just like a fall
    while it lasts, but the decay then quickens again, so the last readings decide."""
    found, quicker = [*_found_at(hz, evidence)], list[int]()
    plain = [each.end for look, each in found if _is_plainly_poor(look, each, evidence)]
    for look, each in found:
        seen, is_poor = each.sighting, _is_poor(each, evidence)
        if _is_measured(look, each):
            quicker += [each.end] * (look.series == "window" and not is_poor)
            yield look, each
        elif seen.falling_from_pct is None or seen.damping_range_pct is None:
            quicker += [each.end] * (seen.has_no_kind and not each.holds)
        elif any(abs(end - each.end) <= RINGDOWN_S for end in plain):
            quicker += [each.end] * (not is_poor)
            holds = _level_at(seen.falling_from_pct - MARGIN_PCT, seen, evidence)
            is_sharp = seen.damping_range_pct[1] - seen.falling_from_pct < LARGE_DOUBT_PCT
            has_recovered = sum(end - each.end <= RINGDOWN_S for end in quicker) >= RECORDS_TO_CLEAR
            if (is_poor and not has_recovered) or (is_sharp and not holds):
                yield look, each._replace(holds=holds)


def _is_poor(found: Finding, evidence: Evidence) -> bool:
    """By its figure, published or not, and with no margin."""
    seen = found.sighting
    pct = seen.falling_from_pct if seen.damping_pct is None else seen.damping_pct
    return pct is not None and _level_at(pct, seen, evidence) > NONE


def _is_plainly_poor(look: Look, found: Finding, evidence: Evidence) -> bool:
    """The end of a healthy ringdown is withheld too, and may read low, but only roughly."""
    seen = found.sighting
    if seen.falling_from_pct is None or seen.damping_range_pct is None:
        return look.series == "window" and _is_poor(found, evidence)
    return _level_at(seen.damping_range_pct[1] - LARGE_DOUBT_PCT, seen, evidence) > NONE


def _level_at(pct: float, seen: Sighting, evidence: Evidence) -> Level:
    return level_by_damping(pct, settings_at(seen.frequency_hz, evidence.settings))


def _may_be_tone(reading: Reading) -> bool:
    """A fall takes any range down to zero, but only a rough or level reading goes beyond."""
    seen = reading[1].sighting
    if seen.falling_from_pct is not None and seen.damping_range_pct:
        return seen.damping_range_pct[0] < 0 <= seen.damping_range_pct[1]
    return reading[0].series == "window" and holds_zero(seen.damping_range_pct)


def holds_zero(range_pct: tuple[float, float] | None) -> bool:
    """Such a reading of a window may be a tone's, and no later ringdown would measure that."""
    return range_pct is not None and range_pct[0] <= 0 <= range_pct[1]


def _readings(hz: float, evidence: Evidence) -> Iterator[Reading]:
    """A mode's dampings, the newest first."""
    return (each for each in _found_at(hz, evidence) if _is_measured(*each))


def _found_at(hz: float, evidence: Evidence) -> Iterator[Reading]:
    """The newest first. What was read of a swing that proved steady says nothing of a mode."""
    driven: set[str | None] = set()
    for look in evidence.newest_first():
        for each in look.findings:
            if each.is_open or not same_swing(each.sighting.frequency_hz, hz):
                continue
            if each.account.is_driven:
                driven.add(each.account.event)
            if each.account.event not in driven:
                yield look, each


def _is_measured(look: Look, found: Finding) -> bool:
    return look.series == "ambient" or found.sighting.damping_pct is not None


def _level_of_reading(look: Look, reading: Finding, evidence: Evidence) -> Level:
    level, seen, hz = reading.raises, reading.sighting, reading.sighting.frequency_hz
    if look.series == "window":
        # The newest readings count however old they are. One that they have overtaken does not.
        fits = (each for own, each in _readings(hz, evidence) if own.series == "window")
        newest = list(islice(fits, reading.windows))
        is_among = len(newest) == reading.windows and reading in newest
        return min(each.raises for each in newest) if is_among else NONE
    # Ambient records share nearly all their samples, so their number proves nothing. It takes
    # other evidence: the mode has changed, or time has passed.
    if seen.has_changed or seen.has_fallen:
        return level
    since = list(dropwhile(lambda a: a.window.end > seen.end, evidence.ambient_readings()))
    own = [[f for f in a.findings if same_swing(f.sighting.frequency_hz, hz)] for a in since]
    if has_fallen(seen, own):
        return level
    # The odds of a poor damping waver, so half of the records since a low one are enough.
    levels, lasted = [], NONE
    for earlier, found in zip(since, own, strict=True):
        ago_s = seen.end - earlier.window.end
        has_recovered = found and not any(each.holds or each.is_open for each in found)
        if has_recovered or ago_s > 2 * AMBIENT_LASTS_S:
            break
        levels.append(max((each.raises for each in found), default=NONE))
        if ago_s >= AMBIENT_LASTS_S:
            lasted = max(lasted, min(level, levels[-1], median_low(levels)))
    return lasted


def _of_reading(look: Look, reading: Finding, evidence: Evidence) -> Statement:
    seen = reading.sighting
    said = wording.of_present("low_damping", seen, reading.account, evidence, seen)
    suffix = " Read from ambient swings." * (look.series == "ambient")
    return replace(said, series=look.series, text=said.text + suffix)
