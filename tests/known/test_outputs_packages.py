"""An event's package should need only its own room, and open anywhere."""

import io
import shutil
import tempfile
import zipfile
from functools import partial
from types import SimpleNamespace

import pytest
from support.gateway import Stores, tone
from support.known import xfail_always

from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.gateway.api.routes import Problem
from swingwatch.gateway.report import package
from tests.archive.test_package import packing

SIZES_FOLLOW = 0x08  # among the flags of a zip file's member


async def refusal_to_pack(rig, seconds):
    (stores := Stores()).runs_of = tone
    context, area = NodeContext(rig.root, rig.config, "gateway-0"), package.PackedArea(0, "", [])
    try:
        await package._pack(context, (rig.end - seconds, rig.end), rig.root, stores, area)
    except (UserError, Problem) as error:
        return str(error)
    return None


@xfail_always(reason="LS6: a package needs 4 GiB free, whatever the size of the disk")
async def test_ls6_a_small_package_fits_on_an_empty_disk_of_4_gb(rig, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=4.2e9, free=4.2e9))
    assert await refusal_to_pack(rig, 3) is None


@xfail_always(reason="SX5: nothing bounds what a package puts in the temporary folder")
async def test_sx5_a_package_leaves_half_of_the_temporary_folder(rig, monkeypatch):
    (folder := rig.root / "temporary").mkdir()
    room, disk_usage = 100_000, shutil.disk_usage

    def taken():
        return sum(path.stat().st_size for path in folder.iterdir())

    def usage(path):
        small = SimpleNamespace(total=room, free=max(0, room - taken()))
        return small if str(path) == str(folder) else disk_usage(path)

    kept_file = partial(tempfile.NamedTemporaryFile, delete=False)
    monkeypatch.setattr(tempfile, "tempdir", str(folder))
    monkeypatch.setattr(tempfile, "TemporaryFile", kept_file)
    monkeypatch.setattr(shutil, "disk_usage", usage)
    rig.config.archive.reserve_bytes = 0
    await refusal_to_pack(rig, 60)
    assert taken() <= room / 2


@pytest.mark.slow
@xfail_always(reason="XS17: an area's file is stored with its size after its bytes")
async def test_xs17_a_reader_of_streams_can_find_each_members_end(stores):
    """Java's ZipInputStream finds it without a size only if the member is deflated."""
    await stores.store(0, 3)
    content = b"".join([chunk async for chunk in packing(stores)])
    members = zipfile.ZipFile(io.BytesIO(content)).infolist()
    stored = [each for each in members if each.compress_type == zipfile.ZIP_STORED]
    assert [each.filename for each in stored if each.flag_bits & SIZES_FOLLOW] == []
