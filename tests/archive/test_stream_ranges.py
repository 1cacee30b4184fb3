"""Each stream is acknowledged by itself, and the area's range is the time that all of them have."""

import asyncio
import contextlib
import random
import shutil

import pytest
from support import pmu
from support.archive import SENSORS, eventually

from swingwatch.archive import messages
from swingwatch.archive.coverage import lane_of, streams_by_lane
from swingwatch.archive.packer import Packer
from swingwatch.archive.ranges import Ranges
from swingwatch.archive.spans import AREA_LANE, by_lane, clipped, joined, merged
from swingwatch.config import Stream

ORIGIN_MS = 1000 * pmu.ORIGIN_S


def with_streams(rig, *hosts):
    rig.config.named("area-0").streams = [Stream(host=host, port=1, idcode=1) for host in hosts]


def send(rig, from_s, to_s, **lags_s):
    for at_s in range(from_s, to_s, 2):
        for host, lag_s in lags_s.items():
            span, arrival_s = (at_s - lag_s, at_s + 2 - lag_s), rig.origin_s + at_s + 2
            rig.shipper().add(rig.run_of(*span, stream=f"{host}:1/1", arrival_s=arrival_s))
        rig.shipper().ship()


async def shown(rig):
    found = await rig.archive.all_acknowledged(0)
    streams = {name[:-4]: list(map(rig.relative, own)) for name, own in found.streams.items()}
    return list(map(rig.relative, found.ranges)), streams


async def shows(rig, ranges, **streams):
    async def is_shown():
        await rig.deliver()
        return await shown(rig) == (ranges, streams)

    with contextlib.suppress(AssertionError):
        await eventually(is_shown, 10)
    assert await shown(rig) == (ranges, streams)


async def kill(rig):
    """It tells the stores nothing more, and what it has only in memory is lost."""
    area = rig.shipper()
    await asyncio.sleep(0)
    area._hand_over = area._take_up_backlog = lambda: asyncio.sleep(0)
    area._links.tell = lambda *_: False
    area._shipments.clear()
    await rig.stop("area-0")


@pytest.fixture
async def two(rig):
    with_streams(rig, "a", "b")
    rig.start()
    await rig.settled()
    return rig


async def test_a_live_stream_is_acknowledged_while_the_area_waits_for_a_dead_one(two):
    send(two, 0, 10, a=0, b=0)
    send(two, 10, 30, a=0)
    await shows(two, [(0, 10)], a=[(10, 30)])
    send(two, 30, 40, a=0, b=20)
    await shows(two, [(0, 20)], a=[(20, 40)])


async def test_a_range_waits_for_frames_that_are_only_in_memory(two):
    send(two, 0, 4, a=0, b=1)
    two.shipper().ship = lambda: None  # or its own timer might store them
    two.shipper().add(two.run_of(3, 4, stream="b:1/1"))
    await eventually(lambda: two.shipper()._send() or two.ranges())
    await kill(two)
    assert (await two.ranges())[-1][1] <= 3


@pytest.mark.parametrize(
    ("lag_s", "ranges", "streams"),
    [
        (0, [(40, 70)], {}),
        (18, [(40, 52)], {"a": [(52, 70)], "b": [(22, 40)]}),
        (200, [], {"a": [(40, 70)], "b": [(-160, -130)]}),
    ],
)
async def test_a_new_process_passes_no_time_that_the_last_may_have_lost(
    two, lag_s, ranges, streams
):
    send(two, 40, 70, a=0, b=lag_s)
    await shows(two, ranges, **streams)


@pytest.mark.parametrize(
    ("lags_s", "ranges", "streams"),
    [
        ({"a": -100, "b": -100}, [(100, 160)], {}),
        ({"a": -4, "b": 0}, [(4, 60)], {"a": [(60, 64)], "b": [(0, 4)]}),
        ({"a": -200, "b": 0}, [], {"a": [(200, 260)], "b": [(0, 60)]}),
        ({"a": -18}, [], {"a": [(18, 78)]}),
    ],
)
async def test_a_stream_that_is_ahead_takes_no_range_past_another(two, lags_s, ranges, streams):
    send(two, 0, 60, **lags_s)
    await shows(two, ranges, **streams)


