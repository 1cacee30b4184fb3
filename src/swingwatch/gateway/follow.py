"""Follows the ledger through any number of gateways, with no gap and no repeat.

It listens to all of them at once and takes each record from whichever is first, so a gateway that
dies, hangs or loses the ledger costs no time at all.
"""

import asyncio
import logging
import math
import time
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from contextlib import aclosing, asynccontextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import aiohttp
import msgspec
from aiohttp.http_exceptions import HttpProcessingError

from swingwatch.arrays import DEADLINE_S, STEP_S
from swingwatch.errors import UserError
from swingwatch.gateway.clock import ClusterClock
from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.events import StreamEvent, parse_events
from swingwatch.gateway.overdue import (
    STALE_S,
    TICK_S,
    Deadlines,
    Overdue,
    OverdueReason,
    can_be_late,
    overdue,
    overdue_by,
    tick,
)
from swingwatch.gateway.positions import Position
from swingwatch.ledger.chain import Entry
from swingwatch.net.learnt_revocations import LearntRevocations
from swingwatch.net.tls import gateway_trust
from swingwatch.protocol.timing import EARLY_S, latest_end
from swingwatch.record import Record

log = logging.getLogger(__name__)

SILENCE_S = 5.0  # a gateway sends a heartbeat every 2 s
LEAST_LAG_S, MOST_LAG_S = 0.1, 0.5  # of a heartbeat, beyond which the time is measured again
RECONNECT_S = 0.25
LEARN_EVERY_S, FIRST_LEARNING_S = 30.0, 1.0
LONGEST_LINE_BYTES = 1 << 20
UNREAD_LIMIT = 256
BUSY_STATUSES = (408, 425, 429)  # by which a proxy asks for another try
_FAILURES = (aiohttp.ClientError, HttpProcessingError, OSError, ValueError, msgspec.DecodeError)


class NotAGateway(UserError):
    """A wrong address, or a proxy that has no route to its gateway just now."""


class Published(NamedTuple):
    record: Record
    body: bytes  # as served
    sequence: int
    url: str  # the gateway that delivered it first
    received_s: float  # by this machine's wall clock
    is_current: bool = True  # false for an old revision or refusal
    id: str = ""  # to resume after it. That is its sequence, except after a ledger has lost records


class Late(Overdue, kw_only=True):
    """An estimate that came after its deadline. It is history, so it stands as `overdue` does."""

    reason: OverdueReason = "late"
    recorded: bool = True
    age_s: float  # since its window's end
    published: Published


def open_session(token: str | None = None, authority: Path | None = None) -> aiohttp.ClientSession:
    """`authority` is a PEM file to trust in place of the system's."""
    trust = gateway_trust(authority, LearntRevocations(authority)) if authority else True
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=trust, limit=0),
        headers={"Authorization": f"Bearer {token}"} if token else None,
        timeout=aiohttp.ClientTimeout(connect=SILENCE_S, sock_read=SILENCE_S),
        read_bufsize=LONGEST_LINE_BYTES,
    )


async def read_stream(
    session: aiohttp.ClientSession,
    url: str,
    after_sequence: Position | int | None = None,
    first_end: int | None = None,
    *,
    brief: bool = False,
) -> AsyncGenerator[StreamEvent, None]:
    """One connection's events, unfiltered. Raises UserError where trying again cannot help."""
    headers = {} if after_sequence is None else {"Last-Event-ID": str(after_sequence)}
    query = {"first_end": first_end} if first_end and after_sequence is None else {}
    query |= {"brief": 1} if brief else {}
    address = f"{url.rstrip('/')}/v1/stream"
    async with session.get(address, params=query, headers=headers) as response:
        if response.status in (401, 403):
            raise UserError(f"{url} needs a valid token")
        if response.status in (409, 410):
            raise UserError(f"{url}: {(await response.json())['error']}")
        may_pass = response.status >= 500 or response.status in BUSY_STATUSES
        if not may_pass and response.content_type != "text/event-stream":
            raise NotAGateway(f"{url} is not a swingwatch gateway (HTTP {response.status})")
        response.raise_for_status()
        async for event in parse_events(response.content):
            yield event


