"""Work whose size an area chooses runs where it can be ended."""

import asyncio
import logging
import os
import time
from contextlib import closing
from functools import partial

import psutil
import pytest
from support.archive import eventually

from swingwatch.archive.errors import MissingSpans
from swingwatch.system.time_limit import OutOfTime, time_limit
from swingwatch.system.workers import MOST_RESULT_BYTES, Overrun, Workers

pytestmark = pytest.mark.slow


@pytest.fixture
async def workers():
    with closing(Workers()) as opened:
        yield opened


async def test_a_job_that_overruns_is_ended_and_charged_and_the_next_one_runs(workers):
    with pytest.raises(Overrun):
        await workers.call(1, partial(sum, range(10**15)), 0.2)  # one call, which Python cannot end
    first = await workers.call(2, os.getpid, 30)
    assert first == await workers.call(2, os.getpid, 30) != os.getpid()
    assert workers.used_s[1] == 0.2 and workers.used_s[2] < 30


async def test_a_result_that_would_hold_up_the_caller_is_not_sent(workers):
    with pytest.raises(Overrun):
        await workers.call(1, partial(bytes, MOST_RESULT_BYTES), 30)


async def test_a_jobs_error_and_log_reach_the_caller(workers, caplog):
    program = "from swingwatch.archive.errors import *; raise MissingSpans(3, [(1, 2)], 'why')"
    with pytest.raises(MissingSpans, match=r"area 3.*why") as raised:
        await workers.call(0, partial(exec, program, {}), 30)
    assert raised.value.spans == [(1, 2)]
    await workers.call(0, partial(logging.warning, "told %d", 7), 30)
    assert "told 7" in caplog.text
    with pytest.raises(ChildProcessError):
        await workers.call(0, partial(os._exit, 1), 30)


async def test_a_caller_that_leaves_ends_the_process(workers):
    pid = await workers.call(0, os.getpid, 30)
    job = asyncio.create_task(workers.call(0, partial(time.sleep, 1000), 30))
    await asyncio.sleep(0)
    job.cancel()
    await eventually(lambda: not psutil.pid_exists(pid))


def test_a_time_limit_ends_a_loop_that_swallows_errors():
    with pytest.raises(OutOfTime), time_limit(0.01):
        while True:
            try:  # noqa: SIM105
                sum(range(1000))
            except Exception:
                pass
