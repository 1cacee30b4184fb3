import random

import numpy as np
import pytest
from support.pmu import ORIGIN_S, configuration, frames, run_of, swing

from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.components import wire
from swingwatch.phasor.codec.configuration import (
    Configuration,
    Phasor,
    Station,
    decode_configuration,
    encode_configuration,
)
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.codec.framing import Kind

PHASORS = Phasor("V1"), Phasor("I1", is_current=True, scale=0.05)
VOLTS = 200e3
TIMES_S = np.arange(600) / 30


def power(times_s, hz=0.7):
    return 300 + 20 * np.cos(2 * np.pi * hz * times_s) + 1j * (-50 + np.sin(times_s))


def run_with(rate=30, spoil=lambda mva, angle: None, hz=0.7, overrides=(), **station):
    times_s = np.arange(20 * rate) / rate
    mva, angle = np.tile(power(times_s, hz), (3, 1)), 3 + swing(times_s)[1]
    spoil(mva, angle)
    config = configuration(rate=rate, phasors=PHASORS, **station)
    currents = np.abs(mva) * 1e6 / (3 * VOLTS), angle - np.angle(mva)
    values = {"angle_rad": angle, "magnitude_v": VOLTS, "currents": currents} | dict(overrides)
    return run_of(config, frames(config, 0, 20, **values))


def terminals_of(*runs, span=(0, 20)):
    buffer = SampleBuffer(60)
    for run in runs:
        buffer.add(run)
    return buffer.terminals(ORIGIN_S + span[0], ORIGIN_S + span[1])


@pytest.mark.parametrize(
    ("rate", "number_format"), [(30, 15), (30, 0), (30, 1), (25, 2), (50, 15), (120, 15)]
)
def test_power_comes_out_in_mw_and_mvar_at_any_rate_and_format(rate, number_format):
    found = terminals_of(run_with(rate, format=number_format))
    assert found.names == ("PMU 0/I1", "PMU 1/I1", "PMU 2/I1")
    assert np.abs(found.mw + 1j * found.mvar - power(TIMES_S)).max() < 0.15
    assert np.abs(found.voltage_kv - 200).max() < 0.02
    turned = np.exp(1j * (3 + swing(TIMES_S)[1]))
    assert np.abs(np.exp(1j * found.angle_rad) - turned).max() < 1e-3
    assert np.abs(found.angle_rad).max() <= np.pi + 1e-4


def test_the_buffer_lists_its_terminals():
    buffer = SampleBuffer(60)
    buffer.add(run_with())
    assert buffer.terminal_names() == ["PMU 0/I1", "PMU 1/I1", "PMU 2/I1"]


def test_a_stream_without_currents_has_no_terminals():
    assert terminals_of(run_of(configuration(), frames(configuration(), 0, 20))) is None
    assert terminals_of() is None


@pytest.mark.parametrize(
    ("names", "read"),
    [
        ("VA VB VC V1 IA IB IC I1 I2 I0", ["I1"]),
        ("VA IA IB IC IN", ["IA"]),
        ("VALPM VBLPM IAWPM I1WPM I1XPM", ["I1WPM", "I1XPM"]),
        ("V I_NORTH I_COAST", ["I_NORTH", "I_COAST"]),
        ("I1", []),
        ("V I_MARIPOSA I_UNIT_4", ["I_MARIPOSA", "I_UNIT_4"]),
        ("V1 I1 I2 I3", ["I1", "I2", "I3"]),
        ("V I_CKT_A I_CKT_B", ["I_CKT_A", "I_CKT_B"]),
        ("UL1 UL2 UL3 IL2 IL3 IL1", ["IL1"]),
        ("VA IB1 IC1 IA1 IA2 IB2 IC2 I_SPARE", ["IA1", "IA2", "I_SPARE"]),
        ("V I_NEG I_POS", ["I_POS"]),
    ],
)
def test_each_line_is_read_once(names, read):
    phasors = tuple(Phasor(name, name.startswith("I")) for name in names.split())
    layout = Layout(Configuration(1, (Station("S", 1, phasors=phasors),)))
    assert layout.terminal_names == tuple(f"S/{name}" for name in read)


@pytest.mark.parametrize(
    ("names", "read"), [("U0 U1 U2", 1), ("VB VC VA", 2), ("V2 V1", 1), ("VA VB VC V+", 3)]
)
def test_the_voltage_is_the_positive_sequence_or_else_phase_a(names, read):
    assert wire(tuple(map(Phasor, names.split()))).main == read


