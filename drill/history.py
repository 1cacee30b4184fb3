"""Checks P1 to P3 and P5 against a history. It knows nothing that a client could not."""

import hashlib
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, pairwise
from typing import NamedTuple, TypeVar

import msgspec

from drill.observations import (
    Acknowledged,
    Fed,
    Listening,
    LookedUp,
    Observation,
    ReadBack,
    Replayed,
    SaidOverdue,
    Streamed,
    Unfed,
    Watched,
)
from swingwatch.arrays import RATE_HZ, STEP_S, WINDOW_S
from swingwatch.record import Record, Series

DEADLINE_S, OVERDUE_AFTER_S = 4.0, 3.5
STRETCH_S = 60
FRAME_S, STAMP_ERROR_S = 1 / RATE_HZ, 0.001
HIDDEN_GAP_S = 1 + FRAME_S  # between the stamps on either side of a gap that ranges may hide
GAPS_APART_S = 5.0

Kind = TypeVar("Kind")
Span = tuple[float, float]
Sent = Callable[[int, float, float], bytes]
StreamsOf = Callable[[int], list[int]]
Key = tuple[Series, int, int]  # series, window end, version


class Violation(NamedTuple):
    promise: str
    what: str


@dataclass(frozen=True)
class Receipt:
    source: str
    at_s: float
    body: bytes
    record: Record


def of_kind(history: Iterable[Observation], kind: type[Kind]) -> list[Kind]:
    return [observation for observation in history if isinstance(observation, kind)]


def key_of(record: Record) -> Key:
    return record.series, record.window.end, record.version


def window_ends(from_s: float, to_s: float) -> range:
    return range(math.ceil(from_s / STEP_S) * STEP_S, math.floor(to_s) + 1, STEP_S)


class Seen:
    """A history with its records decoded."""

    def __init__(self, history: Sequence[Observation]) -> None:
        self.history = history
        self.records: dict[bytes, Record] = {}
        self.streamed = [
            self._receipt(s.source, s.at_s, s.body) for s in of_kind(history, Streamed)
        ]
        self.lookups = of_kind(history, LookedUp)
        self.read_backs = of_kind(history, ReadBack)
        self.receipts = sorted(
            self.streamed
            + [self._receipt(o.source, o.at_s, o.body) for o in self.lookups if o.body is not None]
            + [self._receipt(o.source, o.asked_s, b) for o in self.read_backs for b in o.bodies],
            key=lambda receipt: receipt.at_s,
        )
        self.first: dict[Key, Receipt] = {}  # the moment at which each was acknowledged
        for receipt in self.receipts:
            self.first.setdefault(key_of(receipt.record), receipt)
        self.watched_ends = [
            end for span in of_kind(history, Watched) for end in window_ends(span.from_s, span.to_s)
        ]

    def _receipt(self, source: str, at_s: float, body: bytes) -> Receipt:
        if body not in self.records:
            self.records[body] = msgspec.json.decode(body, type=Record)
        return Receipt(source, at_s, body, self.records[body])


def check_records(history: Sequence[Observation], *rosters: Collection[int]) -> list[Violation]:
    """P1, P2 and P3. There are several rosters if areas were added or removed."""
    seen = Seen(history)
    found = [fault for record in seen.records.values() for fault in _malformed(record, rosters)]
    for check in (_one_body_each, _one_chain, _nothing_lost, _in_order, _in_time, _nothing_stale):
        found += check(seen)
    return list(dict.fromkeys(found))


def _malformed(record: Record, rosters: Iterable[Collection[int]]) -> Iterator[Violation]:
    key, window = key_of(record), record.window
    named = record.contributing + [exclusion.area for exclusion in record.excluded] + record.silent
    if sorted(named) not in map(sorted, rosters):
        yield Violation("P1", f"{key} does not name every area exactly once")
    if record.series == "window" and (window.end - window.start != WINDOW_S or window.end % STEP_S):
        yield Violation("P1", f"{key} is not a window")
    if record.status == "estimate" and not (record.modes and record.contributing):
        yield Violation("P3", f"{key} is an estimate with no mode or no contributor")
    if record.status != "estimate" and (record.modes or not record.reason):
        yield Violation("P3", f"{key} is a refusal with modes, or with no reason")


