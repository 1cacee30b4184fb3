"""A package opens anywhere, or is refused in words."""

import io
import zipfile

import pytest

from swingwatch.errors import UserError
from swingwatch.gateway.report import package
from tests.archive.test_package import packing

SIZES_FOLLOW = 0x08  # among the flags of a zip file's member


@pytest.mark.slow
async def test_xs17_a_reader_of_streams_can_find_each_members_end(rig):
    """Java's ZipInputStream finds it without a size only if the member is deflated."""
    rig.start()
    await rig.store(0, 3)
    content = b"".join([chunk async for chunk in packing(rig)])
    members = zipfile.ZipFile(io.BytesIO(content)).infolist()
    stored = [each for each in members if each.compress_type == zipfile.ZIP_STORED]
    assert [each.filename for each in stored if each.flag_bits & SIZES_FOLLOW] == []


@pytest.mark.slow
async def test_fc4_a_full_disk_is_named(rig):
    (folder := rig.context("gateway-0").data_dir / package.FOLDER).mkdir(parents=True)
    (folder / "area-0.zip").symlink_to("/dev/full")
    rig.start()
    await rig.store(0, 3)
    with pytest.raises((UserError, RuntimeError), match=r"room|No space") as failure:
        await anext(packing(rig))
    assert failure.errisinstance(UserError)


@pytest.mark.slow
async def test_zf1_a_folder_that_cannot_be_made_is_named(rig):
    """A file in the folder's place fails the same call as a disk with no free block."""
    (data := rig.context("gateway-0").data_dir).mkdir(parents=True, exist_ok=True)
    (data / package.FOLDER).touch()
    with pytest.raises(UserError, match="cannot write a package"):
        await anext(packing(rig))
