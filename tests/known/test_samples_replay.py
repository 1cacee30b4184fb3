"""Open bugs in which samples are shown as acknowledged, and in replaying them."""

import argparse
import asyncio
from contextlib import AsyncExitStack, suppress

import pytest
from msgspec.structs import replace
from support.archive import eventually, open_rig
from support.known import xfail_always, xfail_live
from support.ledger import live_ledger

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans
from swingwatch.cli import replay
from swingwatch.cluster.certificates import certify_all
from swingwatch.cluster.description import configure
from swingwatch.config import save_config
from swingwatch.errors import UserError
from tests.ledger.test_centres import are_level, described, marking


@pytest.fixture
async def lay_out(tmp_path, monkeypatch):
    """Gives a rig with the stores of a description, none of which runs yet."""
    monkeypatch.setattr("swingwatch.archive.links.ANSWER_S", 0.5)
    monkeypatch.setattr("swingwatch.nodes.store_marks.SILENT_S", 1)
    monkeypatch.setattr("swingwatch.nodes.store_marks.ROUND_S", 0.05)
    async with open_rig(tmp_path, monkeypatch) as rig, AsyncExitStack() as stack:

        async def lay_out(description):
            rig.config = configure(description, None)
            certify_all(tmp_path, rig.config)
            save_config(tmp_path, rig.config)
            rig.archive = await stack.enter_async_context(Archive(rig.context("operator")))
            return rig

        yield lay_out


@xfail_always(reason="JS43: a gap that ends within 5 s of another is shown as acknowledged")
async def test_js43_an_outage_soon_after_a_lost_frame_is_in_no_range(stores):
    for span_s in ((0, 1), (1.1, 2)):
        stores.shipper().add(stores.run_of(*span_s))
    await stores.store(5, 7)
    assert not any(start_s < 3 < end_s for start_s, end_s in await stores.ranges())


@pytest.mark.slow
@xfail_live(reason="JS23: two stores go on alone while their centre's third still lacks samples")
async def test_js23_a_centre_that_goes_on_alone_has_every_acknowledged_sample(lay_out):
    description = described("lose-main")
    for number, machine in enumerate(list(description.machines.values())[:2]):
        host = f"{machine.host.rpartition('.')[0]}.{200 + number}"
        description.machines[f"third-{number}"] = replace(machine, host=host, roles=["store"])
    rig = await lay_out(description)
    main, backup = (
        {node.name for node in rig.config.with_role("store") if node.site == site}
        for site in ("main", "backup")
    )
    area = next(a for a in rig.config.area_ids() if len(backup & set(rig.homes(a))) == 1)
    early = backup - set(rig.homes(area))
    async with live_ledger(rig.root, rig.config), AsyncExitStack() as returned:
        async with marking(rig, *main):
            async with marking(rig, *backup):
                await eventually(lambda: are_level(rig))
            await rig.store(0, 3, area)
            await rig.stop(f"area-{area}")
            await returned.enter_async_context(marking(rig, *early))
            await eventually(lambda: not any(rig.stores[n].peers.may_be_marked for n in early))
        await returned.enter_async_context(marking(rig, *(backup - early)))
        await eventually(lambda: all(rig.stores[name].is_alone for name in early))
        frames = b""
        with suppress(ArchiveUnavailable, MissingSpans):
            frames = await rig.replayed(0, 3, area)
        assert frames == rig.frames(0, 3)


@pytest.mark.slow
@xfail_live(reason="TA7: `replay --area all` writes nothing while one of two centres is down")
async def test_ta7_all_areas_are_replayed_while_one_centre_is_down(lay_out, tmp_path):
    rig = await lay_out(described("cut-and-wait"))
    rig.start()
    await rig.settled()
    await rig.store_three_copies(0, 3)
    await rig.stop("store-1", "store-3")
    replay.add_arguments(parser := argparse.ArgumentParser())

    async def writes(areas, stem):
        span = f"--from={rig.origin_s}", f"--to={rig.origin_s + 2}"
        options = f"--dir={rig.root}", f"--area={areas}", f"--out={tmp_path}/{stem}.c37", *span
        with suppress(UserError):
            await asyncio.to_thread(replay.run, parser.parse_args(options))
        return (tmp_path / f"{stem}-0.c37").exists()

    assert await writes("0,1", "named")
    assert await writes("all", "every")
