"""What the confirmed evidence calls for, swing by swing, and in which words."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from swingwatch.alarms.alarm import Statement
from swingwatch.alarms.evidence import Evidence, Look
from swingwatch.alarms.rules import (
    AMBIENT_LASTS_S,
    BLIND_WITHIN_S,
    HOLD_S,
    RECORDS_TO_CLEAR,
    RULES,
    SWING_KINDS,
    Finding,
    Kind,
    Level,
    exceeds,
)
from swingwatch.alarms.shelf import Shelf
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.config import GatewaySettings
from swingwatch.events.event import (
    MOST_CONFIRMED_AREAS,
    Naming,
    present_size,
    source_fields,
    uncertainty,
)
from swingwatch.events.sightings import DISPUTED_FACTOR, Sighting, gravest, same_place
from swingwatch.events.tracker import Swing
from swingwatch.events.words import (
    UNDERSTATED,
    Names,
    area_names,
    frequency_words,
    size_words,
    source_words,
)
from swingwatch.record import Series
from swingwatch.swing import FAST_ABOVE_HZ, same_swing

WINDOWS_TO_WORD, WINDOWS_TO_RENAME = 3, 2  # that give an alarm's text, and that must agree
STEADY = "sustained", "forced", "growing"
UNRESOLVED = "withheld", "poorly_damped", "sustained"
TESTS_OF_AREAS = HOLD_S // STEP_S
RINGDOWN_S = 3 * WINDOW_S  # over which the readings of one ringdown are compared


class Condition(NamedTuple):
    raises: Level
    holds: Level
    statement: Statement
    is_placed_roughly: bool = False  # in frequency, so it may be the swing of an alarm beside it
    witnesses: Sequence[int] = ()
    is_only_shown: bool = False  # its figures are newer than its kind, so it is not logged


class Conditions:
    def __init__(self, evidence: Evidence, names: Names) -> None:
        self._evidence, self._names = evidence, names

    def current(self, shelf: Shelf) -> list[Condition]:
        by_swing: dict[Swing, dict[int, list[Finding]]] = {}
        for look in self._evidence.windows(2 * HOLD_S):
            for each in shelf.findings(look):
                if each.holds and each.swing is not None:
                    # Liars can make a swing seem to die and start again. Its windows still add up.
                    own = self._evidence.account(each.swing)
                    swing = next((s for s in by_swing if same_place(s.place_hz, own.place_hz)), own)
                    by_swing.setdefault(swing, {}).setdefault(look.window.end, []).append(each)
        since = self._evidence.now - HOLD_S
        swings = (
            self._of_swing(list(s.values()), since) for s in by_swing.values() if max(s) > since
        )
        dampings = (c for c in self._of_new_dampings() if not is_silenced(c.statement, shelf))
        monitor = [*self._of_monitor(), *self._of_exclusions()]
        return [*swings, *self._of_late_swings(shelf.for_last_record()), *dampings, *monitor]

    def of_damping(self, alarm: Statement) -> tuple[Condition | None, bool]:
        """Poor damping outlasts the swing that showed it, until a better one is measured. Also
        returns whether one has been."""
        poor: list[tuple[Look, Finding]] = []
        better: list[Look] = []
        for look, each in self._dampings(alarm.frequency_hz or 0.0):
            if each.holds and self._is_faded_reading(look, each):
                continue
            if each.holds:
                poor.append((look, each))
            elif not poor:
                better.append(look)
            if len(poor) == RECORDS_TO_CLEAR:
                break
        if not poor:
            return None, len(better) >= RECORDS_TO_CLEAR
        look, newest = poor[0]
        if not outlasts_its_swing(look.series, newest.sighting.damping_range_pct):
            return None, len(better) >= RECORDS_TO_CLEAR
        # A long average that mostly predates a ringdown cannot overrule it.
        since = look.window.end - WINDOW_S
        news = sum(each.series == look.series or each.window.start >= since for each in better)
        if news >= RECORDS_TO_CLEAR or (look.series == "window" and len(poor) < newest.windows):
            return None, news >= RECORDS_TO_CLEAR
        # Readings that would raise no alarm do not take over that of a swing.
        holds = max(each.holds if alarm.kind == "low_damping" else each.raises for _, each in poor)
        said = self._stated("low_damping", [newest], look)
        return Condition(Level.NONE, holds, said) if holds else None, False

    def _is_faded_reading(self, look: Look, reading: Finding) -> bool:
        """Whether it reaches zero only for being rough. It then agrees with a sharper reading of
        its ringdown that ruled out a tone, and does not undo that."""
        own = reading.sighting.damping_range_pct
        if own is None or outlasts_its_swing(look.series, own):
            return False
        for earlier, each in self._dampings(reading.sighting.frequency_hz):
            age_s, other = look.window.end - earlier.window.end, each.sighting.damping_range_pct
            if earlier.series != "window" or age_s <= 0 or other is None:
                continue
            if age_s > RINGDOWN_S:
                break
            if 0 < other[0] <= own[1] and other[1] - other[0] < own[1] - own[0]:
                return True
        return False

    def _dampings(self, frequency_hz: float) -> Iterator[tuple[Look, Finding]]:
        for look in self._evidence.newest_first():
            for each in look.findings:
                is_measured = look.series == "ambient" or each.sighting.damping_pct is not None
                is_near = is_measured and same_swing(each.sighting.frequency_hz, frequency_hz)
                swing = self._evidence.account(each.swing) if is_near and each.swing else None
                if is_near and not (swing and swing.totals.is_driven(look.window.end)):
                    yield look, each

    def _of_swing(self, windows: list[list[Finding]], since: int = 0) -> Condition:
        """`windows` has the newest first, and those after `since` count for its level. Its text is
        as its newest window left it, from the findings that supported its level then."""
        end = windows[0][0].sighting.end
        counting = [said for said in windows if said[0].sighting.end > since]
        windows = [said for said in windows if said[0].sighting.end > end - HOLD_S]
        newest = max(each.holds for each in windows[0])
        level = min(persistent_level(windows) or newest, newest)
        bearing = [own for said in windows if (own := [f for f in said if f.holds >= level])]
        bearing = [_without_echoes(said) for said in bearing[:WINDOWS_TO_WORD]]
        counts = Counter(kind for said in bearing for kind in {each.kind for each in said})
        kind = gravest(counts, WINDOWS_TO_RENAME, [*SWING_KINDS, "split"])
        said = next(said for said in bearing if kind in {each.kind for each in said})
        swings = (self._evidence.account(f.swing) for own in windows for f in own if f.swing)
        tones = [swing for swing in swings if swing.totals.is_tone(end)]
        tone = max(tones, key=lambda swing: swing.totals.tones[-1].end, default=None)
        if tone and kind != "growing":
            rough_hz = max((each.sighting for each in said), key=present_size).frequency_hz
            kind, said = "forced", [each._replace(swing=tone) for each in bearing[0]]
            hz = tone.totals.tone_hz(end) or rough_hz
            seen = replace(tone.totals.as_tone(), end=end, frequency_hz=hz)
        else:
            listed, said = [f.sighting for f in said], [each for each in said if each.kind == kind]
            seen = max((each.sighting for each in said), key=present_size)
            if kind == "growing":  # few areas may see it grow, while many find it steady
                seen = replace(
                    max((s for s in listed if s.kind in STEADY), key=present_size, default=seen),
                    frequency_hz=seen.frequency_hz,
                )
            seen = replace(seen, areas=max(listed, key=present_size).areas)
        is_certified = any(each.sighting.listed_as == "mode" for each in said)
        is_rough = kind in UNRESOLVED or (kind == "forced" and not is_certified)
        witnesses = [area for own in counting for each in own for area in each.sighting.areas]
        holds = max(each.holds for own in counting for each in own)
        statement = self._stated(kind, said, seen=seen)
        return Condition(persistent_level(counting), holds, statement, is_rough, witnesses)

    def _of_late_swings(self, shelf: Shelf) -> Iterator[Condition]:
        """What a revision adds is judged with the windows around its own, however late it comes.
        It raises only a level that those windows had not reached without it."""
        seen, replaced = self._evidence.last_added, self._evidence.replaced
        if seen is None or seen.series != "window" or seen.window.end == self._evidence.now:
            return
        looks = self._evidence.windows_around(end := seen.window.end, HOLD_S)
        found = {look.window.end: shelf.findings(look) for look in looks}
        before = found | {end: shelf.findings(replaced) if replaced else []}
        for hz in dict.fromkeys(each.sighting.place_hz for each in self._evidence.news()):
            span, earlier = (_gravest_span(each, hz, end) for each in (found, before))
            if persistent_level(span) > persistent_level(earlier):
                yield self._of_swing(span)

    def _of_new_dampings(self) -> Iterator[Condition]:
        if (seen := self._evidence.last_added) is None:
            return
        level_of = self._level_in_ambient if seen.series == "ambient" else self._level_in_windows
        for each in self._evidence.news():
            if each.raises and each.kind == "low_damping" and (level := level_of(each)):
                yield Condition(level, each.holds, self._stated("low_damping", [each], seen))

    def _level_in_windows(self, reading: Finding) -> Level:
        """The newest readings of a mode count however old they are, as a revision's may be. A
        reading that they have overtaken raises nothing."""
        readings = self._dampings(reading.sighting.frequency_hz)
        in_windows = (each for look, each in readings if look.series == "window")
        newest = list(islice(in_windows, reading.windows))
        if len(newest) < reading.windows or reading not in newest:
            return Level.NONE
        return min(each.raises for each in newest)

    def _level_in_ambient(self, reading: Finding) -> Level:
        """Ambient records share nearly all their samples, so their number proves nothing. A low
        damping needs other evidence: the mode's amplitude has changed too, or time has passed."""
        level, hz = reading.raises, reading.sighting.frequency_hz
        if reading.sighting.has_changed or reading.sighting.has_fallen:
            return level
        for look in self._evidence.ambient_readings():
            own = (f.raises for f in look.findings if same_swing(f.sighting.frequency_hz, hz))
            level = min(level, max(own, default=Level.NONE))
            if not level or reading.sighting.end - look.window.end >= AMBIENT_LASTS_S:
                return level
        return Level.NONE

    def _of_monitor(self) -> Iterator[Condition]:
        looks = reversed(self._evidence.windows(HOLD_S))
        troubles = {kind: each for look in looks for kind, each in look.troubles.items()}
        for kind, (headline, detail, areas) in troubles.items():
            named = f"{headline}: {detail} ({area_names(areas, self._names)})."
            text = named if areas else f"{headline}. {detail}"
            raises = Level.ALERT if self._has_lasted(kind) else Level.NONE
            yield Condition(raises, Level.ALERT, Statement(kind=kind, text=text, areas=[*areas]))

    def _has_lasted(self, trouble: Kind) -> bool:
        """Overloaded windows count towards `blind`, unless they raise their own alarm."""
        windows = self._evidence.windows(BLIND_WITHIN_S if trouble == "blind" else HOLD_S)
        if trouble == "blind" and not self._has_lasted("overloaded"):
            return sum(not each.sees_grid for each in windows) >= RULES[trouble].windows
        return sum(trouble in each.troubles for each in windows) >= RULES[trouble].windows

    def _of_exclusions(self) -> Iterator[Condition]:
        """It names those that are excluded again and again, which an honest area seldom is."""
        looks = self._evidence.newest_first("window")
        tests = (each.excluded for each in looks if each.excluded is not None)
        counts = Counter(area for excluded in islice(tests, TESTS_OF_AREAS) for area in excluded)
        needed, now = RULES["areas_excluded"].windows, self._evidence.now
        if areas := sorted(area for area, count in counts.items() if 2 * count >= needed):
            text = f"Excluded from the estimate ({len(areas)}): {area_names(areas, self._names)}."
            raises = Level.ALERT if max(counts.values()) >= needed else Level.NONE
            said = Statement(kind="areas_excluded", text=text, areas=areas, seen_at=now)
            yield Condition(raises, Level.ALERT, said)

    def _stated(
        self,
        kind: Kind,
        said: Sequence[Finding],
        look: Look | None = None,
        seen: Sighting | None = None,
    ) -> Statement:
        """`said` is of one window. Its size and its source are those of the swing's own account."""
        lead = max(said, key=lambda each: present_size(each.sighting))
        fitted = min(said, key=lambda each: uncertainty(each.sighting))
        seen, swing = seen or lead.sighting, lead.swing and self._evidence.account(lead.swing)
        if swing and seen.listed_as != "notice":  # a fit reckons back to the start of its span
            now = max(swing.recent.get(seen.end) or [seen], key=present_size)
            size = seen.size.at_most(now.loudest)
            seen = replace(seen, size=size, loudest=size)
        naming = swing.totals.source if swing and swing.series == "window" else None
        statement = statement_of(kind, seen, naming, self._names, self._evidence.settings, fitted)
        statement.event = swing.id if swing else None
        if swing and swing.totals.harmonics:
            listed = " and ".join(f"{n * seen.frequency_hz:.2f}" for n in swing.totals.harmonics)
            statement.text += f" It has harmonics, at {listed} Hz."
        if look is not None and look.series == "ambient":
            statement.series = "ambient"
            statement.text += " Read from ambient swings."
        return statement


