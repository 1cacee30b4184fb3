import asyncio
import random
import signal
from contextlib import aclosing

import pytest
import pytest_asyncio
from cryptography import x509
from msgspec.structs import replace
from support.ledger import FIRST_END, eventually, live_ledger, refusal

from swingwatch.cluster.local import create_local
from swingwatch.config import Credentials, NodeContext
from swingwatch.ledger import client, keys
from swingwatch.ledger.chain import MAX_APPEND, BrokenChain, Fenced, Unavailable
from swingwatch.ledger.etcd import Etcd, put
from swingwatch.ledger.summed import summed_delete

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("ledger")
    config = create_local(root, 4, 1)
    revoked = NodeContext(root, config, "gateway-1").credentials("ledger").certificate
    config.revoked = [f"{x509.load_pem_x509_certificate(revoked.read_bytes()).serial_number:x}"]
    async with live_ledger(root, config) as cluster:
        yield cluster


@pytest_asyncio.fixture(loop_scope="module")
async def ledger(cluster):
    async with cluster.client() as ledger:
        yield ledger


async def lead(ledger):
    """The claimed head, and the number of the next window."""
    head = await ledger.claim(await ledger.head())
    return head, 0 if head.last_window_end is None else (head.last_window_end - FIRST_END) // 2 + 1


async def test_an_append_can_be_repeated_but_not_contradicted(ledger):
    head, n = await lead(ledger)
    after = await ledger.append(head, [refusal(n), refusal(n + 1)], b"state")
    assert await ledger.head() == after
    assert (after.sequence, after.state) == (head.sequence + 2, b"state")
    assert await ledger.append(head, [refusal(n), refusal(n + 1)], b"state") == after
    with pytest.raises(Fenced):
        await ledger.append(head, [refusal(n, areas=5)], b"")
    assert await ledger.head() == after


async def test_a_deposed_writer_is_fenced_even_by_its_own_replacement(cluster, ledger):
    before = await ledger.head()
    head, n = await lead(ledger)
    assert await ledger.claim(before) == head
    async with cluster.client() as twin, cluster.client("coordinator-1") as other:
        with pytest.raises(Fenced):
            await twin.claim(before)
        with pytest.raises(Fenced):
            await other.append(head, [refusal(n)], b"")
        await twin.claim(head)
    with pytest.raises(Fenced):
        await ledger.append(head, [refusal(n)], b"")
    assert await ledger.get("window", FIRST_END + 2 * n) is None


async def test_a_claim_fails_if_the_leader_has_appended_since_its_head_was_read(cluster, ledger):
    head, n = await lead(ledger)
    after = await ledger.append(head, [refusal(n)], b"")
    async with cluster.client("coordinator-1") as standby:
        with pytest.raises(Fenced):
            await standby.claim(head)
        assert (await standby.claim(after)).epoch == head.epoch + 1


async def test_a_revision_must_be_the_next_version(ledger):
    head, n = await lead(ledger)
    head = await ledger.append(head, [refusal(n), refusal(n + 1)], b"")
    head = await ledger.append(head, [refusal(n, version=2)], b"")
    for wrong in (refusal(n, version=2), refusal(n, version=4), refusal(n + 2, version=2)):
        with pytest.raises(Fenced):
            await ledger.append(head, [wrong], b"")
    end = FIRST_END + 2 * n
    assert (await ledger.get("window", end)).record().version == 2
    assert (await ledger.get("window", end, 1)).record().version == 1
    found = await ledger.between("window", end, end + 100, 10)
    assert [entry.slot[1:] for entry in found] == [(end, 1), (end, 2), (end + 2, 1)]
    for absent in [("window", end, 3), ("ambient", end), ("window", -2), ("window", 10**30)]:
        assert await ledger.get(*absent) is None


