"""One flipped bit in the database of one member. Readers must get the truth from another."""

import re
import signal

import msgspec
import pytest
from support.ledger import append_refusals, eventually, flip, live_ledger, refusal, saved

from swingwatch.ledger import keys, scrub
from swingwatch.ledger.chain import BrokenChain, Fenced, Unavailable
from swingwatch.ledger.etcd import delete, put
from swingwatch.ledger.members import has_quorum
from swingwatch.ledger.presence import PRESENCE, Heartbeat, exchange_heartbeats
from swingwatch.ledger.scrub import Copy

FIRST = "ledger-0"  # every client asks this member first


async def from_first(ledger, read):
    ledger.etcd._preferred = 0
    return await read


@pytest.mark.slow
async def test_a_damaged_index_or_newest_record_changes_no_lookup(cluster, ledger):
    head = await append_refusals(ledger, 150)
    await ledger.append(head, [refusal(140, version=2)], b"")
    good = await ledger.page(0) + await ledger.page(128)
    content = await saved(cluster, ledger, FIRST)
    misled, moved, renumbered, revised, newest = good[122], good[20], good[30], good[150], good[-1]
    pair = re.search(re.escape(keys.slot(misled.slot)) + rb".{4,12}?\x03123", content, re.DOTALL)[0]
    flip(cluster, FIRST, pair, len(pair) - 2)
    flip(cluster, FIRST, keys.slot(moved.slot), len(keys.slot(moved.slot)) - 9)
    flip(cluster, FIRST, keys.slot(renumbered.slot), len(keys.slot(moved.slot)) - 1, bit=2)
    flip(cluster, FIRST, keys.slot(revised.slot), len(keys.slot(moved.slot)) - 1, bit=2)
    flip(cluster, FIRST, newest.body, newest.body.index(b"quiet"))
    for entry in (misled, moved, renumbered, revised):
        _, end, version = entry.slot
        assert await from_first(ledger, ledger.get("window", end)) == entry
        assert await from_first(ledger, ledger.get("window", end, version)) == entry
    assert await from_first(ledger, ledger.page(150)) == [newest]
    found = await from_first(ledger, ledger.between("window", 0, keys.LAST_END, 500))
    assert found == sorted(good, key=lambda entry: entry.slot)


@pytest.mark.slow
@pytest.mark.parametrize(("field", "skipped"), [(b"sequence", 10), (b"last_window_end", 19)])
async def test_a_damaged_head_misleads_no_writer(cluster, ledger, field, skipped):
    head = await append_refusals(ledger, 300)
    good = await ledger.page(290)
    (pair,) = (await ledger.etcd.range(keys.HEAD)).kvs
    await saved(cluster, ledger, FIRST)
    flip(cluster, FIRST, pair.value, pair.value.index(field) + skipped, bit=4)
    async with cluster.client("coordinator-1") as successor:
        assert await from_first(successor, successor.head()) == head
        assert await from_first(successor, successor.peek_head()) == head
        assert (await append_refusals(successor, 1)).sequence == 301
    assert (await ledger.page(290))[:10] == good


async def test_a_wrong_sequence_in_a_head_without_a_checksum_overwrites_nothing(ledger):
    head = await append_refusals(ledger, 20)
    for sequence in (16, 28):
        wrong = msgspec.structs.replace(head, sequence=sequence)
        await ledger.etcd.transact([put(keys.HEAD, msgspec.msgpack.encode(wrong))])
        with pytest.raises(Fenced):
            await ledger.append(await ledger.head(), [refusal(20)], b"")
    await ledger.etcd.transact([put(keys.HEAD, msgspec.msgpack.encode(head))])
    assert await ledger.verify_chain() == head


@pytest.mark.slow
async def test_a_member_that_judges_the_fence_wrongly_misleads_nobody(cluster, ledger):
    head = await append_refusals(ledger, 10)
    await saved(cluster, ledger, FIRST)
    flip(cluster, FIRST, b"*@" + head.hash.encode(), 5)  # the value that the fence compares
    after = await from_first(ledger, ledger.append(head, [refusal(10)], b""))
    async with cluster.client("gateway-0") as reader:
        assert await reader.head() == after


