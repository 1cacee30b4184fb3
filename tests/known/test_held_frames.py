from support.known import xfail_always

from swingwatch.config import Stream
from swingwatch.phasor.codec.framing import FrameSplitter, idcode_of
from swingwatch.phasor.streams import StreamLink
from swingwatch.phasor.transport import DatagramPorts
from tests.phasor.test_unread_frames import DATA


@xfail_always(reason="CL18: a splitter stores no frames that get no configuration")
def test_cl18_a_shared_concentrators_frames_are_kept_although_no_configuration_comes():
    stream = Stream(host="127.0.0.1", port=4712, idcode=idcode_of(DATA), stations=["A"])
    link = StreamLink(stream, DatagramPorts())
    link._on_bytes(FrameSplitter(), DATA)
    assert link.take_batches() or (link.unread and link.unread.take(0) + link.unread.take(9))
