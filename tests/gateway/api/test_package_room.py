"""An event's package needs only its own room."""

import shutil
import tempfile
from functools import partial
from types import SimpleNamespace

from support.gateway import Stores, tone

from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.gateway.api.routes import Problem
from swingwatch.gateway.report import package


async def refusal_to_pack(rig, seconds):
    (stores := Stores()).runs_of = tone
    context, area = NodeContext(rig.root, rig.config, "gateway-0"), package.PackedArea(0, "", [])
    try:
        await package._pack(context, (rig.end - seconds, rig.end), rig.root, stores, area)
    except (UserError, Problem) as error:
        return str(error)
    return None


async def test_ls6_a_small_package_fits_on_an_empty_disk_of_4_gb(rig, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=4.2e9, free=4.2e9))
    assert await refusal_to_pack(rig, 3) is None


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
