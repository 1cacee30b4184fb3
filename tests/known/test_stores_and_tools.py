"""Open bugs of the acknowledged ranges."""

import time

from support import pmu
from support.archive import SENSORS
from support.known import xfail_mostly

from swingwatch.archive.packer import Packer
from swingwatch.archive.spans import AREA_LANE


@xfail_mostly(reason="ST45: a PMU that is ahead and is heard first stops all acknowledgement")
def test_st45_a_stream_that_is_quarantined_since_holds_up_no_other():
    now_s, packer = int(time.time()), Packer(0, streams=2)

    def claims(stream, from_s, to_s, arrival_s):
        run = pmu.run_of(SENSORS, pmu.frames(SENSORS, from_s, to_s, now_s), stream, arrival_s)
        return [claim for batch in packer.pack([run], []) for claim in batch.claims]

    claims("early", 600, 602, now_s + 2)
    for second in range(2, 60, 2):
        last = claims("sound", second, second + 2, now_s + second + 2)
    assert AREA_LANE in [lane for lane, _, _ in last]
