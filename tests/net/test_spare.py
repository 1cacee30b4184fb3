"""Senders share a model of a link: 100 ms long, with a queue of 0.1 s and jitter of 2 ms."""

from collections import deque
from dataclasses import dataclass, field
from math import inf
from random import Random

import pytest

from swingwatch.net.spare import LULL_EVERY_S, LULL_S, Pace, QueueGauge, Yielding

STEP_S, ROUND_TRIP_S, MOST_QUEUE_S = 0.02, 0.1, 0.1
SETTLED_S, END_S, PACKET_BYTES = 60, 300, 1448
BACKLOG, REPAIR = Yielding.BACKLOG, Yielding.REPAIR


@dataclass
class Flow:
    yielding: Yielding
    left_bytes: float = inf
    sent_bytes: float = 0
    pace: Pace = field(default_factory=Pace)
    gauge: QueueGauge = field(default_factory=QueueGauge)
    echoes: deque = field(default_factory=deque)


def shares(link_bytes_per_s, new_share, *yieldings, is_paced=True):
    """Gives the part of the link that each further sender takes, the longest that new samples took,
    and the part of the time in which the queue was full."""
    chance, piece_bytes = Random(1), link_bytes_per_s / 200
    new, others = Flow(Yielding.NEW, 0), [Flow(each) for each in yieldings]
    new.pace.least_bytes_per_s = max(1, 1.1 * new_share * link_bytes_per_s)
    queue_s = due_s = longest_s = full_s = 0
    for step in range(round(END_S / STEP_S)):
        now_s = step * STEP_S
        if step % round(2 / STEP_S) == 0:
            due_s = due_s if new.left_bytes > 0 else now_s
            new.left_bytes += 2 * new_share * link_bytes_per_s
        before_s, counts = queue_s, now_s >= SETTLED_S
        for flow in (*others, new):
            while flow.echoes and flow.echoes[0][0] <= now_s:
                flow.gauge.note_delay(now_s, flow.echoes.popleft()[1])
            if flow.left_bytes <= 0:
                flow.pace.rest()
                continue
            if step % 3 == 0:
                delay_s = 1234 + before_s + chance.expovariate(500)
                flow.echoes.append((now_s + ROUND_TRIP_S + before_s, delay_s))
            while flow.left_bytes > 0 and queue_s < MOST_QUEUE_S + STEP_S * (flow is not new):
                may = flow.pace.allows(now_s, flow.gauge.queue_s, flow.yielding)
                if not may and (is_paced or flow is not new):
                    break
                flow.pace.spend(piece_bytes)
                flow.left_bytes -= piece_bytes
                flow.sent_bytes += piece_bytes * counts
                queue_s += piece_bytes / link_bytes_per_s
        longest_s = max(longest_s, now_s - due_s) if new.left_bytes > 0 and counts else longest_s
        full_s += STEP_S * (counts and queue_s >= MOST_QUEUE_S)
        queue_s = max(0, queue_s - STEP_S)
    span_s = END_S - SETTLED_S
    return [f.sent_bytes / span_s / link_bytes_per_s for f in others], longest_s, full_s / span_s


@pytest.mark.parametrize("link_bytes_per_s", [1_000_000, 100_000_000])
def test_new_samples_go_first_then_the_backlog_and_then_repair(link_bytes_per_s):
    (backlog, repair), longest_s, _ = shares(link_bytes_per_s, 0.7, BACKLOG, REPAIR)
    assert longest_s < 2 and backlog > 0.15 and repair < backlog / 4
    (repair,), longest_s, _ = shares(link_bytes_per_s, 0.7, REPAIR)
    assert longest_s < 2 and repair > 0.12
    assert shares(link_bytes_per_s, 0, REPAIR)[0][0] > 0.7


@pytest.mark.parametrize("others", [(), (REPAIR,), (BACKLOG, BACKLOG, REPAIR, REPAIR)])
@pytest.mark.parametrize("link_bytes_per_s", [1_000_000, 100_000_000])
def test_samples_leave_room_in_the_queue_for_reports_and_records(link_bytes_per_s, others):
    assert shares(link_bytes_per_s, 0.7, *others)[2] < 0.03
    assert shares(link_bytes_per_s, 0.7, *others, is_paced=False)[2] > 0.5


def test_new_samples_are_quick_on_a_wide_link():
    assert shares(1_000_000, 0.05)[1] < 0.3


def test_repair_finds_the_lulls_of_an_area_that_keeps_no_pace():
    """As in release 0.8.0."""
    (repair,), longest_s, _ = shares(1_000_000, 0.45, REPAIR, is_paced=False)
    assert longest_s < 2 and repair > 0.12