async def test_a_stream_whose_first_frames_were_held_shows_no_time_before_them(two):
    """The process starts at 22, and its prompt stream's configuration comes at 34."""
    send(two, 22, 34, b=22)
    two.shipper().add(two.run_of(22, 34, stream="a:1/1", arrival_s=two.origin_s + 34))
    send(two, 34, 50, b=22)
    await shows(two, [(22, 28)], a=[(28, 34)], b=[(0, 22)])


@pytest.mark.parametrize("end", ["stop", "kill", "kill and lose the disk", "stop with no stores"])
async def test_a_restart_costs_only_the_frames_that_it_missed(two, end):
    """YS1. The slow stream's frames of -50 to -46 came while no process ran."""
    if "no stores" in end:
        await two.stop()
    send(two, 0, 20, a=0, b=70)
    if "no stores" not in end:
        await eventually(lambda: two.shipper()._send() or not two.shipper().waiting)
    await (kill(two) if "kill" in end else two.stop("area-0"))
    if "disk" in end:
        shutil.rmtree(two.context("area-0").data_dir)
    if "no stores" in end:
        two.start()
        await two.settled()
    send(two, 24, 100, a=0, b=70)
    await shows(two, [(0, 20), (24, 30)], a=[(30, 100)], b=[(-70, -50), (-46, 0), (20, 24)])


async def test_a_restart_with_an_old_disk_shows_nothing_that_was_lost(two, tmp_path_factory):
    send(two, 0, 20, a=0, b=70)
    await two.deliver()
    await two.stop("area-0")
    disk, copy = two.context("area-0").data_dir, tmp_path_factory.mktemp("copy")
    shutil.copytree(disk, copy, dirs_exist_ok=True)
    two.shipper().add(two.run_of(0, 14, stream="b:1/1"))
    await kill(two)
    shutil.copytree(copy, disk, dirs_exist_ok=True)
    send(two, 84, 100, a=0, b=70)
    await shows(two, [(14, 20)], a=[(0, 14), (84, 100)], b=[(-70, -50), (20, 30)])


async def test_a_batch_that_was_stored_as_its_area_died_is_shown_by_the_next_process(two):
    two.shipper()._teller._promise = lambda stores: None
    send(two, 0, 2, a=0, b=0)
    await eventually(lambda: two.shipper()._send() or not two.shipper().waiting)
    await kill(two)
    assert await shown(two) == ([], {})
    await shows(two, [(0, 2)])
    await two.lose(1)
    with pytest.raises(Exception, match="acknowledged samples are missing"):
        await two.replayed(0, 2)


