"""Records in, events out. The same records in the same order give the same events anywhere."""

from collections.abc import Iterable, Sequence

import msgspec
from msgspec import Struct

from swingwatch.arrays import WINDOW_S
from swingwatch.events.event import GRAVITY, Event, Swing
from swingwatch.events.sightings import Sighting, same_swing, sightings_in
from swingwatch.record import Record

FOLD_VERSION = 1  # raise it when the same records would give other events
GAP_S = WINDOW_S  # a swing that no record names for longer has ended
REVISABLE_S = 90  # coordinators revise only the last minute
EARLY_WORD_S = 60  # how long before its confirmation a minority may have seen a swing


class Swings(Struct):
    """Those that have not ended, as of the last window given to `advance`."""

    open: list[Swing] = []

    def advance(self, end: int, sightings: Sequence[Sighting]) -> list[Event]:
        """Takes the windows in order, and returns the events that have ended."""
        ended = [swing for swing in self.open if end - swing.last > GAP_S]
        self.open = [swing for swing in self.open if end - swing.last <= GAP_S]
        confirmed = [each for each in sightings if each.confirmed]
        ended += self._follow(end, confirmed)
        ended += self._follow(end, self._minority_words(sightings))
        self._join_early_words(end)
        return [swing.as_event(has_ended=True) for swing in ended if swing.is_event()]

    def _follow(self, end: int, sightings: Sequence[Sighting]) -> list[Swing]:
        """Returns the swings that a fresh disturbance has ended."""
        seen: dict[str, tuple[Swing, list[Sighting]]] = {}
        for sighting in sightings:
            hz = sighting.frequency_hz
            fitting = (swing for swing in self.open if swing.fits(sighting))
            swing = min(fitting, key=lambda each: abs(each.frequency_hz - hz), default=None)
            swing = swing or self._begin(end, sighting)
            seen.setdefault(swing.id, (swing, []))[1].append(sighting)
        struck = []
        for swing, own in seen.values():
            if swing.windows and swing.is_struck_again(own):
                struck.append(swing)
                self.open.remove(swing)
                swing = self._begin(end, own[0])
            swing.add(end, own)
        return struck

    def _begin(self, end: int, sighting: Sighting) -> Swing:
        taken = {swing.id for swing in self.open}
        millihertz = round(1000 * sighting.frequency_hz)
        while f"{end}-{millihertz}" in taken:
            millihertz += 1
        swing = Swing(
            id=f"{end}-{millihertz}",
            start=end,
            last=end,
            confirmed=sighting.confirmed,
            frequency_hz=sighting.frequency_hz,
            kinds={sighting.kind: 0},
            areas=sighting.areas,
        )
        self.open.append(swing)
        return swing

    def _minority_words(self, sightings: Sequence[Sighting]) -> list[Sighting]:
        """Unconfirmed dangers, other than those that a confirmed swing already stands for."""
        confirmed = [swing for swing in self.open if swing.confirmed]
        return [
            each
            for each in sightings
            if not each.confirmed
            and each.kind != "oscillating"
            and not any(
                _covers(swing, each.frequency_hz, GRAVITY[each.kind]) for swing in confirmed
            )
        ]

    def _join_early_words(self, end: int) -> None:
        """A swing that spreads is one event, from its first word, with the confirmed figures."""
        confirmed = [swing for swing in self.open if swing.confirmed]
        for early in [swing for swing in self.open if not swing.confirmed]:
            gravity = GRAVITY[early.kind()]
            heir = next((s for s in confirmed if _covers(s, early.frequency_hz, gravity)), None)
            if heir is not None and end - early.start <= EARLY_WORD_S:
                self.open.remove(early)
                if early.start < heir.start:
                    heir.id, heir.start = early.id, early.start


def _covers(swing: Swing, frequency_hz: float, gravity: int) -> bool:
    is_as_grave = max(GRAVITY[kind] for kind in swing.kinds) >= gravity
    return is_as_grave and same_swing(swing.frequency_hz, frequency_hz)


class EventFold(Struct):
    """Takes records in ledger order. It can be saved with msgspec, and carries on from there."""

    settled: Swings = msgspec.field(default_factory=Swings)
    settled_end: int | None = None
    # The windows after that, which a revision may still replace: version and sightings, by end.
    revisable: dict[int, tuple[int, list[Sighting]]] = {}

    def add(self, record: Record) -> list[Event]:
        """Returns the events that no later record can change."""
        end = record.window.end
        is_settled = self.settled_end is not None and end <= self.settled_end
        standing_version = self.revisable.get(end, (0, []))[0]
        if record.series != "window" or is_settled or record.version <= standing_version:
            return []
        self.revisable[end] = record.version, sightings_in(record)
        final = []
        for old_end in sorted(each for each in self.revisable if each < end - REVISABLE_S):
            final += self.settled.advance(old_end, self.revisable.pop(old_end)[1])
            self.settled_end = old_end
        return final

    def unsettled(self, no_more_records: bool = False) -> list[Event]:
        """All the events that `add` has not returned, as they stand."""
        swings = msgspec.msgpack.decode(msgspec.msgpack.encode(self.settled), type=Swings)
        events = []
        for end, (_, sightings) in sorted(self.revisable.items()):
            events += swings.advance(end, sightings)
        newest_end = max(self.revisable, default=0)
        return events + [
            swing.as_event(has_ended=no_more_records and swing.last < newest_end)
            for swing in swings.open
            if swing.is_event()
        ]


def find_events(records: Iterable[Record]) -> list[Event]:
    """In order of their starts. One that the last record still names has no end."""
    fold = EventFold()
    events = [event for record in records for event in fold.add(record)]
    return sorted(events + fold.unsettled(no_more_records=True), key=in_order)


def in_order(event: Event) -> tuple[int, str]:
    return event.start, event.id
