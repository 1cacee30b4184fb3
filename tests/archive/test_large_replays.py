"""A minute that does not fit in memory is replayed in order and once, or the replay fails."""

import pytest
from msgspec.structs import replace
from support import pmu
from support.archive import SENSORS, open_rig

from swingwatch.archive import reader
from swingwatch.archive.errors import HalvesDiffer, OutOfOrder
from swingwatch.archive.sequence import SequenceCheck

FIRST, STANDBY = 0, ~0
STREAMS, SECONDS = "abcdef", 8


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.sender.MESSAGES_PER_S", 1600)
    async with open_rig(tmp_path, monkeypatch, standbys=True) as opened:
        opened.start()
        await opened.settled()
        yield opened


def altered(run):
    return replace(run, frames=run.frames[:20] + bytes([run.frames[20] ^ 1]) + run.frames[21:])


async def store_pair(rig, altered_s=()):
    """The halves cut their frames up differently, so that six batches echo each source."""
    first, standby = rig.shipper(FIRST), rig.shipper(STANDBY)
    for second in range(SECONDS):
        first.add(*(rig.run_of(second, second + 1, stream=stream) for stream in STREAMS))
        first.ship()
    await rig.deliver(FIRST)
    for second in range(SECONDS):
        for stream in STREAMS:
            run = rig.run_of(second, second + 1, stream=stream)
            standby.add(altered(run) if second in altered_s and stream == "a" else run)
            standby.ship()
    await rig.deliver(STANDBY)


async def replay_into(given, rig, side=None):
    async for run in rig.archive.replay(0, rig.origin_s, rig.origin_s + SECONDS, side=side):
        given[run.stream] = given.get(run.stream, b"") + run.frames


@pytest.mark.parametrize("side", [None, "standby"])
@pytest.mark.slow
async def test_ns5_a_source_counts_once_however_many_batches_echo_it(rig, monkeypatch, side):
    await store_pair(rig)
    one_copy = len(STREAMS) * len(rig.frames(0, SECONDS))
    monkeypatch.setattr(reader, "FETCH_COST_BYTES", one_copy // 100)
    monkeypatch.setattr(reader, "PAGE_BYTES", 5 * one_copy)
    await replay_into(given := {}, rig, side)
    assert given == dict.fromkeys(STREAMS, rig.frames(0, SECONDS))


@pytest.mark.slow
async def test_ns4_a_pair_that_is_read_in_parts_names_every_second_that_differs(rig, monkeypatch):
    await store_pair(rig, altered_s=(1, 4, 7))
    one_copy = len(STREAMS) * len(rig.frames(0, SECONDS))
    monkeypatch.setattr(reader, "FETCH_COST_BYTES", one_copy // 100)
    monkeypatch.setattr(reader, "SOUND_BYTES", 5 * one_copy)
    monkeypatch.setattr(reader, "PART_BYTES", one_copy * 4 // 5)
    with pytest.raises(HalvesDiffer) as differing:
        await replay_into(given := {}, rig)
    assert list(map(rig.relative, differing.value.spans)) == [(1, 2), (4, 5), (7, 8)]
    assert all(given[stream] == rig.frames(0, SECONDS) for stream in STREAMS[1:])


@pytest.mark.slow
async def test_ns4_a_replay_that_could_not_keep_its_order_fails_and_hides_nothing(rig, monkeypatch):
    await store_pair(rig)
    monkeypatch.setattr(reader, "SOUND_BYTES", 0)
    monkeypatch.setattr(reader, "PART_BYTES", len(rig.frames(0, 2 * len(STREAMS))))
    with pytest.raises(OutOfOrder, match="late or twice"):
        await replay_into(given := {}, rig)
    for stream in STREAMS:
        assert all(rig.frames(at, at + 1) in given[stream] for at in range(SECONDS))


def run_of(from_s, to_s, **options):
    return pmu.run_of(SENSORS, pmu.frames(SENSORS, from_s, to_s), **options)


def test_a_repeat_of_the_frame_that_ended_the_last_part_is_left_out():
    check = SequenceCheck()
    check.passed([run_of(0, 1)], ends_page=False)
    [rest] = check.passed([replace(run_of(29 / 30, 2), by_standby=True)], ends_page=True)
    assert rest.frames == run_of(1, 2).frames and not check.disordered


@pytest.mark.parametrize("by_standby", [False, True])
def test_only_the_same_half_may_add_to_a_time_that_has_gone_out(by_standby):
    check = SequenceCheck()
    check.passed([run_of(0, 1)], ends_page=False)
    late = replace(altered(run_of(29 / 30, 2)), by_standby=by_standby)
    assert check.passed([late], ends_page=True) == [late]
    assert len(check.disordered) == by_standby


def test_a_page_with_too_much_to_remember_is_not_vouched_for(monkeypatch):
    monkeypatch.setattr("swingwatch.archive.sequence.MOST_REMEMBERED", 2)
    check = SequenceCheck()
    check.passed([run_of(0, 1, stream=stream) for stream in STREAMS], ends_page=False)
    check.passed([run_of(1, 2)], ends_page=True)
    check.passed([run_of(2, 3)], ends_page=True)
    assert [end - start for start, end in check.disordered] == [1000]