async def test_follow_and_append_outlast_a_paused_leader(cluster, ledger):
    head, n = await lead(ledger)
    head = await ledger.append(head, [refusal(n + k, areas=1000) for k in range(MAX_APPEND)], b"")
    paused = await cluster.leader()
    async with aclosing(ledger.follow(0)) as entries:
        seen = [await anext(entries) for _ in range(head.sequence)]
        cluster.signal(paused, signal.SIGSTOP)
        try:
            for k in range(MAX_APPEND, MAX_APPEND + 3):
                head = await ledger.append(head, [refusal(n + k)], b"", timeout_s=30)
                seen.append(await anext(entries))
        finally:
            cluster.signal(paused, signal.SIGCONT)
    await cluster.voting()
    assert [entry.sequence for entry in seen] == list(range(1, head.sequence + 1))
    assert seen[-1].hash == head.hash


async def test_without_a_quorum_an_append_is_unavailable_and_then_lands_once(cluster, ledger):
    head, n = await lead(ledger)
    for name in cluster.names[1:]:
        cluster.signal(name, signal.SIGSTOP)
    try:
        with pytest.raises(Unavailable):
            await ledger.append(head, [refusal(n)], b"", timeout_s=0.3)
        with pytest.raises(Unavailable):
            await ledger.get("window", FIRST_END + 2 * n, timeout_s=0.2)
    finally:
        for name in cluster.names[1:]:
            cluster.signal(name, signal.SIGCONT)
    after = await ledger.append(head, [refusal(n)], b"", timeout_s=30)
    await cluster.voting()
    assert (await ledger.verify_chain()).sequence == after.sequence == head.sequence + 1


async def test_a_stale_read_index_gives_neither_an_old_head_nor_an_absence(cluster, ledger):
    head, n = await lead(ledger)
    async with cluster.client("gateway-0") as reader:
        ask_any, first_answers = reader.etcd.ask_any, {}

        async def with_reads_stuck(path, body, *rest):
            answer = await ask_any(path, body, *rest)
            return first_answers.setdefault(repr(body), answer) if path == "kv/range" else answer

        async def with_each_stuck(member, path, body, *rest, ask=reader.etcd.ask):
            answer = await ask(member, path, body, *rest)
            return first_answers.setdefault((member.name, repr(body)), answer)

        reader.etcd.ask_any, reader.etcd.ask = with_reads_stuck, with_each_stuck
        assert await reader.peek_head() == head
        assert await reader.get("window", FIRST_END + 2 * n) is None
        after = await ledger.append(head, [refusal(n)], b"")
        assert await reader.peek_head() == head
        assert await reader.head() == after
        with pytest.raises(Unavailable, match="old revision"):
            await reader.peek_head()
        with pytest.raises(Unavailable, match="no two members"):
            await reader.get("window", FIRST_END + 2 * n)


async def test_the_leader_hands_over_to_its_heir(cluster):
    before = await cluster.leader()

    async def has_moved():
        await cluster.keepers[before].leadership.hand_over("a test")
        return await cluster.leader() != before

    await eventually(has_moved)
    assert "became leader" in "".join(
        k.process.log_file.read_text() for k in cluster.keepers.values()
    )


async def test_hedging_does_not_flood_a_stalled_member_with_connections(cluster):
    context, accepted = cluster.context("operator"), []
    async with await asyncio.start_server(lambda _, w: accepted.append(w), "127.0.0.1") as mute:
        host, port = mute.sockets[0].getsockname()
        async with Etcd(context) as etcd:
            etcd.members = [replace(etcd.members[0], host=host, port=port)]
            with pytest.raises(Unavailable):
                await etcd.range(keys.HEAD, timeout_s=0.5)
        for writer in accepted:
            writer.close()
    assert len(accepted) <= 1


