"""Swings and alarms while nothing can be recorded, for want of a ledger or of a confirmed time.

Coordinators pass on the refusals that they cannot append, and the usual rules judge them. These
alarms are this gateway's own, and are not logged. They lapse once records come again, since those
name the same swings, and raise the alarms that are logged.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable

from msgspec.structs import replace

from swingwatch.alarms.alarm import Alarm, AlarmEvent, alarm_event, ended
from swingwatch.alarms.judge import UnattendedAlarms
from swingwatch.alarms.rules import MONITOR_KINDS
from swingwatch.gateway.coordinators import Coordinators

log = logging.getLogger(__name__)

TICK_S = 0.25
MOST_EVENTS = 500  # that wait for the webhook


class Unrecorded:
    def __init__(self, gateway: str, coordinators: Coordinators) -> None:
        self.alarms: dict[str, Alarm] = {}  # active or unacknowledged, with their newest figures
        self._told: set[str] = set()
        self.events: deque[AlarmEvent] = deque(maxlen=MOST_EVENTS)
        self.judged: UnattendedAlarms | None = None
        self._prefix, self._coordinators = f"unrecorded-{gateway}-", coordinators

    async def run(
        self, has_no_records: Callable[[], object], begin: Callable[[], UnattendedAlarms]
    ) -> None:
        end = 0
        while True:
            await asyncio.sleep(TICK_S)
            if not has_no_records():
                self._lapse()
            elif (record := self._coordinators.unrecorded()) and record.window.end != end:
                self.judged, end = self.judged or begin(), record.window.end
                try:
                    for event in self.judged.add(record):
                        self._tell(event)
                    self._list(self.judged)
                except Exception:  # the alarm for having no records is up in any case
                    log.exception("the alarm rules failed on an unrecorded window")
                    self.judged.judge.give_up(record)

    def _tell(self, event: AlarmEvent) -> None:
        """An alarm that was logged before is left as it is, unless it gets worse."""
        is_news = event.event in ("raised", "escalated") and event.alarm.kind not in MONITOR_KINDS
        if is_news or event.alarm.id in self._told:
            self._told.add(event.alarm.id)
            self.events.append(alarm_event(event.event, event.at, self._marked(event.alarm)))

    def _marked(self, alarm: Alarm) -> Alarm:
        text = f"Unrecorded. {alarm.text}"
        return replace(alarm, id=self._prefix + alarm.id, text=text, recorded=False)

    def _list(self, judged: UnattendedAlarms) -> None:
        book, figures = judged.book, judged.judge.statements(judged.book)
        self._told &= book.alarms.keys()
        newest = book.alarms | {key: book.alarms[key].saying(said) for key, said in figures.items()}
        self.alarms = {self._prefix + key: self._marked(newest[key]) for key in self._told}

    def _lapse(self) -> None:
        if self.judged:
            now = self.judged.judge.evidence.now
            self.events += [
                ended("lapsed", a, now) for a in self.alarms.values() if a.ended_at is None
            ]
        self.alarms, self.judged, self._told = {}, None, set()