def _gravest_span(
    found: dict[int, list[Finding]], place_hz: float | None, end: int
) -> list[list[Finding]]:
    """A swing's findings, newest first, in the `HOLD_S` that hold `end` and call for the most.
    A mode's damping is a state and no event, so only its newest readings count."""
    own = {
        at: [
            each
            for each in said
            if each.holds
            and each.kind != "low_damping"
            and same_place(each.sighting.place_hz, place_hz)
        ]
        for at, said in found.items()
    }
    spans = (
        [said for at, said in own.items() if said and last - HOLD_S < at <= last]
        for last in own
        if last >= end
    )
    return max(spans, key=persistent_level)


def is_silenced(said: Statement, shelf: Shelf) -> bool:
    return said.kind in SWING_KINDS and shelf.silences_confirmed(said.frequency_hz, said.size)


def _without_echoes(said: list[Finding]) -> list[Finding]:
    """Liars can help to confirm a graver kind at a fraction of the swing's size."""
    notices = [each for each in said if each.sighting.listed_as == "notice"]
    least = max((each.sighting.size.scale for each in notices), default=0) / DISPUTED_FACTOR
    echoes = [f for f in notices if f.sighting.size.scale < least and f.kind != "growing"]
    return [each for each in said if each not in echoes]


def outlasts_its_swing(series: Series, damping_range_pct: tuple[float, float] | None) -> bool:
    """A reading that may be zero may be a tone's, and no later ringdown would measure that."""
    if series == "ambient" or damping_range_pct is None:
        return True
    return not damping_range_pct[0] <= 0 <= damping_range_pct[1]


