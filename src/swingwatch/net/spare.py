"""Sends samples at rates that keep the network's queue short: journal/long-links.md.

Reports, heartbeats and records share that queue with the samples. They are small, but each packet
of theirs that a full queue drops holds them up for half a second or more. So every sender of
samples measures the queue, and slows down before it is full.
"""

import math
from collections import deque
from enum import Enum

MINUTES = 10  # over which the shortest delay is taken to be that of an empty queue
PROBES = 2  # the quickest of the newest counts, as a busy process holds up one now and then
KERNEL_LAG = 4  # the kernel's mean shows at least this part of a queue that has just formed
LOSSY_PROBES = 4  # likewise on a lossy link, where each lost one holds up the next few
# A link that opens behind a full queue never sees it empty, and a short queue shows no delay. So a
# link is also full if it loses this share of its packets, beyond what the line itself loses.
FULL_LOSS, CHANCE_LOSSES = 0.05, 3  # and more than these few in a window
CHANCE_DEVIATIONS = 1.0  # by which the line's own losses may exceed their mean
LOSSY_S = 30.0  # for which it then counts as lossy
# On a lossy link, all that can wait pauses in the same seconds by the clock. Each sender then sees
# the queue empty, and counts what the line loses once the last resent packets have left.
LULL_EVERY_S, LULL_S, EMPTYING_S = 15, 2.0, 0.5
LULL_COUNTS = 48  # that are kept, from about eight lulls
MOST_LINE_LOSS = 0.12  # with more, the link may be overfull from others' traffic alone
COUNT_S, COUNTS = 0.25, 10  # how often the packets are counted, and how many counts are kept

LEAST_BYTES_PER_S, FIRST_BYTES_PER_S = 4000, 32_000
DOWNLOAD_BYTES_PER_S = 150_000  # at least, as one connection would take at 100 ms and 1% loss
BURST_S = 0.05  # of its rate, that a sender may save up
OWED_S = 0.5  # of its least rate while something waits, so that a busy process still reaches that
PAUSE_S = 0.095  # with a queue that is this much too long, it sends only at its least rate
# A queue that lasts this long is not its own, as it has slowed down, and ends within a window. It
# is the burst of an area that keeps no pace, so the rate is kept for the lull that follows.
OTHERS_S = (0.4, 2.0)
RISE_PER_S, FALL_PER_S = 0.2, 0.8  # of the rate's logarithm, at most
CALM_S, CALM_RISE_PER_S = 10.0, 2.5  # once it has seen no queue for that long
JITTER_S = 0.11  # a delay that passes this soon is no queue of its making, and leaves it calm


class Yielding(Enum):
    """The seconds of queue that a sender allows. One that allows more takes the others' room."""

    NEW = 0.015  # only to beat their least rate. Samples that come evenly leave the most room
    REPAIR = 0.022
    BACKLOG = 0.036
    DOWNLOAD = 0.045  # somebody is waiting for it


