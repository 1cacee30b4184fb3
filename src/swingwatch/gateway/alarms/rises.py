"""When confirmed findings raise an alarm, or add to one that is up."""

from collections.abc import Iterator, Sequence
from fractions import Fraction
from itertools import dropwhile, islice, takewhile

from swingwatch.events.event import FAINT_WINDOWS
from swingwatch.gateway.alarms.alarm import SWING_KINDS, Alarm, AlarmEvent, Kind, Level
from swingwatch.gateway.alarms.book import Book
from swingwatch.gateway.alarms.changes import escalated, raised, restated
from swingwatch.gateway.alarms.evidence import Assessment, Evidence, is_beside, same_subject
from swingwatch.gateway.alarms.findings import Finding

# Agreeing windows needed. A ringdown gives only a few, so those that need one are short. A swing
# that is listed now one way and now another adds up its shares.
WINDOWS_TO_RAISE: dict[Kind, int] = {
    "growing": 2,
    "split": 3,
    "low_damping": 3,
    "forced": 5,
    "sustained": 5,
    "poorly_damped": 5,
    "withheld": 5,
    "areas_excluded": 10,
    "unseen": 10,
    "blind": 20,
}
AMBIENT_RECORDS_TO_RAISE = 2  # each already spans minutes
FLICKER = 3  # the agreeing windows may be spread over this many times as many
WINDOWS_TO_NAME_SOURCE = 3
RESTATE_EVERY_S = 6
KIND_KEPT_S = 20
UNRESOLVED: tuple[Kind, ...] = ("withheld", "poorly_damped", "sustained")
MOVED_HZ = 0.02  # the alarm follows a wandering swing before it is out of reach
NEWS_FACTOR = 2  # an alarm is restated when its swing, or its count of areas, has grown this much


def rises(evidence: Evidence, seen: Assessment, book: Book) -> Iterator[AlarmEvent]:
    """`seen` has just come. It may be the revision of an older window."""
    end = evidence.newest_end
    for finding in seen.findings:
        if not (level := _persistent_level(evidence, seen, finding)):
            continue
        said = [each for each in seen.about(finding.kind, finding.frequency_hz) if each.raises]
        told = _best_told(evidence, said)
        up = [a for a in book.active() if same_subject(a.kind, a.frequency_hz, finding)]
        alarm = max(up, key=lambda each: each.rank, default=None)
        if alarm is None:
            level = max(_persistent_level(evidence, seen, each) for each in said)
            if early := _unconfirmed_alarm_of(told, level, book.active()):
                yield escalated(early, told, max(level, early.rank), end)
            elif not _is_beside_an_alarm(told, level, book.active()):
                yield raised(told, level, end, book.alarms)
        elif level > alarm.rank or _starts_growing(evidence, told, level, up):
            yield escalated(alarm, told, level, end)
        elif seen.window.end == end > alarm.changed_at and _is_news(evidence, told, alarm):
            yield restated("updated", alarm, told, alarm.rank, end)


def _is_beside_an_alarm(finding: Finding, level: Level, active: Sequence[Alarm]) -> bool:
    return finding.kind in UNRESOLVED and any(
        alarm.rank >= level and is_beside(alarm, finding) for alarm in active
    )


def _best_told(evidence: Evidence, said: Sequence[Finding]) -> Finding:
    """Of one swing's listings, the gravest that has lasted, or else the mildest."""
    ranked = sorted(said, key=lambda each: _gravity(each.kind))
    return next((each for each in reversed(ranked) if _has_lasted(evidence, each)), ranked[0])


def _gravity(kind: Kind) -> int:
    return SWING_KINDS.index(kind) if kind in SWING_KINDS else 0


def _persistent_level(evidence: Evidence, seen: Assessment, finding: Finding) -> Level:
    """The highest level that the newest windows with an opinion agree on, up to the finding's."""

    def needed(each: Finding) -> int:
        if seen.series == "ambient":
            return AMBIENT_RECORDS_TO_RAISE
        return FAINT_WINDOWS if each.is_weak else WINDOWS_TO_RAISE[each.kind]

    if not finding.raises:
        return Level.NONE
    own = (each for each in evidence.newest_first() if each.series == seen.series)
    opinions = dropwhile(lambda said: said is None, (_opinion(each, finding) for each in own))
    recent = [said for said in islice(opinions, FLICKER * needed(finding)) if said is not None]
    for level in (Level.EMERGENCY, Level.ALERT):
        share = Fraction(0)
        for said in recent if finding.raises >= level else ():
            counts = [needed(each) for each in said if each.raises >= level]
            if not counts:
                break
            share += Fraction(1, min(counts))
            if share >= 1:
                return level
    return Level.NONE


