"""The leader reaches a machine's areas with one table, which one of them, the relay, hands out.

1. Only targets, their replies and routine receipts go in tables. Reports never do, so no relay
   has a hand in a vote, a swing or the time.
2. Each row is numbered, and signed with a key that only its area and that coordinator have. So a
   relay can drop or delay a row, but cannot forge or replay one.
3. An area that has left a row unanswered is reached directly, and is no relay, until it answers
   or a minute has passed. The areas of a machine take turns as its relay, for a minute each.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from hashlib import blake2b
from hmac import compare_digest
from math import ceil, inf
from operator import itemgetter

import msgspec

from swingwatch.protocol.messages import MAX_ROWS, Mailbox, Receipt, Reply, Table, Target, ToArea

FEWEST_ROWS = 3  # with fewer, a table saves nothing
TURN_S = DIRECT_FOR_S = 60.0
SIGNATURE_BYTES, NUMBER_BYTES = 16, 6

_encode = msgspec.msgpack.Encoder().encode
_decode_reply = msgspec.msgpack.Decoder(Reply).decode
_decode_row = msgspec.msgpack.Decoder(Target | Receipt).decode


class Seal:
    def __init__(self, key: bytes) -> None:
        self._keyed = blake2b(key=key, digest_size=SIGNATURE_BYTES)

    def sign(self, number: bytes, message: Target | Receipt | Reply) -> bytes:
        (keyed := self._keyed.copy()).update(body := number + _encode(message))
        return keyed.digest() + body

    def check(self, row: bytes) -> tuple[bytes, bytes]:
        """Its number and its message. Both are empty if it is forged."""
        (keyed := self._keyed.copy()).update(body := row[SIGNATURE_BYTES:])
        if compare_digest(keyed.digest(), row[:SIGNATURE_BYTES]):
            return body[:NUMBER_BYTES], body[NUMBER_BYTES:]
        return b"", b""


class Addressee:
    """An area's side, for one link to a coordinator."""

    def __init__(self, mailbox: Mailbox) -> None:
        self.mailbox, self.seal, self.number = mailbox, Seal(mailbox.key), b""

    def read(self, row: bytes) -> Target | Receipt | None:
        number, message = self.seal.check(row)
        if number <= self.number:
            return None
        self.number = number
        return _decode_row(message)


@dataclass(slots=True)
class _Route:
    half: int
    mailbox: Mailbox
    seal: Seal
    group: tuple[str, int]
    awaited: bytes | None = None  # the number of its last target
    direct_until_s: float = -inf


class Tables:
    """A coordinator's side."""

    def __init__(self, machines: Mapping[int, str]) -> None:
        """`machines` is by half."""
        self._machines, self._count = machines, 0
        self._routes: dict[int, _Route] = {}

    def set_mailbox(self, half: int, mailbox: Mailbox | None) -> None:
        if mailbox is None:
            self._routes.pop(half, None)
        elif half not in self._routes or self._routes[half].mailbox != mailbox:
            group = self._machines[half], mailbox.network
            self._routes[half] = _Route(half, mailbox, Seal(mailbox.key), group)

    def pack(
        self, messages: Iterable[tuple[int, Target | Receipt]], now_s: float
    ) -> Iterator[tuple[int, ToArea]]:
        """What to send in their place. They must be all targets or all receipts."""
        groups = defaultdict(list)
        for half, message in sorted(messages, key=itemgetter(0)):
            if (route := self._routes.get(half)) and now_s >= route.direct_until_s:
                groups[route.group].append((route, message))
            else:
                yield half, message
        for group in groups.values():
            if len(group) < FEWEST_ROWS:
                yield from ((route.half, message) for route, message in group)
            else:
                count = ceil(len(group) / MAX_ROWS)
                yield from (self._table(group[first::count], now_s) for first in range(count))

    def _table(
        self, group: list[tuple[_Route, Target | Receipt]], now_s: float
    ) -> tuple[int, Table]:
        self._count += 1
        number, rows = self._count.to_bytes(NUMBER_BYTES), []
        wants_replies = isinstance(group[0][1], Target)
        for route, message in group:
            rows.append((route.half, route.mailbox.name, route.seal.sign(number, message)))
            if wants_replies:
                route.awaited, route.direct_until_s = number, now_s + DIRECT_FOR_S
        return rows[int(now_s // TURN_S) % len(rows)][0], Table(rows, wants_replies)

    def unpack(self, rows: Iterable[tuple[int, bytes]]) -> list[tuple[int, Reply]]:
        """A bad row is only dropped: either the relay or the area may have spoilt it."""
        replies = []
        for half, row in rows:
            if route := self._routes.get(half):
                number, message = route.seal.check(row)
                if number == route.awaited:
                    try:
                        replies.append((half, _decode_reply(message)))
                    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
                        continue
                    route.awaited, route.direct_until_s = None, -inf
        return replies
