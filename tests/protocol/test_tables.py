"""What a relay can and cannot do to the rows of the leader's tables."""

import asyncio
import socket
from contextlib import asynccontextmanager

import pytest

from bench.protocol import faults
from bench.protocol.trial import warmed_up, without_faults
from swingwatch.estimator.consensus.exchange import MAX_PROBES
from swingwatch.estimator.consensus.plan import MAX_MODES, TAG_BYTES
from swingwatch.nodes.area_relay import MAX_ROW_BYTES, PREFIX, Inbox, Relay
from swingwatch.nodes.coordinator import LIMITS_BY_ROLE
from swingwatch.protocol.messages import (
    MAX_REPLY_ROW_BYTES,
    MAX_ROWS,
    Mailbox,
    Reply,
    Subject,
    Table,
    Target,
)
from swingwatch.protocol.tables import DIRECT_FOR_S, TURN_S, Addressee, Seal, Tables
from swingwatch.protocol.timing import latest_end

TARGET = Target(3, Subject("window", 100), 0, b"plan", b"target")
REPLY = Reply(3, Subject("window", 100), 0, b"reply")


def machine(count=4):
    tables = Tables(dict.fromkeys(range(count), "machine"))
    areas = [Addressee(Mailbox(b"", 0, bytes([area]) * 16)) for area in range(count)]
    for half, area in enumerate(areas):
        tables.set_mailbox(half, area.mailbox)
    return tables, areas


def ask(tables, count=4, now_s=0.0):
    return list(tables.pack([(half, TARGET) for half in range(count)], now_s))


def replies(table, areas):
    assert all(areas[half].read(row) == TARGET for half, _, row in table.rows)
    return [(half, areas[half].seal.sign(areas[half].number, REPLY)) for half, *_ in table.rows]


def flipped(row):
    return (row[:at] + bytes([row[at] ^ 1]) + row[at + 1 :] for at in range(len(row)))


def test_an_area_takes_no_row_that_is_changed_replayed_or_anothers():
    tables, areas = machine()
    [(_, table)] = ask(tables)
    own, other = table.rows[1][-1], table.rows[2][-1]
    assert not any(map(areas[1].read, [b"", other, *flipped(own)]))
    assert [areas[1].read(own), areas[1].read(own)] == [TARGET, None]


def test_the_leader_takes_no_reply_that_is_changed_replayed_reflected_or_anothers():
    tables, areas = machine()
    old = replies(ask(tables)[0][1], areas)
    assert tables.unpack(old) == [(half, REPLY) for half in range(4)]
    [(_, table)] = ask(tables)
    new = replies(table, areas)
    false = [old[1][1], new[2][1], table.rows[1][-1], *flipped(new[1][1])]
    assert tables.unpack([(99, new[1][1]), *((1, row) for row in false)]) == []
    assert tables.unpack([new[1], new[1]]) == [(1, REPLY)]


def test_an_area_whose_row_was_dropped_is_asked_directly_for_a_minute_and_is_no_relay():
    tables, areas = machine()
    [(relay, table)] = ask(tables)
    tables.unpack(row for row in replies(table, areas) if row[0] != relay)
    direct, (next_relay, table) = ask(tables, now_s=2)
    assert direct == (relay, TARGET) and next_relay != relay
    tables.unpack(replies(table, areas))
    assert len(ask(tables, now_s=DIRECT_FOR_S)[0][1].rows) == 4


def test_areas_take_turns_as_the_relay():
    assert {ask(machine()[0], now_s=turn * TURN_S)[0][0] for turn in range(4)} == {0, 1, 2, 3}


def test_areas_of_the_last_release_and_of_other_containers_are_asked_directly():
    tables, _ = machine(70)
    tables.set_mailbox(0, None)
    tables.set_mailbox(1, Mailbox(b"", 7, b"key"))
    sent = ask(tables, 70)
    assert [half for half, message in sent if message == TARGET] == [0, 1]
    assert [len(each.rows) for _, each in sent if isinstance(each, Table)] == [23, 23, 22]


