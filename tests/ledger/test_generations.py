"""Disks from before a recovery or a restore, beside those from after it."""

import asyncio

import pytest
from support.ledger import PATIENCE_S, append_refusals, complains, operate

from swingwatch.ledger.backup import LedgerCopy, make_disk
from swingwatch.ledger.binary import find_etcd
from swingwatch.ledger.gate import Report, decide
from swingwatch.ledger.keeper import Keeper
from swingwatch.ledger.wal import GENERATION_TERMS, LogEnd, Membership, Voters

A, B, C = (f"ledger-{number}" for number in range(3))
EMPTY = Report(phase="waiting", has_history=True)


def disk(generation, term=2, cluster=7, *, is_rejoining=False, **more):
    end = LogEnd(generation * GENERATION_TERMS + term, 10, cluster)
    place = "left_at" if is_rejoining else "log"
    return Report(phase="waiting", has_history=True, **{place: end}, **more)


def plan_of(*reports, **order):
    plan = decide(dict(zip("abcde", reports, strict=False)), len(reports), **order)
    return None if isinstance(plan, str) else (plan.kind, "".join(plan.starters))


OLD, NEW, ALONE = disk(0, term=507), disk(5), disk(5, is_alone=True)


def test_one_disk_from_before_a_recovery_counts_as_the_bad_disk():
    assert plan_of(OLD, NEW, NEW) == ("restart", "bc")
    assert plan_of(OLD, NEW, disk(5, is_rejoining=True)) == ("recover", "b")
    assert plan_of(OLD, ALONE, EMPTY) == ("recover", "b")
    assert plan_of(OLD, disk(5, is_recovering=True), EMPTY) == ("recover", "b")
    assert plan_of(OLD, OLD, NEW, NEW, NEW) == ("restart", "cde")


@pytest.mark.parametrize(
    "reports",
    [
        (OLD, OLD, NEW),
        (OLD, OLD, ALONE),
        (OLD, OLD, disk(5, cluster=9, is_alone=True)),
        (OLD, OLD, disk(5, is_failing=True)),
        (OLD, OLD, disk(5, is_rejoining=True)),
        (OLD, disk(0, is_rejoining=True), ALONE),
        (OLD, NEW, EMPTY),
        (disk(3, is_alone=True), ALONE, EMPTY),
        (disk(3, is_alone=True), disk(5, is_rejoining=True), EMPTY),
        (OLD, OLD, OLD, ALONE, EMPTY),
    ],
)
def test_the_operator_chooses_if_either_generation_may_have_the_newest_records(reports):
    assert plan_of(*reports) is None
    assert plan_of(*reports, recover_from="a") == ("recover", "a")


def test_a_restored_disk_that_has_served_nothing_holds_up_no_majority():
    cut_short = disk(5, cluster=9, is_restored=True, is_recovering=True)
    assert plan_of(OLD, OLD, cut_short) == ("restart", "ab")
    assert plan_of(NEW, NEW, disk(0, cluster=9, is_restored=True)) == ("restart", "ab")
    assert plan_of(EMPTY, disk(0, cluster=8, is_restored=True), cut_short) == ("recover", "c")


def test_bk7_a_promoted_centre_restarts_if_it_had_all_the_votes():
    def promoted(*voters):
        return [disk(5, membership=Membership(n, 10, [Voters(frozenset(voters))])) for n in (1, 2)]

    assert plan_of(OLD, OLD, *promoted(1, 2)) == ("restart", "cd")
    assert plan_of(EMPTY, EMPTY, *promoted(1, 2)) == ("restart", "cd")
    assert plan_of(EMPTY, EMPTY, *promoted(1, 2, 3, 4)) is None
    assert plan_of(OLD, OLD, OLD, *promoted(1, 2)) is None


async def record_alone_on_a(cluster, patch, *, is_restored=False):
    """A is far behind, in records and terms. The volumes of B and C are not mounted."""
    patch.setattr(Keeper, "_may_join", lambda *_: asyncio.sleep(0.1, False))
    async with cluster.client() as ledger:
        copy = LedgerCopy(head=await append_refusals(ledger, 2), entries=await ledger.page(0))
        await cluster.stop(A)
        await append_refusals(ledger, 5)
        await cluster.stop(B, C)
        cluster.start(A, B, C)  # which raises the term of the two that start
        await cluster.voting(B, C)
        before = await append_refusals(ledger, 5)
    await cluster.stop(A, B, C)
    for name in (B, C):
        cluster.context(name).data_dir.rename(cluster.root / f"volume-{name}")
    if is_restored:
        cluster.wipe(A)
        await make_disk(cluster.context(A), copy, find_etcd())
    cluster.start(A, B, C)
    if not is_restored:
        for name in cluster.names:
            await complains(cluster, name, "ledger recover")
        assert await operate(cluster, "recover", A, "--accept-loss") == 0
    await cluster.voting(A)
    async with cluster.client() as writer:
        since = await append_refusals(writer, 30, batch=10)
    await cluster.stop(A, B, C)
    return before, since


def start_with_volumes(cluster, *names):
    for name in names:
        (cluster.root / f"volume-{name}").replace(cluster.context(name).data_dir)
    cluster.start(A, B, C)


@pytest.mark.slow
async def test_a_disk_that_returns_after_a_recovery_drops_no_later_record(cluster, monkeypatch):
    with monkeypatch.context() as patch:
        _, since = await record_alone_on_a(cluster, patch)
    start_with_volumes(cluster, B)
    await cluster.leader()
    async with cluster.client() as reader:
        assert (await reader.head(timeout_s=PATIENCE_S)).hash == since.hash
    await cluster.voting(A, C)
    await complains(cluster, B, "the running ledger lacks records")


@pytest.mark.slow
@pytest.mark.parametrize("is_restored", [False, True])
async def test_a_majority_that_returns_goes_on_only_by_order_and_with_a_mark_of_the_loss(
    cluster, monkeypatch, is_restored
):
    with monkeypatch.context() as patch:
        before, _ = await record_alone_on_a(cluster, patch, is_restored=is_restored)
    start_with_volumes(cluster, B, C)
    for name in cluster.names:
        await complains(cluster, name, "from before a recovery or restore")
    assert await operate(cluster, "recover", B, "--accept-loss") == 0
    await cluster.voting(B, C)
    await complains(cluster, A, "the running ledger lacks records")
    await cluster.stop(A, B, C)
    cluster.start(A, B, C)  # the disk of A is now the earlier one
    await cluster.voting(B, C)
    async with cluster.client() as reader:
        head = await reader.head()
    assert head.follows_loss and head.hash == before.hash


@pytest.mark.slow
async def test_js29_earlier_disks_do_not_start_although_the_later_one_is_gone(cluster, monkeypatch):
    with monkeypatch.context() as patch:
        await record_alone_on_a(cluster, patch)
    cluster.wipe(A)
    start_with_volumes(cluster, B, C)
    for name in cluster.names:
        await complains(cluster, name, "from before a recovery or restore")
    assert await operate(cluster, "recover", B, "--accept-loss") == 0
    async with cluster.client() as reader:
        assert (await reader.head(timeout_s=PATIENCE_S)).follows_loss
