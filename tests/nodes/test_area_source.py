import pytest

from swingwatch.cluster.local import lay_out
from swingwatch.config import NodeContext, Stream
from swingwatch.nodes.area_source import forget_other_source

FIRST, SECOND = (Stream(host="192.0.2.1", port=4712, idcode=idcode) for idcode in (1, 2))


@pytest.mark.parametrize(
    ("streams", "is_kept"), [([FIRST], True), ([SECOND, FIRST], True), ([SECOND], False)]
)
def test_op27_what_an_area_has_learnt_goes_with_its_stream(tmp_path, streams, is_kept):
    context = NodeContext(tmp_path, lay_out(4, "127.2.0", 8640), "area-0")
    context.data_dir.mkdir(parents=True)
    (learnt := context.data_dir / "ambient.trace").write_bytes(b"as 0.5.0 left it")
    for context.node.streams in ([FIRST], streams):
        assert learnt.exists()
        forget_other_source(context, [learnt])
    assert learnt.exists() == is_kept
