"""A package, from stores that hold hostile names and have lost samples."""

import csv
import io
import json
import zipfile
from contextlib import aclosing

import pytest
from support import pmu
from support.archive import eventually

from swingwatch.gateway.report.package import MANIFEST, Manifest, PackedArea, pack
from swingwatch.phasor.codec.configuration import Configuration, Phasor, Station


def packing(rig):
    areas = [PackedArea(area, "", []) for area in (0, 1)]
    manifest = Manifest(None, rig.origin_s, rig.origin_s + 3, 0, [], areas)
    (context := rig.context("gateway-0")).data_dir.mkdir(parents=True, exist_ok=True)
    return pack(context, manifest, {})


@pytest.mark.slow
async def test_names_stay_text_and_a_loss_is_named(rig):
    rig.start()
    await rig.store(0, 3)
    await rig.lose(1.5)
    phasors = Phasor("+V1", False), Phasor("@I1", True)
    config = Configuration(7, (Station('=1+1,"<b>"', 1, phasors=phasors),), 30)
    rig.shipper(1).add(pmu.run_of(config, pmu.frames(config, 0, 3, rig.origin_s)))
    await rig.deliver(1)
    await eventually(lambda: rig.ranges(1))
    package = zipfile.ZipFile(io.BytesIO(b"".join([chunk async for chunk in packing(rig)])))
    lacks = [area["lacks"] for area in json.loads(package.read(MANIFEST))["areas"]]
    assert "acknowledged samples are missing" in lacks[0] and not lacks[1]
    table = zipfile.ZipFile(package.open("area-1.zip")).read("area-1.csv").splitlines()[0]
    for content in table, package.read("signal-map.csv"):
        cells = [cell for row in csv.reader(content.decode().splitlines()) for cell in row]
        assert sum(cell.startswith('\'=1+1,"<b>"') for cell in cells) >= 4
        assert not any(cell.startswith(("=", "+", "@")) for cell in cells)


async def test_a_reader_that_leaves_leaves_no_file_behind(rig):
    folder = rig.context("gateway-0").data_dir
    (folder / "packing" / "from before a crash").mkdir(parents=True)
    rig.start()
    await rig.store(0, 3)
    async with aclosing(packing(rig)) as chunks:
        assert await anext(chunks)
    assert not list(folder.iterdir())
