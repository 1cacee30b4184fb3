"""When one control centre's stores go on alone, on real etcd. Even numbers are in `main`."""

import asyncio

import pytest
from support.archive import eventually

from swingwatch.archive.links import StoreLinks
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.etcd import Etcd
from tests.ledger.test_centres import are_level, marking, rig  # noqa: F401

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


async def test_js8_a_centre_that_cannot_write_is_left_out_until_it_can(centres, monkeypatch):
    with monkeypatch.context() as full:
        room = lambda folder, _: -1 if folder.name in BACKUP else 1 << 30  # noqa: E731
        full.setattr("swingwatch.archive.store.disk.room_bytes", room)
        await eventually(lambda: all(centres.stores[name].disk.room_bytes < 0 for name in BACKUP))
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
