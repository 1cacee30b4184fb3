"""No batch or question of one area buys more than a bounded amount of another node's time."""

import asyncio
import copy
import math
import random
from contextlib import closing, nullcontext
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from support import pmu
from support.archive import eventually, open_rig
from support.costly import sealed, slow_batch, slow_ruling

from swingwatch.archive import batch as batches
from swingwatch.archive import comparer, messages, reader
from swingwatch.archive.batch import Contents, DamagedBatch, Echo, Mark, make_batch, unpack
from swingwatch.archive.echoes import shortened
from swingwatch.archive.errors import TooCostly
from swingwatch.archive.packing import packed
from swingwatch.archive.readers import Readers, acknowledged_by
from swingwatch.archive.spans import ALL_TIME, by_lane, merged, without
from swingwatch.archive.store import promises, referee, untold
from swingwatch.archive.store.promises import Promises
from swingwatch.cluster.certificates import certify_all, revoke
from swingwatch.config.halves import name_of
from swingwatch.gateway import waveforms
from swingwatch.gateway.waveforms import WaveformReader
from swingwatch.phasor.codec.configuration import encode_configuration
from swingwatch.phasor.codec.data import layout_of

FIRST, STANDBY = 0, ~0


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    async with open_rig(tmp_path, monkeypatch, standbys=True) as opened:
        opened.start()
        await opened.settled()
        yield opened


@pytest.fixture
def unpacked(monkeypatch):
    """The halves whose layouts and frames this process has unpacked, where all its nodes run."""
    halves, contents_of = [], batches.contents_of
    monkeypatch.setattr(
        batches, "contents_of", lambda *a: halves.append(a[0].name.half) or contents_of(*a)
    )
    return halves


async def put(rig, *own):
    async with rig.links_of(name_of(own[0].name.half)) as links:
        for batch in own:
            assert await links.ask_all(messages.Put(batch.blob), messages.Done)


@pytest.mark.slow
@pytest.mark.parametrize("liar", [FIRST, STANDBY])
async def test_ny6_no_store_and_no_other_half_unpacks_a_liars_batch(
    rig, monkeypatch, unpacked, liar
):
    monkeypatch.setattr(referee, "LONGEST_S", 0.2)
    monkeypatch.setattr(comparer, "LONGEST_READ_S", 0.2)
    monkeypatch.setattr(comparer, "COMPARE_S", 0.5)
    await put(rig, slow_batch(liar, rig.origin_s, rig.origin_s + 5))
    await rig.store(0, 5, area=1)
    rig.feed(0, 5, ~liar)
    await rig.deliver(~liar)
    assert not await rig.differing_areas() and not unpacked
    side = "standby" if liar == FIRST else "first"
    assert await rig.replayed(0, 5, side=side) == rig.frames(0, 5)


@pytest.mark.slow
async def test_ny3_a_gateway_gives_up_a_liars_waveforms_and_draws_the_others(
    rig, monkeypatch, unpacked
):
    await put(rig, slow_batch(0, rig.origin_s, rig.origin_s + 5))
    await rig.store(0, 5, area=1)
    span = rig.origin_s + 1, rig.origin_s + 4
    with closing(Readers(rig.context("gateway-0"))) as readers:
        (honest,) = await WaveformReader(readers).read_all([1], *span)
        assert len(honest.stations_hz.kept) == 3 and honest.frequency_hz.min() > 59
        monkeypatch.setattr(waveforms, "READ_S", (0.3, 0))
        with pytest.raises(TooCostly, match="area 0"):
            await WaveformReader(readers).read(0, *span)
        shown = await readers.read(1, partial(acknowledged_by, 1), 30)
        assert list(map(rig.relative, shown.ranges)) == [(0, 5)]
    assert not unpacked


