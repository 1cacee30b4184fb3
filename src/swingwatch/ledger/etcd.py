"""etcd's JSON gateway: one member, or whichever answers first."""

import asyncio
import logging
import time
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from math import inf
from typing import Any, Self, TypeVar
from urllib.parse import urlsplit

import aiohttp
import msgspec
from msgspec import Struct, field
from msgspec.structs import replace

from swingwatch.arrays import DEADLINE_S
from swingwatch.config import Node, NodeContext
from swingwatch.ledger.centres import BothCentres, Header
from swingwatch.ledger.chain import BrokenChain, RecordsLost, Unavailable
from swingwatch.ledger.connections import Attempt, Connections
from swingwatch.ledger.keys import ALONE, NOTHING, PROMOTED
from swingwatch.net.addresses import https_url

log = logging.getLogger(__name__)

LOOK_UP_EVERY_S = 0.5
MAX_STEPS = 4096  # in one transaction
TIMEOUT_S: float = DEADLINE_S  # a shorter wait would give up on an answer that is still of use
HEDGE_S = 0.1
HEDGE_RATIO = 2  # slow answers space the repeats out, as each would load a slow disk further
TIMES_KEPT = 3
EAGER_HEDGES = 15  # enough to span an election; later ones are spaced out
LATE_HEDGE_S = 0.5
SLOWEST_BYTES_PER_S = 2e6  # a large request gets this long before it is sent again
ARRIVING_S = 1.0  # the longest pause in an answer that counts as still arriving
RACE_S = 0.3  # for which large answers share the link, before only the fastest goes on
REWATCH_S = 0.2
WAITING_BATCHES = 8
COMPARISONS = 3

Json = dict[str, Any]
Reply = TypeVar("Reply")
Answer = TypeVar("Answer", "Range", "Outcome")


class Pair(Struct):
    key: bytes
    value: bytes = b""
    version: int = 0
    create_revision: int = 0
    mod_revision: int = 0


class Range(Struct):
    header: Header = field(default_factory=Header)
    kvs: list[Pair] = []
    count: int = 0

    def all_pairs(self) -> list[Pair]:
        return self.kvs


class _Response(Struct):
    response_range: Range = field(default_factory=Range)


class Outcome(Struct):
    header: Header
    succeeded: bool = False
    responses: list[_Response] = []

    def pairs(self, step: int) -> list[Pair]:
        return self.responses[step].response_range.kvs

    def all_pairs(self) -> list[Pair]:
        return [pair for each in self.responses for pair in each.response_range.kvs]


class _Event(Struct):
    kv: Pair


class _Changes(Struct):
    header: Header = field(default_factory=Header)
    canceled: bool = False
    events: list[_Event] = []


class _WatchLine(Struct):
    result: _Changes


def past(prefix: bytes) -> bytes:
    """The first key after all those that start with `prefix`."""
    return prefix[:-1] + bytes([prefix[-1] + 1])


def read(key: bytes, range_end: bytes = b"", **options: object) -> Json:
    return {"request_range": {"key": key, "range_end": range_end, **options}}


def put(key: bytes, value: bytes) -> Json:
    return {"request_put": {"key": key, "value": value}}


def delete(key: bytes) -> Json:
    return {"request_delete_range": {"key": key}}


def written(key: bytes, times: int) -> Json:
    """Holds if the key was put exactly this often. Zero means absent."""
    return {"key": key, "target": "VERSION", "result": "EQUAL", "version": times}


def exists(key: bytes) -> Json:
    return {"key": key, "target": "VERSION", "result": "GREATER", "version": 0}


def holds(key: bytes, value: bytes) -> Json:
    return {"key": key, "target": "VALUE", "result": "EQUAL", "value": value}


class Member(Struct):
    id: int = field(name="ID")
    name: str = ""  # empty until its first start
    peer_urls: list[str] = field(name="peerURLs", default_factory=list)
    is_learner: bool = field(name="isLearner", default=False)
    client_urls: list[str] = field(name="clientURLs", default_factory=list)

    def is_of(self, node: Node) -> bool:
        return self.name == node.name or https_url(node.host, node.peer_port) in self.peer_urls


class Members(Struct):
    members: list[Member] = []
    member: Member | None = None


