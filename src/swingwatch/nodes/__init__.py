"""The thin processes that join state machines to sockets, timers and disks."""

from collections.abc import Awaitable, Callable

from swingwatch.config import NodeContext

Runner = Callable[[NodeContext], Awaitable[None]]
