"""Records in, events out. The same records in the same order give the same events anywhere."""

from collections import defaultdict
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
ROOM_OF_AN_AREA = 2  # unconfirmed swings at once, not counting milder ones

Seen = dict[str, tuple[Swing, list[Sighting]]]  # by the swing's id


class Swings(Struct):
    """Those that have not ended, as of the last window given to `advance`."""

    open: list[Swing] = []

    def advance(self, end: int, sightings: Sequence[Sighting]) -> list[Event]:
        """Takes the windows in order, and returns the events that have ended."""
        ended = [swing for swing in self.open if end - swing.last > GAP_S]
        self.open = [swing for swing in self.open if end - swing.last <= GAP_S]
        seen: Seen = {}
        confirmed = [swing for swing in self.open if swing.confirmed]
        for sighting in (each for each in sightings if each.confirmed):
            swing = _nearest(confirmed, sighting)
            if swing is None:
                confirmed.append(swing := self._begin(end, sighting))
            seen.setdefault(swing.id, (swing, []))[1].append(sighting)
        ended += self._add(end, seen)
        ended += self._add(end, self._of_minorities(end, sightings))
        self._join_early_words(end)
        return [swing.as_event(has_ended=True) for swing in ended if swing.is_event()]

    def _of_minorities(self, end: int, sightings: Sequence[Sighting]) -> Seen:
        """Unconfirmed swings, dangerous or measured, that no confirmed one stands for. Each area
        has room of its own."""
        confirmed = [swing for swing in self.open if swing.confirmed]
        of_area: dict[int, list[Swing]] = defaultdict(list)
        for swing in (each for each in self.open if not each.confirmed):
            for area in swing.areas:
                of_area[area].append(swing)
        seen: Seen = {}
        for each in sightings:
            gravity = GRAVITY[each.kind]
            if each.confirmed or (each.kind == "oscillating" and not each.damping_range_pct):
                continue
            if any(_covers(swing, each.frequency_hz, gravity) for swing in confirmed):
                continue
            own = _nearest((swing for area in each.areas for swing in of_area[area]), each)
            if own is None and any(_has_room(of_area[area], gravity) for area in each.areas):
                own = self._begin(end, each)
                for area in each.areas:
                    of_area[area].append(own)
            if own is not None:
                seen.setdefault(own.id, (own, []))[1].append(each)
        return seen

    def _add(self, end: int, seen: Seen) -> list[Swing]:
        """Returns the swings that a fresh disturbance has ended."""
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

    def _join_early_words(self, end: int) -> None:
        """The first words of a swing may be a minority's, or place it only roughly. It is one
        event from the first of them, with the figures of its confirmed successor."""
        heirs = [swing for swing in self.open if swing.confirmed and swing.last == end]
        for early in [s for s in self.open if not s.confirmed or (s.last < end and not s.sharpest)]:
            gravity = _gravest(early)
            heir = next((s for s in heirs if _covers(s, early.frequency_hz, gravity)), None)
            if heir is not None and end - early.start <= EARLY_WORD_S:
                self.open.remove(early)
                if early.start < heir.start:
                    heir.id, heir.start = early.id, early.start


def _nearest(swings: Iterable[Swing], sighting: Sighting) -> Swing | None:
    fitting = (swing for swing in swings if swing.fits(sighting))
    return min(fitting, key=lambda s: abs(s.frequency_hz - sighting.frequency_hz), default=None)


def _gravest(swing: Swing) -> int:
    return max(GRAVITY[kind] for kind in swing.kinds)


def _covers(swing: Swing, frequency_hz: float, gravity: int) -> bool:
    return same_swing(swing.frequency_hz, frequency_hz) and _gravest(swing) >= gravity


def _has_room(own: Sequence[Swing], gravity: int) -> bool:
    return sum(_gravest(swing) >= gravity for swing in own) < ROOM_OF_AN_AREA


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