def on_lossy_link(line_loss, senders, new_share=0.3, has_queue=False):
    """Gives the share of the spare room that backlogs take, and the share of packets that overflow.
    The senders open behind a full queue, or the link has none, so at first no delay guides them."""
    chance, room = Random(2), 1e6 * STEP_S / PACKET_BYTES  # packets in a step
    flows, counts = [Flow(BACKLOG) for _ in range(senders)], [[0, 0] for _ in range(senders)]
    most_queued = has_queue * MOST_QUEUE_S / STEP_S * room
    queued, taken, overflowed = most_queued, 0, 0
    for flow in flows:
        flow.pace.bytes_per_s = 1e6
    for step in range(round(END_S / STEP_S)):
        now_s, packets = step * STEP_S, [0] * senders
        for at, flow in enumerate(flows):
            if step % 3 == 0:
                flow.gauge.note_delay(now_s, 0.2 + queued / room * STEP_S)
            if step % 12 == 0:
                flow.gauge.note_packets(now_s, *counts[at])
            while flow.pace.allows_spare(now_s, flow.gauge, BACKLOG):
                flow.pace.spend(PACKET_BYTES)
                packets[at] += 1
        offered = sum(packets) + new_share * room
        excess = max(0, queued + offered - room - most_queued)
        queued, loss = max(0, queued + offered - room - excess), line_loss + excess / offered
        for own, count in zip(counts, packets, strict=True):
            count += step % 3 == 0  # a probe
            own[:] = own[0] + sum(chance.random() < loss for _ in range(count)), own[1] + count
        if now_s >= SETTLED_S:
            taken, overflowed = taken + sum(packets) - excess, overflowed + excess
    total = room * (END_S - SETTLED_S) / STEP_S
    return taken / total / max(0.01, 1 - new_share), overflowed / total


@pytest.mark.parametrize("senders", [1, 4])
@pytest.mark.parametrize("has_queue", [False, True])
@pytest.mark.parametrize("line_loss", [0.01, 0.08])
def test_a_backlog_takes_the_spare_room_whatever_the_line_loses(line_loss, has_queue, senders):
    taken, overflowed = on_lossy_link(line_loss, senders, has_queue=has_queue)
    assert taken > (0.75 if has_queue else 0.4) and overflowed < (0.01 if has_queue else 0.06)


@pytest.mark.parametrize("has_queue", [False, True])
def test_a_backlog_yields_on_a_link_that_new_samples_overfill(has_queue):
    """It loses 15% with no backlog at all."""
    overflow = 0.15 / 0.85
    assert on_lossy_link(0, 1, 1 + overflow, has_queue)[1] < overflow + 0.03


@pytest.mark.parametrize(("loss", "yields"), [(0.01, False), (0.2, True)])
def test_a_link_that_opens_behind_a_full_queue_yields_to_its_losses(loss, yields):
    """After ten seconds in which the delay never changed. Under a fifth may be the line's own."""
    pace, gauge = Pace(), QueueGauge()
    for step in range(500):
        gauge.note_delay(step * STEP_S, 0.2)
        if step % 12 == 0:
            gauge.note_packets(step * STEP_S, round(loss * 2 * step), 2 * step)
        if pace.allows_spare(step * STEP_S, gauge, REPAIR):
            pace.spend(20_000)
    assert (pace.bytes_per_s < 10_000) == yields


def test_a_brief_delay_now_and_then_does_not_keep_a_backlog_slow():
    pace = Pace()
    for step in range(200):
        if pace.allows(step * STEP_S, 0.1 * (step % 50 < 3), REPAIR):
            pace.spend(round(pace.bytes_per_s * STEP_S * 3))
    assert pace.bytes_per_s > 1e6


def test_only_a_lossy_link_has_lulls():
    for resent, expected in (0, False), (20, True):
        gauge = QueueGauge()
        gauge.note_packets(LULL_EVERY_S - 1, 0, 0)
        gauge.note_packets(LULL_EVERY_S + LULL_S / 2, resent, 100)
        assert gauge.is_in_lull == expected


def test_a_busy_process_still_reaches_its_least_rate():
    pace, sent_bytes = Pace(), 0
    pace.least_bytes_per_s = 1e6
    for step in range(500):
        if step % 50 < 20:  # it is held up for 0.4 s in each second
            continue
        while pace.allows(step * STEP_S, inf, Yielding.NEW):
            pace.spend(8192)
            sent_bytes += 8192
    assert sent_bytes > 9.5e6
