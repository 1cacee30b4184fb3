"""A store: answers areas, readers and the other stores, and runs its own upkeep."""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial

from swingwatch.archive import messages
from swingwatch.archive.batch import (
    MAX_BATCH_BYTES,
    SLOT_MS,
    DamagedBatch,
    decoded,
    digest_of,
    verify,
)
from swingwatch.archive.limits import AREA_NAMES, ITEMS_PER_MESSAGE, Allowance
from swingwatch.archive.messages import Done, Refused, Reply, Request
from swingwatch.archive.spans import Claim, clipped, is_lane_of, ranges_of
from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.archive.store.intake import Intake
from swingwatch.archive.store.legacy import Legacy
from swingwatch.archive.store.peers import StorePeers
from swingwatch.archive.store.referee import Referee
from swingwatch.archive.store.repair import Repairer
from swingwatch.archive.store.scrub import Scrubber
from swingwatch.archive.store.surplus import Surplus
from swingwatch.archive.store.trim import Trimmer
from swingwatch.archive.store.untold import left_by
from swingwatch.config import NodeContext
from swingwatch.config.halves import area_of, half_of, is_standby
from swingwatch.net.links import Limits, Link, serve
from swingwatch.net.spare import Yielding

log = logging.getLogger(__name__)

UPKEEP_S = 1.0
FETCH_BYTES = 1 << 20  # a reply stops growing here, which keeps each one brief
PROMISES_PER_POLL = 5000
AREA_WORK_PER_S = 100  # messages, and fractions of one for each claim or name in them
AREA_READING = (500_000, 256 << 20)  # bytes: in each second, and to reload the largest window
AREA_LISTING_S = (0.001, 0.005)  # of the processor's time: in each second, and at once
AREA_SUCCESSION_S = (0.002, 0.5)  # likewise, for what its last process has left
CLOCK_ERROR_S = 60.0
READERS = (messages.Describe, messages.Find, messages.Fetch, messages.Promise, messages.GetStatus)
SEALED_READERS = (messages.GetSealed, messages.ListSealed)
READS = (messages.Describe, messages.Find, messages.Fetch)
HOLDERS = (messages.PutHold, messages.ListHolds)
YIELDING_BY_ROLE = {"store": Yielding.REPAIR, "gateway": Yielding.DOWNLOAD}  # on a long link
REQUESTS_BY_ROLE: dict[str, tuple[type, ...]] = {
    "area": (messages.Put, messages.Promise, messages.Find, messages.Fetch),
    "store": (
        messages.PeerPoll,
        messages.Tail,
        messages.Vouch,
        messages.Fetch,
        messages.ListHolds,
        *SEALED_READERS,
    ),
    "gateway": (*READERS, *SEALED_READERS, *HOLDERS, messages.PutSealed),
    "coordinator": (*READERS, *SEALED_READERS),
    "ledger": (*READERS, *SEALED_READERS, messages.PutSealed),
    "operator": (*READERS, *SEALED_READERS, *HOLDERS, messages.PutSealed),
}


def _areas(halves: Iterable[int]) -> list[int]:
    return sorted(set(map(area_of, halves)))


@contextmanager
def _charged(allowance: Allowance) -> Iterator[None]:
    started_s = time.thread_time()
    yield
    allowance.spend(time.thread_time() - started_s, is_owed=True)


