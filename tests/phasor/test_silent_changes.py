"""A station changes while its change bit is already up, and so makes no edge."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.pmu import configuration, frames

from swingwatch.phasor.codec.configuration import POLAR, Phasor, encode_configuration
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE as BIT
from swingwatch.phasor.codec.framing import Kind
from swingwatch.phasor.decoder import StreamDecoder
from tests.phasor.test_layout_changes import fed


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


def answered(decoder, config, then):
    decoder.requests.add(Kind.CFG2, decoder.frames_seen)
    return fed(decoder, encode_configuration(config), then)


@pytest.mark.parametrize(
    "new",
    [
        integers(20),
        integers(1_020_000 * 1e-5),
        integers(current_scale=0.2),
        integers(number_format=0),
    ],
    ids=["doubled", "trimmed", "current", "rectangular"],
)
def test_the_jump_in_its_values_is_a_break(new):
    decoder, old, changed = announcing(), sent(OLD, 2, 2.5), sent(new, 2.5, 3)
    assert fed(decoder, old, changed) == [(OLD, old)]
    assert answered(decoder, new, later := sent(new, 3, 4)) == [(new, changed), (new, later)]


def test_stations_that_change_places_are_seen():
    new = replace(OLD, stations=OLD.stations[::-1])
    decoder = announcing(magnitude_v=[[1e5], [2e5]])
    assert fed(decoder, sent(new, 2, 3, magnitude_v=[[2e5], [1e5]])) == []


def test_a_fault_on_the_grid_costs_one_request_and_no_frame():
    decoder, sag = announcing(), sent(OLD, 2, 2.1, magnitude_v=9e4)
    assert fed(decoder, sag) == []
    assert answered(decoder, OLD, later := sent(OLD, 2.1, 4)) == [(OLD, sag), (OLD, later)]


@pytest.mark.parametrize("magnitude_v", [np.nan, 0, 9 * np.arange(30) % 70 * 10])
def test_a_dead_or_noisy_station_holds_nothing_up(magnitude_v):
    decoder = announcing(magnitude_v=magnitude_v)
    assert fed(decoder, later := sent(OLD, 2, 3, magnitude_v=magnitude_v)) == [(OLD, later)]


@pytest.mark.parametrize(("is_asked", "status"), [(False, BIT), (True, 0), (True, [[BIT], [0]])])
def test_no_other_jump_holds_anything_up(is_asked, status):
    sag = sent(OLD, 2, 3, status, magnitude_v=[[132_790], [9e4]])
    assert fed(announcing(is_asked, status=status), sag) == [(OLD, sag)]