class Etcd:
    """Every call raises Unavailable if it gets no good answer, or part of one, in time."""

    def __init__(self, context: NodeContext) -> None:
        self.members = context.config.with_role("ledger")
        self._context = context
        self._is_keeper = any(node.name == context.name for node in self.members)
        self._both = BothCentres(context, self._probe)
        self._listed, self._look_up_at_s = dict[str, Node](), 0.0
        self._preferred = self._logged_revision = 0
        self._took_s: dict[str, deque[float]] = defaultdict(lambda: deque([0.0], TIMES_KEPT))

    async def __aenter__(self) -> Self:
        self._connections = Connections(self._context)
        return self

    async def __aexit__(self, *_: object) -> None:
        self._both.close()
        await self._connections.close()

    async def ask(
        self, member: Node, path: str, body: Json, reply: type[Reply], timeout_s: float = TIMEOUT_S
    ) -> Reply:
        answer = await self._send(member, f"v3/{path}", msgspec.json.encode(body), timeout_s)
        return msgspec.json.decode(answer, type=reply, strict=False)

    def prefer(self, member: Node) -> None:
        """It is asked first, until another answers sooner."""
        self._preferred = self.members.index(member)

    async def metrics(self, member: Node) -> bytes:
        return await self._send(member, "metrics", b"", TIMEOUT_S)

    async def ask_any(
        self, path: str, body: Json, reply: type[Reply], timeout_s: float = TIMEOUT_S
    ) -> Reply:
        """Only for requests that are harmless when they land twice."""
        payload = await self._hedge(f"v3/{path}", msgspec.json.encode(body), timeout_s)
        answer = msgspec.json.decode(payload, type=reply, strict=False)
        if isinstance(answer, Range | Outcome):
            await self._both.confirm(answer.header, timeout_s)
        return answer

    async def _probe(self, member: Node) -> None:
        """It needs no quorum. It is a transaction, so that a learner refuses it."""
        body = {"success": [read(PROMOTED, serializable=True)]}
        try:
            answer = await self.ask(self._listed.get(member.name, member), "kv/txn", body, Outcome)
        except Unavailable:
            await self._look_up_addresses()
            raise
        is_promoted = any(pair.value == member.site.encode() for pair in answer.all_pairs())
        self._both.hear(member.site, answer.header, is_promoted=is_promoted)

    async def _look_up_addresses(self) -> None:
        """A centre can return at an address that this machine's settings do not have yet."""
        if self._context.config.first_centre and time.monotonic() >= self._look_up_at_s:
            self._look_up_at_s = time.monotonic() + LOOK_UP_EVERY_S
            listing = await self.ask_any("cluster/member/list", {}, Members)
            urls = {
                each.name: urlsplit(url) for each in listing.members for url in each.client_urls
            }
            self._listed = {
                node.name: replace(node, host=url.hostname, port=url.port)
                for node in self.members
                if (url := urls.get(node.name))
            }

    async def range(
        self, key: bytes, range_end: bytes = b"", timeout_s: float = TIMEOUT_S, **options: object
    ) -> Range:
        """Linearizable by etcd's read index. Nothing checks what it gives."""
        body = {"key": key, "range_end": range_end, **options}
        return await self._current("kv/range", body, Range, timeout_s)

    async def checked(
        self,
        path: str,
        body: Json,
        reply: type[Answer],
        check: Callable[[Answer], Reply],
        timeout_s: float = TIMEOUT_S,
    ) -> Reply:
        """What `check` makes of the first answer for which it does not raise BrokenChain."""
        first, answered = await self._current(path, body, reply, timeout_s), 0
        try:
            return check(first)
        except BrokenChain as error:
            damage = self._note_damage(first.header, error)
        async with aclosing(self._answers(path, body, reply, timeout_s)) as answers:
            async for answer in answers:
                answered += 1
                with suppress(BrokenChain):
                    return check(answer)
        if answered < len(self.members):
            raise Unavailable(f"{damage}, and no member with a sound copy answers")
        raise damage

    async def agreed(
        self,
        reads: Sequence[Json],
        timeout_s: float = TIMEOUT_S,
        is_proved: Callable[[Outcome], bool] | None = None,
    ) -> Outcome:
        """An answer that `is_proved`, or that two members give. That may raise BrokenChain."""
        body = {"success": reads}
        if is_proved:
            first, is_enough = await self.checked(
                "kv/txn", body, Outcome, lambda each: (each, is_proved(each)), timeout_s
            )
            if is_enough:
                return first
        for tries_left in reversed(range(COMPARISONS)):
            seen, revisions = list[list[list[Pair]]](), set[int]()
            async with aclosing(self._answers("kv/txn", body, Outcome, timeout_s)) as answers:
                async for answer in answers:
                    pairs = [each.response_range.kvs for each in answer.responses]
                    with suppress(BrokenChain):
                        if (is_proved and is_proved(answer)) or pairs in seen:
                            return answer
                        seen.append(pairs)
                        revisions.add(answer.header.revision)
                    if len(revisions) > 1 and tries_left:  # a write landed between their answers
                        break
            if len(seen) < 2:
                break
        raise Unavailable("no two members give the same answer")

    async def logged(
        self, step: Json, check: Callable[[list[Pair]], Reply], timeout_s: float = TIMEOUT_S
    ) -> Reply:
        """A read that goes through Raft's log, so it is current even if the read index is not."""

        def note_revision(outcome: Outcome) -> Reply:
            result = check(outcome.pairs(0))
            self._logged_revision = max(self._logged_revision, outcome.header.revision)
            return result

        body = {"success": [step, delete(NOTHING)]}
        return await self.checked("kv/txn", body, Outcome, note_revision, timeout_s)

    async def transact(
        self,
        steps: Sequence[Json],
        only_if: Sequence[Json] = (),
        otherwise: Sequence[Json] = (),
        timeout_s: float = TIMEOUT_S,
    ) -> Outcome:
        body = {"compare": only_if, "success": steps, "failure": otherwise}
        return await self.ask_any("kv/txn", body, Outcome, timeout_s)

    async def changes(self, prefix: bytes) -> AsyncGenerator[list[Pair]]:
        """Puts under `prefix`, as each member reports them, so with repeats.

        An empty batch means that a watch has just begun, and earlier puts may have been missed.
        """
        batches: asyncio.Queue[list[Pair]] = asyncio.Queue(WAITING_BATCHES)
        watches = [
            asyncio.create_task(self._keep_watching(member, prefix, batches))
            for member in self.members
        ]
        try:
            while True:
                yield await batches.get()
        finally:
            for watch in watches:
                watch.cancel()

    async def _current(
        self, path: str, body: Json, reply: type[Answer], timeout_s: float
    ) -> Answer:
        """Refuses an answer that is older than the last `logged` read, or that may yet be lost."""
        least_revision, give_up_s = self._logged_revision, time.monotonic() + timeout_s
        answer = await self.ask_any(path, body, reply, timeout_s)
        while not self._is_keeper and any(pair.key == ALONE for pair in answer.all_pairs()):
            if time.monotonic() + HEDGE_S >= give_up_s:
                raise Unavailable("one member has started alone, and no other has a copy yet")
            await asyncio.sleep(HEDGE_S)
            answer = await self.ask_any(path, body, reply, timeout_s)
        if answer.header.revision < least_revision:
            self._pass_over()
            if await self._has_gone_back(least_revision, timeout_s):
                self._logged_revision = 0
            raise Unavailable(f"member {answer.header.member_id:x} answered from an old revision")
        return answer

    async def _has_gone_back(self, revision: int, timeout_s: float) -> bool:
        """After `recover` or `restore`, a majority is below it even when asked through the log."""
        body, below = {"success": [delete(NOTHING)]}, 0
        async with aclosing(self._all_answers("kv/txn", body, Outcome, timeout_s)) as answers:
            async for answer in answers:
                if answer.header.revision >= revision:
                    return False
                if (below := below + 1) > len(self.members) // 2:
                    return True
        return False

    async def _answers(
        self, path: str, body: Json, reply: type[Answer], timeout_s: float
    ) -> AsyncGenerator[Answer]:
        """Of all the members that give a current one, as they come."""
        least_revision = self._logged_revision
        async with aclosing(self._all_answers(path, body, reply, timeout_s)) as answers:
            async for answer in answers:
                if answer.header.revision >= least_revision:
                    yield answer

    async def _all_answers(
        self, path: str, body: Json, reply: type[Answer], timeout_s: float
    ) -> AsyncGenerator[Answer]:
        async def ask(member: Node) -> Answer | None:
            with suppress(Unavailable):
                answer = await self.ask(member, path, body, reply, timeout_s)
                await self._both.confirm(answer.header, timeout_s)
                return answer
            return None

        asks = [asyncio.create_task(ask(member)) for member in self.members]
        try:
            for each in asyncio.as_completed(asks):
                if answer := await each:
                    yield answer
        finally:
            for task in asks:
                task.cancel()

    def _note_damage(self, header: Header, error: BrokenChain) -> BrokenChain:
        log.error("%s, on member %x", error, header.member_id)
        self._pass_over()
        return error

    def _pass_over(self) -> None:
        self._preferred = (self._preferred + 1) % len(self.members)

    async def _send(self, member: Node, path: str, payload: bytes, timeout_s: float) -> bytes:
        attempt = self._connections.send(member, path, payload, timeout_s)
        try:
            wait_s = timeout_s
            while not await _first_done([attempt], wait_s):
                if (wait_s := attempt.heard_s + timeout_s - time.monotonic()) <= 0:
                    raise Unavailable(f"{member.name}: no answer")
        finally:
            self._connections.abandon([attempt])
        if isinstance(answer := attempt.task.result(), Unavailable):
            raise answer
        return answer

    async def _hedge(self, path: str, payload: bytes, timeout_s: float) -> bytes:
        """An answer that is still arriving is waited for, and nobody is asked twice meanwhile."""
        attempts: dict[Attempt, int] = {}
        problem, first, size = "no member answered", self._preferred, len(self.members)
        now_s = time.monotonic
        started_s, next_s, turn = now_s(), 0.0, 0
        deadline_s = started_s + timeout_s
        slow_disks_s = HEDGE_RATIO * (min(self._took_s[path]) - HEDGE_S)
        try:
            while True:
                heard_s = max((attempt.heard_s for attempt in attempts), default=-inf)
                if now_s() >= (give_up_s := max(deadline_s, heard_s + timeout_s)):
                    break
                if now_s() >= next_s:
                    self._drop_the_slower(attempts)
                    index = (first + turn) % size
                    member = self.members[index]
                    is_needless = turn >= size and now_s() - heard_s < ARRIVING_S
                    is_busy = index in attempts.values() and self._connections.is_dialling(member)
                    if now_s() < deadline_s and not is_needless and not is_busy:
                        attempts[self._connections.send(member, path, payload, timeout_s)] = index
                    turn += 1
                    pause_s = max(slow_disks_s, HEDGE_S if turn < EAGER_HEDGES else LATE_HEDGE_S)
                    next_s = now_s() + pause_s + len(payload) / SLOWEST_BYTES_PER_S
                for done in await _first_done(list(attempts), min(next_s, give_up_s) - now_s()):
                    index, answer = attempts.pop(done), done.task.result()
                    if isinstance(answer, bytes):
                        self._preferred = index
                        self._took_s[path].append(min(done.began_s, now_s()) - started_s)
                        return answer
                    problem = str(answer)
                    if turn % size:  # a refusal passes the turn on at once, but for one lap only
                        next_s = 0.0
            self._preferred = (first + 1) % size  # there may have been time to ask only that one
            raise Unavailable(f"the ledger gave no answer in {timeout_s:g} s: {problem}")
        finally:
            self._connections.abandon(attempts)

    def _drop_the_slower(self, attempts: dict[Attempt, int]) -> None:
        now_s = time.monotonic()
        racing = [a for a in attempts if a.began_s + RACE_S < now_s < a.heard_s + ARRIVING_S]
        for slower in sorted(racing, key=lambda attempt: attempt.received_bytes)[:-1]:
            del attempts[slower]
            self._connections.abandon([slower])

    async def _keep_watching(
        self, member: Node, prefix: bytes, batches: asyncio.Queue[list[Pair]]
    ) -> None:
        request = {"key": prefix, "range_end": past(prefix), "filters": ["NODELETE"]}
        payload = msgspec.json.encode({"create_request": request})
        while not self._connections.is_closed:
            with suppress(aiohttp.ClientError, OSError, msgspec.DecodeError, Unavailable):
                await self._watch(member, payload, batches)
            await asyncio.sleep(REWATCH_S)

    async def _watch(
        self, member: Node, payload: bytes, batches: asyncio.Queue[list[Pair]]
    ) -> None:
        async with aclosing(self._connections.stream(member, "v3/watch", payload)) as lines:
            async for line in lines:
                changes = msgspec.json.decode(line, type=_WatchLine, strict=False).result
                if changes.canceled:
                    return
                self._both.hear(member.site, changes.header)
                await self._both.confirm(changes.header, TIMEOUT_S)
                await batches.put([event.kv for event in changes.events])


async def insist(request: Callable[[], Awaitable[Reply]]) -> Reply:
    while True:
        try:
            return await request()
        except RecordsLost:
            raise
        except Unavailable:
            await asyncio.sleep(HEDGE_S)


async def _first_done(attempts: list[Attempt], timeout_s: float) -> list[Attempt]:
    if tasks := [attempt.task for attempt in attempts]:
        await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
    else:
        await asyncio.sleep(timeout_s)
    return [attempt for attempt in attempts if attempt.task.done()]