@pytest.mark.parametrize(
    ("voltages", "currents", "read"),
    [
        ([0, 1, 2], [1, 1, 1], (1, [3, 4, 5])),
        ([5, 6, 4], [5, 4, 6], (2, [4])),
        ([5], [4, 5, 1], (0, [2])),
        ([1], [4, 4, 1], (0, [1, 2])),
        ([2], [1], (None, [])),
        ([0], [0, 0], (0, [1, 2])),  # left unset
    ],
)
def test_cfg3s_component_counts_whatever_the_name(voltages, currents, read):
    sent = [Phasor(f"V{n}", False, component=code) for n, code in enumerate(voltages)]
    sent += [Phasor(f"I{n}", True, component=code) for n, code in enumerate(currents, 1)]
    frame = encode_configuration(configuration(1, phasors=tuple(sent)), Kind.CFG3)
    wiring = wire(decode_configuration(frame).stations[0].phasors)
    assert (wiring.main, [line.current for line in wiring.lines]) == read


@pytest.mark.parametrize(("rate", "hz"), [(60, 29.3), (120, 59.3), (50, 24.0)])
def test_a_fast_swing_in_power_does_not_alias(rate, hz):
    assert np.ptp(terminals_of(run_with(rate, hz=hz)).mw[:, 6:-6]) < 0.4


@pytest.mark.parametrize("rate", [30, 60])
def test_spikes_are_mended_and_a_step_is_kept(rate):
    def spoil(mva, angle):
        mva[0, [0, 100, 200, 201, 202, 333, -1]] += [900, -400, 300, 600, 300, 5000, 700]
        mva[1, 10 * rate :] += 200

    error = terminals_of(run_with(rate, spoil)).mw - power(TIMES_S).real
    assert np.abs(error[0]).max() < 10 and error[0].std() < 1
    np.testing.assert_allclose(error[1, 305:], 200, atol=0.1)


@pytest.mark.parametrize("hz", [0.05, 2, 5])
def test_no_swing_is_taken_for_spikes(hz):
    found = terminals_of(run_with(hz=hz), span=(16, 20))
    np.testing.assert_allclose(found.mw[0], power(TIMES_S, hz).real[-120:], atol=0.01)


def test_a_frozen_or_flagged_terminal_is_missing():
    def freeze(mva, angle):
        mva[0, 200:300], angle[0, 200:300] = mva[0, 199], angle[0, 199]

    missing = np.zeros((3, 600), bool)
    missing[1, 400:] = True
    found = terminals_of(run_with(spoil=freeze, overrides={"status": 0x2000 * missing}))
    missing[0, 200:300] = True
    np.testing.assert_array_equal(np.isnan(found.mw), missing)


def test_a_current_that_is_filled_with_zeros_or_marked_as_filled_is_missing():
    missing = np.zeros((3, 600), bool)
    missing[0, 200:209] = missing[0, 400] = missing[2, 100:110] = True
    modified = missing * [[0], [0], [0x0200]]

    def fill(mva, angle):
        mva[0, missing[0]] = 0

    found = terminals_of(run_with(spoil=fill, overrides={"status": modified}))
    np.testing.assert_array_equal(np.isnan(found.mw), missing)


@pytest.mark.parametrize("phasor", ["voltage", "current"])
def test_one_frozen_phasor_is_not_taken_for_a_swing_in_power(phasor):
    angle = np.tile(swing(TIMES_S)[1], (2, 1, 1))
    angle[["voltage", "current"].index(phasor), 2, 207:239] = 1.0
    overrides = {"angle_rad": angle[0], "currents": (np.full((3, 600), 500.0), angle[1])}
    missing = np.isnan(terminals_of(run_with(overrides=overrides)).mw)
    assert missing[2, 208:239].all() and missing.sum() == 31


def test_a_jump_of_the_clock_leaves_power_alone():
    def jump(mva, angle):
        angle[:, 300:] += 2

    np.testing.assert_allclose(terminals_of(run_with(spoil=jump)).mw[0], power(TIMES_S).real, 1e-5)


def test_terminals_do_not_depend_on_the_order_of_arrival():
    whole = [run_with(), run_with(50)]
    whole[1].stream = "b"
    runs = [run.between(ORIGIN_S + at, ORIGIN_S + at + 1) for run in whole for at in range(20)]
    random.Random(0).shuffle(runs)
    np.testing.assert_array_equal(terminals_of(*runs).mw, terminals_of(*whole).mw)
    assert terminals_of(*runs).mw.shape == (6, 600)