@pytest.mark.slow
async def test_ny3_slow_batches_bury_nothing_that_was_stored_before(rig, monkeypatch, unpacked):
    await rig.store(0, 5)
    await rig.stop("area-0")  # a store keeps one link for each area
    await put(rig, *(slow_batch(0, rig.origin_s - n, rig.origin_s + 5) for n in range(1, 21)))
    monkeypatch.setattr(batches, "LONGEST_READ_S", 0.5)
    monkeypatch.setattr(reader, "PAGE_S", 2)
    assert await rig.replayed(0, 5) == rig.frames(0, 5)
    assert len(unpacked) < 15


@pytest.mark.slow
async def test_a_slow_layout_beside_echoed_frames_costs_the_honest_half_nothing(rig, monkeypatch):
    monkeypatch.setattr(batches, "LONGEST_READ_S", 0.5)
    span, ruling = (1000 * rig.origin_s - 1, 1000 * rig.origin_s + 5000), slow_ruling(rig.origin_s)
    await put(rig, source := sealed(FIRST, span, [[packed(rig.run_of(0, 5))], [], [ruling]]))
    echo = Echo(source.name, rig.run_of(0, 5).stream, rig.origin_s, rig.origin_s + 5, 0.0)
    await put(rig, make_batch(STANDBY, *span, [(0, *span)], Contents([], [], [], [echo])))
    assert await rig.replayed(0, 5, side="standby") == rig.frames(0, 5)


async def test_frames_that_the_other_half_has_cut_in_the_wrong_places_are_not_echoed():
    config = pmu.configuration()
    run = pmu.run_of(config, pmu.frames(config, 0, 1, 100))
    size = len(run.frames) // 30
    one = replace(run, frames=run.frames[: size + 29], times_s=run.times_s[:1])
    rest = replace(run, frames=run.frames[size + 29 :], times_s=run.times_s[1:])
    own, other = (
        make_batch(half, 99_000, 102_000, [], Contents(runs, []))
        for half, runs in ((STANDBY, [run]), (FIRST, [one, rest]))
    )
    (blob,) = [each async for each in shortened([own], [other])]
    assert not unpack(batches.verify(blob)).echoes


def beside_many_frames(run):
    return [Contents([run, replace(run, frames=bytes(540_000), times_s=[0.0] * 540_000)], [])]


def before_many_marks(run):
    return [Contents([run.only([n])], [Mark(0, 0, 0.0)] * 530_000 * (n == 29)) for n in range(30)]


def with_a_padded_layout(run):
    return [Contents([replace(run, configuration=run.configuration + bytes(10_000))], [])]


@pytest.mark.slow
@pytest.mark.parametrize("lie", [beside_many_frames, before_many_marks, with_a_padded_layout])
async def test_qe1_frames_are_not_echoed_from_sources_that_cost_a_reader_too_much(lie):
    config = pmu.configuration()
    run = pmu.run_of(config, pmu.frames(config, 0, 1, 100))
    own, *others = (
        make_batch(half, 99_000, 102_000, [], contents)
        for half, contents in [(STANDBY, Contents([run], [])), *((FIRST, c) for c in lie(run))]
    )
    (blob,) = [each async for each in shortened([own], others)]
    assert not unpack(batches.verify(blob)).echoes


def test_ny3_a_map_with_more_rows_than_a_frame_has_channels_is_not_read():
    with pytest.raises(DamagedBatch, match="more rows"):
        unpack(slow_batch(0, 1, 2, rows=400_000))


def test_an_area_of_a_hundred_streams_works_each_layout_out_once():
    own = [encode_configuration(replace(pmu.configuration(), idcode=n)) for n in range(100)]
    layouts = list(map(layout_of, own))
    assert all(layout_of(each) is layout for each, layout in zip(own, layouts, strict=True))