def _one_body_each(seen: Seen) -> Iterator[Violation]:
    for body, record in seen.records.items():
        first = seen.first[key_of(record)]
        if body != first.body and record.solver != first.record.solver:
            yield Violation("P2", f"{key_of(record)}: {first.record.solver} and {record.solver}")
        elif body != first.body:
            yield Violation("P1", f"{key_of(record)} was altered after it was served")


def _one_chain(seen: Seen) -> Iterator[Violation]:
    chain: dict[int, bytes] = {}
    for body, record in seen.records.items():
        if record.sequence is None:
            yield Violation("P1", f"{key_of(record)} has no place in the ledger")
        elif chain.setdefault(record.sequence, body) != body:
            yield Violation("P1", f"two different records are number {record.sequence}")
    epoch = 0
    holder_of_epoch: dict[int, str] = {}
    for sequence, body in sorted(chain.items()):
        record, before = seen.records[body], chain.get(sequence - 1)
        if before and record.previous_hash != hashlib.sha256(before).hexdigest():
            yield Violation("P1", f"record {sequence} does not chain to the one before")
        if solver := record.solver:
            holder = holder_of_epoch.setdefault(solver.epoch, solver.coordinator)
            if solver.epoch < epoch or holder != solver.coordinator:
                yield Violation("P2", f"record {sequence} is by a deposed coordinator: {solver}")
            epoch = max(epoch, solver.epoch)


def _nothing_lost(seen: Seen) -> Iterator[Violation]:
    for lookup in seen.lookups:
        if lookup.window_end == "latest":
            continue
        got = None if lookup.body is None else key_of(seen.records[lookup.body])
        if got and got != (lookup.series, lookup.window_end, lookup.version or got[2]):
            yield Violation("P1", f"{lookup.source} gave {got} for window {lookup.window_end}")
        if got and lookup.version:
            continue
        denied = (lookup.series, lookup.window_end, lookup.version or (got[2] + 1 if got else 1))
        if denied in seen.first and seen.first[denied].at_s < lookup.asked_s:
            yield Violation("P1", f"{lookup.source} denied {denied} after it was served")
    for read_back in seen.read_backs:
        kept = {key_of(seen.records[body]) for body in read_back.bodies}
        for key, first in seen.first.items():
            if first.at_s < read_back.asked_s and key not in kept:
                yield Violation("P1", f"{key} was served, and is no longer in the ledger")
        for end in seen.watched_ends:
            if ("window", end, 1) not in kept:
                yield Violation("P3", f"window {end} never got a record")
    if not seen.read_backs:
        yield Violation("P1", "the ledger could not be read back")


def _in_order(seen: Seen) -> Iterator[Violation]:
    streams: dict[str, list[Record]] = defaultdict(list)
    for receipt in seen.streamed:
        streams[f"the stream of {receipt.source}"].append(receipt.record)
    for number, read_back in enumerate(seen.read_backs):
        streams[f"read-back {number}"] = [seen.records[body] for body in read_back.bodies]
    for name, records in streams.items():
        for before, after in pairwise(record.sequence or 0 for record in records):
            if after != before + 1:
                yield Violation("P3", f"{name} has record {after} after {before}")
        ends = [r.window.end for r in records if r.series == "window" and r.version == 1]
        for before, after in pairwise(ends):
            if after != before + STEP_S:
                yield Violation("P3", f"{name} has window {after} after {before}")
    for (series, end, version), revision in seen.first.items():
        older = seen.first.get((series, end, version - 1))
        place = revision.record.sequence or 0
        if version > 1 and (older is None or (older.record.sequence or 0) > place):
            yield Violation("P1", f"{series, end, version} does not follow version {version - 1}")


def _in_time(seen: Seen) -> Iterator[Violation]:
    words = [(o.source, o.window_end, o.at_s) for o in of_kind(seen.history, SaidOverdue)]
    for receipt in seen.streamed:
        series, end, version = key_of(receipt.record)
        words += [(receipt.source, end, receipt.at_s)] * ((series, version) == ("window", 1))
    in_time = {(source, end) for source, end, at_s in words if at_s <= end + DEADLINE_S}
    watched = set(seen.watched_ends)
    for end in sorted(watched - {end for _, end in in_time}):
        yield Violation("P3", f"no word on window {end} within {DEADLINE_S:g} s")
    for span in of_kind(seen.history, Listening):
        for end in window_ends(span.from_s, span.to_s - DEADLINE_S):
            if end in watched and (span.source, end) not in in_time:
                yield Violation("P3", f"{span.source} was alive, but late on window {end}")


