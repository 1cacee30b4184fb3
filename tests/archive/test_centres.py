"""When one control centre's stores go on alone, on real etcd. Even numbers are in `main`."""

import argparse
import asyncio
from contextlib import AsyncExitStack, suppress

import pytest
from msgspec.structs import replace
from support.archive import be_impatient, eventually, open_rig
from support.known import comes, xfail_always
from support.ledger import live_ledger

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans
from swingwatch.archive.links import StoreLinks
from swingwatch.archive.store.repair import Repairer
from swingwatch.cli import replay
from swingwatch.cluster.certificates import certify_all
from swingwatch.cluster.description import configure
from swingwatch.config import save_config
from swingwatch.errors import UserError
from swingwatch.ledger import keys
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.etcd import Etcd
from swingwatch.nodes.store_marks import Marks
from tests.ledger.test_centres import are_level, described, marking, rig  # noqa: F401

pytestmark = pytest.mark.slow
MAIN, BACKUP = ("store-0", "store-2"), ("store-1", "store-3")


@pytest.fixture
async def centres(rig):  # noqa: F811
    async with marking(rig, *MAIN, *BACKUP):
        await eventually(lambda: are_level(rig))
        yield rig


async def test_pr1_a_centre_stays_marked_for_as_long_as_the_other_is_alone(centres, monkeypatch):
    main, backup = ([centres.stores[name] for name in names] for names in (MAIN, BACKUP))

    async def ask_one_way(links, store, request, timeout_s=None, ask=StoreLinks.ask):
        is_cut = store in BACKUP and any(links is each.peers.links for each in main)
        return None if is_cut else await ask(links, store, request, timeout_s)

    with monkeypatch.context() as cut:
        cut.setattr(StoreLinks, "ask", ask_one_way)
        await eventually(lambda: all(store.is_alone for store in main))
        await asyncio.sleep(2)
        await eventually(lambda: all(store.peers.may_be_marked for store in backup))
    await eventually(lambda: are_level(centres) and not any(store.is_alone for store in main))


async def fill_the_backup(centres, full):
    room = lambda folder, _: -1 if folder.name in BACKUP else 1 << 30  # noqa: E731
    full.setattr("swingwatch.archive.store.disk.room_bytes", room)
    await eventually(lambda: all(centres.stores[name].disk.room_bytes < 0 for name in BACKUP))


async def test_js8_a_centre_that_cannot_write_is_left_out_until_it_can(centres, monkeypatch):
    with monkeypatch.context() as full:
        await fill_the_backup(centres, full)
        await centres.store(0, 3)
    await eventually(lambda: are_level(centres))
    assert any(len(centres.held(name)) == 3 for name in BACKUP)


async def test_pr1_a_centre_is_alone_only_while_its_ledger_answers(rig, monkeypatch):  # noqa: F811
    async def no_answer(*_):
        raise Unavailable("cut off")

    async with marking(rig, *MAIN):
        main = [rig.stores[name] for name in MAIN]
        await eventually(lambda: all(store.is_alone for store in main))
        with monkeypatch.context() as cut:
            cut.setattr(Etcd, "range", no_answer)
            cut.setattr(Etcd, "transact", no_answer)
            await eventually(lambda: not any(store.is_alone for store in main))
        await eventually(lambda: all(store.is_alone for store in main))


@pytest.fixture
async def lay_out(tmp_path, monkeypatch):
    """Gives a site with the stores of a description, none of which runs yet."""
    async with open_rig(tmp_path, monkeypatch) as site, AsyncExitStack() as stack:
        be_impatient(site, monkeypatch)

        async def lay_out(description):
            site.config = configure(description, None)
            certify_all(tmp_path, site.config)
            save_config(tmp_path, site.config)
            site.archive = await stack.enter_async_context(Archive(site.context("operator")))
            return site

        yield lay_out


