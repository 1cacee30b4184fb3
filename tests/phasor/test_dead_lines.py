"""A PMU on a line that is switched out gives no measurement, by any way in."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.dead_lines import LEFT, LIVE_V, NAMES, NOISE, RIPPLE, encoded, two_lines, written
from support.forms import EPOCH, T
from support.pmu import run_of

import swingwatch
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import (
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.codec.mapped import with_map
from swingwatch.phasor.signal_map import parse_map

RATED = "channel,rated_kv\n*V*,500"


def known_shares(path, start_s, end_s, signal_map=None):
    """Of the second station's frequency, voltage and power."""
    recording = Analyzer([path], Options(map=signal_map and parse_map(signal_map))).recording
    span = 1, EPOCH + start_s, EPOCH + end_s
    (readings,) = recording.readings(*span)
    given = recording.samples(*span), readings.voltage_kv, recording.terminals(*span).mw
    return [np.isfinite(own).mean() for own in given]


FORMS = pytest.mark.parametrize("form", ["table", "frames"])


@FORMS
@pytest.mark.parametrize("signal_map", [None, RATED])
@pytest.mark.parametrize("from_s", [0, 20])
@pytest.mark.parametrize("left", LEFT)
def test_every_signal_of_a_dead_line_is_left_out_and_named(
    tmp_path, caplog, form, signal_map, from_s, left
):
    path = written(tmp_path, form, *two_lines(left, from_s))
    assert known_shares(path, 30, 58, signal_map) == [0, 0, 0]
    assert "dead or noise" in caplog.text and "'Oak'" in caplog.text
    if from_s:
        assert known_shares(path, 10, 30, signal_map) == pytest.approx([0.5] * 3, abs=0.02)


@pytest.mark.parametrize("left", LEFT)
def test_an_area_judges_a_stream_by_the_voltages_of_its_others(left):
    buffer = SampleBuffer(70)
    for number in range(2):
        buffer.add(run_of(*encoded([number], *two_lines(left)), stream=NAMES[number]))
    assert np.isfinite(buffer.samples(EPOCH + 30, EPOCH + 58)).mean(1).tolist() == [1, 0]
    assert buffer.quality().ailing == [("Oak", "no_voltage")]


@FORMS
@pytest.mark.parametrize("volts", [120, 2400])
def test_a_steady_low_voltage_is_live_and_a_rough_one_keeps_its_frequency(tmp_path, form, volts):
    steady = written(tmp_path, form, *two_lines((volts * (RIPPLE + 2e-4 * NOISE[4]), 0)))
    assert known_shares(steady, 30, 58) == [1, 1, 1]
    rough = written(tmp_path, form, *two_lines((volts * (1 + 4e-3 * NOISE[4]), 0)))
    assert known_shares(rough, 30, 58) == [1, 0, 1]
    assert known_shares(rough, 30, 58, f"channel,rated_kv\nOak*V*,{volts / 577}") == [1, 1, 1]


@FORMS
def test_a_fault_costs_only_its_own_samples(tmp_path, form):
    dipped = np.where(abs(T - 40) < 0.06, 0.02, 1) * (LIVE_V + 30 * NOISE[4])
    path = written(tmp_path, form, *two_lines((dipped, 0)))
    assert min(known_shares(path, 30, 58, RATED)) > 0.99


@pytest.mark.slow
@FORMS
@pytest.mark.parametrize("left", [*LEFT, (1000 * RIPPLE + 3 * NOISE[4], 0)], ids=[*LEFT, "clean"])
def test_a_dead_line_gives_no_swing(tmp_path, form, left):
    areas = parse_map("channel,area\n*,one")
    records = swingwatch.analyze(written(tmp_path, form, *two_lines(left)), map=areas).records
    assert {(record.reason, record.unwatched_sensors) for record in records} == {("quiet", 1)}


@pytest.mark.parametrize(("volts", "share"), [(1000, 0), (LIVE_V, 1)])
def test_one_rating_serves_a_pmu_that_also_sends_its_phases(volts, share):
    phasors = tuple(map(Phasor, ["V1", "VA", "VB", "VC"]))
    own = Configuration(1, (Station("Oak", 1, phasors=phasors),))
    run = run_of(own, Layout(own).encode(EPOCH + T, 60 + 0.02 * NOISE[0], 0.06 * T, volts * RIPPLE))
    mapped = with_map(encode_configuration(own), "channel,rated_kv\nOak/V1,500")
    (buffer := SampleBuffer(70)).add(replace(run, configuration=mapped))
    (readings,) = buffer.readings(EPOCH + 30, EPOCH + 58)
    assert np.isfinite([readings.hz, readings.voltage_kv]).mean() == share
