import pytest
from support.pmu import configuration, frames

from swingwatch.phasor.codec.configuration import Phasor, encode_configuration
from swingwatch.phasor.codec.framing import FrameSplitter
from swingwatch.phasor.decoder import StreamDecoder


@pytest.mark.xfail(
    reason="CL18: frames that wait too long for a configuration are not stored", strict=True
)
def test_every_frame_that_was_received_is_given_out_to_be_stored():
    config = configuration(250, phasors=(Phasor(),) * 8)
    content = frames(config, 0, 40)
    batches = StreamDecoder().feed(FrameSplitter().feed(content + encode_configuration(config)))
    assert sum(len(data) for _, data in batches) == len(content)