@pytest.mark.parametrize("arrival_s", [math.inf, -math.inf, math.nan])
def test_ny4_a_batch_with_no_time_of_arrival_is_a_damaged_one(arrival_s):
    config = pmu.configuration()
    run = replace(pmu.run_of(config, pmu.frames(config, 0, 1)), arrival_s=arrival_s)
    with pytest.raises(DamagedBatch):
        unpack(make_batch(0, 0, 1000, [], Contents([run], [])))


async def test_the_areas_that_have_cost_least_are_read_first_and_each_one_at_a_time():
    readers, order, go = Readers(None), [], asyncio.Event()
    readers._run = lambda area, work, limit_s: work(None)
    readers._workers.used_s.update(dict.fromkeys(range(5), 20.0))

    async def work(area, _):
        order.append(area)
        await go.wait()

    asked = [0, 0, 1, 2, 3, 4, 9]
    reads = asyncio.gather(*(readers.read(area, partial(work, area), 1) for area in asked))
    await eventually(lambda: order)
    assert order == [0, 1, 2]
    go.set()
    await reads
    assert order[3] == 9


def disk_with(tmp_path, told, batch_claims):
    (kept := Promises(tmp_path / "promises", 86_400)).add((0, *claim) for claim in told)
    stored = [sealed(0, (1, 200_000 + n), [[], []], own) for n, own in enumerate(batch_claims)]
    file = SimpleNamespace(last_names=lambda *_: [each.name for each in stored])
    by_name = {each.name: each for each in stored}
    samples = SimpleNamespace(slots={0}, using=lambda _: nullcontext(file), get=by_name.get)
    return SimpleNamespace(promises=kept, samples=samples), stored


async def test_ny1_a_successors_question_costs_in_proportion_and_is_done_in_steps(
    tmp_path, monkeypatch
):
    told = [(0, 2 * n, 2 * n + 1) for n in range(3000)]
    disk, _ = disk_with(tmp_path, told, [[(lane, 9000, 9010) for lane in range(1, 1025)]] * 8)
    sorted_spans, turns = [], []
    monkeypatch.setattr(untold, "merged", lambda s: sorted_spans.extend(s := [*s]) or merged(s))
    question = asyncio.create_task(untold.left_by(disk, 0, 300_000, nullcontext))
    while not question.done():
        turns.append(await asyncio.sleep(0))
    assert len(question.result().untold) == 8 < len(turns) and len(sorted_spans) <= len(told)


@pytest.mark.parametrize("seed", range(5))
async def test_a_successor_is_told_of_just_the_claims_that_no_range_covers(tmp_path, seed):
    chance = random.Random(seed)

    def claims(count):
        starts = [chance.randrange(1, 100) for _ in range(count)]
        return [(chance.randrange(3), at, at + chance.randint(1, 9)) for at in starts]

    disk, stored = disk_with(tmp_path, told := claims(40), [claims(2) for _ in range(100)])
    lanes, expected = by_lane(told), {}
    for batch in stored:
        for lane, spans in by_lane(batch.claims).items():
            if lane and without(spans, merged(lanes[0] + lanes[lane])):
                expected.setdefault(batch.name, []).extend((lane, *span) for span in spans)
    assert dict((await untold.left_by(disk, 0, 300_000, nullcontext)).untold) == expected


async def test_many_ranges_are_listed_and_expired_a_step_at_a_time(tmp_path, monkeypatch):
    monkeypatch.setattr(promises, "ROWS_A_STEP", 10)
    rows = [(0, n % 3, 10 * n, 10 * n + 5) for n in range(95)]
    (kept := Promises(tmp_path / "promises", 86_400)).add(rows)
    assert not kept.has_few(0) and kept.has_few(1)
    listing = asyncio.create_task(kept.within_in_steps(0, (20, 900)))
    await asyncio.sleep(0)
    assert not listing.done()
    assert await listing == kept.within(0, (20, 900))
    monkeypatch.setattr(promises, "PASSED_A_STEP", 2)
    assert await kept.within_in_steps(0, (400, 450)) == kept.within(0, (400, 450))
    listing, after, steps = asyncio.create_task(kept.within_in_steps(0, ALL_TIME)), 0, 0
    while after := kept.expire(500, lambda _: [(102, 104), (500, 999)], after):
        steps += 1
        await asyncio.sleep(0)
    left = {(1, 102, 104), *(row[1:] for row in rows[50:])}
    assert steps >= 9 and set(kept.within(0, ALL_TIME)) == left <= set(await listing)