def _opinion(assessment: Assessment, finding: Finding) -> list[Finding] | None:
    """None if the window says nothing either way: silence is never an all clear."""
    if said := assessment.about(finding.kind, finding.frequency_hz):
        return said
    if finding.kind == "low_damping":
        return None
    if finding.kind in SWING_KINDS:
        return [] if assessment.is_quiet else None
    if finding.kind == "areas_excluded":
        return [] if assessment.tests_areas else None
    return [] if assessment.sees_grid else None


def _unconfirmed_alarm_of(finding: Finding, level: Level, active: Sequence[Alarm]) -> Alarm | None:
    """A swing that a minority saw first keeps its alarm. But a faint echo of it, which liars can
    help to confirm, must not take that alarm's place."""
    for alarm in active if finding.kind in SWING_KINDS else ():
        if not alarm.confirmed and same_subject(finding.kind, alarm.frequency_hz, finding):
            is_as_large = NEWS_FACTOR * (finding.amplitude_mhz or 0) >= (alarm.amplitude_mhz or 0)
            if level > alarm.rank or is_as_large:
                return alarm
    return None


def _starts_growing(evidence: Evidence, told: Finding, level: Level, up: Sequence[Alarm]) -> bool:
    is_new = all(alarm.kind != "growing" and alarm.rank <= level for alarm in up)
    return told.kind == "growing" and is_new and _has_lasted(evidence, told)


def _has_lasted(evidence: Evidence, finding: Finding) -> bool:
    """Whether the newest two windows both list the swing that way."""
    windows = (each for each in evidence.newest_first() if each.series == "window")
    listings = (each.about(finding.kind, finding.frequency_hz) for each in islice(windows, 2))
    return all(finding.kind in {each.kind for each in said} for said in listings)


def _is_news(evidence: Evidence, finding: Finding, alarm: Alarm) -> bool:
    if finding.kind not in SWING_KINDS:
        return len(finding.areas) >= NEWS_FACTOR * max(1, len(alarm.areas))
    if _names_new_source(evidence, finding, alarm):
        return True
    if _gravity(finding.kind) < _gravity(alarm.kind):
        return _has_outlived_its_kind(evidence, alarm)
    has_grown = (finding.amplitude_mhz or 0.0) > NEWS_FACTOR * (alarm.amplitude_mhz or 0.0)
    has_moved = abs((finding.frequency_hz or 0.0) - (alarm.frequency_hz or 0.0)) > MOVED_HZ
    is_due = evidence.newest_end - alarm.changed_at >= RESTATE_EVERY_S
    is_same_or_lasting = finding.kind == alarm.kind or _has_lasted(evidence, finding)
    return is_due and is_same_or_lasting and (has_grown or has_moved or finding.kind != alarm.kind)


def _has_outlived_its_kind(evidence: Evidence, alarm: Alarm) -> bool:
    """A forced swing looks like a growing one only at first. Poor damping stays what it is."""
    since = evidence.newest_end - KIND_KEPT_S
    recent = takewhile(lambda each: each.window.end > since, evidence.newest_first())
    kinds = {found.kind for each in recent for found in each.about(alarm.kind, alarm.frequency_hz)}
    return alarm.kind not in {"low_damping", *kinds} and alarm.changed_at <= since


def _names_new_source(evidence: Evidence, finding: Finding, alarm: Alarm) -> bool:
    if not finding.source_areas or finding.source_areas[0] in alarm.source_areas[:1]:
        return False
    windows = (each for each in evidence.newest_first() if each.series == "window")
    for window in islice(windows, WINDOWS_TO_NAME_SOURCE):
        said = window.about(finding.kind, finding.frequency_hz)
        if {each.source_areas[0] for each in said if each.source_areas} != {
            finding.source_areas[0]
        }:
            return False
    return True