class Store:
    def __init__(
        self, context: NodeContext, clock: StoreClock | None = None, legacy: Legacy | None = None
    ) -> None:
        self.disk = StoreDisk(context, clock or StoreClock(context.node.machine))
        self.intake, self.peers = Intake(self.disk), StorePeers(context, self.disk, legacy)
        self.repairer, self.scrubber = Repairer(context, self.disk, self.peers), Scrubber(self.disk)
        self.trimmer = Trimmer(self.disk, self.peers, self.repairer)
        self.surplus = Surplus(context, self.disk, self.peers)
        self._context, self._started_at_s = context, time.time()
        self._half_of: dict[str, int] = {}
        context.follow(self._take_areas)
        self.referee = Referee(self.disk.samples)
        self._long_answers: set[asyncio.Task[None]] = set()
        self._succeeding: set[int] = set()  # the halves whose successors are being answered
        self._links: dict[Link, None] = {}  # in the order that they came
        self._linked_halves: set[str] = set()
        self.is_alone = False
        self._work: defaultdict[int, Allowance] = defaultdict(
            lambda: Allowance(AREA_WORK_PER_S, 5 * AREA_WORK_PER_S)
        )
        self._reading: defaultdict[int, Allowance] = defaultdict(lambda: Allowance(*AREA_READING))
        self._listing: defaultdict[int, Allowance] = defaultdict(lambda: Allowance(*AREA_LISTING_S))
        self._succession: defaultdict[int, Allowance] = defaultdict(
            lambda: Allowance(*AREA_SUCCESSION_S)
        )

    def _take_areas(self) -> None:
        nodes = self._context.config.with_role("area", "standby")
        self._half_of |= {node.name: half_of(node) for node in nodes}  # with those that have left
        self._area_of = {node.name: node.number for node in nodes}

    async def run(self) -> None:
        context = self._context
        trusted = Limits(
            messages.MAX_MESSAGE_BYTES, 1e12, unsent_bytes=2 * messages.MAX_MESSAGE_BYTES
        )
        area = Limits(
            MAX_BATCH_BYTES, context.config.archive.area_bytes_per_s, unsent_bytes=1 << 16
        )
        limits = dict.fromkeys(REQUESTS_BY_ROLE, trusted) | {"area": area}
        try:
            server = await serve(context, context.node.port, self, limits, takes_stripes=True)
            try:
                async with asyncio.TaskGroup() as group:
                    group.create_task(self.intake.run(lambda: server.queued))
                    for part in (self.peers, self.repairer, self.scrubber):
                        group.create_task(part.run())
                    group.create_task(self.referee.run())
                    group.create_task(self._keep_up())
                    group.create_task(self._rewrite())
            except ExceptionGroup as errors:
                raise errors.exceptions[0] from None
            finally:
                server.close()
                for task in self._long_answers:
                    task.cancel()
                for link in list(self._links):
                    link.close()
        finally:
            self.disk.close()

    def link_up(self, link: Link) -> None:
        self._links[link] = None
        if link.role == "area":  # its older link has been closed
            self._linked_halves.add(link.peer)
        if self.is_alone:
            link.send(messages.encode(messages.Alone(True)))

    def go_alone(self, is_alone: bool) -> None:
        for link in list(self._links) if is_alone != self.is_alone else []:
            if not link.send(messages.encode(messages.Alone(is_alone))):
                link.close()
        self.is_alone = is_alone

    @property
    def cannot_write(self) -> bool:
        return self.disk.room_bytes <= 0 or self.intake.is_failing

    def link_down(self, link: Link) -> None:
        self._links.pop(link, None)
        self._linked_halves.discard(link.peer)

    def received(self, link: Link, payload: bytes) -> None:
        try:
            request = decoded(messages.request_decoder.decode, payload)
            if not isinstance(request, REQUESTS_BY_ROLE[link.role]):
                return link.expel(f"it may not send {type(request).__name__}")
            if link.role == "area":
                if offence := self._offence(half := self._half_of[link.peer], request):
                    return link.expel(offence)
                # Any request can be padded with fields that nobody reads.
                self.intake.take_turns(link, half, len(payload))
            elif isinstance(request, READS):
                self.intake.read_at_s = time.monotonic()
            reply = self._answer(link, request)
        except DamagedBatch as error:
            return link.expel(f"it sent nonsense: {error}")
        except OSError as error:
            log.error("cannot answer %s: %s", link.peer, error)
            reply = Refused("disk_error")
        if reply and request.id:
            reply.id = request.id
            if link.role in YIELDING_BY_ROLE and isinstance(reply, messages.Fetched):
                link.send_spare(messages.encode(reply), YIELDING_BY_ROLE[link.role])
            else:
                link.send(messages.encode(reply))
        return None

    def _offence(self, half: int, request: Request) -> str:
        items, is_own = 0, True
        if isinstance(request, messages.Promise):
            items, is_own = len(request.claims), request.area == area_of(half)
            for lane, _, _ in request.claims:
                if not is_lane_of(lane, is_standby(half)):
                    return "it named a lane of the other half"
        elif isinstance(request, messages.Fetch):
            items, is_own = len(request.names), {n.area for n in request.names} <= {area_of(half)}
        elif isinstance(request, messages.Find):
            # A successor's question has an allowance of its own, and must hold up no batch.
            items = 0 if request.for_successor else AREA_NAMES
            is_own = request.area == area_of(half)
        if not is_own:
            return "it named another area"
        return "" if self._work[half].spend(1 + items / ITEMS_PER_MESSAGE) else "it asks too often"

    def _answer(self, link: Link, request: Request) -> Reply | None:
        """None if it is answered later, as a write is once it is synced."""
        disk = self.disk
        match request:
            case messages.Put():
                return self._put(link, request)
            case messages.Promise():
                return self._promise(link, request)
            case messages.Describe():
                if not disk.promises.has_few(request.area):
                    self._in_steps(link, request, partial(self._describe_much, request))
                    return None
                return self._describe(request, disk.promises.within(request.area, request.span))
            case messages.Find(for_successor=True) if link.role == "area":
                return self._left_by(link, request)
            case messages.Find():
                return self._find(link, request)
            case messages.Fetch():
                return self._fetch(link, request)
            case messages.PeerPoll():
                if not self.cannot_write:
                    self.peers.note_told(link.peer)
                return self._poll(request)
            case messages.Tail():
                return self._tail(request)
            case messages.Vouch():
                return self.surplus.vouch(request.names)
            case messages.PutSealed(name=name, content=content):
                if link.role == "gateway" and not name.startswith(messages.CHECKPOINT_PREFIX):
                    return Refused("conflict")
                stored = disk.sealed.put(name, content)
                return Done() if stored else Refused("conflict")
            case messages.GetSealed(name=name):
                held = disk.sealed.get(name)
                return Refused("absent") if held is None else messages.Sealed(held, digest_of(held))
            case messages.ListSealed(only=only):
                names = disk.sealed.names
                return messages.SealedNames(sorted(names if only is None else names & {only}))
            case messages.PutHold(hold=hold):
                disk.holds.merge([hold])
                is_kept = any(each.name == hold.name for each in disk.holds.all)
                return Done() if is_kept else Refused("full")
            case messages.ListHolds():
                return messages.Held(disk.holds.all)
            case messages.GetStatus():
                return self.status()

    def _in_steps(self, link: Link, request: Request, work: Callable[[], Awaitable[Reply]]) -> None:
        """For an answer whose size an area chooses. Others are served between its steps."""

        async def answer() -> None:
            try:
                reply = await work()
            except OSError as error:
                log.error("cannot answer %s: %s", link.peer, error)
                reply = Refused("disk_error")
            reply.id = request.id
            link.send(messages.encode(reply))

        self._long_answers.add(task := asyncio.create_task(answer()))
        task.add_done_callback(self._long_answers.discard)

    async def _describe_much(self, request: messages.Describe) -> Reply:
        was_current = self.peers.current
        promised = await self.disk.promises.within_in_steps(request.area, request.span)
        reply = self._describe(request, promised)
        reply.current &= was_current
        return reply

    def _describe(self, request: messages.Describe, promised: list[Claim]) -> messages.Described:
        disk, area = self.disk, request.area
        held = clipped(disk.holds.spans(area), request.span)
        reply = messages.Described(
            promised=promised,
            slots=sorted(disk.samples.slots),
            expired_before_ms=disk.kept_from_ms(area),
            current=self.peers.current,
            stores=list(self.peers.links.stores),
            has_left=area not in disk.areas,
            backlogs=[note for note in disk.backlogs.notes() if area_of(note[0]) == area],
            held=held if disk.holds.is_confirmed else None,
            perhaps_held=[] if disk.holds.is_confirmed else held,
        )
        if request.with_areas:
            areas = disk.areas | self.peers.sampled_areas()
            reply.areas = sorted(areas) if disk.samples.is_surveyed else None
        return reply

    def _put(self, link: Link, request: messages.Put) -> Reply | None:
        batch = verify(request.blob)
        if batch.name.half != self._half_of[link.peer]:
            raise DamagedBatch("the batch is another area's")
        self.disk.note_offer(batch.name, request.clock_ms)
        if reason := self.disk.refusal(batch.name):
            if reason != "out_of_time":
                self.disk.turned_away.note(batch)
            return Refused(reason)
        self.intake.add_batch(batch, (link, request.id))
        self.referee.look_at(batch)
        return None

    def _promise(self, link: Link, request: messages.Promise) -> Reply | None:
        if request.area not in self.disk.areas and request.area not in self.peers.sampled_areas():
            return Refused("absent")
        earliest_ms, latest_ms = self.disk.expired_before_ms, self.disk.accepted_ms[1] + SLOT_MS
        if link.role == "area":  # it can have stored nothing earlier
            earliest_ms = max(earliest_ms, self.disk.accepted_ms[0] - SLOT_MS)
        rows = [
            (request.area, lane, max(start, earliest_ms), end)
            for lane, start, end in request.claims
            if max(start, earliest_ms) < end and (end <= latest_ms or link.role != "area")
        ]
        if rows and link.role == "area":
            self.disk.note_acknowledging(self._half_of[link.peer], min(row[2] for row in rows))
        self.intake.add_promises(rows, (link, request.id))
        return None

    def _find(self, link: Link, request: messages.Find) -> Reply:
        """An area pays for the time that its listings take, which tiny batches can make long."""
        area, is_area = request.area, link.role == "area"
        if is_area and not self._listing[self._half_of[link.peer]].spend(0):
            return Refused("busy")
        started_s, limit = time.thread_time(), AREA_NAMES if is_area else messages.MAX_NAMES
        found = self.disk.samples.find(area, request.span, limit, request.after)
        if is_area:
            self._listing[self._half_of[link.peer]].spend(time.thread_time() - started_s)
        return messages.Found(
            list(found), sequences=list(found.values()), is_catching_up=self.repairer.is_catching_up
        )

    def _left_by(self, link: Link, request: messages.Find) -> Reply | None:
        half = self._half_of[link.peer]
        is_busy = half in self._succeeding or link.unsent_bytes() > FETCH_BYTES // 2
        if is_busy or not self._succession[half].spend(0):
            return Refused("busy")
        self._succeeding.add(half)
        self._in_steps(link, request, partial(self._for_successor, half, request.span[1]))
        return None

    async def _for_successor(self, half: int, before_ms: int) -> Reply:
        try:
            step = partial(_charged, self._succession[half])
            return await left_by(self.disk, half, before_ms, step)
        finally:
            self._succeeding.remove(half)

    def _fetch(self, link: Link, request: messages.Fetch) -> Reply:
        is_area = link.role == "area"
        if is_area and link.unsent_bytes() > FETCH_BYTES // 2:  # it asks, and does not read
            return Refused("busy")
        batches = self.disk.samples.get_some(request.names, FETCH_BYTES) if request.names else []
        blobs = [batch.blob if batch else b"" for batch in batches]
        if is_area:
            half, size_bytes = self._half_of[link.peer], sum(map(len, blobs))
            if size_bytes > FETCH_BYTES // 2:  # so it may want more
                self.intake.read_at_s = time.monotonic()
            if area_of(half) in self.disk.paired:  # it reads all of them
                self.intake.take_turns(link, half, size_bytes)
            elif not self._reading[half].spend(size_bytes):
                return Refused("busy")
        return messages.Fetched(blobs)

    def _poll(self, request: messages.PeerPoll) -> Reply:
        disk, promises = self.disk, self.disk.promises
        after = request.after_change if request.incarnation == promises.incarnation else 0
        rows, last_change = promises.changed_after(after, PROMISES_PER_POLL)
        return messages.Polled(
            clock_s=disk.clock.wall(),
            trusted_clock_s=0.0,
            incarnation=promises.incarnation,
            last_change=last_change,
            promises=rows,
            more_promises=len(rows) == PROMISES_PER_POLL,
            tips={slot: state.tip for slot, state in disk.samples.states.items()},
            surveyed=disk.samples.is_surveyed,
            sealed_digest=disk.sealed.digest(),
            holds_digest=disk.holds.digest,
            sampled_areas=ranges_of(disk.sampled_areas()),
            retiring=disk.settings.retiring,
            held_bytes=disk.held_bytes,
            backlogs=disk.backlogs.notes(),
            greedy_areas=disk.greedy_areas(),
            current=self.peers.current,
            wants_to_be_alone=self.peers.wants_to_be_alone,
            cannot_write=self.cannot_write,
            held_usage=self.trimmer.counted(),
            can_vouch=True,
            area_needs=disk.area_needs,
            restored_ms=disk.restored.at_ms,
        )

    def _tail(self, request: messages.Tail) -> Reply:
        if request.slot not in self.disk.samples.slots:
            return Refused("absent")
        with self.disk.samples.using(request.slot) as file:
            rows = file.names_after(request.after, request.until, messages.MAX_NAMES)
        more = len(rows) == messages.MAX_NAMES
        return messages.Tailed([name for _, name in rows], rows[-1][0] if more else request.until)

    def status(self) -> messages.StoreStatus:
        samples = self.disk.samples
        unexpired = [slot for slot in samples.slots if slot >= self.disk.first_slot]
        return messages.StoreStatus(
            name=self._context.name,
            current=self.peers.current and not self.peers.may_be_marked,
            linked_areas=len(self._linked_halves),
            stored_bytes=samples.usage.total(),
            room_bytes=self.disk.room_bytes,
            ingest_bytes_per_s=self.intake.bytes_per_s(),
            oldest_s=min(unexpired) * SLOT_MS / 1000 if unexpired else None,
            caught_up_with=sorted(self.repairer.caught_up_with),
            retiring=self.repairer.retiring,
            repaired_batches=self.repairer.repaired_batches,
            damaged_batches=samples.damaged_batches,
            problems=[problem for problem in self._problems() if problem],
            started_at=self._started_at_s,
            held_bytes=self.disk.held_usage.total(),
            clock_s=self.disk.clock.wall(),
            needed_bytes=self.peers.needed_bytes(),
            settings_version=self._context.config.version,
            settings_checksum=self._context.config.short_checksum(),
            differing_areas=self.referee.differing_areas(),
            cannot_write=self.cannot_write,
            unlinked_areas=self._unlinked_areas(),
        )

    def _unlinked_areas(self) -> int:
        unlinked = self._area_of.keys() - self._linked_halves
        return sum(self._area_of[name] in self.repairer.future_areas for name in unlinked)

    def _problems(self) -> list[str]:
        disk = self.disk
        problems = [self.intake.problem()]
        needs = disk.needs
        capacity = disk.samples.usage.total() - disk.held_usage.total() + disk.room_bytes
        if disk.room_bytes <= 0:
            problems.append(
                "its disk is full, so it takes no samples; nothing acknowledged is deleted early. "
                "Free some space, add stores, or lower archive.retention_s"
            )
        elif (needed := self.peers.needed_bytes()) > capacity:
            when = " if a store is lost or an area lies" * (sum(needs.values()) <= capacity)
            problems.append(
                f"at this rate its disk is full before samples expire{when}: they need "
                f"{needed / 1e9:.1f} GB, and it has {capacity / 1e9:.1f} GB"
            )
        elif large := _areas(disk.outgrowing):
            problems.append(
                f"at this rate areas {large} use up their share of its disk before samples expire. "
                "Give their `pmus` in the description, or raise it"
            )
        if greedy := _areas(disk.greedy_areas()):
            problems.append(f"areas {greedy} have used up their share of its disk")
        if short := _areas(set().union(*self.repairer.short_of_room.values())):
            problems.append(
                f"it cannot copy all the samples of areas {short}, which so lack a copy. "
                "Give it more space, or give those areas' `pmus`"
            )
        if abs(disk.clock.wall() - disk.clock.consensus_s()) > CLOCK_ERROR_S:
            problems.append("its clock is more than a minute from the other stores'")
        if (
            disk.held_bytes
            == disk.settings.held_bytes
            < min(disk.held_usage.total(), self.peers.held_bytes())
        ):
            problems.append(
                "its archive.held_bytes is less than it holds: "
                "events' samples will be released once every store has that setting"
            )
        problems.append(self.trimmer.problem())
        future_bytes = sum(disk.held_usage[area] for area in self.repairer.future_areas)
        if self.repairer.retiring and future_bytes > self.peers.held_bytes():
            problems.append(
                "its archive.held_bytes is too small to take over from the retiring stores. "
                "Raise it before you remove them, or events' samples will be released"
            )
        if disk.promises.awaits_salvage:
            problems.append("it could not read its acknowledged ranges, and is trying again")
        elif not self.peers.current:
            problems.append("it has not heard from every other store since it started")
        return problems

    async def _keep_up(self) -> None:
        disk = self.disk
        while True:
            disk.check_in_place()
            try:
                if self.peers.current and (put_off := disk.restored.settle()):
                    await disk.promises.add_in_steps(disk.kept_parts(put_off))
                disk.measure_if_due()
                disk.samples.notice_removals()
                disk.samples.close_idle()
                disk.sealed.retry_unreadable()
                await disk.expire()
                for slot in sorted(disk.samples.slots - disk.samples.states.keys(), reverse=True):
                    if slot in disk.samples.slots:
                        disk.samples.state(slot)
                    await asyncio.sleep(0)
            except OSError as error:
                log.error("upkeep failed: %s", error)
            await asyncio.sleep(UPKEEP_S)

    async def _rewrite(self) -> None:
        while True:
            await self.scrubber.salvage()
            try:
                await self.trimmer.trim()
                await self.surplus.free_a_slot()
            except OSError as error:
                log.error("cannot delete the samples that it need not keep: %s", error)
            await asyncio.sleep(UPKEEP_S)
