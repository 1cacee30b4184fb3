"""Open bugs in reading PMUs and concentrators."""

import numpy as np
import pytest
from support.known import xfail_always
from support.pmu import configuration, fed, frames

from swingwatch.phasor.codec.configuration import POLAR, Phasor, encode_configuration
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE as BIT
from swingwatch.phasor.decoder import StreamDecoder


def integers(scale=10.0, current_scale=0.1, number_format=POLAR):
    phasors = Phasor(scale=scale), Phasor("I", True, current_scale)
    return configuration(2, format=number_format, phasors=phasors)


OLD = integers()


def sent(config, start_s, end_s, status=BIT, **values):
    times_s = np.arange(round(30 * start_s), round(30 * end_s)) / 30
    angle = 2 * np.pi * 0.3 * times_s  # far from nominal
    plain = {"frequency_hz": 60.3, "angle_rad": angle, "currents": (500, angle)}
    return frames(config, start_s, end_s, status=status, **plain | values)


def announcing(is_asked=True, **values):
    decoder = StreamDecoder(heeds_gaps=True, is_asked=is_asked)
    fed(decoder, sent(OLD, 0, 1, **values), encode_configuration(OLD), sent(OLD, 1, 2, **values))
    assert not decoder.wants_configuration
    return decoder


@pytest.mark.parametrize("is_asked", [True, False], ids=["slow to answer", "udp-listen"])
@xfail_always(reason="CL6: a window cannot wait for a device that is slow or cannot be asked")
def test_cl6_a_second_change_is_not_read_with_the_layout_from_before(is_asked):
    assert fed(announcing(is_asked), sent(integers(20), 2, 3)) == []


def test_cl6_a_new_scale_and_a_true_fall_in_voltage_are_the_same_bytes():
    assert sent(integers(20), 2, 3, magnitude_v=100_000) == sent(OLD, 2, 3, magnitude_v=50_000)
