"""Spans, batches and the times that each batch accounts for."""

import itertools
import random

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from support import pmu

from swingwatch.archive import messages
from swingwatch.archive.batch import MAX_BATCH_BYTES, DamagedBatch, contents_of, verify
from swingwatch.archive.packer import Packer
from swingwatch.archive.placement import homes
from swingwatch.archive.ranges import Ranges
from swingwatch.archive.reader import in_time_order
from swingwatch.archive.spans import ALL_TIME, by_lane, joined, merged, unmet, without
from swingwatch.archive.store.promises import Promises
from swingwatch.config import Node

SENSORS = pmu.configuration()
ORIGIN_MS = pmu.ORIGIN_S * 1000
spans = st.lists(st.tuples(st.integers(0, 40), st.integers(0, 40)), max_size=8)


def points(some_spans):
    return {point for start, end in some_spans for point in range(start, end)}


def run_of(start_s, end_s, stream="a", config=SENSORS):
    return pmu.run_of(config, pmu.frames(config, start_s, end_s), stream)


def shown(batches):
    lane = by_lane(claim for batch in batches for claim in batch.claims)[0]
    return [(start + 1 - ORIGIN_MS, end + 1 - ORIGIN_MS) for start, end in lane]


def told(batches):
    """What an area tells the stores as soon as these are stored."""
    ranges = Ranges([], [], 600_000)
    return [claim for batch in batches for claim in ranges.stored(batch, [])]


@settings(derandomize=True, deadline=None)
@given(spans, spans)
def test_span_arithmetic_matches_sets(first, second):
    assert points(merged(first)) == points(first)
    assert all(a[1] < b[0] for a, b in itertools.pairwise(merged(first)))
    assert points(without(merged(first), merged(second))) == points(first) - points(second)


def test_stored_promises_merge_alike_in_any_order(tmp_path):
    chance, promises = random.Random(1), Promises(tmp_path / "promises.sqlite", 3600)
    for area in range(30):
        some = [(start, start + chance.randint(1, 6)) for start in chance.sample(range(60), 12)]
        promises.add((area, 0, *span) for span in some)
        assert sorted(claim[1:] for claim in promises.within(area, ALL_TIME)) == merged(some)
    promises.close()


def test_a_flipped_bit_anywhere_in_a_batch_is_noticed():
    (batch,) = Packer(3).pack([run_of(0, 0.2)], [])
    assert contents_of(verify(batch.blob)).runs == [run_of(0, 0.2)]
    for at in range(len(batch.blob)):
        with pytest.raises(DamagedBatch):
            verify(batch.blob[:at] + bytes([batch.blob[at] ^ 1 << at % 8]) + batch.blob[at + 1 :])


@pytest.mark.parametrize("rate", [10, 25, 30, 60, 240])
def test_consecutive_batches_join_exactly_at_any_rate(rate):
    packer, config = Packer(0), pmu.configuration(rate=rate)
    cuts_s = [0, *sorted(random.Random(rate).sample(range(1, 5 * rate), 20)), 5 * rate]
    runs = [run_of(a / rate, b / rate, config=config) for a, b in itertools.pairwise(cuts_s)]
    assert shown([batch for run in runs for batch in packer.pack([run], [])]) == [(0, 5000)]


def test_a_span_is_shown_only_once_every_stream_has_reached_its_end():
    packer = Packer(0)
    first = packer.pack([run_of(0, 1, "a"), run_of(0, 0.8, "b")], [])
    assert shown(first) == [(0, 800)]
    second = packer.pack([run_of(1, 2, "a"), run_of(0.8, 2, "b")], [])
    assert shown(second) == [(800, 2000)]


def test_a_lossy_stream_has_few_ranges_and_a_rare_gap_is_exact():
    packer = Packer(0)
    lossy = [run_of(n / 2, n / 2 + 0.4) for n in range(40)]
    assert len(shown([batch for run in lossy for batch in packer.pack([run], [])])) <= 5
    assert shown(packer.pack([run_of(30, 38), run_of(38.1, 39)], [])) == [
        (30_000, 38_000),
        (38_100, 39_000),
    ]


