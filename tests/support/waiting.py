"""Waiting on a condition, for tests without an event loop."""

import time

import psutil


def is_gone(process):
    try:
        # Its other threads keep its files open for a moment after the first has ended.
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
    except psutil.NoSuchProcess:
        return True


def wait_until(condition, timeout_s=30.0):
    """Returns the first true value of `condition()`."""
    give_up_s = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < give_up_s, f"still false after {timeout_s} s: {condition}"
        time.sleep(0.02)
    return value