@pytest.mark.slow
async def test_js23_a_centre_that_goes_on_alone_has_every_acknowledged_sample(lay_out):
    description = described("lose-main")
    for number, machine in enumerate(list(description.machines.values())[:2]):
        host = f"{machine.host.rpartition('.')[0]}.{200 + number}"
        description.machines[f"third-{number}"] = replace(machine, host=host, roles=["store"])
    site = await lay_out(description)
    main, backup = (
        {node.name for node in site.config.with_role("store") if node.site == centre}
        for centre in ("main", "backup")
    )
    area = next(a for a in site.config.area_ids() if len(backup & set(site.homes(a))) == 1)
    early = backup - set(site.homes(area))
    async with live_ledger(site.root, site.config), AsyncExitStack() as returned:
        async with marking(site, *main):
            async with marking(site, *backup):
                await eventually(lambda: are_level(site))
            await site.store(0, 3, area)
            await site.stop(f"area-{area}")
            await returned.enter_async_context(marking(site, *early))
            await eventually(lambda: not any(site.stores[n].peers.may_be_marked for n in early))
        await returned.enter_async_context(marking(site, *(backup - early)))
        await eventually(lambda: all(site.stores[name].is_alone for name in early))
        frames = b""
        with suppress(ArchiveUnavailable, MissingSpans):
            frames = await site.replayed(0, 3, area)
        assert frames == site.frames(0, 3)


@pytest.mark.slow
async def test_ta7_all_areas_are_replayed_while_one_centre_is_down(lay_out, tmp_path):
    site = await lay_out(described("cut-and-wait"))
    site.start()
    await site.settled()
    await site.store_three_copies(0, 3)
    await site.stop("store-1", "store-3")
    replay.add_arguments(parser := argparse.ArgumentParser())

    async def writes(areas, stem):
        span = f"--from={site.origin_s}", f"--to={site.origin_s + 2}"
        options = f"--dir={site.root}", f"--area={areas}", f"--out={tmp_path}/{stem}.c37", *span
        with suppress(UserError):
            await asyncio.to_thread(replay.run, parser.parse_args(options))
        return (tmp_path / f"{stem}-0.c37").exists()

    assert await writes("0,1", "named")
    assert await writes("all", "every")


async def test_a_store_that_has_not_read_its_mark_yet_does_not_say_that_it_is_level(
    centres, monkeypatch
):
    async def read_slowly(etcd, key, *more, read=Etcd.range, **options):
        if key in map(keys.behind, BACKUP):
            await asyncio.Event().wait()
        return await read(etcd, key, *more, **options)

    monkeypatch.setattr(Etcd, "range", read_slowly)
    with monkeypatch.context() as full:
        await fill_the_backup(centres, full)
        await centres.store(0, 3)
    assert not any(centres.stores[name].status().current for name in BACKUP)
    await eventually(lambda: not any(centres.stores[name].is_alone for name in MAIN))
    assert not any(centres.stores[name].status().current for name in BACKUP)


async def test_js24_a_centre_that_knows_what_it_lacks_goes_on_and_names_that(lay_out, monkeypatch):
    async def copy_nothing(*_):
        return False

    async def note_informed(marks, remove_own_mark=Marks._remove_own_mark):
        await remove_own_mark(marks)
        informed[marks] = marks._informed_at

    site, informed = await lay_out(described("lose-main")), {}
    async with live_ledger(site.root, site.config), AsyncExitStack() as returned:
        with monkeypatch.context() as slow:
            slow.setattr(Repairer, "_copy_samples", copy_nothing)
            slow.setattr(Marks, "_remove_own_mark", note_informed)
            async with marking(site, *MAIN):
                site.start(*BACKUP)
                await site.settled()
                await site.stop(*BACKUP)
                await site.store(0, 3)
                await returned.enter_async_context(marking(site, *BACKUP))
                await eventually(lambda: sum(map(bool, informed.values())) == 2)
        await site.store(3, 4)
        assert await site.ranges() == [(0, 4)]
        with pytest.raises(MissingSpans) as missing:
            await site.replayed(0, 4)
        assert list(map(site.relative, missing.value.spans)) == [(0, 3)]
        async with marking(site, *MAIN):
            await eventually(lambda: all(len(site.held(home)) == 4 for home in site.homes()))
            assert await site.replayed(0, 4) == site.frames(0, 4)


@xfail_always(reason="RB2: a store that refuses an area for its share passes for one that writes")
async def test_rb2_a_centre_whose_shares_are_used_up_is_left_out(centres, monkeypatch):
    assert not centres.config.hostile_budget
    for name in BACKUP:
        monkeypatch.setattr(centres.stores[name].disk, "share_bytes", lambda _: 0)
    centres.feed(0, 3)
    await eventually(lambda: all(len(centres.held(name)) == 3 for name in MAIN))
    shipper = centres.shipper()
    assert await comes(lambda: shipper.ship() or not shipper.waiting, 30)
    assert [len(centres.held(name)) for name in (*MAIN, *BACKUP)] == [3, 3, 0, 0]