async def test_a_store_describes_an_area_of_many_ranges_whole(rig, monkeypatch):
    monkeypatch.setattr(promises, "ROWS_A_STEP", 10)
    at_ms = 1000 * rig.origin_s
    async with rig.links_of("area-1") as links:
        claims = [(0, at_ms + 1000 * n, at_ms + 1000 * n + 500) for n in range(35)]
        await links.ask_all(messages.Promise(1, claims), messages.Done)
    assert await rig.ranges(1) == [(n, n + 0.5) for n in range(35)]


@pytest.mark.parametrize("seed", range(5))
def test_a_claim_joins_only_so_many_ranges_at_once_and_all_in_the_end(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(promises, "JOINED_A_STEP", 3)
    chance, kept = random.Random(seed), Promises(tmp_path / "promises", 86_400)
    kept.add(rows := [(0, 0, 10 * n, 10 * n + 5) for n in range(100)])
    starts = [chance.randrange(1000) for _ in range(4)]
    rows += (left := [(0, 0, at, at + chance.randrange(100, 300)) for at in starts])
    while left:
        before = len(kept.within(0, ALL_TIME))
        left, others = kept.add_some([left, [(1, 0, 0, 9)]])
        assert before - len(kept.within(0, ALL_TIME)) <= 3 and not others
    assert [claim[1:] for claim in kept.within(0, ALL_TIME)] == merged(row[2:] for row in rows)


async def test_a_promise_that_takes_many_steps_is_answered_once_it_is_whole(rig, monkeypatch):
    monkeypatch.setattr(promises, "JOINED_A_STEP", 3)
    at_ms, kept = 1000 * rig.origin_s, rig.stores["store-0"].disk.promises
    async with rig.links_of("area-1") as links:
        claims = [(0, at_ms + 10 * n, at_ms + 10 * n + 5) for n in range(30)]
        for own in claims, [whole := (0, at_ms, at_ms + 999)]:
            assert isinstance(await links.ask("store-0", messages.Promise(1, own)), messages.Done)
        assert kept.within(1, ALL_TIME) == [whole]


@pytest.mark.slow
async def test_many_ranges_are_verified_by_a_worker_which_finds_damage(tmp_path, monkeypatch):
    monkeypatch.setattr(promises, "ROWS_A_STEP", 1)
    (kept := Promises(tmp_path / "promises", 86_400)).add((0, n, 0, 1) for n in range(50))
    with monkeypatch.context() as patch:
        patch.setattr(kept, "verify", pytest.fail)
        await kept.verify_aside()
    with kept._writing() as db:
        db.execute("UPDATE promises SET to_ms = 2 WHERE lane = 7")
    with pytest.raises(OSError, match="checksum"):
        await kept.verify_aside()
    assert kept.set_aside


@pytest.mark.slow
async def test_qe2_a_worker_takes_up_its_gateways_new_key(rig):
    await rig.store(0, 5)
    ask = partial(acknowledged_by, 0)
    with closing(Readers(context := rig.context("gateway-0"))) as readers:
        before = await readers.read(0, ask, 30)
        await rig.stop()
        rig.config.revoked = sorted(revoke(rig.root, rig.config, ["gateway-0"]))
        certify_all(rig.root, rig.config, lasting=True)
        context.adopt(copy.copy(rig.config))  # as a node takes a new bundle
        rig.start()
        await rig.settled()
        assert (await readers.read(0, ask, 30)).ranges == before.ranges
