"""A slot that is being cut down to its held samples may still take batches."""

from support.archive import eventually

from swingwatch.archive.store.repair import Repairer
from swingwatch.archive.store.slots import Slots


async def copy_nothing(*_):
    return False


async def test_a_held_batch_that_arrives_during_a_trim_stays(rig, monkeypatch):
    rig.origin_s -= rig.origin_s % 600 - 1
    rig.start()
    await rig.settled()
    await rig.store_three_copies(0, 5)
    await rig.hold("event", 3.1, 20)
    home, rewrite = rig.homes()[0], Slots.rewrite
    [late] = rig.shipper()._packer.pack([rig.run_of(10, 11)], [])

    async def as_one_arrives(samples, slot, *arguments):
        if samples is rig.stores[home].disk.samples:
            samples.add(slot, [late])
        return await rewrite(samples, slot, *arguments)

    monkeypatch.setattr(Repairer, "_copy_samples", copy_nothing)
    monkeypatch.setattr(Slots, "rewrite", as_one_arrives)
    await rig.let_expire()
    await eventually(lambda: len(rig.held(home)) < 5)
    assert late.name in rig.held(home)