def _nothing_stale(seen: Seen) -> Iterator[Violation]:
    """Judged by when a client received a thing, never by a time inside it."""
    called: dict[tuple[str, int], list[float]] = defaultdict(list)
    for said in of_kind(seen.history, SaidOverdue):
        called[said.source, said.window_end].append(said.at_s)
    for event in of_kind(seen.history, Streamed):
        record = seen.records[event.body]
        source, end = event.source, record.window.end
        age_s, called_s = event.at_s - end, called[source, end]
        was_called = any(event.connected_s <= at_s <= event.at_s for at_s in called_s)
        may_be_unheard = event.connected_s > end + OVERDUE_AFTER_S  # its `overdue` came before
        if not event.is_late:
            if _is_first_estimate(record) and (was_called or age_s > DEADLINE_S):
                what = f"{source} served window {end} as current, {age_s:.1f} s after its end"
                yield Violation("P3", what)
        elif not (
            _is_first_estimate(record) and (called_s or may_be_unheard or age_s > DEADLINE_S)
        ):
            yield Violation("P3", f"{source} called {key_of(record)} late, and it was not")
        else:
            called_s.append(event.at_s)
    for lookup in seen.lookups:
        if (lookup.series, lookup.window_end) == ("window", "latest") and lookup.body is not None:
            record = seen.records[lookup.body]
            end = record.window.end
            was_called = any(at_s < lookup.asked_s for at_s in called[lookup.source, end])
            is_replaced = lookup.asked_s > end + STEP_S + DEADLINE_S
            if is_replaced or (was_called and _is_first_estimate(record)):
                yield Violation("P3", f"{lookup.source} gave stale window {end} as the latest")


def _is_first_estimate(record: Record) -> bool:
    return (record.series, record.version, record.status) == ("window", 1, "estimate")


def merged(spans: Iterable[Span]) -> list[Span]:
    result: list[Span] = []
    for from_s, to_s in sorted(spans):
        if result and from_s <= result[-1][1]:
            result[-1] = (result[-1][0], max(result[-1][1], to_s))
        else:
            result.append((from_s, to_s))
    return result


def held_spans(history: Sequence[Observation]) -> dict[int, list[Span]]:
    spans: dict[int, list[Span]] = defaultdict(list)
    for acknowledged in of_kind(history, Acknowledged):
        spans[acknowledged.area] += acknowledged.ranges
    return {area: merged(found) for area, found in spans.items()}


def check_acknowledged(history: Sequence[Observation], hostile: Collection[int]) -> list[Violation]:
    """An area that is cut off from the stores keeps its samples, and catches up."""
    held = held_spans(history)
    return [
        Violation("promise 40", f"samples were never acknowledged: {fed}")
        for fed in of_kind(history, Fed)
        if fed.area not in hostile
        # A range ends just before the stamp of the first frame that it lacks.
        if not any(
            a <= fed.from_s and fed.to_s <= b + FRAME_S / 2 for a, b in held.get(fed.area, [])
        )
    ]


class FramesDigest:
    """Each stream has its own SHA-256, since a replay may interleave an area's streams."""

    def __init__(self) -> None:
        self._hashes: dict[int, hashlib._Hash] = defaultdict(hashlib.sha256)
        self._stamped: dict[int, list[Span]] = defaultdict(list)

    def add(self, idcode: int, frames: bytes, times_s: Iterable[float] = ()) -> None:
        if frames:
            self._hashes[idcode].update(frames)
        for time_s in times_s:
            own, from_s = self._stamped[idcode - 1], time_s - STAMP_ERROR_S
            if own and 0 < time_s - own[-1][1] < FRAME_S:
                from_s, _ = own.pop()
            own.append((from_s, time_s + STAMP_ERROR_S))

    def stamped(self) -> dict[int, list[Span]]:
        """By the simulator's number for each stream."""
        return dict(self._stamped)

    def text(self) -> str:
        hashes = self._hashes.values() or [hashlib.sha256()]
        return " ".join(sorted(each.hexdigest() for each in hashes))


