"""Clocks that stand still while the whole test process does.

A busy machine stops a process for seconds. Nodes that share the test's event loop would then all
time out on each other, although none was slow. So a thread moves a horizon ahead of the real time,
and the clocks cannot pass it. Work and blocking calls let that thread run, so they count in full,
except for a single call into C that keeps the interpreter's lock. `time.perf_counter` counts all.
"""

import math
import os
import threading
import time
from contextlib import contextmanager

TICK_S = 0.005
LONGEST_STALL_S = 0.025  # that the clocks show

_monotonic, _time, _sleep = time.monotonic, time.time, time.sleep


class Clocks:
    def __init__(self):
        self.follow_real_time()
        os.register_at_fork(after_in_child=self._drop_horizon)  # a child lacks the thread

    def follow_real_time(self):
        self._state = math.inf, 0.0  # the horizon, and the time that was left out
        self._stalls = []

    def monotonic(self):
        horizon_s, lost_s = self._state
        return min(_monotonic(), horizon_s) - lost_s

    def time(self):
        horizon_s, lost_s = self._state
        if horizon_s == math.inf:
            return _time() - lost_s
        return self.monotonic() + self._epoch_s

    def sleep(self, seconds):
        end_s = self.monotonic() + seconds
        _sleep(seconds)
        while (left_s := end_s - self.monotonic()) > 0:
            _sleep(left_s)

    def shown_at(self, real_s):
        """What `monotonic` showed when the real clock showed that."""
        now_s = self.monotonic()
        lost_s = sum(min(real_s, end) - start for start, end in self._stalls[:] if start < real_s)
        return min(real_s - lost_s, now_s)

    def install(self):
        time.monotonic, time.time, time.sleep = self.monotonic, self.time, self.sleep

    def uninstall(self):
        time.monotonic, time.time, time.sleep = _monotonic, _time, _sleep

    @contextmanager
    def without_stalls(self):
        """Afterwards the clocks jump to the real time."""

        def tick():
            while not is_over.wait(TICK_S):
                self._move_horizon()

        is_over, ticker = threading.Event(), threading.Thread(target=tick, daemon=True)
        self._epoch_s = max(_time() - _monotonic() for _ in range(3))  # a stall spoils one
        self._move_horizon()
        ticker.start()
        self.install()
        try:
            yield
        finally:
            is_over.set()
            ticker.join()
            self.follow_real_time()
            self.uninstall()

    def _move_horizon(self):
        (horizon_s, lost_s), now_s = self._state, _monotonic()
        if now_s > horizon_s:
            self._stalls.append((horizon_s, now_s))
        self._state = now_s + LONGEST_STALL_S, lost_s + max(0, now_s - horizon_s)

    def _drop_horizon(self):
        self._state = math.inf, self._state[1]


CLOCKS = Clocks()
CLOCKS.install()  # until the tests are collected, for the modules that bind a clock as they load
