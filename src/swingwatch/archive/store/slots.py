"""All of a store's batches, as a folder of slot files."""

import asyncio
import contextlib
import logging
import os
import secrets
import shutil
import sqlite3
import time
from collections import Counter
from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import takewhile
from pathlib import Path

from swingwatch.archive.batch import MAX_EXTENT_MS, SLOT_MS, Batch, BatchName, DamagedBatch, verify
from swingwatch.archive.spans import ALL_TIME, Span
from swingwatch.archive.store.database import is_damage, parts_of
from swingwatch.archive.store.log import Places
from swingwatch.archive.store.slot import Cursors, SlotFile, Stored
from swingwatch.system.files import make_private, sync_folder

log = logging.getLogger(__name__)

OPEN_FILES = 16  # more than the slots that areas may write to at any moment
NAMES_A_PAGE = 16  # few enough to read between two turns of the event loop
NAMES_A_STEP = 256
UNINDEXED_BYTES = 16 << 20  # of one stream, which count towards no share yet
STEP_BYTES = 1 << 20  # read between two turns of the event loop
STILL_NS = 2 * 10**9
IDLE_S = 10.0  # then a file is closed, as SQLite caches 2 MiB of each that is open


class SlotDamaged(OSError):
    """The file has been set aside, and the slot starts again empty."""


@dataclass
class SlotState:
    """A new object stands for a file whose contents can no longer be assumed."""

    tip: int
    cursors: Cursors
    usage: Counter[int] = field(repr=False)
    # By source: where repair first passed batches over for lack of room, and whose they were,
    # each with its usage then.
    skipped: dict[bytes, tuple[int, dict[int, int]]] = field(default_factory=dict)


