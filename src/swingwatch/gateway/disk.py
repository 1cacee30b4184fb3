"""A request never waits long for the gateway's own disk. Work in the background may."""

import asyncio
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from typing import TypeVar, TypeVarTuple

READ_WITHIN_S = 3.0
WRITE_WITHIN_S = 10.0  # a durable write takes several syncs

Arguments = TypeVarTuple("Arguments")
Result = TypeVar("Result")
# True in a request's task and in the tasks that it starts, so that no route can forget its limit.
in_request = ContextVar("in_request", default=False)


class DiskTrouble(Exception):
    pass


class FailingDisk(DiskTrouble):
    pass


class SlowDisk(DiskTrouble):
    def __init__(self) -> None:
        super().__init__("this gateway's disk is slow or busy, and has not answered in time")


async def in_time(work: Awaitable[Result], within_s: float) -> Result:
    """Raises SlowDisk. Work that a thread has begun goes on."""
    try:
        async with asyncio.timeout(within_s):
            return await work
    except TimeoutError:
        raise SlowDisk from None


async def on_disk(work: Callable[[*Arguments], Result], *arguments: *Arguments) -> Result:
    """Does a request's work on files in a thread. Raises DiskTrouble."""
    try:
        return await in_time(asyncio.to_thread(work, *arguments), WRITE_WITHIN_S)
    except OSError as error:
        raise FailingDisk(f"this gateway's disk fails: {error.strerror}") from None
