"""A long history, put straight into an empty ledger and its stores, as appending it takes days.

The catalogue, the checkpoints, the flows and the alarm log have their full size. Records are made
only where a gateway is led: for three spans of a day, and in each stretch's last segment.
The other segments are stubs. Every day has the same swings, so the tracker reads only one.
"""

import asyncio
import hashlib
import random
import time
from collections.abc import Iterator

import msgspec
import numpy as np
from msgspec.structs import replace

from bench.ledger_rig import LedgerRig, make_record
from swingwatch.alarms.alarm import Alarm, alarm_event
from swingwatch.archive.batch import with_checksum
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.events import Event, Tracker, find_events
from swingwatch.gateway.alarms.log import KEY_PREFIX, LOG_FORMAT, Page
from swingwatch.gateway.history import sealed_flows
from swingwatch.gateway.history.baselines import DAY_S
from swingwatch.gateway.history.checkpoints import (
    SETTLED_S,
    STRETCH_RECORDS,
    Checkpoint,
    name_of,
    packed,
)
from swingwatch.gateway.history.digest import PERIOD_S, READING
from swingwatch.gateway.history.rows import Row
from swingwatch.ledger.chain import FIRST_HASH, Entry
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.events import KEPT_EVENTS, LoggedEvent, event_writes, with_dropped
from swingwatch.ledger.sealed import Segment, Summary, catalogue_writes, segment_name
from swingwatch.ledger.stored import head_writes, record_writes
from swingwatch.ledger.upkeep import SEGMENT_RECORDS
from swingwatch.protocol.timing import latest_end
from swingwatch.record import Exclusion, Notice, Record, Window

PATH = "north"
GROUP = 5  # records: four windows, and an ambient one
UNSEALED = 100
MODES_HZ = (0.25, 0.4, 0.6, 0.85)
RINGDOWN, FORCED, LIE = (1800, 20), (43_200, 300), (300, 30)  # seconds: how often, and how long
ALARM_EVERY_S = 1800


