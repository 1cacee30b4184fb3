"""No copy is deleted until its replacement is proved, and a ledger is founded only once."""

import asyncio
import re
import shutil
import signal
from collections import namedtuple
from contextlib import aclosing

import pytest
from support.archive import open_rig
from support.ledger import (
    PATIENCE_S,
    after_loss,
    append_refusals,
    complains,
    eventually,
    five_members,
    flip,
    live_ledger,
    operate,
    refusal,
    saved,
)

from swingwatch.cluster import readiness
from swingwatch.errors import UserError
from swingwatch.ledger import disk, founding, keeper, keys, scrub
from swingwatch.ledger.backup import LedgerCopy, expect_restore, make_disk
from swingwatch.ledger.binary import find_etcd
from swingwatch.ledger.chain import BrokenChain
from swingwatch.ledger.etcd import put
from swingwatch.ledger.process import SNAPSHOT_ENTRIES
from swingwatch.ledger.wal import Log

pytestmark = pytest.mark.slow

A, B, C = (f"ledger-{number}" for number in range(3))
LACKS = "the running ledger lacks records"


async def outgrow_the_log(ledger, entries=6500):
    """From then on, a learner gets the leader's database file."""
    for _ in range(entries // 100):
        await asyncio.gather(*(ledger.head(timeout_s=60) for _ in range(100)))


async def is_sound(cluster, ledger, name):
    try:
        await scrub.Copy(ledger.etcd, cluster.config.named(name)).check()
    except (BrokenChain, scrub.Unavailable):
        return False
    return True


def put_away(cluster, label):
    for name in cluster.names:
        cluster.context(name).data_dir.rename(cluster.root / f"{label}-{name}")


def put_back(cluster, label, name):
    shutil.rmtree(cluster.context(name).data_dir, ignore_errors=True)
    (cluster.root / f"{label}-{name}").rename(cluster.context(name).data_dir)


async def test_an_old_disk_copies_only_what_it_lacks_and_votes_under_a_new_identity(
    cluster, ledger, caplog
):
    caplog.set_level("INFO")
    await append_refusals(ledger, 20)
    await outgrow_the_log(ledger, SNAPSHOT_ENTRIES + 100)  # so the old copy has a snapshot
    await cluster.stop(C)
    folder = cluster.context(C).data_dir
    old_id = Log(folder / "etcd").membership().own_id
    shutil.copytree(folder, cluster.root / f"old-{C}")
    for put_back_first in (False, True):  # the second time, it lacks entries that it voted for
        await append_refusals(ledger, 20)
        if put_back_first:
            await cluster.stop(C)
            put_back(cluster, "old", C)
        caplog.clear()
        cluster.start(C)
        await cluster.voting(C)
        assert re.search(r"copying what it lacks as a learner: [1-9]", caplog.text)
        assert "copying the ledger" not in caplog.text
        own = await scrub.Copy(ledger.etcd, cluster.config.named(C)).head()
        assert own.newest == (await ledger.head()).newest and own.newest.sequence >= 40
        assert old_id not in Log(folder / "etcd").membership().voters[-1].ids


async def test_a_rolling_restart_does_not_spread_the_leaders_damage(cluster, ledger):
    head = await append_refusals(ledger, 300)
    await outgrow_the_log(ledger)
    good, leader = await ledger.page(0), await cluster.leader()
    await saved(cluster, ledger, leader)
    flip(cluster, leader, good[5].body, good[5].body.index(b"quiet"))
    for name in sorted({A, B, C} - {leader}):
        await cluster.stop(name)
        cluster.start(name)
        await cluster.voting()
    assert await ledger.page(0) == good
    for name in cluster.names:  # the damaged one has mended itself
        await eventually(lambda name=name: is_sound(cluster, ledger, name))
    assert await ledger.verify_chain() == head


async def test_a_damaged_member_shows_that_and_rejoins_once_it_can_be_spared(
    cluster, ledger, capsys
):
    await ledger.events.add("alarms/0", b"damping 2.5")
    leader = await cluster.leader()
    away, other = sorted({A, B, C} - {leader})
    await saved(cluster, ledger, leader)
    await cluster.stop(away)
    flip(cluster, leader, b"damping 2.5", 8, bit=4)
    cluster.keepers[leader]._scrub.hurry()

    async def has_given_up_the_lead():
        return await cluster.leader() == other

    await eventually(has_given_up_the_lead)
    assert await operate(cluster, "status") == 1
    assert "its copy is damaged: 1/event/alarms/0" in capsys.readouterr().out
    problems = await readiness._member(
        cluster.context("operator"), ledger.etcd, cluster.config.named(leader)
    )
    assert problems == [f"{leader} has a damaged copy of the ledger"]
    await append_refusals(ledger, 1)
    cluster.start(away)
    await eventually(lambda: is_sound(cluster, ledger, leader))


async def test_a_member_that_skips_writes_rejoins(cluster, ledger):
    head = await append_refusals(ledger, 3)
    content, key = await saved(cluster, ledger, A), keys.slot((await ledger.page(0))[1].slot)
    stored = content[(at := content.rindex(b"\n%c%b\x10" % (len(key), key))) : at + len(key) + 8]
    assert stored.endswith(b" \x01")  # the number of times that it was put, which a fence compares
    await asyncio.sleep(2 * scrub.HEAD_EVERY_S)  # past the first check of the whole copy
    flip(cluster, A, stored, len(stored) - 1, bit=2)
    ledger.etcd._preferred = 1
    head = await ledger.append(head, [refusal(1, version=2)], b"")
    await eventually(lambda: asyncio.sleep(0, cluster.keepers[A].report.phase != "running"))
    await cluster.voting()
    assert await scrub.Copy(ledger.etcd, cluster.config.named(A)).head() == head


async def test_if_every_other_copy_is_damaged_a_member_joins_and_keeps_its_own(cluster, ledger):
    await append_refusals(ledger, 10)
    good = await ledger.page(0)
    await cluster.stop(C)
    await ledger.etcd.transact([put(keys.record(3), good[2].body.replace(b"quiet", b"noisy"))])
    cluster.start(C)
    await cluster.voting()
    kept = cluster.context(C).data_dir.glob("kept-*/member/wal/*.wal")
    assert any(good[2].body in path.read_bytes() for path in kept)


async def test_keepers_without_their_data_found_nothing_and_keep_a_disk_that_returns(cluster):
    async with cluster.client() as ledger:
        head = await append_refusals(ledger, 100)
    await eventually(lambda: asyncio.sleep(0, cluster.keepers[A].disk.founded.exists()))
    with pytest.raises(UserError, match="has a quorum"):
        await operate(cluster, "found", "--accept-loss")
    await cluster.stop(A, B, C)
    put_away(cluster, "true")
    cluster.start(A, B, C)
    await complains(cluster, B, "but there has been one")
    with pytest.raises(UserError, match="accept-loss"):
        await operate(cluster, "found")
    assert await operate(cluster, "found", "--accept-loss") == 0
    await cluster.voting()
    for name in cluster.names:
        await cluster.stop(name)
        put_back(cluster, "true", name)
        cluster.start(name)
        await (complains(cluster, A, LACKS) if name == A else cluster.voting(A, B))
    await cluster.voting()
    async with cluster.client() as ledger:
        assert await ledger.verify_chain() == head


async def test_a_disk_is_kept_if_the_same_ledger_has_lost_its_records(cluster):
    async with cluster.client() as ledger:
        await append_refusals(ledger, 10)
        await cluster.stop(A, B, C)
        for name in cluster.names:
            shutil.copytree(cluster.context(name).data_dir, cluster.root / f"old-{name}")
        cluster.start(A, B, C)
        await cluster.voting()
        await append_refusals(ledger, 10, batch=2)
        await eventually(lambda: keeper.members.has_quorum(ledger.etcd, cluster.config.named(A)))
    await cluster.stop(A, B, C)
    put_away(cluster, "true")
    for name in cluster.names:
        put_back(cluster, "old", name)
    cluster.start(A, B, C)
    await cluster.voting()
    await cluster.stop(A)
    put_back(cluster, "true", A)
    cluster.start(A)
    await complains(cluster, A, LACKS)
    assert cluster.keepers[A].disk.holdings().newest.sequence == 18


async def test_the_advice_leads_back_to_the_true_disks_after_a_needless_recovery(cluster, ledger):
    await append_refusals(ledger, 5)
    await cluster.stop(A)
    head = await append_refusals(ledger, 5)
    await cluster.stop(B, C)
    put_away(cluster, "true")
    put_back(cluster, "true", A)
    cluster.start(A, B, C)
    await complains(cluster, B, "ledger recover")
    assert await operate(cluster, "recover", A, "--accept-loss") == 0
    await cluster.voting()
    await cluster.stop(B, C)
    put_back(cluster, "true", B)
    put_back(cluster, "true", C)
    cluster.start(B, C)
    for name in cluster.names:
        await complains(cluster, name, "Name the disk to go on from")
    assert await operate(cluster, "recover", B, "--accept-loss") == 0
    await cluster.voting()
    async with cluster.client() as reader:
        assert await reader.verify_chain() == after_loss(head)


@pytest.mark.parametrize("has_read_the_head", [False, True])
async def test_a_follower_notices_that_the_ledger_went_back_to_a_backup(
    cluster, ledger, has_read_the_head
):
    copy = LedgerCopy(head=await append_refusals(ledger, 5), entries=await ledger.page(0))
    await append_refusals(ledger, 5)
    if has_read_the_head:  # at a revision that the restored ledger does not reach
        for _ in range(10):
            await ledger.etcd.transact([put(b"filler", b"")])
        await ledger.head()
    async with aclosing(ledger.follow(0)) as entries:
        for _ in range(10):
            await anext(entries)
        await cluster.stop(A, B, C)
        put_away(cluster, "lost")
        await make_disk(cluster.context(A), copy, find_etcd())
        cluster.start(A, B, C)
        with pytest.raises(BrokenChain, match="has lost record 10"):
            await asyncio.wait_for(anext(entries), PATIENCE_S)


async def test_js28_no_ledger_is_founded_beside_stores_that_have_known_one(tmp_path, monkeypatch):
    monkeypatch.setattr(keeper, "ask_stores", founding.ask_stores)
    async with open_rig(tmp_path, monkeypatch) as rig:
        rig.start()
        async with live_ledger(tmp_path, rig.config) as cluster, cluster.client(A) as ledger:
            await eventually(ledger.archive.sealed_names)
            await cluster.stop(A, B, C)
            put_away(cluster, "true")
            shutil.rmtree(tmp_path / "founded", ignore_errors=True)
            cluster.start(A, B, C)
            await complains(cluster, A, "but there has been one")


async def test_js28_no_ledger_is_founded_while_the_stores_are_down(tmp_path, monkeypatch):
    monkeypatch.setattr(keeper, "ask_stores", founding.ask_stores)
    async with open_rig(tmp_path, monkeypatch) as rig:
        rig.start()
        async with live_ledger(tmp_path, rig.config) as cluster, cluster.client(A) as ledger:
            await ledger.archive.put_sealed(keeper.FOUNDED, b"1", is_urgent=True)
            await rig.stop(*rig.stores)
            await cluster.stop(A, B, C)
            put_away(cluster, "true")
            shutil.rmtree(tmp_path / "founded", ignore_errors=True)
            cluster.start(A, B, C)
            await complains(cluster, A, "to say whether there has been a ledger")
            rig.start()
            await complains(cluster, A, "but there has been one")


@pytest.mark.parametrize("restored", [{B: 5, C: 10}, {}], ids=["on two machines", "cut short"])
async def test_a_restore_never_ends_in_an_empty_ledger(cluster, restored):
    async with cluster.client() as ledger:
        copies = {}
        for count in (5, 10):
            head = await append_refusals(ledger, 5)
            copies[count] = LedgerCopy(head=head, entries=await ledger.page(0))
    await cluster.stop(A, B, C)
    put_away(cluster, "lost")
    shutil.rmtree(cluster.root / "founded", ignore_errors=True)
    expect_restore([cluster.context(B), cluster.context(C)])
    for name, count in restored.items():
        await make_disk(cluster.context(name), copies[count], find_etcd())
    cluster.start(A, B, C)
    if not restored:
        await complains(cluster, A, "restore a backup")
        return
    await cluster.voting()
    async with cluster.client() as ledger:
        assert await ledger.verify_chain() == after_loss(head)


async def test_a_stop_just_after_a_restore_needs_no_operator(cluster, ledger, monkeypatch):
    copy = LedgerCopy(head=await append_refusals(ledger, 5), entries=await ledger.page(0))
    await cluster.stop(A, B, C)
    put_away(cluster, "lost")
    for name in (A, B):
        await make_disk(cluster.context(name), copy, find_etcd())
    async with cluster.client() as writer:
        with monkeypatch.context() as patch:
            patch.setattr(keeper, "catch_up", lambda *_: asyncio.Event().wait())
            cluster.start(A, B, C)
            head = await append_refusals(writer, 1)
            await cluster.stop(A, B, C)
        cluster.start(A, B, C)
        await cluster.voting()
        assert await writer.verify_chain() == head
    await eventually(lambda: asyncio.sleep(0, not cluster.keepers[A].disk.alone.exists()))


async def test_a_survivor_that_is_older_than_the_backup_cannot_be_chosen(cluster, ledger):
    await append_refusals(ledger, 20, batch=1)
    await cluster.stop(C)
    head = await append_refusals(ledger, 20)
    copy = LedgerCopy(head=head, entries=await ledger.page(0))
    await cluster.stop(A, B)
    cluster.wipe(A)
    cluster.wipe(B)
    await make_disk(cluster.context(A), copy, find_etcd())
    cluster.start(A, B, C)
    await complains(cluster, B, "ledger recover")
    with pytest.raises(UserError, match=f"{A} holds 40: recover from {A}"):
        await operate(cluster, "recover", C, "--accept-loss")
    assert await operate(cluster, "recover", A, "--accept-loss") == 0
    await cluster.voting()
    async with cluster.client() as reader:
        assert await reader.verify_chain() == after_loss(head)


async def test_the_ledger_returns_after_etcd_could_not_start_for_a_while(tmp_path, monkeypatch):
    trouble, program = tmp_path / "trouble", tmp_path / "etcd"
    program.write_text(f'#!/bin/sh\n[ -e "{trouble}" ] && exit 1\nexec "{find_etcd()}" "$@"\n')
    program.chmod(0o755)
    monkeypatch.setattr("support.ledger.find_etcd", lambda: program)
    async with live_ledger(tmp_path) as cluster, cluster.client() as ledger:
        head = await append_refusals(ledger, 10)
        trouble.touch()
        for name in cluster.names:
            cluster.signal(name, signal.SIGKILL)
        await complains(cluster, A, f"etcd cannot start on {A} and {B} and {C}")
        assert "recover" not in cluster.keepers[A].report.problem
        trouble.unlink()
        await cluster.voting()
        assert await ledger.verify_chain() == head


async def test_an_interrupted_rejoin_keeps_its_turn_but_not_for_ever(tmp_path, monkeypatch):
    monkeypatch.setattr(keeper, "TURN_KEPT_S", 3600, raising=False)
    async with live_ledger(tmp_path, five_members(tmp_path)) as cluster:
        first, second, *_ = sorted(set(cluster.names) - {await cluster.leader()})
        is_interrupted, may_retry = asyncio.Event(), asyncio.Event()

        async def hold(*_):
            await may_retry.wait()

        async def add_learner(etcd, sponsor, node, real=keeper.members.add_learner):
            if node.name != first or may_retry.is_set():
                return await real(etcd, sponsor, node)
            cluster.keepers[first]._replacement.check_may_begin = hold
            is_interrupted.set()
            raise scrub.Unavailable("the sponsor has stopped")

        monkeypatch.setattr(keeper.members, "add_learner", add_learner)
        await cluster.stop(first)
        cluster.start(first)
        await asyncio.wait_for(is_interrupted.wait(), PATIENCE_S)
        await cluster.stop(second)
        cluster.start(second)
        await complains(cluster, second, f"waiting for {first} to rejoin first")
        cluster.keepers[first]._turn_ends_s -= keeper.TURN_KEPT_S
        await cluster.voting(second)
        may_retry.set()
        await cluster.voting()


async def test_five_members_give_up_their_votes_one_at_a_time(tmp_path, monkeypatch):
    config = five_members(tmp_path)
    catch_up, is_copied = keeper.catch_up, asyncio.Event()

    async def slowly(*arguments):
        await is_copied.wait()
        await catch_up(*arguments)

    async with live_ledger(tmp_path, config) as cluster, cluster.client() as ledger:
        head = await append_refusals(ledger, 10)
        monkeypatch.setattr(keeper, "catch_up", slowly)
        first, second, *rest = sorted(set(cluster.names) - {await cluster.leader()})
        await cluster.stop(first)
        cluster.start(first)
        await eventually(lambda: asyncio.sleep(0, (tmp_path / "data" / first / "joining").exists()))
        await cluster.stop(second)
        cluster.start(second)
        await complains(cluster, second, f"waiting for {first} to rejoin first")
        await cluster.stop(*rest)
        cluster.start(*rest)
        is_copied.set()
        await cluster.voting()
        assert await ledger.verify_chain() == head


async def test_with_room_for_one_copy_the_old_one_goes_first(cluster, ledger, monkeypatch):
    head = await append_refusals(ledger, 10)
    await cluster.stop(C)
    folder, usage = cluster.context(C).data_dir, shutil.disk_usage
    had_both = []

    def room_for_the_logs_alone(path):
        is_tight = path == folder and any(folder.glob("*/member"))
        return namedtuple("Usage", "free")(disk.ROOM_BYTES) if is_tight else usage(path)

    async def catch_up(*arguments, real=keeper.catch_up):
        had_both.append((folder / "set-aside").exists())
        await real(*arguments)

    monkeypatch.setattr(shutil, "disk_usage", room_for_the_logs_alone)
    monkeypatch.setattr(keeper, "catch_up", catch_up)
    cluster.start(C)
    await cluster.voting()
    assert set(had_both) == {False}
    assert await ledger.verify_chain() == head


async def test_a_copy_that_was_set_aside_can_be_the_last_disk(cluster, monkeypatch):
    async with cluster.client() as ledger:
        head = await append_refusals(ledger, 10)
        await eventually(lambda: keeper.members.has_quorum(ledger.etcd, cluster.config.named(C)))
    await cluster.stop(C)
    with monkeypatch.context() as patch:
        patch.setattr(keeper, "catch_up", lambda *_: asyncio.Event().wait())
        cluster.start(C)
        await eventually(
            lambda: asyncio.sleep(0, (cluster.context(C).data_dir / "joining").exists())
        )
        await cluster.stop(A, B, C)
    cluster.wipe(A)
    cluster.wipe(B)
    cluster.start(A, B, C)
    await complains(cluster, C, f"hold the ledger ({C})")
    assert await operate(cluster, "recover", C, "--accept-loss") == 0
    await cluster.voting()
    async with cluster.client() as ledger:
        assert await ledger.verify_chain() == after_loss(head)