@pytest.mark.parametrize("seed", range(15))
def test_every_frame_is_packed_once_and_the_loss_of_any_batch_is_noticed(seed):
    offsets_s = {"a": 0, "b": 0} | ({"late": -3, "early": 2, "astray": -400} if seed < 10 else {})
    chance, packer, batches = random.Random(seed), Packer(0, offsets_s), []
    reached = dict.fromkeys(offsets_s, 0)
    for tick in range(1, 9):
        runs = []
        for stream, offset_s in offsets_s.items():
            until = tick * 30 - chance.choice([0, 1, 5, 25, 40])
            if until > reached[stream]:
                runs.append(run_of(offset_s + reached[stream] / 30, offset_s + until / 30, stream))
                reached[stream] = until
        batches += packer.pack(runs, [])
    batches += packer.pack([], [])
    runs = [run for batch in batches for run in contents_of(verify(batch.blob)).runs]
    assert sum(len(run.times_s) for run in runs) == sum(reached.values())
    for stream, offset_s in offsets_s.items():
        frames = b"".join(
            run.frames for run in in_time_order(runs, 0, 1e12) if run.stream == stream
        )
        assert frames == pmu.frames(SENSORS, offset_s, offset_s + reached[stream] / 30)
    promised = told(batches)
    for lost in batches:
        found = [claim for batch in batches if batch is not lost for claim in batch.claims]
        missing = unmet(promised, found, ALL_TIME)
        for time_s in (time_s for run in contents_of(lost).runs for time_s in run.times_s):
            assert any(start <= time_s * 1000 < end for start, end in missing)


def test_a_huge_or_long_run_is_cut_into_batches_that_a_store_accepts():
    noise = random.Random(1).randbytes(600 * 20_000)
    huge = replace(run_of(0, 20), frames=noise)
    for run in (huge, replace(huge, quarantined=True), run_of(0, 900)):
        batches = Packer(0).pack([run], [])
        assert max(len(batch.blob) for batch in batches) < MAX_BATCH_BYTES
        parts = [part for batch in batches for part in contents_of(verify(batch.blob)).runs]
        assert b"".join(part.frames for part in parts) == run.frames
    assert shown(batches) == [(0, 900_000)]


def test_placement_uses_distinct_machines_and_a_new_store_moves_only_its_share():
    stores = [
        Node(name=f"store-{n}", role="store", number=n, machine=f"m{n // 2}", host="")
        for n in range(9)
    ]
    for area in range(200):
        before, after = homes(area, stores[:8]), homes(area, stores)
        assert len({node.machine for node in after}) == 3
        assert all(node in before or node is stores[8] for node in after)


def test_messages_keep_the_tags_that_older_releases_know():
    assert msgspec.msgpack.decode(messages.encode(messages.PeerPoll("", 0)))[0] == "Poll"
    described = messages.Described([], [], 0, True, [])
    assert msgspec.msgpack.decode(messages.encode(described))[0] == "Description"


@pytest.mark.parametrize("lag_s", [0, 3])
def test_many_streams_of_mixed_rates_tell_of_few_lanes_for_each_batch_and_those_join(lag_s):
    """Each span that does not join is a row on every store, for a day."""
    chance, packer, batches = random.Random(1), Packer(0), []
    configs = {f"{n}": pmu.configuration(1, (25, 30, 60)[n % 3]) for n in range(30)}
    reached_s = dict.fromkeys(configs, 0)
    for tick in range(4, 100, 2):
        runs = []
        for name, config in configs.items():
            until_s = tick - 0.2 * chance.random() - lag_s * (name == "7")
            runs.append(run_of(reached_s[name], until_s, name, config))
            reached_s[name] = until_s
        batches += packer.pack(runs, [])
    claims = told(batches)
    assert len(joined(claims)) == len(by_lane(claims)) and len(claims) <= 4 * len(batches)