def is_beside(one: Statement, other_hz: float | None) -> bool:
    """Without a model, one window cannot tell swings apart that are this near."""
    one_hz, other_hz = one.frequency_hz or 0.0, other_hz or 0.0
    is_near = abs(one_hz - other_hz) <= 1 / WINDOW_S or same_swing(one_hz, other_hz)
    return one.kind in SWING_KINDS and is_near


def persistent_level(windows: Iterable[Sequence[Finding]]) -> Level:
    """Each window adds its share of those that its kind needs, so a swing that is listed now one
    way and now another is no later for it."""
    shares = dict.fromkeys((Level.EMERGENCY, Level.ALERT), 0.0)
    for said in windows:
        for level in shares:
            needed = (each.windows for each in said if each.raises >= level)
            shares[level] += 1 / min(needed, default=float("inf"))
    return next((level for level, share in shares.items() if round(share, 6) >= 1), Level.NONE)


def statement_of(
    kind: Kind,
    seen: Sighting,
    naming: Naming | None,
    names: Names,
    settings: GatewaySettings,
    fitted: Finding | None = None,
) -> Statement:
    size, areas = seen.size, seen.areas[: None if kind == "split" else MOST_CONFIRMED_AREAS]
    damping = fitted.sighting if fitted and kind != "forced" else None
    figures = [frequency_words(seen.frequency_hz, seen.image_hz)] * bool(seen.frequency_hz)
    figures += ["at least " * exceeds(seen.loudest, size, 1, settings) + size_words(size)]
    figures += [f"{seen.offset_mhz:+.0f} mHz from the rest"] if seen.offset_mhz else []
    if damping and damping.damping_range_pct:
        span = "{:.1f} to {:.1f}%".format(*damping.damping_range_pct)
        pct = damping.damping_pct
        figures += [f"damping {span}" if pct is None else f"damping {pct:.1f}% ({span})"]
    name = f" of {fitted.mode_name}" if fitted and fitted.mode_name and damping else ""
    text = f"{RULES[kind].title}{name}: {', '.join(figures)}."
    if exceeds(seen.loudest, size, DISPUTED_FACTOR, settings) and areas:
        text += f" Unconfirmed, up to {size_words(seen.loudest)}"
        is_loudest = seen.loudest.mhz > DISPUTED_FACTOR * size.mhz  # the areas are in order of mHz
        text += f" in {area_names(areas[:1], names)}." if is_loudest else "."
    if naming is not None:
        text += f" Likeliest source: {source_words(naming.areas, naming.source, names)}."
    elif areas and seen.confirmed:
        where = "Moving apart" if kind == "split" else "Largest in"
        text += f" {where}: {area_names(areas, names)}."
    return Statement(
        kind=kind,
        text=text + f" {UNDERSTATED}" * (seen.frequency_hz > FAST_ABOVE_HZ),
        seen_at=seen.end,
        frequency_hz=seen.frequency_hz,
        image_hz=seen.image_hz,
        **size.fields(),
        damping_pct=damping.damping_pct if damping else None,
        damping_range_pct=damping.damping_range_pct if damping else None,
        describes_until=damping.describes_until if damping else None,
        areas=areas,
        **source_fields(naming),
    )
