"""A limit is measured on mended signals, under whichever name its terminal comes."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.pmu import ORIGIN_S, configuration, frames, run_of

from swingwatch.alarms.band_sizes import BandMeter, decode, key_of
from swingwatch.config.desk import Limit
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import Kind, Phasor, encode_configuration
from swingwatch.phasor.codec.mapped import with_map
from swingwatch.phasor.signal_map import parse_map
from swingwatch.phasor.terminal_names import TerminalIndex

TIMES = np.arange(60 * 30) / 30
DECLARED = "channel,same_as\nCOPY/*,ASH\n"
WHOLE = "BIRCH CREEK SWITCHYARD", "LINE TO CEDAR FALLS I1"
CUT = tuple(name[:16] for name in WHOLE)


def pmu(hz=11, mw=30, seed=1, wave=np.sin):
    """Its voltage, angle and current."""
    noise = np.random.default_rng(seed).normal(size=(3, len(TIMES)))
    amperes = (200 + mw * wave(2 * np.pi * hz * TIMES + 0.1) + 0.1 * noise[0]) / 0.3
    return np.array([1e5 + 10 * noise[1], 0.07 * TIMES - 2 + 1e-4 * noise[2], amperes])


def stream(values, name="ASH", current="I1", idcode=1, text="", kept=slice(None), at=None):
    config = configuration(1, 30, idcode, idcode, phasors=(Phasor("V1"), Phasor(current, True)))
    config = replace(config, stations=(replace(config.stations[0], name=name),))
    volts, angle, amperes = values[:, None]
    own = {"magnitude_v": volts, "angle_rad": angle, "currents": (amperes, angle - 0.01)}
    run = run_of(config, frames(config, 0, 60, **own), at or name)
    whole = encode_configuration(config, Kind.CFG3)
    mapped = with_map(whole, parse_map(text).for_stream()) if text else whole
    return replace(run, configuration=mapped).only(np.arange(len(TIMES))[kept].tolist())


def watch(*runs, terminal="ASH/I1", band=(5, 15), unit="MW"):
    """The last window's size, and its terminals if `lines` has that name too."""
    limit = Limit(area=0, terminal=terminal, from_hz=band[0], to_hz=band[1], unit=unit)
    buffer, meter = SampleBuffer(90), BandMeter([limit])
    buffer.name_lines([terminal])
    for run in runs:
        buffer.add(run)
    for end in ORIGIN_S + 28, ORIGIN_S + 60:
        meter.take(end, buffer.readings(end - 28, end))
        meter.tend()
    assert not meter.problems()
    return decode(meter.sizes).get(key_of(limit)), buffer.terminals(end - 28, end).names


@pytest.mark.parametrize("text", [DECLARED, ""], ids=["declared", "undeclared"])
@pytest.mark.parametrize("address", ["A", "Z"])
@pytest.mark.parametrize(
    "kept", [slice(None), slice(600), np.arange(1800) % 3 != 1], ids=["whole", "lost", "gaps"]
)
def test_ni1_a_terminal_keeps_its_name_through_a_renamed_copy(text, address, kept):
    runs = stream(pmu(), kept=kept), stream(pmu(), "COPY", idcode=2, text=text, at=address)
    size, names = watch(*runs)
    assert (size.size, names) == (pytest.approx(30, rel=0.03), ("ASH/I1",))
    assert watch(*runs, unit="%")[0].size < 0.1
    assert watch(*runs, terminal="COPY/I1")[0].size == pytest.approx(30, rel=0.03)


def test_ni1_a_declared_copy_stands_in_for_a_pmu_that_was_never_heard():
    assert watch(stream(pmu(), "COPY", text=DECLARED))[0].size == pytest.approx(30, rel=0.03)


def test_another_bay_on_the_same_voltage_does_not_count_towards_a_limit():
    assert watch(stream(pmu(mw=0)), stream(pmu(), "COPY", idcode=2))[0].size < 1


@pytest.mark.parametrize("text", ["channel,rate\nASH/*,10\n", ""], ids=["stated", "unstated"])
def test_ni2_a_held_swing_reads_true_and_its_image_does_not_count(text):
    run = stream(pmu(3.2, 120)[:, ::3].repeat(3, axis=1), text=text)
    assert watch(run)[0] is None
    size, _ = watch(run, band=(1, 15))
    assert (size.size, size.up_to_hz) == pytest.approx((120, 5), rel=0.03)


