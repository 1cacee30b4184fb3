"""Keeps a gateway's outboxes, and what it knows of the log, in step with the others' notes."""

from itertools import islice

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.alarms.book import Book
from swingwatch.config import NodeContext
from swingwatch.gateway.alarms.exchange import Exchange, Extract, Note
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.gateway.alarms.outbox import MOST_EVENTS, Outbox


class Sharing:
    def __init__(
        self,
        context: NodeContext,
        exchange: Exchange,
        alarm_log: AlarmLog,
        swings: Outbox,
        silences: Outbox,
    ) -> None:
        self._context, self._exchange, self._log = context, exchange, alarm_log
        self._swings, self._silences = swings, silences
        self.extract: Extract | None = None  # from a note, until this process has read the log

    def peers(self) -> dict[str, Note]:
        """The notes of the other gateways that are heard now."""
        heard = self._exchange.heard() - {self._context.name}
        return {name: note for name, note in self._exchange.notes().items() if name in heard}

    def is_vouched_for(self) -> bool:
        """Whether a running gateway has held the alarms that they share against the present."""
        return any(note.is_current and note.swings for note in self.peers().values())

    def are_all_cut_off(self) -> bool:
        """Whether no gateway can be changing an alarm unknown to this one."""
        config, heard = self._context.config, self._exchange.heard()
        others = {node.name for node in config.with_role("gateway")} - {self._context.name}
        if {node.name for node in config.with_role("coordinator")} <= self._exchange.coordinators():
            others &= heard
        return others <= {name for name, note in self.peers().items() if note.is_cut_off}

    async def take(self, is_cut_off: bool) -> list[AlarmEvent]:
        """Returns the changes of swings' alarms that are new here. A gateway with records leaves
        a running one its own, which may not be finished."""
        notes, peers, taken = self._exchange.notes(), self.peers(), list[AlarmEvent]()
        self._exchange.forget(self._context.name)
        self._update_extract([note.extract for note in notes.values() if note.extract])
        await self._swings.drop(self._logged())
        for name, note in notes.items():
            if name not in peers or (is_cut_off and note.is_cut_off):
                taken += await self._copy(name, note.swings, note.posted, self._swings)
            if name == self._context.name or not (name in peers or is_cut_off):
                await self._copy(name, note.silences, note.posted, self._silences)
        return taken

    def tell(self, is_cut_off: bool, is_current: bool, end: int) -> None:
        self._update_extract([])
        if self._context.name in self._exchange.notes():  # its last note has yet to be taken
            return
        note = Note(
            extract=self.extract,
            swings=list(self._swings.events),
            silences=list(self._silences.events),
            posted=frozenset(self._swings.posted | self._silences.posted),
            is_cut_off=is_cut_off,
            is_current=is_current,
            end=end,
        )
        self._exchange.tell(note)

    async def _copy(
        self, name: str, events: list[AlarmEvent], posted: frozenset[str], box: Outbox
    ) -> list[AlarmEvent]:
        known, logged = {event.id for event in box.events}, self._logged()
        box.posted |= posted - logged
        if new := [each for each in events if each.id not in known and each.id not in logged]:
            if len(known) + len(new) > MOST_EVENTS:  # they may be those that a full box has dropped
                return []
            box.taken_from |= {each.id: name for each in new}
            await box.add(*new)
        return new

    def _logged(self) -> frozenset[str]:
        self._update_extract([])
        return self.extract.logged if self.extract else frozenset()

    def _update_extract(self, offered: list[Extract]) -> None:
        if (length := self._log.length) is None:
            known = filter(None, [self.extract, *offered])
            self.extract = max(known, key=lambda each: each.entries, default=None)
        elif self.extract is None or self.extract.entries != length:
            book, newest_first = self._log.book, reversed(self._log.history)
            up = {alarm.id: alarm for alarm in book.active()}
            needed = Book(alarms=up, shelved=dict(book.shelved), bands=list(book.bands))
            ids = (
                each.id for each in newest_first if each.alarm.gateway or not each.alarm.recorded
            )
            self.extract = Extract(length, needed, frozenset(islice(ids, 2 * MOST_EVENTS)))
