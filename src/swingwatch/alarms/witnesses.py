"""Confirms a swing from areas' reports that come too far apart for any one record to do it."""

from statistics import median_low
from typing import NamedTuple

from msgspec.structs import replace

from swingwatch.alarms.claims import Claims
from swingwatch.alarms.rules import Finding, Level
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.events.sightings import GRAVITY, Sighting
from swingwatch.events.size import each_of
from swingwatch.record import Record
from swingwatch.swing import same_swing

SPELLS_OF_AN_AREA = 40  # the newest. Each area has its own, so liars push out no honest one

Ends = tuple[int, int]  # of the first and the last window


class Spell(NamedTuple):
    """One area's reports of one swing, of one kind."""

    ends: Ends
    windows: int
    claim: Finding  # its gravest


class Confirmed(NamedTuple):
    ends: Ends
    level: Level
    sighting: Sighting  # its `end` is that of the record that last added to it


class Witnesses:
    def __init__(self) -> None:
        self._spells: dict[int, list[Spell]] = {}

    def add_unconfirmed(self, record: Record, claims: Claims) -> None:
        """A few areas may have reported on time what others report late."""
        for notice, own in (each for each in claims.listed if not each[0].confirmed):
            for claim in filter(None, (claims.weighed(each, notice) for each in own)):
                self.add((record.window.end, record.window.end), claim)

    def add(self, ends: Ends, claim: Finding) -> None:
        spells = self._spells.setdefault(claim.sighting.areas[0], [])
        windows, hz = _windows(ends), claim.sighting.frequency_hz
        for at, known in enumerate(spells):
            if known.claim.kind == claim.kind and _is_of(known, ends, hz):
                ends = min(ends[0], known.ends[0]), max(ends[1], known.ends[1])
                windows = min(_windows(ends), windows + known.windows * (ends != known.ends))
                windows, claim = max(windows, known.windows), max(known.claim, claim, key=_gravity)
                del spells[at]
                break
        spells[:] = [*spells, Spell(ends, windows, claim)][-SPELLS_OF_AN_AREA:]

    def confirming(self, ends: Ends, claim: Finding, hostile: int) -> Confirmed | None:
        """What more than `hostile` areas report of that swing. Each figure is the one that so many
        reach, so that an honest area's own is no milder."""
        witnesses, hz = list[Spell](), claim.sighting.frequency_hz
        for spells in self._spells.values():
            own = [s for s in spells if _is_of(s, ends, hz) and s.windows >= s.claim.windows]
            witnesses += [max(own, key=lambda each: _gravity(each.claim))] if own else []
        if len(witnesses) <= hostile or claim.kind == "split":
            return None
        level = sorted(each.claim.raises for each in witnesses)[-1 - hostile]
        said = [each.claim.sighting for each in witnesses]
        kind = sorted((each.kind for each in said), key=GRAVITY.__getitem__)[-1 - hostile]
        said = [each for each in said if GRAVITY[each.kind] >= GRAVITY[kind]]
        sizes = (each.size for each in said)
        size = each_of(lambda own: sorted([0.0] * len(said) + [*own])[-1 - hostile], sizes)
        first = sorted(each.ends[0] for each in witnesses)[hostile]
        last = sorted(each.ends[1] for each in witnesses)[-1 - hostile]
        seen = replace(
            claim.sighting,
            kind=kind,
            frequency_hz=median_low(each.frequency_hz for each in said),
            size=size,
            areas=[each.areas[0] for each in sorted(said, key=lambda each: -each.size.scale)],
        )
        return Confirmed((min(first, last), max(first, last)), Level(level + 1), seen)


def is_near(one: Ends, other: Ends) -> bool:
    return one[0] <= other[1] + WINDOW_S and one[1] >= other[0] - WINDOW_S


def _is_of(spell: Spell, ends: Ends, hz: float) -> bool:
    return is_near(spell.ends, ends) and same_swing(spell.claim.sighting.frequency_hz, hz)


def _windows(ends: Ends) -> int:
    return (ends[1] - ends[0]) // STEP_S + 1


def _gravity(claim: Finding) -> tuple[Level, float]:
    return claim.raises, claim.sighting.size.scale