class Past:
    def __init__(self, days: int, areas: int) -> None:
        """It ends late in a stretch, which is the worst for an empty gateway."""
        a_day = DAY_S // STEP_S * GROUP // (GROUP - 1)
        stretches = max(days, 4) * a_day // STRETCH_RECORDS + 1
        self.records = stretches * STRETCH_RECORDS - SEGMENT_RECORDS + UNSEALED
        firsts = 1, self.records // 2, self.records + 1 - a_day
        self.whole = [range(first, first + a_day) for first in firsts]
        self._origin_s = 0
        self._origin_s = latest_end(time.time()) - self.end_of(self.records)
        self._areas, self._model = areas, make_record(0, areas, 1)
        self._excluded = [Exclusion(area, "outlier") for area in range(areas // 10)]
        self._first_day = find_events(map(self._record, self.whole[0]))

    def end_of(self, sequence: int) -> int:
        return self._origin_s + STEP_S * (sequence - sequence // GROUP)

    def events_between(self, from_s: int, to_s: int) -> Iterator[Event]:
        """Those that end in that span."""
        first_day, last_day = ((at_s - self._origin_s) // DAY_S for at_s in (from_s, to_s))
        for by_s in range(first_day * DAY_S, (last_day + 1) * DAY_S, DAY_S):
            for e in self._first_day:
                if e.end and from_s <= e.end + by_s < to_s:
                    id = f"{e.start + by_s}-{e.id.partition('-')[2]}"
                    times = {key: getattr(e, key) + by_s for key in ("start", "end", "peak_at")}
                    yield replace(e, id=id, **times)

    async def install(self, rig: LedgerRig, ledger: Ledger) -> None:
        rig.kill(*rig.stores)
        lines, entries = await asyncio.to_thread(self._fill_stores, rig)
        rig.start(*rig.stores)
        alarms = list(self._alarm_log())
        logged = with_dropped(alarms[:-KEPT_EVENTS], alarms[-KEPT_EVENTS:])
        writes = [*map(catalogue_writes, lines), *(event_writes(e.key, e.value) for e in logged)]
        # Each begins with a put of one shared key, which a transaction may have only once.
        groups = [writes[at : min(at + 200, len(lines))] for at in range(0, len(lines), 200)]
        for group in groups + [[each] for each in writes[len(lines) :]]:
            steps = [group[-1][0], *(step for each in group for step in each[1:])]
            await ledger.etcd.transact(steps, timeout_s=30)
        last, slots = entries[-1], [entry.slot for entry in entries]
        head = replace(
            await ledger.head(),
            sequence=last.sequence,
            hash=last.hash,
            last_window_end=last.slot.end,
            last_ambient_end=max(slot.end for slot in slots if slot.series == "ambient"),
        )
        await ledger.etcd.transact(head_writes(head) + record_writes(entries, slots), timeout_s=30)
        events = sum(e.confirmed for e in self.events_between(self._origin_s, last.slot.end))
        print(
            f"{self.records} records in {len(lines)} segments, with {events} confirmed events "
            f"and {len(alarms)} changes of alarms",
            flush=True,
        )

    def _record(self, sequence: int) -> Record:
        end, is_ambient = self.end_of(sequence), sequence % GROUP == 0
        rings, is_forced, lies = (
            (end - self._origin_s - every_s // 2) % every_s < long_s
            for every_s, long_s in (RINGDOWN, FORCED, LIE)
        )
        record = replace(self._model, window=Window(end - WINDOW_S, end), modes=[], notices=[])
        if is_ambient or rings:
            chance, record.excluded = random.Random(sequence), self._excluded
            mode = replace(self._model.modes[0], damping_pct=9, damping_interval_pct=(8, 10))
            for hz in MODES_HZ if is_ambient else MODES_HZ[:2]:
                shape = chance.randbytes(2 * self._areas)
                record.modes.append(replace(mode, frequency_hz=hz, amplitude_mhz=8, shape=shape))
        else:
            record.status, record.reason = "no_trustworthy_estimate", "quiet"
        if is_ambient:
            return replace(record, series="ambient")
        if lies:
            record.notices.append(
                Notice(kind="growing", frequency_hz=1.6, amplitude_mhz=9, witnesses=1, areas=[0])
            )
        if is_forced:
            areas = list(range(self._areas))
            notice = Notice(
                kind="sustained", frequency_hz=1.2, amplitude_mhz=9, witnesses=len(areas)
            )
            record.notices.append(replace(notice, areas=areas, confirmed=True, confirmed_mhz=8))
        return record

    def _entries(self, first: int, count: int, previous_hash: str) -> list[Entry]:
        entries = []
        for sequence in range(first, first + count):
            record = replace(self._record(sequence), sequence=sequence, previous_hash=previous_hash)
            entries.append(Entry(sequence, msgspec.json.encode(record)))
            previous_hash = entries[-1].hash
        return entries

    def _fill_stores(self, rig: LedgerRig) -> tuple[list[Summary], list[Entry]]:
        """Returns the catalogue, and the records that follow it."""
        first_folder, *others = folders = [rig.context(s).data_dir / "sealed" for s in rig.stores]
        for folder in folders:
            folder.mkdir(parents=True, exist_ok=True)

        def seal(name: str, content: bytes) -> None:
            (first_folder / name).write_bytes(with_checksum(content))
            for folder in others:
                (folder / name).hardlink_to(first_folder / name)

        lines, last_hash = [], FIRST_HASH
        for first in range(1, self.records - UNSEALED, SEGMENT_RECORDS):
            last, content = first + SEGMENT_RECORDS - 1, b""
            ends_stretch = last % STRETCH_RECORDS == 0
            if ends_stretch or any(first in span or last in span for span in self.whole):
                segment = Segment.pack(entries := self._entries(first, SEGMENT_RECORDS, last_hash))
                content, last_hash = msgspec.msgpack.encode(segment), segment.last_hash
                lines.append(segment.summary())
            else:
                last_hash = hashlib.sha256(last_hash.encode()).hexdigest()
                name, ends = segment_name(last, last_hash), (self.end_of(first), self.end_of(last))
                lines.append(Summary(first, last, name, {"window": ends, "ambient": ends}))
            seal(lines[-1].name, content)
            if ends_stretch:
                seal(name_of(entries[-1].mark), packed(self._checkpoint(entries)))
        first_s, span_s = self._origin_s - self._origin_s % sealed_flows.SPAN_S, sealed_flows.SPAN_S
        for from_s in range(first_s, self.end_of(self.records) - span_s, span_s):
            rows = [
                (start, 1, _readings(start), msgspec.msgpack.encode({PATH: start % 997.0}))
                for start in range(from_s, from_s + span_s, PERIOD_S)
            ]
            seal(f"{sealed_flows.PREFIX}{from_s}.{len(rows)}", msgspec.msgpack.encode(rows))
        return lines, self._entries(self.records + 1 - UNSEALED, UNSEALED, last_hash)

    def _checkpoint(self, entries: list[Entry]) -> Checkpoint:
        tracker, last = Tracker(), entries[-1]
        for entry in entries:
            tracker.add(entry.record())
        span = self.end_of(last.sequence - STRETCH_RECORDS), last.slot.end
        from_s, to_s = (end - end % SETTLED_S - SETTLED_S for end in span)
        periods = [(start, _readings(start)) for start in range(from_s, to_s, PERIOD_S)]
        rows: dict[str, list[Row]] = {
            "events": [
                (e.id, e.start, e.end, e.kind, e.confirmed, msgspec.json.encode(e))
                for e in self.events_between(*span)
            ],
            "former_ids": [],
            "periods": [*periods],
            "exclusions": [
                (each.area, each.reason, start, start + PERIOD_S - STEP_S, 10)
                for start, _ in periods
                for each in self._excluded
            ],
        }
        return Checkpoint(last.mark, tracker, span, rows)

    def _alarm_log(self) -> Iterator[LoggedEvent]:
        number = 0
        for at in range(self._origin_s, self.end_of(self.records) - ALARM_EVERY_S, ALARM_EVERY_S):
            alarm = Alarm(
                id=f"unconfirmed-{at}-250",
                kind="unconfirmed",
                level="advisory",
                text="One area reports a swing at 0.25 Hz that the others do not confirm.",
                frequency_hz=MODES_HZ[0],
                raised_at=(at_s := at + RINGDOWN[0] // 2),
                changed_at=at_s,
            )
            for change in (
                alarm_event("raised", at_s, alarm),
                alarm_event("acknowledged", at_s + 9, replace(alarm, acknowledged_at=at_s + 9)),
                alarm_event(
                    "cleared",
                    at_s + 60,
                    replace(alarm, acknowledged_at=at_s + 9, ended_at=at_s + 60),
                ),
            ):
                page = Page(
                    format=LOG_FORMAT,
                    number=number,
                    change=change,
                    gateway="gateway-0",
                    judged_sequence=self.records,
                    for_webhook=False,
                    is_progress_noted=True,
                )
                yield LoggedEvent(number, f"{KEY_PREFIX}{number}", msgspec.json.encode(page))
                number += 1


def _readings(start: int) -> bytes:
    chance = random.Random(start)
    rows = [
        (start, series, chance.gauss(hz, 0.003), chance.gauss(9, 1), 8)
        for series in (0, 1)
        for hz in MODES_HZ
    ]
    return np.array(rows, READING).tobytes()
