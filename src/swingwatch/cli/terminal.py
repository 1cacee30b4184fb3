"""Shows records and alarms as they come: a short line for each window, or the whole as JSON."""

import sys
import textwrap
from collections.abc import Sequence
from pathlib import Path

import msgspec

from swingwatch.alarms.alarm import Alarm, AlarmEvent
from swingwatch.arrays import DEADLINE_S
from swingwatch.cli.alarm_poll import AlarmPoll
from swingwatch.errors import UserError
from swingwatch.events.lines import COLUMNS, earlier_warning, gist, moment, outline
from swingwatch.gateway.follow import Late, Published
from swingwatch.gateway.overdue import Overdue, has_samples
from swingwatch.phasor.names import printable
from swingwatch.record import Record

WINDOWS_REMEMBERED = 60
UNCONFIRMED_SHOWN = 2  # at a time, so that liars cannot fill the screen
ASK_EVERY_S = 1.0
COLOURS = {"alert": "\x1b[1;33m", "emergency": "\x1b[1;31m"}
PLAIN = "\x1b[0m"
OVERDUE_WORDS = {
    "not_recorded": "No record of this window has arrived in time.",
    "ledger_unreachable": "The gateway cannot reach the ledger.",
    "no_word_from_gateways": "No gateway has reported on this window.",
    "late": "Its estimate came after the deadline.",
    "time_in_doubt": "The cluster's time cannot be trusted.",
}


def describe_overdue(notice: Overdue) -> str:
    words = notice.problem or OVERDUE_WORDS[notice.reason]
    return f"{moment(notice.window.end)}  OVERDUE, no trustworthy estimate: {words}"


def _level_at(alarm: Alarm, end: int) -> str:
    """One that has escalated may have been lower before its last change."""
    return "alarm" if alarm.escalations and end + DEADLINE_S < alarm.changed_at else alarm.level


def _change(known: Alarm | None, alarm: Alarm) -> str:
    if known is None:
        return "raised"
    if alarm.rank > known.rank or alarm.escalations > known.escalations:
        return "escalated"
    return "eased" if alarm.rank < known.rank else "updated"


def as_json(item: Published | Overdue) -> bytes:
    if isinstance(item, Late):
        fields = msgspec.structs.asdict(item)
        return msgspec.json.encode(fields | {"record": msgspec.Raw(fields.pop("published").body)})
    return item.body if isinstance(item, Published) else msgspec.json.encode(item)


class Terminal:
    def __init__(self, is_json: bool, prefix: str = "") -> None:
        self._is_json, self._prefix = is_json, prefix
        self._up: dict[str, Alarm] = {}
        self._ambient, self._has_samples = "", True
        self._gists: dict[int, tuple[object, ...]] = {}  # by their windows' ends

    def show(self, item: Published | Overdue) -> None:
        if self._is_json:
            self._print(as_json(item).decode())
        elif isinstance(item, Late):
            lead = f"LATE, {item.age_s:.1f} s old and not current: "
            if item.series == "window":
                self._show_window(item.published, lead)
        elif not isinstance(item, Published):
            self._say(describe_overdue(item))
        elif item.record.series == "ambient":
            if item.is_current and self._has_samples:
                self._show_ambient(item)
        elif self._is_news(item.record):
            self._has_samples = has_samples(item.record)
            self._show_window(item, "revised: " * (item.record.version > 1))

    def _is_news(self, record: Record) -> bool:
        before, self._gists[record.window.end] = self._gists.get(record.window.end), gist(record)
        if len(self._gists) > WINDOWS_REMEMBERED:
            del self._gists[min(self._gists)]
        return record.version == 1 or before != gist(record)

    def _show_window(self, item: Published, lead: str) -> None:
        """An alarm's own line soon scrolls away, so each window names the gravest level."""
        end = item.record.window.end
        levels = [_level_at(alarm, end) for alarm in self._up.values() if alarm.raised_at <= end]
        start = f"{moment(item.record.window.end)}  {levels[0].upper() + '  ' if levels else ''}"
        room = COLUMNS - len(self._prefix + start + lead)
        self._say(start + lead + outline(item.record, room), *levels[:1])
        if warning := earlier_warning(item.record):
            self._say(f"{moment(item.record.window.end)}  {warning}")

    def _show_ambient(self, item: Published) -> None:
        """Only when its figures have changed."""
        start = f"{moment(item.record.window.end)}  ambient: "
        before, room = self._ambient, COLUMNS - len(self._prefix + start)
        self._ambient = outline(item.record, room) if item.record.modes else ""
        if self._ambient != before:
            self._say(start + (self._ambient or "no mode is measured now"))

    def show_alarms(self, alarms: Sequence[Alarm], events: Sequence[AlarmEvent] = ()) -> None:
        """Says what differs from the last call, and what `events` show to have passed unseen."""
        before, self._up = self._up, {each.id: each for each in alarms if each.ended_at is None}
        peaks: dict[str, Alarm] = {}
        for alarm in (event.alarm for event in events if event.event in ("raised", "escalated")):
            shown = (each[alarm.id] for each in (before, self._up, peaks) if alarm.id in each)
            if all(alarm.rank > each.rank for each in shown):
                peaks[alarm.id] = alarm
        changes = [(each, _change(before.get(each.id), each)) for each in peaks.values()]
        before |= peaks
        changes += [(each, "ended") for each in before.values() if each.id not in self._up]
        for alarm in self._up.values():
            known = before.get(alarm.id)
            if known is None or (known.level, known.changed_at) != (alarm.level, alarm.changed_at):
                changes.append((alarm, _change(known, alarm)))
        unconfirmed = dict.fromkeys(alarm.id for alarm, _ in changes if not alarm.confirmed)
        folded = list(unconfirmed)[UNCONFIRMED_SHOWN:]
        for alarm, change in (each for each in changes if each[0].id not in folded):
            text = printable(alarm.text)  # it may hold a station's name, which an area chose
            if change == "ended":
                self._say(f"{'':11}Alarm ended: {text}")
            else:
                is_as_raised = change == "raised" and not alarm.escalations
                at = alarm.raised_at if is_as_raised else alarm.changed_at
                start = f"{moment(int(at))}  {alarm.level.upper()}"
                self._say(f"{start} {change}: {text}", alarm.level)
        if folded:
            self._say(f"{'':11}Other unconfirmed alarms that changed: {len(folded)}")

    async def follow_alarms(
        self, urls: Sequence[str], token: str | None = None, authority: Path | None = None
    ) -> None:
        """For ever. JSON has records only, as programs that read it expect."""
        if not self._is_json:
            await AlarmPoll(self.show_alarms, ASK_EVERY_S).run(urls, token, authority)

    def _say(self, text: str, level: str = "") -> None:
        text = textwrap.fill(self._prefix + text, COLUMNS, subsequent_indent=" " * 11)
        is_coloured = level in COLOURS and sys.stdout.isatty()
        self._print(COLOURS[level] + text + PLAIN if is_coloured else text)

    def _print(self, line: str) -> None:
        try:
            print(line, flush=True)
        except BrokenPipeError:
            raise
        except OSError as error:
            raise UserError(f"the output cannot be written: {error.strerror}") from None