async def _connect(session: aiohttp.ClientSession, url: str) -> None:
    """Leaves a connection open for the next request, so that it takes one round trip alone."""
    async with session.head(f"{url.rstrip('/')}/healthz"):
        pass


@asynccontextmanager
async def learning(urls: Sequence[str], authority: Path | None) -> AsyncIterator[None]:
    """Hears of revoked keys meanwhile. It first waits for answers, so that none gets a token."""
    if not authority or not (revoked := LearntRevocations(authority)).signers:
        yield
        return
    asked = {url: asyncio.Event() for url in urls}

    async def keep_asking(url: str) -> None:
        address = f"{url.rstrip('/')}/authority.pem"
        once = {"Connection": "close", "Accept-Encoding": "identity"}
        while True:
            with suppress(EOFError, *_FAILURES):
                async with session.get(address, headers=once, allow_redirects=False) as response:
                    size = min(response.content_length or 0, LONGEST_LINE_BYTES)
                    revoked.learn(await response.content.readexactly(size))
            asked[url].set()
            await asyncio.sleep(LEARN_EVERY_S)

    async with open_session(authority=authority) as session:
        tasks = [asyncio.create_task(keep_asking(url)) for url in asked]
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(FIRST_LEARNING_S):
                    for event in asked.values():
                        await event.wait()
            yield
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)


async def follow(
    urls: Sequence[str],
    after_sequence: int | str | None = None,
    *,
    token: str | None = None,
    authority: Path | None = None,
) -> AsyncIterator[Published | Overdue]:
    """Every record after `after_sequence` (default: from now), and each overdue window, for ever.

    To resume, give the `id` of the last record.
    An estimate that is no longer current as it is handed over comes as `Late`.
    """
    merger = _Merger(urls, after_sequence)
    async with learning(urls, authority), open_session(token, authority) as session:
        tasks = [asyncio.create_task(merger.listen(session, url)) for url in merger.urls]
        tasks += [asyncio.create_task(merger.keep_measuring(session, url)) for url in merger.urls]
        tasks.append(asyncio.create_task(merger.announce_overdue_windows()))
        try:
            while True:
                item = await merger.unread.get()
                if isinstance(item, UserError):
                    raise item
                yield merger.aged(item) if isinstance(item, Published) else item
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)


