"""A store keeps copies of the alarm events that a gateway cannot log yet."""

from support.archive import eventually, flip

from swingwatch.archive.alarm_copies import COPIES_FILE, AlarmCopies
from swingwatch.archive.client import Archive


async def test_pc9_a_store_has_a_gateways_copies_after_a_restart(rig):
    rig.start()
    async with Archive(rig.context("gateway-0")) as archive:
        for keep, drop in ([b"raised"], []), ([], [b"raised"]):
            await eventually(lambda: "store-1" in archive._links.up)
            archive.keep_alarms("store-1", AlarmCopies(keep, drop))
            await eventually(lambda kept=keep: rig.stores["store-1"].status().alarm_copies == kept)
            await rig.stop("store-1")
            await eventually(lambda: "store-1" not in archive._links.up)
            rig.start("store-1")
            await eventually(lambda: "store-1" in archive._links.up)
            listed = {each.name: each.alarm_copies for each in (await archive.health()).stores}
            assert listed.pop("store-1") == keep and not any(listed.values())


async def test_a_store_starts_with_a_damaged_file_of_copies(rig):
    folder = rig.context("store-0").data_dir
    folder.mkdir(parents=True)
    (folder / COPIES_FILE).write_bytes(b"\xc1 damaged")
    rig.start("store-0")
    assert rig.stores["store-0"].status().alarm_copies == []


async def test_st57_a_copy_with_a_flipped_bit_is_not_passed_on(rig):
    rig.start("store-1")
    async with Archive(rig.context("gateway-0")) as archive:
        await eventually(lambda: "store-1" in archive._links.up)
        archive.keep_alarms("store-1", AlarmCopies([b"raised"], []))
        await eventually(lambda: rig.stores["store-1"].status().alarm_copies)
    await rig.stop("store-1")
    flip(rig.context("store-1").data_dir / COPIES_FILE, -1)
    rig.start("store-1")
    assert rig.stores["store-1"].status().alarm_copies == []