class Slots:
    """Opens a file only when it is needed, so starting takes no longer as the disk fills."""

    def __init__(self, folder: Path) -> None:
        make_private(folder)
        self.folder = folder
        stems = (name.removesuffix(".sqlite").removesuffix(".log") for name in self._listing())
        self.slots = {int(stem) for stem in stems if stem.isdecimal()}
        self.states: dict[int, SlotState] = {}
        self.none_before_ms = 0 if self.slots else ALL_TIME[1]  # no batch of it starts earlier
        self.usage: Counter[int] = Counter()  # by half, as `halves.py` numbers them
        self.damaged_batches = 0
        self.losses = 0  # counts the times that something was dropped, which repair must make good
        self.unreadable: dict[int, dict[BatchName, float]] = {}  # by slot, and since when
        self._open: dict[int, SlotFile] = {}  # least recently used first
        self._used_at_s: dict[int, float] = {}
        self.damaged_logs: set[Path] = set()  # as of `notice_removals`
        self._listed_ns: int | None = None  # the folder's time then

    @property
    def is_surveyed(self) -> bool:
        """Whether `states` and `usage` cover every slot."""
        return self.states.keys() >= self.slots

    def close(self) -> None:
        while self._open:
            self._open.popitem()[1].close()

    def close_idle(self) -> None:
        since_s = time.monotonic() - IDLE_S
        self._used_at_s = {slot: at_s for slot, at_s in self._used_at_s.items() if at_s > since_s}
        for slot in self._open.keys() - self._used_at_s.keys():
            self._open.pop(slot).close()

    def path(self, slot: int) -> Path:
        return self.folder / f"{slot}.sqlite"

    @contextlib.contextmanager
    def using(self, slot: int) -> Iterator[SlotFile]:
        """Creates the slot if need be. Raises OSError, whatever goes wrong with its file."""
        try:
            file = self._open.pop(slot) if slot in self._open else SlotFile(self.path(slot))
            self._open[slot], self._used_at_s[slot] = file, time.monotonic()
            self.slots.add(slot)
            if len(self._open) > OPEN_FILES:
                self._open.pop(next(iter(self._open))).close()
            if slot not in self.states:
                self.states[slot] = SlotState(file.tip(), file.cursors(), file.usage())
                self.usage += self.states[slot].usage
            yield file
        except (sqlite3.Error, TypeError, ValueError) as error:
            if not is_damage(error, self.path(slot)):
                raise OSError(f"{self.path(slot)}: {error}") from error
            self.set_aside(slot, str(error))
            raise SlotDamaged(str(error)) from error

    def state(self, slot: int) -> SlotState:
        if slot not in self.states:
            with self.using(slot):
                pass
        return self.states[slot]

    def add(self, slot: int, batches: Sequence[Batch], cursors: Cursors | None = None) -> int:
        """Synced when it returns. Gives the bytes gained."""
        by_name = {batch.name: batch for batch in batches}
        new = [by_name[name] for name in self.missing(slot, list(by_name))]
        with self.using(slot) as file:
            places = file.log.append(new)
        return self._index(slot, places, cursors, are_absent=not self.unreadable.get(slot))

    async def add_stream(self, slot: int, groups: AsyncIterable[list[Batch]]) -> None:
        """As `add`, but a thread writes and syncs the log, and the index is seldom synced."""
        places: Places = {}
        with self.using(slot) as file:
            own = file.log.reopened()

        def is_in_use() -> bool:
            """Or it was trimmed, removed or set aside."""
            return slot in self.slots and own.is_at(self._files(slot)[0])

        try:
            async for batches in groups:
                if not is_in_use():
                    return
                if sum(size for _, size in places.values()) > UNINDEXED_BYTES:
                    self._index(slot, places, None)
                    places = {}
                if self.state(slot).tip and own.find_separator():
                    places |= await asyncio.to_thread(own.append, batches)
                else:
                    self.add(slot, batches)
        finally:
            if places and is_in_use():
                self._index(slot, places, None)
            own.close()

    def _index(
        self, slot: int, places: Places, cursors: Cursors | None, are_absent: bool = False
    ) -> int:
        with self.using(slot) as file:
            unreadable = self.unreadable.get(slot, {})
            gained = file.index(places, cursors or {}, unreadable, are_absent)
            state = self.states[slot]
            state.tip = file.tip()
        for name in unreadable.keys() & places:
            del unreadable[name]
        self.none_before_ms = min([self.none_before_ms, *(name.start_ms for name in places)])
        state.cursors |= cursors or {}
        state.usage.update(gained)
        self.usage.update(gained)
        return gained.total()

    def missing(self, slot: int, names: list[BatchName]) -> list[BatchName]:
        with self.using(slot) as file:
            wanted = {*file.missing(names), *self.unreadable.get(slot, ())}
        return [name for name in names if name in wanted]

    def get(self, name: BatchName) -> Batch | None:
        return self.get_some([name], 0)[0]

    def get_some(self, names: list[BatchName], most_bytes: int) -> list[Batch | None]:
        """The first so many, as far as they are of one slot."""
        slot = names[0].slot
        own = takewhile(lambda name: name.slot == slot, names)
        if slot not in self.slots:
            return [None for _ in own]
        with self.using(slot) as file:
            rows = file.read(own, most_bytes)
        return list(map(self._checked, names, rows))

    def _checked(self, name: BatchName, row: Stored | None) -> Batch | None:
        """A copy that fails its checksum is dropped, and so gets repaired. One that the disk cannot
        read may be sound, and stays until repair has replaced it."""
        if row is None:
            return None
        if row[1] is None:
            self._note_unreadable(name)
            return None
        try:
            batch = verify(row[1], name)
        except DamagedBatch as error:
            log.error("a batch of area %s in %s: %s", name.area, self.path(name.slot), error)
            self.damaged_batches += 1
            self.unreadable.get(name.slot, {}).pop(name, None)
            self.forget(name.slot, [row[0]])
            return None
        if name in self.unreadable.get(name.slot, ()):
            self.add(name.slot, [batch])  # so that stores that passed it over list it again
        return batch

    def _note_unreadable(self, name: BatchName) -> None:
        if name not in (unreadable := self.unreadable.setdefault(name.slot, {})):
            log.error("a batch of area %s in %s cannot be read", name.area, self.path(name.slot))
            unreadable[name] = time.monotonic()
            self.damaged_batches += 1
            self.forget(name.slot, [])

    def find(
        self, area: int, span: Span, limit: int, after: BatchName | None = None
    ) -> dict[BatchName, int]:
        """Each one's sequence number, in order of time, from the one that follows `after`."""
        first, last = (span[0] - MAX_EXTENT_MS) // SLOT_MS, span[1] // SLOT_MS
        names: dict[BatchName, int] = {}
        for slot in range(first, min(last, first + 3) + 1):
            if slot in self.slots:
                with self.using(slot) as file:
                    names |= file.find(area, span, limit - len(names), after)
        return names

    def walk(self, slot: int) -> Iterator[list[BatchName]]:
        """The batches that it has now, a page at a time. It ends early if the slot is removed."""
        reached, tip = 0, self.state(slot).tip if slot in self.slots else 0
        while slot in self.slots:
            with self.using(slot) as file:
                if not (rows := file.names_after(reached, tip, NAMES_A_PAGE)):
                    return
            reached = rows[-1][0]
            yield [name for _, name in rows]

    def forget(self, slot: int, sequences: Sequence[int]) -> None:
        with self.using(slot) as file:
            file.forget(sequences)
            self.losses += 1
            before, self.states[slot] = self.states[slot], SlotState(file.tip(), {}, file.usage())
            self.usage -= before.usage
            self.usage += self.states[slot].usage

    def set_aside(self, slot: int, why: str) -> None:
        """The scrubber saves what it can from the log, which may hold a batch's last copy."""
        log.error("%s is damaged, and will be rebuilt: %s", self.path(slot), why)
        self.losses += 1
        self._release(slot)
        log_path, *index = self._files(slot)
        for part in index:
            part.unlink(missing_ok=True)
        with contextlib.suppress(FileNotFoundError):
            aside = log_path.rename(self.folder / f"{slot}.{secrets.token_hex(4)}.damaged")
            self.damaged_logs.add(aside)

    async def remove(self, slot: int) -> None:
        self._release(slot)
        for part in self._files(slot):  # gigabytes take a while to free
            await asyncio.to_thread(part.unlink, missing_ok=True)

    async def rewrite(
        self,
        slot: int,
        names: list[BatchName],
        cursors: Cursors,
        is_due: Callable[[], bool],
    ) -> bool:
        """Keeps only those batches. It copies them and then swaps the files, so the slot can be
        read throughout. False if one could not be read, or if the swap is no longer due."""
        folder = self.folder.with_name("trimming")

        async def groups(left: list[BatchName]) -> AsyncIterator[list[Batch]]:
            while left:
                batches = self.get_some(left[:NAMES_A_STEP], STEP_BYTES)
                del left[: len(batches)]
                yield [batch for batch in batches if batch]

        await asyncio.to_thread(shutil.rmtree, folder, ignore_errors=True)
        try:
            with contextlib.closing(Slots(folder)) as drafts:
                drafts.add(slot, [], cursors)
                await drafts.add_stream(slot, groups(list(names)))
                is_whole = not drafts.missing(slot, names)
            if is_swapped := is_whole and is_due():
                await self.replace(slot, drafts)
        finally:
            await asyncio.to_thread(shutil.rmtree, folder, ignore_errors=True)
        return is_swapped

    async def replace(self, slot: int, drafts: "Slots") -> None:
        """A crash half-way leaves a log that is shorter than its index, and so is salvaged."""
        self._release(slot)
        old_log = self._files(slot)[0].open("rb")  # gigabytes are freed only as this closes
        for draft, part in zip(drafts._files(slot), self._files(slot), strict=True):
            if draft.exists():
                draft.replace(part)
            else:
                part.unlink(missing_ok=True)
            sync_folder(self.folder)
        self.state(slot)
        await asyncio.to_thread(old_log.close)

    def notice_removals(self) -> None:
        """A file that someone deletes must be forgotten too, or it would never be repaired."""
        changed_ns = self.folder.stat().st_mtime_ns
        if changed_ns == self._listed_ns:
            return
        # A second change within one tick of the file system's clock would not show.
        self._listed_ns = changed_ns if time.time_ns() - changed_ns > STILL_NS else None
        files = self._listing()
        self.damaged_logs = {self.folder / name for name in files if name.endswith(".damaged")}
        for slot in list(self.states):
            if not {f"{slot}.log", f"{slot}.sqlite"} <= files:
                self.set_aside(slot, "one of its files has gone")

    def _listing(self) -> set[str]:
        return set(os.listdir(self.folder))  # noqa: PTH208

    def _files(self, slot: int) -> list[Path]:
        return [self.folder / f"{slot}.log", *parts_of(self.path(slot))]

    def _release(self, slot: int) -> None:
        self.slots.discard(slot)
        self.unreadable.pop(slot, None)
        if file := self._open.pop(slot, None):
            file.close()
        if state := self.states.pop(slot, None):
            self.usage -= state.usage
