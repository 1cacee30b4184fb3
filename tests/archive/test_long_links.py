"""Each batch crosses between two centres once."""

import asyncio
import itertools
import math
import time
from collections import Counter

import pytest
from support.archive import eventually, open_rig
from support.known import xfail_always

from drill.centres import place
from swingwatch.archive import messages
from swingwatch.archive.batch import Batch, BatchName
from swingwatch.archive.client import Archive
from swingwatch.archive.copies import Copies, fetch_some
from swingwatch.archive.links import StoreLinks
from swingwatch.archive.sender import Shipment
from swingwatch.archive.store.repair import Repairer
from swingwatch.archive.store.server import Store
from swingwatch.cluster.certificates import certify_all
from swingwatch.cluster.description import Simulated, configure
from swingwatch.cluster.local import describe_local, private_loopback_subnet

FIRST, STANDBY = 0, ~0


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    """Area 0 has two homes in the far centre, and its standby is there too."""
    monkeypatch.setattr("swingwatch.archive.sender.MESSAGES_PER_S", 1600)
    async with open_rig(tmp_path, monkeypatch) as rig:
        monkeypatch.setattr("swingwatch.archive.sender.SPARE_AFTER_S", 5)
        monkeypatch.setattr("swingwatch.archive.sender.RESEND_S", 5)
        monkeypatch.setattr("swingwatch.archive.store.repair.ARRIVAL_S", 5)
        description = describe_local(
            Simulated(areas=2, standbys=True), private_loopback_subnet(), 1
        )
        place(description, "lose-main")
        rig.config = config = configure(description, None)
        sites = Counter(config.named(home).site for home in rig.homes())
        (far, _), (near, _) = sites.most_common()
        config.named("area-0").site, config.named("standby-0").site = near, far
        rig.near, rig.far = (
            [node.name for node in config.with_role("store") if node.site == site]
            for site in (near, far)
        )
        certify_all(tmp_path, config)
        async with Archive(rig.context("operator")) as rig.archive:
            rig.start()
            await rig.settled()
            repairers = [store.repairer for store in rig.stores.values()]
            await eventually(lambda: all(len(each.caught_up_with) == 3 for each in repairers))
            yield rig


@pytest.fixture
def crossed(rig, monkeypatch):
    """The batches that a store has taken from the other site, or has given to it."""
    blobs, answer = [], Store._answer

    def noted(store, link, request):
        reply = answer(store, link, request)
        if link.peer != "operator" and rig.config.named(link.peer).site != store._context.node.site:
            blobs.extend([request.blob] if isinstance(request, messages.Put) else [])
            blobs.extend(reply.blobs if isinstance(reply, messages.Fetched) else [])
        return reply

    monkeypatch.setattr(Store, "_answer", noted)
    return blobs


async def test_a_far_centre_gets_one_copy_and_passes_it_on(rig, crossed):
    await eventually(lambda: len(rig.shipper()._links.up) == 3)
    await rig.store_three_copies(0, 20)
    assert len(crossed) == len(set(crossed)) == 20


