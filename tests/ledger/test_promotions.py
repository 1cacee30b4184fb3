"""A promotion after old disks, an interruption or a power cut."""

import asyncio
from contextlib import suppress

import pytest
from support.archive import eventually
from support.ledger import append_refusals, complains, operate

from swingwatch.errors import UserError
from swingwatch.ledger.binary import find_etcd
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.disk import Disk
from swingwatch.ledger.keeper import Keeper
from swingwatch.ledger.recovery import make_only_voter
from tests.cluster.test_backup_faults import back_up_all, rig  # noqa: F401
from tests.ledger.test_centres import BACKUP, MAIN, two_centres

pytestmark = pytest.mark.slow


async def is_promoted(cluster, *arguments):
    with suppress(UserError):
        await operate(cluster, "promote", *arguments)
        return True
    return False


async def publishes(ledger):
    for _ in range(3):
        with suppress(Unavailable):
            return bool(await ledger.peek_head())
    return False


async def test_tb9_a_promotion_of_disks_that_are_known_to_be_old_needs_accept_loss(tmp_path):
    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 5)
        await cluster.stop(*MAIN, *BACKUP)
        for name in BACKUP:
            Disk(cluster.context(name)).note_founded(7)  # it has voted since these data
        cluster.start(*BACKUP)
        for name in BACKUP:
            await complains(cluster, name, "waiting for a quorum")
        assert not await is_promoted(cluster, "backup", "--fenced")


async def test_tb10_an_interrupted_promotion_ends_once_all_four_run(tmp_path, monkeypatch):
    async def never(*_):
        await asyncio.Event().wait()

    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 5)
        await cluster.stop(*BACKUP)
        with monkeypatch.context() as patch:
            patch.setattr(Keeper, "_join", never)
            command = asyncio.create_task(operate(cluster, "promote", "main", "--fenced"))
            await eventually(lambda: any(Disk(cluster.context(n)).alone.exists() for n in MAIN))
            command.cancel()
            await cluster.stop(*MAIN)
        cluster.start(*MAIN, *BACKUP)
        await is_promoted(cluster, "main", "--fenced")
        assert await publishes(ledger)


async def test_lg71_a_disk_that_the_others_went_on_without_is_not_promoted(tmp_path):
    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 4)
        await cluster.stop(MAIN[0])
        await make_only_voter(cluster.context(MAIN[0]), find_etcd(), has_lost=False, promotes=True)
        await ledger.head(timeout_s=60)
        for _ in range(3):
            await append_refusals(ledger, 12)
        await cluster.stop(MAIN[1], *BACKUP)
        cluster.start(*MAIN)
        for name in MAIN:
            await complains(cluster, name, "waiting for a quorum")
        with pytest.raises(UserError, match=f"records, and {MAIN[1]} holds"):
            await operate(cluster, "promote", "main", "--fenced")


async def test_tb11_a_promoted_centre_goes_on_after_ledger_lost(tmp_path, monkeypatch):
    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 5)
        await cluster.stop(*BACKUP)
        await operate(cluster, "promote", "main", "--fenced")
        await cluster.voting(*MAIN)
        await cluster.stop(*MAIN)
        cluster.start(*MAIN, BACKUP[0])
        for name in (*MAIN, BACKUP[0]):
            await complains(cluster, name, "waiting for a quorum")
        monkeypatch.setattr("swingwatch.cli.ledger.PATIENCE_S", 10)
        with suppress(UserError):
            await operate(cluster, "lost", BACKUP[1])
        assert await publishes(ledger)
