"""An area's work at a close must not grow with its streams times its looks."""

from collections import Counter

import pytest
from support.pmu import configuration

from bench.cost.area import replayed_area
from bench.cost.frames import ORIGIN_S, real
from bench.cost.meter import Meter
from swingwatch.config import Stream
from swingwatch.phasor import streams
from swingwatch.phasor.codec.configuration import encode_configuration
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.streams import StreamLink, StreamReader

STREAMS = 12


@pytest.fixture
def reads(monkeypatch):
    counts, read = Counter(), StreamLink.read
    monkeypatch.setattr(StreamLink, "read", lambda own: counts.update([own.name]) or read(own))
    return counts


async def test_only_the_awaited_stream_is_read_until_it_has_come(tmp_path, reads):
    sources = real(0, STREAMS, rings=False, streams=STREAMS)
    configurations = [source.configuration for source in sources]
    async with replayed_area(tmp_path, 0, 24, configurations, Meter(lambda: 0)) as area:
        for end in 2, 4:
            area.close(end, end, [source.take(end) for source in sources])
        area.draft(5.9, [sources[0].take(5.9), *(source.take(6) for source in sources[1:])])
        assert not area.samples.complete_until(ORIGIN_S + 6, ORIGIN_S + 6)
        reads.clear()
        for _ in range(5):
            assert not area.samples.complete_until(ORIGIN_S + 6, ORIGIN_S + 6)
        assert list(reads.values()) == [5]

        area.draft(6, [source.take(6) for source in sources])
        assert area.samples.complete_until(ORIGIN_S + 6, ORIGIN_S + 6)
        assert len(reads) == STREAMS  # a frame may have come out of order


async def test_a_stream_is_not_read_before_its_last_frame_can_have_come(tmp_path, reads):
    sources = real(0, STREAMS, rings=False, streams=STREAMS)
    configurations = [source.configuration for source in sources]
    async with replayed_area(tmp_path, 0, 24, configurations, Meter(lambda: 0)) as area:
        area.samples.reader.waited_s = dict  # the replay's clock is not the kernel's
        for end in 2, 4:
            area.close(end, end + 0.2, [source.take(end) for source in sources])
        area.samples.wait_s()
        reads.clear()
        assert not area.samples.complete_until(ORIGIN_S + 6, ORIGIN_S + 6.1) and not reads
        assert not area.samples.complete_until(ORIGIN_S + 6, ORIGIN_S + 6.21)
        assert len(reads) == STREAMS


def test_idle_links_are_checked_together_and_between_windows(monkeypatch):
    wakes_s = set()
    for now_s in ORIGIN_S + 2, ORIGIN_S + 7.3, ORIGIN_S + 19:
        monkeypatch.setattr(streams.time, "time", lambda now_s=now_s: now_s)
        wakes_s.add(round(now_s + streams._until_check_s(), 2))
    assert len(wakes_s) == 1 and 1 < wakes_s.pop() % 2 < 1.5


async def test_no_layout_is_worked_out_again_however_many_streams_an_area_reads():
    StreamReader([Stream(host="127.0.0.1", port=1, idcode=n) for n in range(1, 301)])
    frames = [encode_configuration(configuration(1, first_idcode=n)) for n in range(1, 301)]
    layouts = list(map(layout_of, frames))
    assert all(layout_of(frame) is own for frame, own in zip(frames, layouts, strict=True))
