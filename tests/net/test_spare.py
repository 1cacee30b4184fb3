"""Senders share a model of a link: 100 ms long, with a queue of 0.1 s and jitter of 2 ms."""

from collections import deque
from dataclasses import dataclass, field
from math import inf
from random import Random

import pytest
from support.known import xfail_always

from swingwatch.net.spare import Pace, QueueGauge, Yielding

STEP_S, ROUND_TRIP_S, MOST_QUEUE_S = 0.02, 0.1, 0.1
SETTLED_S, END_S = 60, 300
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


def rate_at(loss):
    """After ten seconds in which the delay never changed."""
    pace, gauge = Pace(), QueueGauge()
    for step in range(500):
        gauge.note_delay(step * STEP_S, 0.2)
        if step % 12 == 0:
            gauge.note_packets(round(loss * 2 * step), 2 * step)
        if pace.allows(step * STEP_S, gauge.queue_s, REPAIR):
            pace.spend(20_000)
    return pace.bytes_per_s


@pytest.mark.parametrize(("loss", "yields"), [(0.01, False), (0.15, True)])
def test_a_link_that_opens_behind_a_full_queue_yields_to_its_losses(loss, yields):
    assert (rate_at(loss) < 10_000) == yields


@xfail_always(reason="FL1: a loss of over 5% is always taken for a full link")
def test_a_backlog_moves_on_an_idle_link_that_loses_many_packets():
    assert rate_at(0.08) > 100_000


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
