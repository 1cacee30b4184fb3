"""How long tests wait, and waiting on a condition without an event loop."""

import time

import psutil

# Only a hang reaches these. The first is for nodes in the test's own event loop, whose clocks leave
# out stalls. It is no longer, as some tests show that nothing waits out a timer of a minute.
PATIENCE_S = 30
PROGRAM_PATIENCE_S = 150  # for other processes, which start slowly on a busy machine


def is_gone(process):
    try:
        # Its other threads keep its files open for a moment after the first has ended.
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
    except psutil.NoSuchProcess:
        return True


def wait_until(condition, timeout_s=PROGRAM_PATIENCE_S):
    """Returns the first true value of `condition()`."""
    give_up_s = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < give_up_s, f"still false after {timeout_s} s: {condition}"
        time.sleep(0.02)
    return value
