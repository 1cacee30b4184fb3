"""Heavy work in a process of its own, which gives way to the nodes.

In the gateway, matplotlib would cost 60 MiB, and a drawing would hold up the records for seconds.
"""

import asyncio
import os
import pickle
import sys
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing, suppress
from typing import BinaryIO

from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.errors import UserError

READ_BYTES = 1 << 20
REFUSED, UNAVAILABLE = 3, 4  # exit statuses. The last line of standard error says why

Work = Callable[[BinaryIO], object]  # it is pickled, and writes its result to that file


class Busy(Exception):
    pass


async def stream_aside(work: Work) -> AsyncGenerator[bytes]:
    """Yields what the work writes. Raises its UserError or ArchiveUnavailable."""
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-P", "-m", __name__, stdin=pipe, stdout=pipe, stderr=pipe, limit=READ_BYTES
    )
    assert process.stdin and process.stdout and process.stderr
    complaints = asyncio.create_task(process.stderr.read())
    try:
        process.stdin.write(pickle.dumps(work))
        process.stdin.close()
        while chunk := await process.stdout.read(READ_BYTES):
            yield chunk
        status, said = await process.wait(), (await complaints).decode(errors="replace").strip()
    finally:
        with suppress(ProcessLookupError):
            process.kill()  # a pool of workers that is interrupted may never end
        while await process.stdout.read(READ_BYTES):  # it counts as ended only once this is read
            pass
        await asyncio.gather(process.wait(), complaints)
    if status in (REFUSED, UNAVAILABLE):
        kind = UserError if status == REFUSED else ArchiveUnavailable
        raise kind(said.rpartition("\n")[2])
    if status:
        raise RuntimeError(f"a process beside the gateway ended with {status}: {said[-2000:]}")


async def done_aside(work: Work, within_s: float) -> bytes:
    """The same, whole. Raises Busy if it takes too long."""
    try:
        async with asyncio.timeout(within_s), aclosing(stream_aside(work)) as chunks:
            return b"".join([chunk async for chunk in chunks])
    except TimeoutError:
        raise Busy("this gateway's machine is too busy to do that in time") from None


if __name__ == "__main__":
    os.nice(10)
    try:
        pickle.load(sys.stdin.buffer)(sys.stdout.buffer)
    except UserError as error:
        print(error, file=sys.stderr)
        sys.exit(UNAVAILABLE if isinstance(error, ArchiveUnavailable) else REFUSED)
