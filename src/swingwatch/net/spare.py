"""Finds the rate that a link has to spare, for what can wait: journal/long-links.md.

New samples fill the network's queue in every window, so a queue alone shows nothing. A link has
room for as long as its queue runs empty at some time in each window.
"""

import math
from collections import deque
from collections.abc import Callable
from enum import Enum

TICK_S = 0.25
TICKS = 10  # that are remembered, which is a little more than a window
BASE_TICKS = 2400  # over which the shortest delay is taken to be that of an empty queue
QUEUE_S = 0.025  # a queue that delays packets by less counts as empty
# A queue shows two ticks late. So for a while after the link was full, the rate rises by no more:
CAREFUL_GAIN, CAREFUL_TICKS = 1.1, 120
# A link that opens behind a full queue never sees it empty, and takes its delay for the least. So
# a link is also full if it loses this share of its packets, and more than these few in a window.
FULL_LOSS, CHANCE_LOSSES = 0.05, 3
LEAST_BYTES_PER_S, FIRST_BYTES_PER_S = 4000, 32_000


class Yielding(Enum):
    """The share of its rate that it keeps, in each tick for which the link is full. All gain
    alike while there is room, so the backlog ends up with that room, and repair comes after."""

    BACKLOG = 0.9
    REPAIR = 0.75


class SpareRate:
    def __init__(self) -> None:
        self.bytes_per_s = float(FIRST_BYTES_PER_S)
        self._allowed_bytes = 0.0  # what may be sent now
        self._looked_at_s = -math.inf
        self._delays_s = deque[float](maxlen=BASE_TICKS)  # the shortest in each tick
        self._were_empty = deque[bool](maxlen=TICKS)
        self._sent = deque[int](maxlen=TICKS)  # bytes in each tick
        self._careful_ticks = 0  # that are left
        self._packets = deque[tuple[int, int]](maxlen=TICKS + 1)  # resent and sent, by each tick
        self.count_packets: Callable[[], tuple[int, int]] = lambda: (0, 0)
        # Of the present tick. Only the time in which something waits to be sent counts.
        self._tick_s, self._delay_s, self._is_empty, self._sent_bytes = 0.0, math.inf, False, 0

    def note_delay(self, delay_s: float) -> None:
        """Of a probe on its way out, plus any constant difference between the two clocks."""
        self._delay_s = min(self._delay_s, delay_s)

    def note_queue(self, queue_s: float) -> None:
        """By the kernel. It is too slow to show a short lull, but no busy process misleads it."""
        self._is_empty |= queue_s < QUEUE_S

    def spend(self, size_bytes: int) -> None:
        self._allowed_bytes -= size_bytes
        self._sent_bytes += size_bytes

    def allows(self, now_s: float, yielding: Yielding) -> bool:
        passed_s, self._looked_at_s = min(now_s - self._looked_at_s, TICK_S / 2), now_s
        most_bytes = self.bytes_per_s * TICK_S / 2
        self._allowed_bytes = min(most_bytes, self._allowed_bytes + self.bytes_per_s * passed_s)
        self._tick_s += passed_s
        if self._tick_s >= TICK_S:
            self._end_tick(yielding)
        return self._allowed_bytes > 0

    def _is_lossy(self) -> bool:
        self._packets.append(now := self.count_packets())
        resent, sent = (new - old for new, old in zip(now, self._packets[0], strict=True))
        return sent > 0 and resent > max(CHANCE_LOSSES, FULL_LOSS * sent)

    def _end_tick(self, yielding: Yielding) -> None:
        self._delays_s.append(self._delay_s)
        is_empty = self._is_empty or self._delay_s < min(self._delays_s) + QUEUE_S
        if self._is_lossy():
            is_empty = False
            self._were_empty.clear()
        self._were_empty.append(is_empty)
        self._sent.append(self._sent_bytes)
        empty_share = sum(self._were_empty) / len(self._were_empty)
        is_held_back = self._allowed_bytes < self.bytes_per_s * TICK_S / 4
        if is_empty and is_held_back:  # it doubles on an idle link, and creeps on a busy one
            self.bytes_per_s *= min(
                2 ** (empty_share**2), CAREFUL_GAIN if self._careful_ticks else 2
            )
        self._careful_ticks = max(0, self._careful_ticks - 1) if empty_share else CAREFUL_TICKS
        if not empty_share:
            reached = sum(self._sent) / (len(self._sent) * TICK_S)
            self.bytes_per_s = max(
                LEAST_BYTES_PER_S, min(self.bytes_per_s, reached) * yielding.value
            )
        self._tick_s, self._delay_s, self._is_empty, self._sent_bytes = 0.0, math.inf, False, 0