def check_samples(
    history: Sequence[Observation], sent: Sent, streams_of: StreamsOf = lambda area: [area]
) -> list[Violation]:
    """P5. `sent(stream, from_s, to_s)` gives the frames that the sensors sent."""
    promised_by_s: dict[int, float] = defaultdict(float)
    for acknowledged in of_kind(history, Acknowledged):
        promised_by_s[acknowledged.area] = max(promised_by_s[acknowledged.area], acknowledged.at_s)
    found, asked_at_the_end = [], defaultdict(list)
    replays = of_kind(history, Replayed)
    digests = _digests(replays, sent, streams_of, of_kind(history, Unfed))
    for replay, digest in zip(replays, digests, strict=True):
        area, span = replay.area, (replay.from_s, replay.to_s)
        if replay.digest is None:
            found.append(Violation("P5", f"area {area} cannot replay {span}: {replay.failure}"))
        elif replay.digest != digest:
            found.append(Violation("P5", f"area {area} replays other frames than sent in {span}"))
        if replay.asked_s >= promised_by_s[area] and replay.stream is None:
            asked_at_the_end[area].append(span)
    for area, spans in held_spans(history).items():
        if merged(asked_at_the_end[area] + spans) != merged(asked_at_the_end[area]):
            found.append(Violation("P5", f"area {area} acknowledged spans that were not replayed"))
    return found


def _hidden_gaps(replay: Replayed, stream: int, unfed: Sequence[Unfed]) -> list[Span]:
    """The gaps of a replay that its range need not show: short ones, beside another stream's frames
    or soon after another gap. Each must lie within faults, and a fault explains one at most."""
    faults = [(each.from_s, each.to_s) for each in unfed if each.area == replay.area]
    starved, hidden, last_s = merged(faults), [], replay.from_s
    others = [span for own, spans in replay.stamped.items() if own != stream for span in spans]
    edges = [replay.from_s, *chain(*replay.stamped.get(stream, [])), replay.to_s]
    for gap in zip(edges[::2], edges[1::2], strict=True):
        if not STAMP_ERROR_S < gap[1] - gap[0] < HIDDEN_GAP_S:
            continue
        is_beside = replay.stream is not None or any(_overlap(gap, each) for each in others)
        is_within = any(a - FRAME_S <= gap[0] and gap[1] <= b + FRAME_S for a, b in starved)
        cause = next((each for each in faults if _overlap(gap, each)), None)
        if cause and is_within and (is_beside or gap[0] - last_s <= GAPS_APART_S):
            hidden.append(gap)
            if gap[1] - gap[0] > FRAME_S:  # or else it is only the room before the first frame
                faults.remove(cause)
        last_s = gap[1]
    return hidden


def _overlap(one: Span, other: Span) -> bool:
    return one[0] < other[1] and other[0] < one[1]


def _digests(
    replays: Sequence[Replayed], sent: Sent, streams_of: StreamsOf, unfed: Sequence[Unfed]
) -> list[str]:
    """Goes through time once for all areas, since a simulator works out the whole grid at once."""
    digests = [FramesDigest() for _ in replays]
    pieces = sorted(
        (start_s, number)
        for number, replay in enumerate(replays)
        for start_s in range(
            int(replay.from_s // STRETCH_S) * STRETCH_S, math.ceil(replay.to_s), STRETCH_S
        )
    )
    for start_s, number in pieces:
        replay = replays[number]
        span = max(replay.from_s, start_s), min(replay.to_s, start_s + STRETCH_S)
        for stream in streams_of(replay.area) if replay.stream is None else [replay.stream]:
            edges = [span[0], *chain(*_hidden_gaps(replay, stream, unfed)), span[1]]
            for from_s, to_s in zip(edges[::2], edges[1::2], strict=True):
                if (from_s := max(from_s, span[0])) < (to_s := min(to_s, span[1])):
                    digests[number].add(stream, sent(stream, from_s, to_s))
    return [each.text() for each in digests]