@pytest.mark.parametrize("back", [0, 1])
async def test_verify_chain_finds_an_altered_record(ledger, back):
    head, n = await lead(ledger)
    head = await ledger.append(head, [refusal(n), refusal(n + 1)], b"")
    [entry, *_] = await ledger.page(head.sequence - back - 1)
    key = keys.record(entry.sequence)
    await ledger.etcd.transact([put(key, entry.body.replace(b"quiet", b"noisy"))])
    with pytest.raises(BrokenChain, match=f"record {entry.sequence}"):
        await ledger.verify_chain()
    await ledger.etcd.transact([put(key, entry.body)])


async def test_lf1_an_event_is_not_written_after_one_that_the_ledger_has_lost(ledger):
    first = await ledger.events.add("alarms/0", b"kept")
    with pytest.raises(BrokenChain):
        await ledger.events.add("alarms/2", b"follows a lost one")
    second = await ledger.events.add("alarms/1", b"new")
    assert await ledger.events.after(first.position) == [second]
    for each in first, second:  # the module's tests share one ledger
        await ledger.etcd.transact(summed_delete(keys.EVENTS + each.key.encode()))


async def test_events_are_written_once_followed_in_order_and_trimmed(ledger, monkeypatch):
    first = await ledger.events.add("z", b"1")
    assert await ledger.events.add("z", b"2") == first
    async with aclosing(ledger.events.follow()) as events:
        assert await anext(events) == first
        later = [await ledger.events.add(key, b"") for key in "ba"]
        assert [await anext(events), await anext(events)] == later
    assert await ledger.events.after(later[-1].position) == []
    await ledger.events.trim(kept=2)
    assert await ledger.events.after() == later

    chance = random.Random(0)
    written = [await ledger.events.add(f"{n}", chance.randbytes(200_000)) for n in range(7)]
    await ledger.events.trim(kept=2)
    assert await ledger.events.after() == written[-2:]
    assert list(await ledger.events.whole()) == [first, *later, *written]
    monkeypatch.setattr(ledger.events, "bundle_bytes", 900_000)
    await ledger.events.trim(kept=1)
    assert list(await ledger.events.whole()) == written[2:]


async def test_neither_an_area_nor_a_revoked_node_reaches_the_ledger(cluster):
    area, trusted = cluster.context("area-0"), cluster.context("operator").credentials("ledger")
    assert not area.credentials("ledger").key.exists()
    own = area.credentials()
    area.credentials = lambda _: Credentials(trusted.authority, own.certificate, own.key)
    async with cluster.client("gateway-0") as allowed:
        await allowed.head()
    for outsider in (area, cluster.context("gateway-1")):
        async with Etcd(outsider) as etcd:
            with pytest.raises(Unavailable):
                await etcd.range(keys.HEAD, timeout_s=0.3)


async def test_a_client_leaves_a_member_that_falls_silent_after_slow_answers(cluster, ledger):
    head = await ledger.head()
    ledger.etcd._preferred = 0
    ledger.etcd._took_s["v3/kv/range"].extend([60.0] * 3)
    cluster.signal(cluster.names[0], signal.SIGSTOP)
    try:
        with pytest.raises(Unavailable):
            await ledger.peek_head(timeout_s=0.2)
        async with cluster.client() as other:
            await other.head(timeout_s=30)  # until the others have a leader
        assert await ledger.peek_head(timeout_s=30) == head
    finally:
        cluster.signal(cluster.names[0], signal.SIGCONT)
    await cluster.voting()


async def test_a_coordinator_goes_back_to_the_member_on_its_machine(cluster, monkeypatch):
    monkeypatch.setattr(client, "NEAREST_EVERY_S", 0.01)
    monkeypatch.setattr(client, "HEDGE_S", 30)
    async with cluster.client("coordinator-1") as ledger:
        machine, members = cluster.context("coordinator-1").node.machine, ledger.etcd.members
        assert members[ledger.etcd._preferred].machine != machine
        keeping = asyncio.create_task(ledger.keep_to_the_nearest())

        async def asks_its_own():
            return members[ledger.etcd._preferred].machine == machine

        await eventually(asks_its_own)
        keeping.cancel()