@pytest.mark.parametrize("has_checksum", [True, False])
async def test_a_damaged_alarm_is_read_from_another_member(cluster, ledger, has_checksum):
    events = [await ledger.events.add(f"alarms/{n}", b"damping %d.5" % n) for n in range(2)]
    if not has_checksum:  # as 0.5.0 wrote it
        await ledger.etcd.transact([delete(b"1/sum/1/event/alarms/1")])
    await saved(cluster, ledger, FIRST)
    flip(cluster, FIRST, b"damping 1.5", 8, bit=4)
    assert await from_first(ledger, ledger.events.after()) == events
    assert await from_first(ledger, ledger.events.add("alarms/1", b"another")) == events[1]


async def test_checksums_that_an_older_node_left_out_or_behind_do_no_harm(ledger):
    await ledger.events.add("dropped", b"0")
    older = [delete(keys.EVENTS + b"dropped"), *(put(keys.EVENTS + k, k) for k in (b"a", b"b"))]
    await ledger.etcd.transact(older)
    assert [event.value for event in await ledger.events.after()] == [b"a", b"b"]


@pytest.mark.slow
async def test_damage_is_not_called_final_while_a_member_is_away(cluster, ledger):
    await append_refusals(ledger, 3)
    await cluster.stop("ledger-2")
    await ledger.etcd.transact([put(keys.record(3), b"{}")])
    with pytest.raises(Unavailable, match="no member with a sound copy"):
        await ledger.page(0)


@pytest.mark.slow
@pytest.mark.parametrize(("sequence", "is_read_afresh"), [(3, False), (1, False), (1, True)])
async def test_a_damaged_key_of_a_record_is_found(
    cluster, ledger, monkeypatch, sequence, is_read_afresh
):
    await append_refusals(ledger, 10)
    await saved(cluster, ledger, FIRST)
    node = cluster.config.named(FIRST)
    await Copy(ledger.etcd, node).check()
    monkeypatch.setattr(scrub.Scrub, "damage", "")  # or the member would mend itself meanwhile
    flip(cluster, FIRST, keys.record(sequence), 4)
    if is_read_afresh:  # etcd then builds its index from the file, as a learner does
        cluster.signal(FIRST, signal.SIGKILL)
        await eventually(lambda: has_quorum(ledger.etcd, node))
    with pytest.raises(BrokenChain, match="record 1 is missing" if is_read_afresh else "key"):
        await Copy(ledger.etcd, node).check()


async def test_a_damaged_heartbeat_counts_as_absent(ledger):
    good = msgspec.json.encode(own := Heartbeat(2.0, 1.0))
    damaged = {b"a": good.replace(b'"at"', b'"au"'), b"b": good[:-1], b"\xe3": good}
    await ledger.etcd.transact([put(PRESENCE + name, value) for name, value in damaged.items()])
    assert await exchange_heartbeats(ledger.etcd, "gateway-0", own, 30) == {"gateway-0": own}


async def test_the_alarm_log_is_read_without_the_mark_of_its_last_entry(ledger):
    events = [await ledger.events.add(f"alarms/{n}", b"shelved") for n in range(2)]
    await ledger.etcd.transact([delete(keys.LAST_EVENT)])  # as a copy of a damaged key lacks it
    assert await ledger.events.after() == events
    assert await ledger.events.after(events[0].position) == events[1:]
    assert await ledger.events.after(events[1].position) == []


async def test_a_heartbeat_with_a_wrong_figure_or_name_counts_as_absent(ledger):
    await exchange_heartbeats(ledger.etcd, "a", own := Heartbeat(2.0, 1.0, True), 30)
    good = (await ledger.etcd.range(PRESENCE + b"a")).kvs[0].value
    stored = {b"a": good.replace(b"2.0", b"3.0"), b"b": good, b"old": b'{"at":2,"started_at":1}'}
    await ledger.etcd.transact([put(PRESENCE + name, value) for name, value in stored.items()])
    assert await exchange_heartbeats(ledger.etcd, "c", own, 30) == {
        "c": own,
        "old": Heartbeat(2.0, 1.0),
    }


@pytest.mark.slow
async def test_js41_a_flipped_index_key_hides_no_record_after_etcd_restarts(tmp_path, monkeypatch):
    async with live_ledger(tmp_path) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 10)
        served = (await ledger.page(0))[5]
        await saved(cluster, ledger, FIRST)
        monkeypatch.setattr(scrub.Scrub, "damage", "")  # or the member would mend itself meanwhile
        flip(cluster, FIRST, keys.slot(served.slot), 7)
        cluster.signal(FIRST, signal.SIGKILL)
        await eventually(lambda: has_quorum(ledger.etcd, cluster.config.named(FIRST)))
        assert await from_first(ledger, ledger.get("window", served.slot.end)) == served
