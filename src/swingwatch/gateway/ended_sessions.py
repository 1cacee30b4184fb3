"""Notes a gateway's ended sessions in the ledger, so that an old disk brings none back."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import msgspec

from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.gateway.tokens import (
    EXPIRED_READS_S,
    end_sessions,
    forget_ends,
    load_holders,
    unnoted_ends,
)
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.etcd import Etcd, Json, put, read

ENDED = b"1/ended-sessions/"
LOOK_EVERY_S = 1.0
MOST_ENDED = 2000

Sessions = dict[str, int]  # when each expires, by its token's hash


class EndedSessions:
    """It follows the folder, since `token revoke` ends sessions there too."""

    def __init__(self, context: NodeContext, etcd: Etcd, now_s: Callable[[], float]) -> None:
        self._folder, self._key = context.data_dir, ENDED + context.name.encode()
        self._etcd, self._now_s = etcd, now_s
        self._compared = Sessions()  # what the disk had when the ledger was last asked

    async def run(self) -> None:
        while True:
            with suppress(Unavailable, UserError, OSError):  # the next look makes up for it
                await self.compare()
            await asyncio.sleep(LOOK_EVERY_S)

    async def compare(self) -> None:
        holders = await asyncio.to_thread(load_holders, self._folder)
        present = {each.sha256: each.expires_at or 0 for each in holders}
        ended = await asyncio.to_thread(unnoted_ends, self._folder)
        if not ended and present == self._compared:
            return
        noted = await self._noted()
        if ended:
            since_s = self._now_s() - EXPIRED_READS_S
            kept = [each for each in (noted | ended).items() if each[1] > since_s][-MOST_ENDED:]
            noted = await self._noted(put(self._key, msgspec.json.encode(dict(kept))))
        await asyncio.to_thread(end_sessions, self._folder, lambda own: own.sha256 in noted)
        await asyncio.to_thread(forget_ends, self._folder, ended)
        self._compared = present

    async def _noted(self, *steps_before: Json) -> Sessions:
        outcome = await self._etcd.transact([*steps_before, read(self._key, self._key + b"\0")])
        for pair in outcome.pairs(-1):
            with suppress(msgspec.DecodeError, UnicodeDecodeError):
                return msgspec.json.decode(pair.value, type=Sessions)
        return {}
