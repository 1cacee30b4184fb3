import os

import pytest
from support.archive import eventually

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.errors import UserError


async def test_a_sealed_file_is_immutable_and_outlives_two_disks(rig):
    rig.start()
    content = os.urandom(2 << 20)
    await rig.archive.put_sealed("records-1", content)
    await rig.archive.put_sealed("records-1", content)
    await eventually(lambda: all(store.disk.sealed.names for store in rig.stores.values()))
    with pytest.raises(UserError, match="other content"):
        await rig.archive.put_sealed("records-1", b"forged")
    await rig.wipe("store-0")
    await rig.wipe("store-1")
    assert await rig.archive.get_sealed("records-1") == content
    rig.start("store-0")
    await eventually(lambda: rig.stores["store-0"].disk.sealed.get("records-1") == content)


async def test_two_copies_are_too_few_to_seal(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.links.SEALED_S", 0.3)
    rig.start("store-0", "store-1")
    with pytest.raises(ArchiveUnavailable, match="of 3 copies"):
        await rig.archive.put_sealed("records-1", b"content")


async def test_a_flipped_bit_in_a_sealed_file_is_mended(rig):
    rig.start()
    await rig.archive.put_sealed("records-1", b"content")
    path = rig.context("store-2").data_dir / "sealed" / "records-1"
    good = await eventually(lambda: path.exists() and path.read_bytes())
    path.write_bytes(good[:-1] + b"u")
    assert await rig.archive.get_sealed("records-1") == b"content"
    await rig.stores["store-2"].scrubber.scrub(paced=False)
    await eventually(lambda: path.exists() and path.read_bytes() == good)


async def test_a_gateway_may_seal_its_checkpoints_but_no_records(rig):
    rig.start()
    async with Archive(rig.context("gateway-0")) as archive:
        await archive.put_sealed("history-1", b"content")
        with pytest.raises(UserError):
            await archive.put_sealed("ledger-1", b"forged")
        assert await archive.sealed_names() == {"history-1"}
