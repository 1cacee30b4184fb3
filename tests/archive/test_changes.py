"""Areas that have left the cluster, and stores that are leaving it."""

import asyncio
import copy
import errno

import pytest
from support.archive import eventually

from swingwatch.archive.client import Archive
from swingwatch.cluster.readiness import _stores
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.offline.audit import audit_record
from swingwatch.record import Record, Window


async def test_a_revoked_area_can_be_read_and_keeps_its_three_copies(rig):
    rig.start()
    await rig.store_three_copies(0, 5, area=1)
    await rig.revoke(1)
    await rig.wipe(wiped := rig.homes(1)[0])
    rig.start(wiped)
    await rig.settled()
    async with Archive(rig.context("operator")) as rig.archive:
        assert await rig.replayed(0, 5, area=1) == rig.frames(0, 5)
        assert await rig.ranges(1) == [(0, 5)]
        with pytest.raises(UserError, match=r"the cluster has no area 2$"):
            await rig.ranges(2)
    await eventually(lambda: len(rig.held(wiped, 1)) == 5)


async def test_an_audit_leaves_out_a_revoked_area_whose_samples_are_gone(rig):
    rig.start()
    await rig.settled()
    await rig.revoke(1)
    end = rig.origin_s // 2 * 2
    record = Record(
        series="window",
        window=Window(end - 20, end),
        version=1,
        status="no_trustworthy_estimate",
        reason="quiet",
        hostile_budget=0,
        contributing=[0, 1],
    )
    async with Archive(rig.context("operator")) as archive:
        audit = await audit_record(archive, record)
    assert "has left the cluster" in audit.areas_left_out[1]


@pytest.mark.slow
@pytest.mark.parametrize("repair_share", [1.25, 0], ids=["within its share", "beyond it"])
async def test_a_store_is_cleared_for_removal_only_once_the_others_have_its_samples(
    rig, monkeypatch, repair_share
):
    """At first no store has the operator's new bundle, and then only the one that retires."""
    rig.start()
    await rig.store_three_copies(0, 5)
    monkeypatch.setattr("swingwatch.archive.store.disk.REPAIR_SHARE", repair_share)
    leaving, heir, changed = rig.homes()[0], rig.spare(), copy.deepcopy(rig.config)
    changed.archive.retiring = [leaving]
    operator = NodeContext(rig.root, changed, "operator")
    async with Archive(operator) as archive:

        async def is_healthy(context):
            return not await _stores(context, archive, set())

        await eventually(lambda: is_healthy(rig.context("operator")))
        assert not await is_healthy(operator)
        await rig.stop(leaving)
        rig.start(leaving, config=changed)
        await eventually(lambda: is_healthy(operator))
    assert len(rig.held(heir)) == 5


@pytest.mark.parametrize("failing", [["promises"], ["promises", "samples"]], ids=["ranges", "all"])
async def test_op37_a_store_whose_writes_fail_is_not_healthy(rig, monkeypatch, failing):
    async def problems():
        return await _stores(rig.context("operator"), rig.archive, set())

    async def has(expected):
        return await problems() == expected

    def read_only(*_):
        raise OSError(errno.EROFS, "Read-only file system")

    rig.start()
    await rig.store_three_copies(0, 2)
    await eventually(lambda: has([]))
    await asyncio.sleep(0.3)  # it has copied up to the tips of the last poll that it will save
    with monkeypatch.context() as broken:
        for part in failing:
            own = getattr(rig.stores[name := rig.homes()[0]].disk, part)
            broken.setattr(own, "_writing" if part == "promises" else "add", read_only)
        await rig.store(2, 4)
        await eventually(lambda: has([f"{name} has not caught up"]), 5)
    await eventually(lambda: has([]))
    assert len(rig.held(name)) == 4
