"""A device that cannot be asked may change and change back between two configurations."""

import pytest
from msgspec.structs import replace
from support.pmu import ORIGIN_S, configuration, frames

from swingwatch.phasor.codec.configuration import encode_configuration
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE as BIT
from swingwatch.phasor.codec.framing import FrameSplitter
from swingwatch.phasor.decoder import StreamDecoder
from swingwatch.phasor.raw import SCALE_IN_DOUBT, ruled


def seconds_in_doubt(period_s, count=0, is_asked=False):
    """The first station's bit rises at 5 s, and stays up."""
    own = configuration(2)
    own = replace(own, stations=tuple(replace(s, change_count=count) for s in own.stations))
    decoder, runs, rulings = StreamDecoder(heeds_gaps=True, is_asked=is_asked), [], []
    for second in range(241):
        told = encode_configuration(own, second=ORIGIN_S + second) * (second % period_s == 0)
        data = frames(own, second, second + 1, status=[[BIT * (second >= 5)], [0]])
        given = decoder.feed(FrameSplitter().feed(told + data))
        runs, rulings = runs + given[0], rulings + given[1]
    doubted = [run for run in ruled(runs, rulings) if run.levels[0] == SCALE_IN_DOUBT]
    assert all(run.levels[1] < SCALE_IN_DOUBT for run in doubted)
    return {int(time_s - ORIGIN_S) for run in doubted for time_s in run.times_s}


def test_js25_scales_are_in_doubt_under_a_bit_until_it_is_plainly_stuck():
    assert {*range(6, 120)} <= seconds_in_doubt(60) <= {*range(5, 160)}


@pytest.mark.parametrize("case", [(4,), (60, 3), (60, 0, True)])
def test_js25_a_device_that_tells_often_or_counts_or_is_asked_loses_nothing(case):
    assert not seconds_in_doubt(*case)
