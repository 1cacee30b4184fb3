"""What gateways tell each other through the coordinators, and their own next process too. Whoever
hears of a swing without the ledger hears a coordinator, so this needs no further link."""

import logging
import zlib

import msgspec
from msgspec import Struct

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.alarms.book import Book
from swingwatch.net.links import Link
from swingwatch.protocol.status import CoordinatorStatus, GatewayAnswer

log = logging.getLogger(__name__)

MOST_NOTE_BYTES = 1 << 19


class Extract(Struct):
    """What a judge needs of the alarm log."""

    entries: int  # the log's length then
    book: Book
    logged: frozenset[str]  # the newest changes that came from outboxes


class Note(Struct, kw_only=True):
    extract: Extract | None = None
    swings: list[AlarmEvent] = []  # its outbox of unrecorded alarms
    silences: list[AlarmEvent] = []  # and that of `no_records`
    posted: frozenset[str] = frozenset()  # those of them that the webhook has had
    is_cut_off: bool = False  # it has no current record
    is_current: bool = False  # it has held its unrecorded alarms against the present
    end: int = 0  # of the last unrecorded window that it has judged


class Exchange:
    def __init__(self) -> None:
        self._links: dict[str, Link] = {}  # by coordinator, like the next three
        self._heard: dict[str, set[str]] = {}
        self._notes: dict[str, dict[str, Note]] = {}
        self._sent: dict[str, Note] = {}

    def received(self, link: Link, status: CoordinatorStatus) -> None:
        if status.gateways is None:
            return
        self._links[link.peer] = link
        self._heard[link.peer] = {name for name, is_heard in status.gateways.items() if is_heard}
        notes = self._notes.get(link.peer, {})
        for name, packed in status.notes.items():
            try:
                notes[name] = msgspec.msgpack.decode(zlib.decompress(packed), type=Note)
            except (zlib.error, msgspec.DecodeError) as error:
                log.warning("unreadable note from %s: %s", name, error)
                notes.pop(name, None)
        self._notes[link.peer] = {
            name: own for name, own in notes.items() if name in status.gateways
        }

    def link_down(self, link: Link) -> None:
        for each in self._links, self._heard, self._notes, self._sent:
            each.pop(link.peer, None)

    def coordinators(self) -> set[str]:
        return set(self._links)

    def heard(self) -> set[str]:
        """The gateways that some coordinator hears now."""
        return set[str]().union(*self._heard.values())

    def notes(self) -> dict[str, Note]:
        """Each gateway's newest. A coordinator that has lost it may have an older one."""
        found = [
            (
                (name in self._heard[by], own.extract.entries if own.extract else -1, own.end),
                name,
                own,
            )
            for by, notes in self._notes.items()
            for name, own in notes.items()
        ]
        return {name: own for _, name, own in sorted(found, key=lambda each: each[0])}

    def forget(self, gateway: str) -> None:
        for notes in self._notes.values():
            notes.pop(gateway, None)

    def tell(self, note: Note) -> None:
        if not (owed := [link for by, link in self._links.items() if self._sent.get(by) != note]):
            return
        if len(packed := _packed(note)) > MOST_NOTE_BYTES:
            packed = _packed(Note())  # each gateway then goes on alone
        message = msgspec.msgpack.encode(GatewayAnswer(note=packed))
        self._sent |= {link.peer: note for link in owed if link.send(message)}


def _packed(note: Note) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(note), 1)
