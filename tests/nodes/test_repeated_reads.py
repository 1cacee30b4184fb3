"""A splitter that was killed leaves its last reads, and an area takes each frame once."""

import msgspec
import pytest
from support.pmu import ORIGIN_S, configuration, frames, run_of

from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext
from swingwatch.nodes.splitter import AreaStreams, Share

CONFIG = configuration()


@pytest.mark.parametrize("left_s", [(0, 3), (1, 2), (2, 3)])
def test_nj7_frames_that_a_new_splitter_repeats_are_taken_once(tmp_path, left_s):
    config = create_local(tmp_path, 1, 1)
    [stream] = config.named("area-0").streams
    stream.stations = [1, 2, 3]
    reader = AreaStreams(NodeContext(tmp_path, config, "area-0"))

    def run(*span):
        return run_of(CONFIG, frames(CONFIG, *span), stream.name)

    reader.received(None, msgspec.msgpack.encode(Share(stream.name, [run(0, 2)], [], [])))
    reader.link_down(None)
    reader.received(
        None, msgspec.msgpack.encode(Share(stream.name, [], [], [], left=[run(*left_s)]))
    )
    taken = reader.take(ORIGIN_S + 3).runs
    assert b"".join(each.frames for each in taken) == frames(CONFIG, 0, left_s[1])