async def test_the_far_centres_other_store_stands_in_for_one_that_is_silent(rig, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.sender.SPARE_AFTER_S", 0.05)
    first = next(home for home in rig.homes() if home in rig.far)
    monkeypatch.setattr(rig.stores[first], "_put", lambda *_: None)
    await rig.store(0, 5)


async def test_two_stores_share_what_their_centre_has_missed(rig, crossed, monkeypatch):
    async def fetch_slowly(*arguments):
        await asyncio.sleep(0.3)
        return await fetch_some(*arguments)

    monkeypatch.setattr("swingwatch.archive.store.repair.fetch_some", fetch_slowly)
    monkeypatch.setattr("swingwatch.archive.store.repair.FAR_NAMES", 2)
    await miss_a_hundred_batches(rig, monkeypatch)
    rig.start(*rig.far)
    await eventually(lambda: all(len(rig.held(name)) == 100 for name in rig.far))
    assert 100 <= len(crossed) < 150  # they overlap where they meet


async def test_an_erased_store_refills_from_its_neighbour(rig, crossed):
    await rig.store_three_copies(0, 20)
    await rig.wipe(rig.far[0])
    crossed.clear()
    rig.start(rig.far[0])
    await eventually(lambda: len(rig.held(rig.far[0])) == 20)
    assert not crossed


async def test_a_store_stays_caught_up_however_many_new_batches_a_turn_lists(rig, monkeypatch):
    async def copy_and_note(repairer, peer, *arguments):
        is_caught_up.append(peer.node.name in repairer.caught_up_with)
        return await copy(repairer, peer, *arguments)

    copy, is_caught_up = Repairer._copy, []
    monkeypatch.setattr("swingwatch.archive.store.repair.CAUGHT_UP_S", 3600)
    monkeypatch.setattr("swingwatch.archive.store.server.Store._tail", two_names_a_listing)
    monkeypatch.setattr(Repairer, "_copy", copy_and_note)
    await rig.store_three_copies(0, 20)
    await eventually(lambda: len(is_caught_up) >= 20)
    assert all(is_caught_up)


def two_names_a_listing(store, request):
    with store.disk.samples.using(request.slot) as file:
        rows = file.names_after(request.after, request.until, 2)
    reached = rows[-1][0] if len(rows) == 2 else request.until
    return messages.Tailed([name for _, name in rows], reached)


async def test_a_store_whose_repair_is_stuck_soon_says_that_it_is_behind(rig, monkeypatch):
    async def hang(repairer, peer):
        stuck.append(peer)
        await asyncio.Event().wait()

    stuck, repairers = [], [store.repairer for store in rig.stores.values()]
    copied = [(peer, peer.copied) for each in repairers for peer in each._peers.all]
    monkeypatch.setattr("swingwatch.archive.store.repair.CAUGHT_UP_S", 2)
    await eventually(lambda: all(peer.copied is not before for peer, before in copied))
    monkeypatch.setattr(Repairer, "_copy_samples", hang)
    await eventually(lambda: len(stuck) == len(copied))
    await eventually(lambda: not any(each.caught_up_with for each in repairers))


@pytest.mark.parametrize("rests", [False, True])
async def test_a_standby_waits_for_frames_that_are_on_their_way(rig, monkeypatch, rests):
    async def copy_nothing(*_):
        return False

    standby = rig.shipper(STANDBY)
    standby.rest(rests)
    with monkeypatch.context() as slow:
        slow.setattr(Repairer, "_copy_samples", copy_nothing)
        for name in rig.far:
            slow.setattr(rig.stores[name], "_put", lambda *_: None)
        rig.feed(0, 20, FIRST, step_s=20)
        await eventually(lambda: any(map(rig.held, rig.near)))
        await eventually(lambda: all(rig.stores[n].repairer.is_catching_up for n in rig.far))
        await eventually(lambda: len(standby._links.up) == 3)
        rig.feed(0, 20, STANDBY, step_s=20)
        monkeypatch.setattr("swingwatch.archive.comparer.RETRY_S", (0.1, 0.1))
        await asyncio.sleep(1)
        assert standby.waiting == 1
    await rig.deliver(STANDBY)
    used = [max(s.disk.used_bytes(half) for s in rig.stores.values()) for half in (FIRST, STANDBY)]
    assert 0 < used[1] < used[0] / 5
    assert await rig.replayed(0, 20, side="standby") == rig.frames(0, 20)


async def test_a_half_that_is_cut_off_stores_nothing_that_would_have_to_cross(rig):
    shipper = rig.shipper()
    await eventually(lambda: len(shipper._links.up) == 3)
    await rig.stop(*rig.far)
    await eventually(lambda: len(shipper._links.up) == 1)
    rig.feed(0, 20)
    await eventually(lambda: shipper.ship() or len(shipper._spool.sizes) == 20)
    assert not any(map(rig.held, rig.near))
    rig.start(*rig.far)
    await rig.deliver()
    assert await rig.replayed(0, 20) == rig.frames(0, 20)


async def echo_beside_a_store_that_holds_nothing(rig):
    """After any cut, a standby also hears the store that is not one of the area's homes."""
    (standby := rig.shipper(STANDBY))._sender.dial_all()
    await eventually(lambda: len(standby._links.up) == 4)
    await rig.store(10, 30, FIRST, step_s=20)
    rig.feed(10, 30, STANDBY, step_s=20)
    await rig.deliver(STANDBY)
    used = [max(s.disk.used_bytes(half) for s in rig.stores.values()) for half in (FIRST, STANDBY)]
    assert 0 < used[1] < used[0] / 5


async def test_a_near_store_stays_near_after_one_slow_round_trip(rig, monkeypatch):
    rig.config.named("standby-0").site = rig.config.named("area-0").site
    with monkeypatch.context() as busy:
        busy.setattr("swingwatch.net.tcp.round_trips_s", lambda _: (0.1, 0.1))
        links = rig.shipper(STANDBY)._links
        await eventually(lambda: len(links.up) == 3)
        assert all(map(links.is_far, links.up))
    assert not any(map(links.is_far, rig.near))
    await echo_beside_a_store_that_holds_nothing(rig)


async def test_a_standby_waits_for_a_home_that_answers_after_another_store(rig, monkeypatch):
    rig.config.named("standby-0").site = rig.config.named("area-0").site
    (home,) = set(rig.near) & set(rig.homes())
    received = (store := rig.stores[home]).received

    def receive_late(link, payload):
        delay_s = 0.3 * (link.peer == "standby-0")
        asyncio.get_running_loop().call_later(delay_s, received, link, payload)

    monkeypatch.setattr(store, "received", receive_late)
    await echo_beside_a_store_that_holds_nothing(rig)


@xfail_always(reason="FL3: a centre's only copy of an area can come only over the link")
async def test_an_erased_store_refills_without_the_link_whichever_it_is(rig, crossed):
    await rig.store_three_copies(0, 20)
    (home,) = set(rig.near) & set(rig.homes())
    await rig.wipe(home)
    crossed.clear()
    rig.start(home)
    await eventually(lambda: len(rig.held(home)) == 20)
    assert not crossed


async def test_a_gateway_reads_a_far_store_over_several_connections(rig):
    await rig.store_three_copies(0, 20)
    rig.config.named("gateway-0").site = rig.config.named(rig.near[0]).site
    await rig.stop(*rig.near)
    async with Archive(rig.context("gateway-0")) as archive:
        assert [run async for run in archive.replay(0, rig.origin_s + 1, rig.origin_s + 19)]
        assert all(link.stripes for link in archive._links.up.values())


async def test_only_a_large_backlog_waits_until_its_near_store_is_rebuilt(rig, monkeypatch):
    async def copy_nothing(*_):
        return False

    rig.config.named("standby-0").site = rig.config.named("area-0").site
    await rig.store_three_copies(0, 20)
    monkeypatch.setattr(Repairer, "_copy_samples", copy_nothing)  # as in a long rebuild
    (home,) = set(rig.near) & set(rig.homes())
    await rig.wipe(home)
    rig.start(home)
    await eventually(lambda: rig.stores[home].repairer.is_catching_up)
    standby = rig.shipper(STANDBY)
    await eventually(lambda: len(standby._links.up) == 3)
    rig.feed(0, 20, STANDBY, step_s=20)
    monkeypatch.setattr("swingwatch.archive.comparer.CROSSING_S", 0.1)
    monkeypatch.setattr("swingwatch.archive.comparer.RETRY_S", (0.1, 0.1))
    with monkeypatch.context() as large:
        large.setattr("swingwatch.archive.comparer.SMALL_BACKLOG_MS", 10_000)
        large.setattr(
            standby._comparer, "_spooled", list(rig.held(rig.far[0]) + rig.held(rig.far[1]))
        )
        (shipment,) = standby._shipments.values()
        await eventually(lambda: shipment.compare_at_s > shipment.since_s + 0.5)
        assert shipment.is_held
    await rig.deliver(STANDBY)


async def test_a_reader_fetches_nothing_from_afar_that_a_near_store_has(rig, crossed):
    await rig.store_three_copies(0, 20)
    span = 1000 * rig.origin_s, 1000 * (rig.origin_s + 20)
    for store in rig.near[0], rig.far[0]:
        rig.config.named("gateway-0").site = rig.config.named(store).site
        crossed.clear()
        async with Archive(rig.context("gateway-0")) as archive:
            await eventually(lambda: len(archive._links.up) == 4)
            await (copies := Copies(archive._links, 0)).look(span, lambda _: False)
            assert await copies.peek(copies.pending[0]) and await copies.take()
        assert not crossed


async def test_a_paced_answer_is_awaited_although_later_ones_overtake_it(rig):
    await rig.store_three_copies(0, 1)
    rig.config.named("gateway-0").site = rig.config.named(rig.near[0]).site
    async with Archive(rig.context("gateway-0")) as archive:
        links, store = archive._links, rig.stores[rig.far[0]]
        await eventually(lambda: len(links.up) == 4)
        store._fetch = lambda *_: None
        fetching = asyncio.create_task(links.ask(rig.far[0], messages.Fetch([]), 60))
        await eventually(lambda: links._waiting)
        await links.ask(rig.far[0], messages.GetStatus(), 60)
        assert [asked.overtaken_s for asked in links._waiting.values()] == [math.inf]
        fetching.cancel()


async def miss_a_hundred_batches(rig, monkeypatch):
    await rig.stop(*rig.far)
    for store in rig.stores.values():
        store.go_alone(True)
    monkeypatch.setattr("swingwatch.archive.sender.SPARE_AFTER_S", 0.05)
    rig.feed(0, 100)
    await rig.deliver()


async def test_repair_asks_a_quick_far_store_for_ever_more_at_once(rig, monkeypatch):
    counts = []

    async def counted(links, store, names, timeout_s):
        counts.append(len(names))
        return await fetch_some(links, store, names, timeout_s)

    monkeypatch.setattr("swingwatch.archive.store.repair.fetch_some", counted)
    monkeypatch.setattr("swingwatch.archive.store.repair.FAR_NAMES", 2)
    monkeypatch.setattr("swingwatch.archive.store.repair.FAR_FETCH_S", 1000)
    monkeypatch.setattr("swingwatch.archive.store.repair.SHARED_FETCHES", 2)
    await miss_a_hundred_batches(rig, monkeypatch)
    rig.start(far := rig.far[0])
    await eventually(lambda: len(rig.held(far)) == 100)
    assert max(counts) >= 8


async def test_after_a_cut_a_store_goes_by_no_poll_from_before_it(rig, monkeypatch):
    store, ask, judged = rig.stores[rig.far[0]], StoreLinks.ask, []
    (peer, *_), is_cut = store.peers.in_other_site, True

    async def ask_unless_cut(links, name, request, *more):
        if links is store.peers.links and name == peer.node.name:
            if is_cut:
                return None
            judged.append(peer.settled)
        return await ask(links, name, request, *more)

    monkeypatch.setattr(StoreLinks, "ask", ask_unless_cut)
    await eventually(lambda: not peer.settled)
    before, is_cut = peer.latest, False
    await eventually(lambda: any(judged))
    assert not any(each is before for each in judged)


async def test_batches_that_wait_for_their_sources_are_tried_again_together(rig):
    standby, now_s = rig.shipper(STANDBY), time.monotonic()
    ends_ms = (round(1000 * (time.time() - age_s)) for age_s in (60, 20, 8))
    due = [Shipment(Batch(BatchName(0, end - 1, end, b""), [], b""), now_s) for end in ends_ms]
    assert not standby._comparer._without_put_off(due, due, math.inf)
    (retry_at_s,) = {each.compare_at_s for each in due}
    assert retry_at_s >= now_s + 10


@xfail_always(reason="FL6: a comparison has one fetch under way at a time")
async def test_a_comparison_fetches_ahead(rig, monkeypatch):
    steps = []

    async def noted(*arguments):
        steps.append("asked")
        fetched = await fetch_some(*arguments)
        steps.append("answered")
        return fetched

    await rig.store_three_copies(0, 20)
    monkeypatch.setattr("swingwatch.archive.store.server.FETCH_BYTES", 1)
    monkeypatch.setattr("swingwatch.archive.copies.fetch_some", noted)
    rig.feed(0, 20, STANDBY, step_s=20)
    await rig.deliver(STANDBY)
    assert ("asked", "asked") in itertools.pairwise(steps)
