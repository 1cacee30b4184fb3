"""Open bugs of the ledger, the stores and audits, on real etcd and real stores."""

import asyncio
import shutil
import signal
from contextlib import suppress

import pytest
from msgspec.structs import replace
from support.archive import open_rig
from support.known import xfail_always
from support.ledger import append_refusals, live_ledger

from drill.planted import ungated
from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.keeper import Keeper
from swingwatch.offline.audit import audit_record
from tests.archive.test_audit import AREAS, publish
from tests.ledger.test_keeper import A, B, C, copy_disk

pytestmark = pytest.mark.slow


async def head_within(ledger, seconds):
    with suppress(Unavailable):
        return await ledger.head(timeout_s=seconds)


async def replayed(stores, from_s, to_s):
    """The frames, or else why there are none."""
    try:
        return await stores.replayed(from_s, to_s)
    except (ArchiveUnavailable, MissingSpans) as error:
        return str(error)


@xfail_always(reason="AD49: a member that is resumed from a snapshot votes with an old log")
async def test_ad49_a_member_that_goes_back_in_time_loses_no_record(folder, monkeypatch):
    """A resumed keeper is already past its start gate, so this one is started past it."""
    async with live_ledger(folder) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 50)
        resume_disk = copy_disk(cluster, B)
        cluster.signal(C, signal.SIGSTOP)
        head = await append_refusals(ledger, 100)
        await cluster.stop(A, B)
        cluster.signal(C, signal.SIGKILL)  # its keeper starts it again, with the log that it had
        resume_disk()
        monkeypatch.setattr(Keeper, "admit", ungated(Keeper.admit))
        cluster.start(B)
        found = await head_within(ledger, 60)
    assert found is None or found.sequence == head.sequence


@xfail_always(reason="AD51: with one machine gone, a second crash stops the ledger")
async def test_ad51_two_sound_members_go_on_after_one_of_them_crashes(folder):
    async with live_ledger(folder) as cluster, cluster.client() as ledger:
        await cluster.stop(C)
        head = await append_refusals(ledger, 5)
        await cluster.stop(B)
        cluster.start(B)
        assert await head_within(ledger, 15) == head


@xfail_always(reason="AD58: on one server, acknowledged samples do not survive its disk")
async def test_ad58_what_one_server_acknowledges_survives_the_loss_of_its_disk(stores):
    """The stores are laid out as by `up`."""
    await stores.store_three_copies(0, 4)
    await stores.stop()
    shutil.rmtree(stores.root / "data")
    stores.start()
    await stores.settled()
    assert await replayed(stores, 0, 4) == stores.frames(0, 4)


@xfail_always(reason="AD33: an audit cannot judge a small difference in another release's record")
async def test_ad33_another_releases_record_that_is_two_points_out_is_refuted(
    tmp_path, monkeypatch
):
    async with open_rig(tmp_path, monkeypatch, AREAS) as rig:
        rig.origin_s -= rig.origin_s % 2
        rig.start()
        await rig.settled()
        record, _ = await publish(rig, old_areas=AREAS)
        forged = replace(record.modes[0], damping_pct=record.modes[0].damping_pct + 2)
        audit = await audit_record(rig.archive, replace(record, modes=[forged]))
    assert audit.conclusive and not audit.agrees


@xfail_always(reason="AD54: replays fail if two stores' machines restart while another is down")
async def test_ad54_a_replay_is_answered_after_two_stores_restart_while_another_is_down(stores):
    down, *restarted = stores.homes()
    await stores.store_three_copies(0, 4)
    await stores.stop(down, *restarted)
    stores.start(*restarted)
    await asyncio.sleep(1)
    assert await replayed(stores, -2, 4) == stores.frames(0, 4)