async def test_a_successors_question_holds_up_no_batch(two, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.sender.MESSAGES_PER_S", 1)
    await two.shipper()._inherit(1000 * two.origin_s)
    assert two.shipper()._sender.may_ask()


async def test_recovered_frames_are_acknowledged_but_no_gap_beside_them(two):
    """ZX1. The last process may have lost what came between 1.5 and 2."""
    two.shipper().recover([two.run_of(0, 1.5, stream=f"{host}:1/1") for host in "ab"])
    send(two, 2, 4, a=0, b=0)
    await shows(two, [(0, 1.5), (2, 4)])


def test_a_store_of_0_8_0_takes_a_successors_question_for_a_listing():
    class Find(messages._AboutSpan, kw_only=True):
        after: messages.BatchName | None = None

    asked = messages.encode(messages.Find(3, (5, 5), id=7, for_successor=True))
    assert messages.msgspec.msgpack.decode(asked, type=Find) == Find(3, (5, 5), id=7)


def packed(until_s, lags_s, streams=("a", "b")):
    """The area's claims in seconds, and the times whose frames came after they were claimed."""
    packer, whole, early = Packer(0, streams), [], []
    for at_s in range(0, until_s, 2):
        runs = []
        for name, lag_s in lags_s(at_s).items():
            frames = pmu.frames(SLOW, at_s - lag_s, at_s + 2 - lag_s)
            runs.append(run := pmu.run_of(SLOW, frames, name, pmu.ORIGIN_S + at_s + 2))
            early += clipped(whole, (round(1000 * run.times_s[0]), round(1000 * run.times_s[-1])))
        claims = [claim for batch in packer.pack(runs, []) for claim in batch.claims]
        whole = merged(whole + by_lane(claims)[AREA_LANE])
    return [tuple(round((ms - ORIGIN_MS) / 1000) for ms in span) for span in whole], early


SLOW = pmu.configuration(1, 2)


@pytest.mark.parametrize("lag_s", [6, 70, 600])
@pytest.mark.parametrize("away_s", [range(20), range(80, 90), range(100, 1100)], ids=str)
def test_no_range_passes_a_stream_that_can_still_return(away_s, lag_s):
    """YS3. It was unheard, briefly silent or long away, and comes back later than it was."""

    def lags_s(at_s):
        later_s = min(len(away_s), 890 - lag_s) * (at_s >= away_s.stop)
        return {"a": 0} | ({} if at_s in away_s else {"b": lag_s + later_s})

    ranges, early = packed(away_s.stop + 700, lags_s)
    assert ranges and not early


def test_a_dead_stream_is_passed_once_its_frames_would_be_quarantined():
    assert packed(1000, lambda at_s: {"a": 0} | ({"b": 0} if at_s < 20 else {}))[0] == [(0, 100)]
    # An earlier process may have had the dead one's frames from up to 5 s ahead.
    assert packed(1000, lambda at_s: {"a": 0})[0] == [(7, 100)]
    assert packed(1900, lambda at_s: {"a": 60})[0] == [(902, 940)]


def test_a_gap_in_one_stream_holds_up_only_its_own_time():
    def lags_s(at_s):
        return {"a": 0} | ({} if 20 <= at_s < 30 else {"b": 0})

    assert packed(100, lags_s)[0] == [(0, 20), (30, 100)]
    assert packed(940, lags_s)[0] == [(0, 940)]


def test_a_stream_that_is_added_or_removed_leaves_no_gap():
    def claims(from_s, *streams):
        runs = [pmu.run_of(SLOW, pmu.frames(SLOW, from_s, from_s + 2), name) for name in streams]
        return [claim for batch in packer.pack(runs, []) for claim in batch.claims]

    packer = Packer(0, "ab")
    made = claims(0, *"ab") + claims(2, "a")
    packer.coverage.expect("ac")
    made += claims(4, "a")
    assert by_lane(made)[AREA_LANE] == [(ORIGIN_MS - 1, ORIGIN_MS + 1999)]
    made += claims(6, *"ac")
    assert by_lane(made)[AREA_LANE] == [(ORIGIN_MS - 1, ORIGIN_MS + 7999)]


async def test_a_second_concentrator_stands_in_for_the_first_and_for_no_other_stream(rig):
    with_streams(rig, "a", "b", "c")
    rig.config.named("area-0").streams[1].copy_of = "a:1/1"
    rig.start()
    await rig.settled()
    send(rig, 0, 10, a=0, c=0)
    send(rig, 10, 20, b=0, c=0)
    send(rig, 20, 30, a=0, b=0)
    await shows(rig, [(0, 20)], a=[(20, 30)], b=[(20, 30)])


def test_a_second_concentrator_is_waited_for_while_it_brings_frames():
    def whole_s(**spans):
        runs = [pmu.run_of(SLOW, pmu.frames(SLOW, *span), name) for name, span in spans.items()]
        claims = by_lane(claim for batch in packer.pack(runs, []) for claim in batch.claims)
        return [tuple((ms + 1 - ORIGIN_MS) / 1000 for ms in span) for span in claims[AREA_LANE]]

    packer = Packer(0, "ab")
    packer.coverage.expect("ab", {"b": "a"})
    assert whole_s(a=(0, 8), b=(0, 2)) == [(0, 2)]
    assert whole_s(a=(8, 10), b=(2, 4)) == [(2, 4)]
    assert whole_s(a=(10, 12)) == [(4, 12)]


def test_a_stream_that_only_the_last_process_read_is_not_waited_for():
    packer, frames = Packer(0, "a"), pmu.frames(SLOW, 2, 4)
    packer.pack_recovered([pmu.run_of(SLOW, pmu.frames(SLOW, 0, 2), "gone")])
    (batch,) = packer.pack([pmu.run_of(SLOW, frames, "a")], [])
    assert by_lane(batch.claims)[AREA_LANE] == [(ORIGIN_MS + 1999, ORIGIN_MS + 3999)]


def test_lost_frames_in_many_streams_do_not_shred_the_areas_range():
    chance, packer, claims = random.Random(2), Packer(0, "abcdefgh"), []
    for at_s in range(0, 60, 2):
        runs = [pmu.run_of(SENSORS, pmu.frames(SENSORS, at_s, at_s + 2), s) for s in "abcdefgh"]
        runs = [run.only([i for i in range(60) if chance.random() > 0.01]) for run in runs]
        claims += [claim for batch in packer.pack(runs, []) for claim in batch.claims]
    assert len(by_lane(claims)[AREA_LANE]) == 1


@pytest.mark.parametrize("fate", ["stored", "dropped"])
def test_a_span_that_is_packed_in_two_batches_waits_for_both(monkeypatch, fate):
    monkeypatch.setattr("swingwatch.archive.packer.CONTENT_BYTES", len(pmu.frames(SENSORS, 0, 2)))
    runs = [pmu.run_of(SENSORS, pmu.frames(SENSORS, 0, 2), stream) for stream in "ab"]
    first, second = Packer(0).pack(runs, [])
    gate, span = Ranges([first.name, second.name], [], 0), (ORIGIN_MS - 1, ORIGIN_MS + 1999)
    assert not by_lane(gate.stored(second, []))[AREA_LANE]
    if fate == "dropped":
        gate.lose([span])
    assert by_lane(gate.stored(first, []))[AREA_LANE] == ([] if fate == "dropped" else [span])


@pytest.mark.parametrize(("dead", "most"), [(0, 3), (1, 3 + 12)])
def test_the_stores_hear_of_few_streams_at_a_time_and_of_each_in_turn(dead, most):
    names, chance = [str(number) for number in range(100)], random.Random(1)
    packer, ranges, told = Packer(0, names), Ranges([], [], 600_000), []
    reached_s = dict.fromkeys(names[dead:], 0)
    for at_s in range(2, 60, 2):
        runs = []
        for name, from_s in reached_s.items():
            reached_s[name] = at_s - chance.choice([0, 0.5])
            runs.append(pmu.run_of(SLOW, pmu.frames(SLOW, from_s, reached_s[name]), name))
        (batch,) = packer.pack(runs, [])
        told += (claims := ranges.next_round() + ranges.stored(batch, []))
        assert len(claims) <= most
    lanes = by_lane(told)
    assert len(joined(told)) == len(lanes)  # each span that does not join is a row on every store
    for name in names[dead:]:
        own = merged(lanes[AREA_LANE] + lanes[lane_of(name, 0)])
        assert own[0][1] > ORIGIN_MS + 1000 * (58 - (24 if dead else 1))


def test_streams_that_share_a_lane_show_no_ranges_of_their_own():
    assert list(streams_by_lane(["plumless", "buckeroo", "a"], 0).values()) == ["a"]


async def test_ns6_a_successor_asks_on_until_no_stored_batch_is_untold(two, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.store.untold.MOST_BATCHES", 3)
    two.shipper()._teller._promise = two.shipper()._teller.next_round = lambda *_: None
    send(two, 0, 20, a=0)
    await eventually(lambda: two.shipper()._send() or not two.shipper().waiting)
    await kill(two)
    await shows(two, [], a=[(0, 20)])
