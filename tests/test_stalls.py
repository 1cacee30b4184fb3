"""The clocks that tests see: `support/stalls.py`."""

import ctypes
import threading
import time

import pytest


def stall(seconds):
    """No thread runs while a call keeps the interpreter's lock."""
    ctypes.PyDLL(None).usleep(round(seconds * 1e6))


def left_out_s(action):
    """Of the monotonic clock, and of the wall clock."""
    before = time.monotonic(), time.time(), time.perf_counter()
    action()
    real_s = time.perf_counter() - before[2]
    return real_s - time.monotonic() + before[0], real_s - time.time() + before[1]


async def test_both_clocks_leave_out_a_stall_of_the_whole_process():
    assert min(left_out_s(lambda: stall(0.5))) > 0.3


@pytest.mark.real_time
async def test_a_test_can_ask_for_the_real_time():
    before_s = time.monotonic()
    stall(0.5)
    assert time.monotonic() - before_s >= 0.5


async def test_a_call_that_blocks_the_event_loop_counts():
    before_s = time.monotonic()
    for _ in range(50):  # of which a real stall may take some
        threading.Event().wait(0.25)
        before_s, last_s = time.monotonic(), before_s
        if before_s - last_s > 0.2:
            return
    pytest.fail("the clock stood still")
