"""Processes for work whose size an area chooses. The kernel ends one that overruns its time.

journal/what-an-area-can-cost.md says which work runs here. A job and its results are pickled.
"""

import asyncio
import logging
import os
import pickle
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Callable, Sequence
from contextlib import aclosing, suppress
from functools import partial
from pathlib import Path
from typing import Any, Literal, TypeVar

import uvloop

from swingwatch.system.linux import die_with

IDLE_S = 120.0  # after which a process that has had no job ends
SIZE_BYTES = 8
MOST_RESULT_BYTES = 64 << 20  # since the caller's own thread unpickles it
MOST_LOGGED = 100  # lines of a job's log that go with each of its results
ENDING_S = 0.005  # between looks at a process that has closed its socket

Result = TypeVar("Result")
Job = Callable[[], AsyncGenerator[Result]]
Kind = Literal["result", "done", "error"]


class Overrun(Exception):
    """The job needed more of the processor's time than it was given, or gave too much at once."""


class Workers:
    """Each process does one job at a time, and stays for the next, since a start takes 0.3 s."""

    def __init__(self, shared_fds: Sequence[int] = ()) -> None:
        """Every process has those descriptors, under the same numbers."""
        self._shared_fds = shared_fds
        self._idle: dict[_Worker, asyncio.TimerHandle] = {}
        self.used_s = defaultdict[int, float](float)  # processor time, by area

    def close(self) -> None:
        for worker in list(self._idle):
            self._take(worker).end()

    async def call(self, area: int, function: Callable[[], Result], limit_s: float) -> Result:
        """As `stream`, for a plain function."""
        (result,) = [each async for each in self.stream(area, partial(_once, function), limit_s)]
        return result

    async def stream(self, area: int, job: Job[Result], limit_s: float) -> AsyncGenerator[Result]:
        """Gives what the job gives, and raises what it raises. Raises Overrun, ChildProcessError
        if the process ends for another reason, or OSError if it cannot start. The area pays the
        whole limit first, and gets the rest back if the job ends by itself."""
        worker = self._idle_worker() or await _Worker.start(self._shared_fds)
        self.used_s[area] += limit_s
        kind: Kind = "result"
        try:
            await _send(worker.writer, pickle.dumps((limit_s, pickle.dumps(job))))
            while kind == "result":
                kind, content, left_s = await worker.answer()
                if kind == "result":
                    yield content
            self.used_s[area] -= min(left_s, limit_s)
        finally:
            if kind == "result":
                worker.end()
            else:
                loop = asyncio.get_running_loop()
                self._idle[worker] = loop.call_later(IDLE_S, lambda: self._take(worker).end())
        if kind == "error":
            raise content

    def _idle_worker(self) -> "_Worker | None":
        while self._idle:
            if (worker := self._take(next(reversed(self._idle)))).process.poll() is None:
                return worker
            worker.end()
        return None

    def _take(self, worker: "_Worker") -> "_Worker":
        self._idle.pop(worker).cancel()
        return worker


class _Worker:
    def __init__(
        self,
        process: subprocess.Popen[bytes],
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        self.process, self.reader, self.writer = process, reader, writer

    @classmethod
    async def start(cls, shared_fds: Sequence[int]) -> "_Worker":
        own, other = socket.socketpair()
        with other:
            reader, writer = await asyncio.open_unix_connection(sock=own, limit=1 << 20)
            program = f"from {__name__} import serve; serve({os.getpid()})"
            process = subprocess.Popen(
                [sys.executable, "-P", "-c", program],
                stdin=other.fileno(),
                pass_fds=shared_fds,
                process_group=0,  # a terminal's Ctrl-C is for its parent
            )
        return cls(process, reader, writer)

    async def answer(self) -> tuple[Kind, Any, float]:
        try:
            kind, content, left_s, lines = pickle.loads(await _receive(self.reader))
        except (EOFError, ConnectionError):
            while (status := self.process.poll()) is None:
                await asyncio.sleep(ENDING_S)
            if status == -signal.SIGPROF:
                raise Overrun from None
            raise ChildProcessError(f"a worker process ended with {status}") from None
        for name, level, text in lines:
            logging.getLogger(name).log(level, "%s", text)
        if kind == "error":
            error_type, arguments, attributes = content
            content = error_type.__new__(error_type, *arguments)
            content.args = arguments
            vars(content).update(attributes)
        return kind, content, left_s

    def end(self) -> None:
        """It does not wait, since the process may be stuck in a disk that hangs."""
        self.writer.transport.abort()
        self.process.kill()
        threading.Thread(target=self.process.wait, daemon=True).start()


async def _once(function: Callable[[], Result]) -> AsyncGenerator[Result]:
    yield function()


async def _send(writer: asyncio.StreamWriter, content: bytes) -> None:
    writer.writelines([len(content).to_bytes(SIZE_BYTES), content])
    await writer.drain()


async def _receive(reader: asyncio.StreamReader) -> bytes:
    return await reader.readexactly(int.from_bytes(await reader.readexactly(SIZE_BYTES)))


class _Lines(logging.Handler):
    """Keeps the log for the parent, which knows where it goes."""

    def __init__(self) -> None:
        super().__init__()
        self._lines = deque[tuple[str, int, str]](maxlen=MOST_LOGGED)

    def emit(self, record: logging.LogRecord) -> None:
        self._lines.append((record.name, record.levelno, self.format(record)))

    def take(self) -> list[tuple[str, int, str]]:
        return [self._lines.popleft() for _ in range(len(self._lines))]


def serve(parent_pid: int) -> None:
    die_with(parent_pid)
    with suppress(OSError):  # if memory runs out, this is the process to end
        Path("/proc/self/oom_score_adj").write_text("1000")
    with suppress(EOFError, ConnectionError):
        uvloop.run(_do_jobs())


async def _do_jobs() -> None:
    reader, writer = await asyncio.open_unix_connection(sock=socket.socket(fileno=os.dup(0)))
    logging.getLogger().addHandler(lines := _Lines())

    async def answer(kind: Kind, content: object) -> None:
        left_s = until_s - time.process_time()
        if len(pickled := pickle.dumps((kind, content, left_s, lines.take()))) > MOST_RESULT_BYTES:
            os.kill(os.getpid(), signal.SIGPROF)
        await _send(writer, pickled)

    while True:
        limit_s, pickled = pickle.loads(await _receive(reader))
        job = pickle.loads(pickled)  # the imports that this causes are no area's doing
        until_s = time.process_time() + limit_s
        signal.setitimer(signal.ITIMER_PROF, max(limit_s, 1e-3))
        try:
            async with aclosing(job()) as results:
                async for result in results:
                    await answer("result", result)
            await answer("done", None)
        except Exception as error:
            error.add_note(traceback.format_exc())
            # In parts, since an error cannot in general be made again from its arguments.
            await answer("error", (type(error), error.args, vars(error)))
        signal.setitimer(signal.ITIMER_PROF, 0)