class _Merger:
    def __init__(self, urls: Sequence[str], after_sequence: int | str | None) -> None:
        self.urls = list(dict.fromkeys(urls))
        self.unread: asyncio.Queue[Published | Overdue | UserError] = asyncio.Queue()
        self._position = None if after_sequence is None else Position.read(str(after_sequence))
        self._sequence = self._position.sequence if self._position else None
        self._hash: str | None = None  # of the last record
        self._owed_end: int | None = None  # the first window that a stream with no position owes
        self._lags = {url: asyncio.Event() for url in self.urls}
        self._usual_lags_s = dict.fromkeys(self.urls, LEAST_LAG_S)
        self._clock = ClusterClock()
        self._deadlines = Deadlines()
        self._started_s = time.monotonic()
        self._connected: set[str] = set()
        self._refusing: set[str] = set()

    async def listen(self, session: aiohttp.ClientSession, url: str) -> None:
        """Gives up only once every gateway has refused: one may just be misconfigured."""
        reported = ""
        while True:
            try:
                await self._read(session, url)
                continue
            except aiohttp.ClientConnectorCertificateError as error:
                trouble = f"{url}: {error.certificate_error}"
                self._refusing.add(url)
            except UserError as error:
                trouble = str(error)
                if not (isinstance(error, NotAGateway) and url in self._clock.sources):
                    self._refusing.add(url)  # an address that has given a stream is not wrong
            except _FAILURES as error:
                trouble = f"no stream from {url}: {str(error) or type(error).__name__}"
            if len(self._refusing) == len(self.urls):
                return self.unread.put_nowait(UserError(trouble))
            if url in self._connected or trouble != reported:
                log.warning("%s", reported := trouble)
            self._connected.discard(url)
            await asyncio.sleep(RECONNECT_S)

    async def _read(self, session: aiohttp.ClientSession, url: str) -> None:
        """Returns if the stream began past our position or a window that we are owed, and
        must be asked for the gap."""
        if url not in self._clock.sources:
            await _connect(session, url)
        asked_s: float | None = time.monotonic()
        first_end = self._owed_end
        async with aclosing(read_stream(session, url, self._position, first_end)) as events:
            async for event in events:
                self._connected.add(url)
                self._refusing.discard(url)
                await self._room()
                if event.name == "time":
                    self._note_time(url, time_s := float(event.data), asked_s)
                    if asked_s is not None and self._sequence is None and first_end is None:
                        self._owed_end = self._owed_end or self._first_end(time_s)
                        if time_s > self._owed_end - EARLY_S:
                            return
                    asked_s = None
                elif event.name in ("record", "late") and event.id is not None:
                    if self._sequence is None or event.id == self._sequence + 1:
                        position = Position(event.id, event.hash)
                        self._accept(position, event.data, url, is_late=event.name == "late")
                    elif event.id > self._sequence:
                        return
        raise ConnectionError("the gateway closed it")

    async def keep_measuring(self, session: aiohttp.ClientSession, url: str) -> None:
        """A new stream begins with a heartbeat, so opening one is a round trip."""
        while await self._lags[url].wait():
            with suppress(UserError, StopAsyncIteration, *_FAILURES):  # `listen` reports these
                await _connect(session, url)
                asked_s = time.monotonic()
                async with aclosing(read_stream(session, url)) as events:
                    self._note_time(url, float((await anext(events)).data), asked_s)
                self._usual_lags_s[url] = min(MOST_LAG_S, LEAST_LAG_S + time.monotonic() - asked_s)
            self._lags[url].clear()

    def _note_time(self, url: str, time_s: float, asked_s: float | None) -> None:
        """A heartbeat waits in the same queue as the records. Only a round trip bounds its age."""
        self._clock.report(url, time_s, math.inf if asked_s is None else time_s - asked_s)
        heard_s, bounds = self._clock.sources[url]
        if asked_s is None and heard_s + bounds.most_s - time_s > self._usual_lags_s[url]:
            self._lags[url].set()

    def _accept(self, position: Position, body: bytes, url: str, *, is_late: bool) -> None:
        received_s, now_s = time.time(), self._clock.now_s()
        record = decode_record(body)
        if self._hash and record.previous_hash not in (None, self._hash):
            raise UserError(f"{url} serves a ledger that has lost record {self._sequence}")
        self._position, sequence = position, position.sequence
        self._sequence, self._hash = sequence, Entry(sequence, body).hash
        item = Published(record, body, sequence, url, received_s, id=str(position))
        is_late |= can_be_late(record) and self._deadlines.is_late(record.window.end, now_s)
        self._deadlines.see(record)
        self.unread.put_nowait(_late(item, now_s) if is_late else item)

    def aged(self, item: Published) -> Published | Late:
        """It may have waited here for a caller that was busy."""
        now_s, record = self._clock.now_s(), item.record
        age_s, is_ambient_estimate = (
            now_s - record.window.end,
            record.series == "ambient" and record.modes,
        )
        if (can_be_late(record) and age_s > DEADLINE_S) or (
            is_ambient_estimate and age_s >= STALE_S["ambient"]
        ):
            return _late(item, now_s)
        return item._replace(is_current=self._deadlines.is_current(record, now_s))

    def _first_end(self, now_s: float) -> int:
        """Returns the end of the first window to close since this client started."""
        return latest_end(now_s - (time.monotonic() - self._started_s)) + STEP_S

    async def announce_overdue_windows(self) -> None:
        """It keeps its own deadlines, as a gateway's `overdue` may mean only that it is cut off."""
        while True:
            await tick(self._clock)
            await self._room()
            now_s = self._clock.now_s()
            for end in self._deadlines.newly_overdue(now_s, self._first_end(now_s)):
                missing = overdue_by(self._clock, end)
                self.unread.put_nowait(
                    missing if self._connected else overdue(end, "no_word_from_gateways")
                )

    async def _room(self) -> None:
        while self.unread.qsize() >= UNREAD_LIMIT:
            await asyncio.sleep(TICK_S)


def _late(item: Published, now_s: float) -> Late:
    series, window = item.record.series, item.record.window
    age_s = round(now_s - window.end, 3)
    return Late(
        series=series, window=window, age_s=age_s, published=item._replace(is_current=False)
    )
