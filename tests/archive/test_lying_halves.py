"""A lying half of a pair displaces nothing of the other's."""

import random

import pytest
from support.archive import eventually, open_rig

from swingwatch.archive import messages
from swingwatch.archive.batch import SLOT_MS, Contents, make_batch
from swingwatch.config.halves import name_of
from swingwatch.phasor.raw import RawRun

FIRST, STANDBY = 0, ~0


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    """Ten seconds across the edge of a slot, which the first half stores and the standby echoes."""
    async with open_rig(tmp_path, monkeypatch, standbys=True) as rig:
        rig.config.archive.held_bytes = 100_000
        rig.origin_s -= rig.origin_s % (SLOT_MS // 1000) + 4
        rig.start()
        await rig.settled()
        await rig.store_three_copies(0, 10)
        rig.feed(0, 10, STANDBY, step_s=10)
        await rig.deliver(STANDBY)
        await eventually(lambda: all(len(rig.held(home)) == 11 for home in rig.homes()))
        await rig.stop("area-0", "standby-0")
        yield rig


async def put_junk(rig, half, size_bytes):
    at_ms, noise = (rig.origin_s + 3) * 1000, random.Random(0).randbytes(size_bytes)
    junk = Contents([RawRun("junk", b"", 0.0, noise, [0.0], quarantined=True)], [])
    async with rig.links_of(name_of(half)) as links:
        put = messages.Put(make_batch(half, at_ms, at_ms + 1000, [], junk).blob)
        assert await links.ask_all(put, messages.Done)


def usage(rig, half):
    return max(store.disk.samples.usage[half] for store in rig.stores.values())


@pytest.mark.slow
@pytest.mark.parametrize("liar", [FIRST, STANDBY])
async def test_sb1_a_lying_half_costs_the_other_no_held_samples(rig, liar):
    assert usage(rig, STANDBY) < usage(rig, FIRST) / 5
    await put_junk(rig, liar, 200_000)
    await rig.hold("event", 2, 8)
    await rig.let_expire()
    await eventually(lambda: not usage(rig, liar))
    assert await rig.retained() == {"event"}
    assert await rig.replayed(2, 8) == rig.frames(2, 8)
    for name in rig.homes():
        had = rig.held(name)
        await rig.wipe(name)
        rig.start(name)
        await eventually(lambda name=name, had=had: rig.held(name) == had)
    assert await rig.replayed(2, 8) == rig.frames(2, 8)


async def test_honest_halves_that_are_over_their_share_give_up_a_hold_together(rig):
    rig.config.archive.held_bytes = 2 * usage(rig, STANDBY)
    await rig.hold("event", 0, 10)
    await rig.let_expire()
    await eventually(lambda: not usage(rig, FIRST) + usage(rig, STANDBY))


@pytest.mark.parametrize("liar", [FIRST, STANDBY])
async def test_sb1_a_false_backlog_takes_none_of_the_other_halfs_share(rig, liar):
    rig.config.archive.backlog_s = 86_400
    disks = [rig.stores[home].disk for home in rig.homes()]
    rig.pass_time(20 * 3600)
    await eventually(lambda: all(d.accepted_ms[1] > (rig.origin_s + 72_000) * 1000 for d in disks))
    await put_junk(rig, liar, 10)
    rig.pass_time(10 * 3600)
    await eventually(lambda: not any(disk.used_bytes(~liar) for disk in disks))
    assert all(disk.used_bytes(liar) == disk.samples.usage[liar] > 0 for disk in disks)


async def test_ck12_echoes_are_filled_in_where_the_liar_keeps_an_overlapping_hold(rig):
    await put_junk(rig, FIRST, 200_000)
    await rig.hold("earlier", 2, 8)
    await rig.hold("later", 7, 10)
    await rig.let_expire()
    await eventually(lambda: usage(rig, FIRST) < 100_000)
    await rig.let_expire()
    assert usage(rig, FIRST) and await rig.retained() == {"earlier", "later"}
    assert await rig.replayed(2, 10) == rig.frames(2, 10)
