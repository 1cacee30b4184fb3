"""What a finding makes of an alarm."""

from collections.abc import Container

from msgspec.structs import replace

from swingwatch.gateway.alarms.alarm import Alarm, AlarmEvent, Happening, Level, alarm_event
from swingwatch.gateway.alarms.findings import SOURCE_LEAD, Finding


def raised(finding: Finding, level: Level, end: int, taken_ids: Container[str]) -> AlarmEvent:
    at_hz = "" if finding.frequency_hz is None else f"-{finding.frequency_hz * 1000:.0f}"
    alarm_id = f"{finding.kind}-{end}{at_hz}"
    while alarm_id in taken_ids:
        alarm_id += "+"
    blank = Alarm(
        id=alarm_id, kind=finding.kind, level=level.word, text="", raised_at=end, changed_at=end
    )
    return restated("raised", blank, finding, level, end)


def escalated(alarm: Alarm, finding: Finding, level: Level, end: int) -> AlarmEvent:
    unseen = replace(
        alarm, escalations=alarm.escalations + 1, acknowledged_at=None, acknowledged_by=None
    )
    return restated("escalated", unseen, finding, level, end)


def restated(
    event: Happening, alarm: Alarm, finding: Finding, level: Level, end: int
) -> AlarmEvent:
    """The alarm, in the words and figures of this finding."""
    is_same_cause = alarm.confirmed and finding.kind != "low_damping"
    if is_same_cause and alarm.source_areas and not finding.source_areas:
        finding = _with_source_of(alarm, finding)
    changed = replace(
        alarm,
        kind=finding.kind,
        level=level.word,
        text=finding.text,
        frequency_hz=finding.frequency_hz,
        amplitude_mhz=finding.amplitude_mhz,
        amplitude_mw=finding.amplitude_mw,
        areas=list(finding.areas),
        source_areas=list(finding.source_areas),
        source=finding.source,
        changed_at=end,
        age_s=None,
    )
    return alarm_event(event, end, changed)


def _with_source_of(alarm: Alarm, finding: Finding) -> Finding:
    """A window without evidence does not take back a source that was named."""
    text = finding.text + "".join(alarm.text.rpartition(SOURCE_LEAD)[1:])
    return finding._replace(text=text, source_areas=alarm.source_areas, source=alarm.source)


def ended(event: Happening, alarm: Alarm, end: int) -> AlarmEvent:
    return alarm_event(event, end, replace(alarm, changed_at=end, ended_at=end))