@pytest.mark.parametrize("hz", [0.5, 1.3, 2, 3, 5])
def test_a_load_that_switches_is_not_taken_for_a_held_one(hz):
    run = stream(pmu(hz, wave=lambda turned: np.sign(np.sin(turned))))
    assert watch(run, band=(0.8 * hz, 1.2 * hz))[0].size == pytest.approx(38, rel=0.1)


@pytest.mark.parametrize("rows", [30, 15, 6])
@pytest.mark.parametrize("mw", [0, 8])
def test_qg4_a_load_that_steps_to_a_beat_is_watched_at_every_frequency(rows, mw):
    steps = np.random.default_rng(1).normal(0, 60, 1800 // rows).repeat(rows)
    (values := pmu(1.4, mw))[2] += steps / 0.3
    size, _ = watch(stream(values), band=(1, 5))
    assert size.up_to_hz == 15
    assert size.size > 12


@pytest.mark.parametrize("unit, quantity", [("MW", 2), ("MW", 0), ("%", 0)])
@pytest.mark.parametrize("factor", [0, 0.5, 3], ids=["zeros", "dips", "spikes"])
def test_ni3_lost_and_spiking_values_are_no_swing(unit, quantity, factor):
    (values := pmu(mw=0))[quantity, np.random.default_rng(3).random(1800) < 0.03] *= factor
    assert watch(stream(values), unit=unit)[0].size < 0.5


@pytest.mark.parametrize("sent", [WHOLE, CUT])
@pytest.mark.parametrize("named", [WHOLE, CUT])
def test_qb1_a_setting_may_have_the_whole_names_or_the_cut_ones(sent, named):
    size, names = watch(stream(pmu(), *sent), terminal="/".join(named))
    assert (size.size, names) == (pytest.approx(30, rel=0.03), ("/".join(named),))


@pytest.mark.parametrize("kept", [slice(None), slice(600)], ids=["whole", "lost"])
def test_qb2_a_line_counts_once_if_only_one_concentrator_cuts_its_name(kept):
    runs = stream(pmu(), *WHOLE, kept=kept, at="A"), stream(pmu(), *CUT, at="B")
    size, names = watch(*runs, terminal="/".join(WHOLE))
    assert (size.size, names) == (pytest.approx(30, rel=0.03), ("/".join(WHOLE),))


def test_whole_names_that_differ_only_past_the_cut_are_two_terminals():
    index = TerminalIndex(["ASH/LINE TO CEDAR FALLS 1", "ASH/LINE TO CEDAR FALLS 2"])
    assert index.rows("ash/line to cedar falls 2") == [1]
    assert index.rows("ASH/LINE TO CEDAR FALLS 3") == []
    assert index.rows("ASH/LINE TO CEDAR FA") == [0, 1]


def test_qg2_a_name_that_only_begins_as_another_does_is_another_terminal():
    names = "ASH CREEK/LINE 1", "ASH CREEK/LINE 12"  # the first has just 16 bytes in all
    for sent, named in names, names[::-1]:
        assert TerminalIndex([sent]).rows(named) == []


def test_a_current_that_is_named_after_its_station_is_cut_as_one_name():
    assert TerminalIndex(["ASH LINE TO CEDA"]).rows("ASH LINE TO CEDAR FALLS") == [0]


@pytest.mark.parametrize("rows, mw", [(5, 62), (3, 49), (2, 36), (1, 0)])
def test_qg3_pulses_that_keep_a_beat_count_unless_they_last_one_frame(rows, mw):
    (values := pmu(mw=0))[2] += 100 / 0.3 * (np.arange(1800) % 15 < rows)
    assert watch(stream(values), band=(1, 5))[0].size == pytest.approx(mw, rel=0.1, abs=0.5)


def test_qg3_bursts_of_faulty_values_that_keep_no_beat_are_mended():
    starts = np.random.default_rng(4).integers(10, 60, 60).cumsum()
    (values := pmu(mw=0))[2, np.isin(np.arange(1800), [starts, starts + 1])] *= 2
    assert watch(stream(values), band=(1, 5))[0].size < 0.5
