"""When an alarm must be acknowledged again, although its level has not risen."""

from collections.abc import Callable
from itertools import islice
from statistics import fmean

from swingwatch.alarms.alarm import Alarm, Statement
from swingwatch.alarms.evidence import Evidence, Look
from swingwatch.alarms.findings import Finding
from swingwatch.alarms.rules import HOLD_S, RECORDS_TO_CLEAR, RULES, exceeds
from swingwatch.arrays import STEP_S
from swingwatch.events.event import present_size
from swingwatch.events.sightings import DISPUTED_FACTOR, Sighting, same_place
from swingwatch.events.size import Size, largest

PAUSE_S = 10  # a swing that has been calm or steady for this long can start to grow again
# A swing has levelled off if it reads under this share of its growth, and its size changes by less
# than this factor from one window to the next.
LEVEL_SHARE, LEVEL_FACTOR = 0.25, 1.1


def is_new_source(alarm: Alarm, said: Statement) -> bool:
    named = alarm.sources_named
    return bool(named and said.source_areas and said.source_areas[0] not in named)


def _has_split_further(alarm: Alarm, said: Statement, evidence: Evidence) -> bool:
    """Whether more areas have parted from the grid, since it last changed, than may lie."""
    seen = evidence.last_added
    return seen is not None and len(set(said.areas) - set(alarm.areas)) > seen.hostile_budget


def is_new_danger(alarm: Alarm, said: Statement, evidence: Evidence) -> bool:
    """Whether it starts to grow, or is not of the kind, source or size that the operator saw."""
    is_graver = said.gravity > alarm.gravity
    if alarm.kind == "split":
        return _has_split_further(alarm, said, evidence)
    if alarm.acknowledged_at is None:
        return is_graver and said.kind == "growing"
    found = [each for look in evidence.windows(2 * HOLD_S) for each in look.backing(alarm)]
    return (
        is_graver
        or is_new_source(alarm, said)
        or has_outgrown(alarm, said.size, RULES[said.kind].windows, found, evidence)
        or (said.kind == "growing" and _grows_again(alarm, alarm.acknowledged_at, evidence))
    )


def growth_since_pause(found: list[list[Finding]], is_pause: Callable[[int], bool]) -> list[int]:
    """The ends of the windows in which a swing has grown since it last paused, if it has paused.
    `found` has each window's findings, the newest first, and `is_pause` takes a place in it."""
    ends, paused_s = list[int](), 0
    for place, own in enumerate(found):
        if any(each.kind == "growing" for each in own):
            ends, paused_s = [*ends, own[0].end], 0
        elif (paused_s := paused_s + STEP_S * is_pause(place)) >= PAUSE_S:
            return ends
    return []


def has_outgrown(
    alarm: Alarm, size: Size, windows: int, found: list[Finding], evidence: Evidence
) -> bool:
    """Whether so many `windows` have four times the size that was acknowledged. A steady swing may
    have shrunk since then, so its size earlier in `found`, the last minute's, counts too."""
    if (seen_at := alarm.acknowledged_at) is None:
        return False
    since = evidence.now - HOLD_S
    before = [each.size for each in found if seen_at < each.end <= since]
    is_steady = alarm.kind in ("sustained", "forced", "unconfirmed")

    def dwarfs(earlier: Size) -> bool:
        figures = earlier, DISPUTED_FACTOR, evidence.settings
        loud = (each.end for each in found if each.end > since and exceeds(each.size, *figures))
        return exceeds(size, *figures) and len(set(loud)) >= windows

    has_leapt = is_steady and len(before) >= RECORDS_TO_CLEAR and dwarfs(largest(before))
    return has_leapt or dwarfs(alarm.acknowledged_size)


def _grows_again(alarm: Alarm, seen_at: float, evidence: Evidence) -> bool:
    """After a pause that was too short to clear or rename its alarm."""
    looks = evidence.windows(2 * HOLD_S)
    found = [look.backing(alarm) for look in looks]
    growth = next(filter(None, ([f for f in own if f.kind == "growing"] for own in found)), None)

    def is_pause(place: int) -> bool:
        before = next(filter(None, found[place + 1 :]), [])
        if not found[place]:
            return _shows_calm(looks[place], before, alarm)
        return bool(before and growth and _is_level(*map(_largest, (found[place], before, growth))))

    ends = growth_since_pause(found, is_pause)
    return len(ends) >= RULES["growing"].windows and ends[-1] > max(seen_at, alarm.raised_at)


def _largest(found: list[Finding]) -> Sighting:
    return max((each.sighting for each in found), key=present_size)


def _is_level(now: Sighting, then: Sighting, growth: Sighting) -> bool:
    """Size alone cannot tell. In a gap, areas repeat their last size and their last, negative
    damping. A fault spoils that reading, but moves the size."""
    growth_pct = growth.reported_damping_pct or fmean(growth.damping_range_pct or [0])
    pct = now.reported_damping_pct
    is_still = then.size.scale / LEVEL_FACTOR < now.size.scale < then.size.scale * LEVEL_FACTOR
    return is_still and pct is not None and pct > LEVEL_SHARE * growth_pct


def _is_listed_undiminished(look: Look, last: Sighting) -> bool:
    """In a gap and just after it, areas give a swing's size but cannot tell its kind."""
    own = (each for each in look.kindless if same_place(each.frequency_hz, last.frequency_hz))
    return any(each.confirmed and LEVEL_FACTOR * each.size.scale > last.size.scale for each in own)


def _shows_calm(look: Look, before: list[Finding], alarm: Alarm) -> bool:
    """For a window that confirms nothing. More than f of the swing's witnesses must be heard
    without it, or all but f, so that neither silent areas nor liars can keep it going."""
    if before and _is_listed_undiminished(look, _largest(before)):
        return False
    witnesses = {area for each in before for area in each.sighting.areas} or set(alarm.areas)
    if not look.sees_grid or look.silent.isdisjoint(witnesses):
        return look.sees_grid
    calm = (a for a in witnesses - look.silent if not look.claims_at(a, alarm.frequency_hz))
    needed = max(1, min(look.hostile_budget + 1, len(witnesses) - look.hostile_budget))
    return len(list(islice(calm, needed))) == needed
