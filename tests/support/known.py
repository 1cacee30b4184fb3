"""The mark for the test of an open bug. It takes a `reason` that starts with the bug's id.

The test must fail, and by an assertion. If it gives up waiting for its rig, that is no sign of the
bug. So a test whose bug is that something never comes must assert that `comes`.
"""

import asyncio
import time
import traceback
from functools import partial

import pytest

WAITS = {"eventually", "wait_until"}


def is_a_verdict(error):
    return traceback.extract_tb(error.__traceback__)[-1].name not in WAITS


xfail_always = partial(
    pytest.mark.xfail, raises=pytest.RaisesExc(AssertionError, check=is_a_verdict), strict=True
)


def seeds(*passing, failing, reason):
    """For a miss that comes by chance. The seeds that showed it before must go on passing."""
    shows = pytest.param(failing, marks=xfail_always(reason=reason))
    return pytest.mark.parametrize("seed", [*passing, shows])


async def comes(condition, within_s):
    give_up_s = time.monotonic() + within_s
    while not (value := condition()) and time.monotonic() < give_up_s:
        await asyncio.sleep(0.01)
    return value