def test_the_largest_rows_fit_and_get_no_honest_relay_dropped():
    subject, plan = Subject("ambient", 10**11, 9, (10**9, 10**9)), bytes(16 * MAX_MODES)
    target = Target(10**9, subject, 1, plan, 2 * plan, 2 * plan * MAX_PROBES)
    reply = Reply(10**9, subject, 1, (bytes(TAG_BYTES) + plan) * (1 + MAX_PROBES))
    assert len(Seal(b"").sign(bytes(6), target)) < MAX_ROW_BYTES / 2
    assert len(Seal(b"").sign(bytes(6), reply)) <= MAX_REPLY_ROW_BYTES
    rounds_a_second = 2  # of a window, and of an ambient record or a refit
    most = rounds_a_second * MAX_ROWS * (MAX_REPLY_ROW_BYTES + 256 + 20)  # a message each
    assert most < 0.8 * LIMITS_BY_ROLE["area"].bytes_per_s


@pytest.mark.parametrize("fault", [faults.pause, faults.crash])
@pytest.mark.parametrize("machines", [1, 3])
def test_a_relay_that_fails_as_its_table_comes_costs_no_window(fault, machines):
    cluster, struck = warmed_up(seed=1), []
    cluster.with_relays = [0, 1, 2]
    cluster.network.run_until((end := latest_end(cluster.network.now_s) + 6) - 1)
    leader, to_area = cluster.leader(), cluster.leader()._to_area

    def strike(half, message):
        if isinstance(message, Table) and message.wants_replies and len(struck) < machines:
            fault(cluster, cluster.areas[half], 1.5)
            struck.append(half)
        to_area(half, message)

    leader._to_area = strike
    cluster.network.run_until(end + 5)
    written = [(at_s, entry.record()) for at_s, entry in cluster.ledger.written]
    since = [(at_s, r) for at_s, r in written if r.series == "window" and r.window.end >= end]
    assert len(struck) == machines and len(since) == 3
    for at_s, record in since:
        assert record.modes and at_s < record.window.end + 0.5
        usual = without_faults(1, record.window.end).excluded
        assert all(each in usual for each in record.excluded)


@asynccontextmanager
async def real_machine():
    """Four mailboxes, a relay, and what the relay sends to the leader."""
    inboxes, sent = [Inbox(lambda *_: REPLY) for _ in range(4)], asyncio.Queue()
    tables = Tables(dict.fromkeys(range(4), "machine"))
    relay = Relay(lambda _, said: sent.put_nowait(said))
    tasks = [asyncio.create_task(inbox.run()) for inbox in inboxes]
    for half, inbox in enumerate(inboxes):
        inbox.link_up("leader")
        tables.set_mailbox(half, inbox.mailbox("leader"))
    await asyncio.sleep(0)

    async def round_of(count):
        relay.hand_out("leader", ask(tables)[-1][1])
        heard = []
        async with asyncio.timeout(10):
            while len(heard) < count:
                heard += tables.unpack((await sent.get()).rows)
        return sorted(half for half, _ in heard)

    try:
        yield inboxes, tasks, round_of
    finally:
        relay.close()
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


async def test_a_dead_neighbour_holds_up_no_other_reply():
    async with real_machine() as (_, tasks, round_of):
        assert await round_of(4) == [0, 1, 2, 3]
        tasks[2].cancel()
        await asyncio.wait([tasks[2]])
        assert await round_of(3) == await round_of(3) == [0, 1, 3]


async def test_a_mailbox_works_on_after_rubbish():
    async with real_machine() as (inboxes, _, round_of):
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as stranger:
            for rubbish in b"", b"\xff" * 5000, b"leader " + bytes(60):
                stranger.sendto(rubbish, PREFIX + inboxes[1].mailbox("leader").name)
        assert await round_of(4) == [0, 1, 2, 3]