class QueueGauge:
    """How long one link's packets wait in the network, on their way out."""

    def __init__(self) -> None:
        self._least_s = deque[tuple[int, float]](maxlen=MINUTES)  # each minute's shortest delay
        self._newest_s = deque[float](maxlen=LOSSY_PROBES)
        self._empty_s = 0.0  # a probe's delay with no queue
        self._kernel_s = math.inf  # the queue by the kernel's mean
        self._packets = deque[tuple[int, int]](maxlen=COUNTS + 1)  # resent and sent
        self._in_lulls = deque[tuple[int, int]](maxlen=LULL_COUNTS)  # likewise, in each count
        self._clock_s, self._lossy_at_s, self._overflows = 0.0, -math.inf, False

    @property
    def is_lossy(self) -> bool:
        return 0 <= self._clock_s - self._lossy_at_s < LOSSY_S

    @property
    def is_in_lull(self) -> bool:
        return self.is_lossy and self._clock_s % LULL_EVERY_S < LULL_S

    @property
    def queue_s(self) -> float:
        return self._queue_by(PROBES)

    @property
    def lasting_queue_s(self) -> float:
        """For what has no least rate to fall back on, and so must not heed a line's own delays."""
        return self._queue_by(LOSSY_PROBES) if self.is_lossy else self.queue_s

    def _queue_by(self, probes: int) -> float:
        probed_s = min(list(self._newest_s)[-probes:], default=0.0) - self._empty_s
        return math.inf if self._overflows else min(probed_s, KERNEL_LAG * self._kernel_s)

    def note_delay(self, now_s: float, delay_s: float) -> None:
        """Of a probe, plus any constant difference between the two clocks."""
        minute, least_s = int(now_s // 60), delay_s
        if self._least_s and self._least_s[-1][0] == minute:
            least_s = min(least_s, self._least_s.pop()[1])
        self._least_s.append((minute, least_s))
        self._newest_s.append(delay_s)
        self._empty_s = min(each for _, each in self._least_s)

    def note_kernel(self, queue_s: float) -> None:
        """It is slow to follow the queue, but no busy process misleads it."""
        self._kernel_s = queue_s

    def note_packets(self, clock_s: float, resent: int, sent: int) -> None:
        """The totals so far, every `COUNT_S` while something is sent."""
        lull_s = clock_s - clock_s % LULL_EVERY_S
        if self.is_lossy and lull_s + EMPTYING_S <= self._clock_s < clock_s < lull_s + LULL_S:
            self._in_lulls.append((resent - self._packets[-1][0], sent - self._packets[-1][1]))
        self._clock_s = clock_s
        self._packets.append((resent, sent))
        resent, sent = resent - self._packets[0][0], sent - self._packets[0][1]
        if resent > max(CHANCE_LOSSES, FULL_LOSS * sent):
            self._lossy_at_s = clock_s
        on_line = self._line_loss() * sent
        chance = CHANCE_DEVIATIONS * math.sqrt(on_line)
        self._overflows = resent - on_line > max(CHANCE_LOSSES, FULL_LOSS * sent + chance)

    def _line_loss(self) -> float:
        resent, sent = (sum(each[place] for each in self._in_lulls) for place in (0, 1))
        return min(MOST_LINE_LOSS, resent / max(1, sent))


class Pace:
    """The rate of one kind of samples on one link. It never falls below `least_bytes_per_s`."""

    def __init__(self) -> None:
        self.bytes_per_s = float(FIRST_BYTES_PER_S)
        self.least_bytes_per_s = float(LEAST_BYTES_PER_S)
        self._allowed_bytes = 0.0  # what may be sent now
        self._looked_at_s, self._is_resting = -math.inf, True
        # For how long the queue has been short enough, and too long. Only time at work counts.
        self._short_s, self._long_s = math.inf, 0.0

    def spend(self, size_bytes: int) -> None:
        self._allowed_bytes -= size_bytes

    def rest(self) -> None:
        """It has nothing more to send."""
        self._is_resting = True

    def allows_spare(self, now_s: float, gauge: QueueGauge, yielding: Yielding) -> bool:
        return not gauge.is_in_lull and self.allows(now_s, gauge.lasting_queue_s, yielding)

    def allows(self, now_s: float, queue_s: float, yielding: Yielding) -> bool:
        """The queue's length slows it at once, and also changes its rate for later."""
        passed_s, least = now_s - self._looked_at_s, self.least_bytes_per_s
        excess_s = queue_s - yielding.value
        self._adjust(min(passed_s, BURST_S), excess_s, yielding)
        rate = max(least, self.bytes_per_s * min(1, 1 - excess_s / PAUSE_S))
        most_bytes = max(rate * BURST_S, 0 if self._is_resting else least * OWED_S)
        self._allowed_bytes = min(most_bytes, self._allowed_bytes + rate * passed_s)
        self._looked_at_s, self._is_resting = now_s, False
        return self._allowed_bytes > 0

    def _adjust(self, step_s: float, excess_s: float, yielding: Yielding) -> None:
        change_per_s = 0.0
        if excess_s > 0:
            self._long_s += step_s
            if self._long_s > JITTER_S:
                self._short_s = 0.0
            if not OTHERS_S[0] < self._long_s < OTHERS_S[1]:
                change_per_s = -FALL_PER_S * min(1, excess_s / PAUSE_S)
        else:
            self._short_s, self._long_s = self._short_s + step_s, 0.0
            if self._allowed_bytes <= 0:  # or something else holds it back
                most_per_s = CALM_RISE_PER_S if self._short_s > CALM_S else RISE_PER_S
                change_per_s = most_per_s * -excess_s / yielding.value
        changed = self.bytes_per_s * math.exp(change_per_s * step_s)
        self.bytes_per_s = max(self.least_bytes_per_s, changed)
