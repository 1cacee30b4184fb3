"""Calls a state machine's `poll` after each batch of events, and whenever it asks to be."""

import asyncio
import time
from collections.abc import Callable
from typing import NoReturn


class Poller:
    """It uses plain callbacks, as an event and a task would double the cost of each wake."""

    def __init__(self, poll: Callable[[float, float], float]) -> None:
        self._poll = poll
        self._failure: asyncio.Future[NoReturn] | None = None  # while it runs
        self._next: asyncio.Handle | None = None
        self._is_woken = False

    def wake(self) -> None:
        if self._failure and not self._is_woken:
            if self._next:
                self._next.cancel()
            self._is_woken, self._next = True, self._failure.get_loop().call_soon(self._call)

    async def run(self) -> NoReturn:
        self._failure, self._is_woken = asyncio.get_running_loop().create_future(), False
        try:
            self._call()
            await self._failure
        finally:
            self._failure = None

    def _call(self) -> None:
        if not (failure := self._failure) or failure.done():
            return
        self._is_woken, self._next = False, None
        try:
            due_s = self._poll(time.monotonic(), time.time())
        except Exception as error:
            failure.set_exception(error)
            return
        if not self._is_woken:
            self._next = failure.get_loop().call_later(max(0, due_s - time.monotonic()), self._call)
