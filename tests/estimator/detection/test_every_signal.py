"""A swing in any one signal that an area is sent is reported, wherever on its way it could be lost.

What cannot be read is counted as unwatched, and gives no false swing.
"""

import struct

import numpy as np
import pytest
from scipy.signal import lfilter
from support.pmu import ORIGIN_S, configuration, run_of

from swingwatch.estimator.area.monitor import Monitor
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import FLOAT_FREQUENCY, FLOAT_PHASORS, Phasor
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.codec.framing import checksum

HZ, BUS, OTHER_BUS, LINE, TIE = range(-1, 4)
# Nothing says which bus the tie is on.
PHASORS = Phasor("NORTH VP"), Phasor("SOUTH VP"), Phasor("NORTH IP", True), Phasor("TIE 9 IP", True)
VOLTS, AMPERES = 200e3, 500  # 300 MW
SIGNALS = {
    "mhz": (HZ, 0.4 / 60),
    "voltage_pct": (BUS, 0.03),
    "mw": (LINE, 0.25),
    "mvar": (LINE, 0.25j),
    "tie": (TIE, 0.25),
}


class Fleet:
    """`values` is [station, phasor or frequency, sample]."""

    def __init__(self, stations=3, rate=30, seconds=44, seed=0):
        self.rng, self.rate = np.random.default_rng(seed), rate
        self.time_s = np.arange(seconds * rate) / rate
        sizes = np.c_[[VOLTS, VOLTS, AMPERES, AMPERES, 60.01]]
        noise = self.noise(stations, 5) * np.c_[[1e-4, 1e-4, 5e-4, 5e-4, 5e-6]]
        self.values = sizes * (1 + noise)
        self.values[:, :HZ] *= np.exp(2j * np.pi * 0.01 * self.time_s)

    def noise(self, *shape):
        return self.rng.normal(size=(*shape, len(self.time_s), 2)) @ [1, 1j]

    def swing(self, stations, signal, hz, from_s, share=1):
        row, size = SIGNALS[signal]
        wave = np.sin(2 * np.pi * hz * (self.time_s - from_s).clip(0))
        self.values[stations, row] *= 1 + share * size * wave

    def run(self, values, stream):
        form = FLOAT_PHASORS | FLOAT_FREQUENCY
        config = configuration(len(values), self.rate, phasors=PHASORS, format=form)
        blank = Layout(config).encode(ORIGIN_S + self.time_s, 60)
        block = [("status", ">u2"), ("values", ">c8", 5)]
        frame = [("header", "V14"), ("stations", block, (len(values),)), ("checksum", ">u2")]
        frames = np.frombuffer(blank, frame).copy()
        frames["stations"]["values"] = values.transpose(2, 0, 1)
        bodies = (each.tobytes()[:-2] for each in frames)
        return run_of(config, b"".join(b + struct.pack(">H", checksum(b)) for b in bodies), stream)

    def fits(self, ends, *copies, monitor=None):
        buffer, monitor = SampleBuffer(len(self.time_s) / self.rate), monitor or Monitor()
        for stream, values in zip("ab", copies or [self.values], strict=False):
            buffer.add(self.run(values, stream))
        spans = [(ORIGIN_S + end - 28, ORIGIN_S + end) for end in ends]
        return [
            monitor.observe(
                s[1], buffer.samples(*s), buffer.terminals(*s), readings=buffer.readings(*s)
            )
            for s in spans
        ]


TROUBLES = "two levels", "tones", "NaN in a copy", "zeros in a copy", "calm copy", "open line"


@pytest.mark.parametrize("trouble", TROUBLES)
@pytest.mark.parametrize("signal", SIGNALS)
@pytest.mark.parametrize("is_fast", [False, True])
def test_a_swing_in_any_one_signal_is_reported(is_fast, signal, trouble):
    rng = np.random.default_rng([is_fast, *f"{signal} {trouble}".encode()])
    rate = int(rng.choice([50, 60, 120] if is_fast or trouble == "tones" else [10, 25, 30, 60]))
    fleet, hz = Fleet(15, rate, seed=rng), rng.uniform(6, 9) if is_fast else rng.uniform(0.5, 2)
    station = rng.integers(1, 15)
    if trouble == "two levels":
        fleet.values[:, OTHER_BUS] /= 3
    elif trouble == "tones":
        for tone_hz in 11, 14, 17, 20, 23:
            fleet.swing(slice(None), "mhz", tone_hz, 0, share=0.2)
    elif trouble == "open line":
        fleet.values[0, :HZ, 5 * rate :] = 30 * fleet.noise(4)[:, 5 * rate :]
    calm = fleet.values.copy()
    fleet.swing(station, signal, hz, 30, share=0.3)
    if signal == "voltage_pct":  # the power stays as it was
        fleet.values[station, LINE:HZ] *= calm[station, BUS] / fleet.values[station, BUS]
        fleet.values[station, OTHER_BUS] *= fleet.values[station, BUS] / calm[station, BUS]
    copies = [fleet.values]
    if "copy" in trouble:
        place = station, SIGNALS[signal][0]
        copies.insert(0, fleet.values.copy())
        copies[0][place] = {"NaN": np.nan, "zeros": 0, "calm": calm[place]}[trouble.split()[0]]
    *_, fit = fleet.fits([28, 30, 44], *copies)
    assert (abs(fit.swings["hz"] - hz) < 0.05).any()


def test_js1_a_line_with_no_clear_voltage_gives_the_least_size_that_its_swing_can_have():
    fleet = Fleet()
    assert fleet.fits([28])[0].unwatched == 0
    fleet.values[0, OTHER_BUS] *= np.exp(1j * fleet.time_s) / 3  # it is not even in step
    fleet.swing(0, "tie", 0.7, 30)
    calm, swinging = fleet.fits([28, 44])
    assert (len(calm.swings), calm.unwatched, swinging.unwatched) == (0, 1, 1)
    assert swinging.swings["mw"].tolist() == pytest.approx([75 / 3], rel=0.05)
    (at_its_hz,) = swinging.flows
    assert not any(flow.mw_rad_s for flow in at_its_hz.flows if flow.terminal == "PMU 0/TIE 9 IP")


@pytest.mark.parametrize("lost", [np.nan, 0])
@pytest.mark.parametrize("from_s", [0, 28])
@pytest.mark.parametrize("phasor", [BUS, OTHER_BUS, LINE, TIE])
def test_js1_a_station_with_a_signal_that_cannot_be_read_counts_as_unwatched(phasor, from_s, lost):
    fleet = Fleet()
    fleet.values[1, phasor, from_s * 30 :] = lost
    assert fleet.fits([28, 44])[-1].unwatched == 1


@pytest.mark.parametrize(("from_s", "left_v"), [(0, 0), (40, 0), (40, 4000), (40, 12000)])
def test_ct1_a_line_that_is_switched_out_gives_no_swing_and_adds_to_none(from_s, left_v):
    fleet = Fleet(seconds=120)
    left = np.c_[[left_v, left_v, 0, 0]] + np.c_[[30, 30, 0.2, 0.2]] * fleet.noise(4)
    fleet.values[1, :HZ, from_s * 30 :] = left[:, from_s * 30 :]
    fleet.swing(0, "mw", 0.7, 100, share=0.2)
    *calm, last = fleet.fits([*range(28, 101, 2), 120])
    assert not any(fit.swings["kind"].any() for fit in calm)
    assert not any(len(fit.swings) for fit in calm[-12:])
    (swing,) = last.swings
    assert swing["mw"] == pytest.approx(15, rel=0.1) and swing["voltage_pct"] < 0.2


def test_ct1_a_restart_does_not_take_a_dead_voltage_for_a_live_one():
    fleet, monitor = Fleet(seconds=100), Monitor()
    fleet.values[1, :HZ, 30 * 30 :] /= 100
    fleet.swing(1, "voltage_pct", 0.7, 84)
    fleet.fits([28], monitor=monitor)
    *_, fit = fleet.fits([80, 100], monitor=Monitor(monitor.detector.stored_levels()))
    assert (len(fit.swings), fit.unwatched) == (0, 1)


@pytest.mark.parametrize("hz", [0.7, 13])
def test_ct1_a_huge_swing_of_voltage_is_not_taken_for_a_dead_ones_noise(hz):
    fleet = Fleet(seconds=60)
    fleet.swing(1, "voltage_pct", hz, 30, share=20)
    fleet.values[..., fleet.rng.random(1800) < 0.05] = np.nan
    *_, fit = fleet.fits([28, 60])
    assert fit.swings["voltage_pct"].max() > 40


@pytest.mark.parametrize(("rate", "hz"), [(30, 13), (60, 23)])
def test_ct7_lost_frames_spread_a_fast_swing_into_no_slow_one(rate, hz):
    fleet = Fleet(rate=rate, seconds=100)
    fleet.values[:, OTHER_BUS] /= 3
    fleet.swing(1, "voltage_pct", hz, 30)
    fleet.swing(2, "mw", 0.7, 80, share=0.3)
    fleet.values[..., fleet.rng.random(100 * rate) < 0.03] = np.nan
    *fast_only, last = fleet.fits([*range(28, 81, 2), 100])
    assert {round(own) for fit in fast_only for own in fit.swings["hz"]} == {hz}
    assert sorted(last.swings["hz"]) == pytest.approx([0.7, hz], abs=0.05)


def test_ct18_a_frequency_that_has_become_noise_gives_no_swing_and_adds_to_none():
    fleet = Fleet(seconds=100)
    fleet.values[1, HZ, 1000:2950] += lfilter([1], [1, -0.8], fleet.rng.normal(size=1950))
    fleet.swing(0, "mhz", 0.7, 80, share=10 / 400)
    *calm, last = fleet.fits([*range(28, 81, 2), 98])
    assert not any(len(fit.swings) for fit in calm)
    assert last.swings["mhz"].tolist() == pytest.approx([10], rel=0.1) and last.unwatched == 1


def test_a_slow_swing_is_not_reported_once_its_samples_have_stopped():
    fleet = Fleet(seconds=130)
    fleet.swing(slice(None), "mhz", 0.12, 30, share=0.1)
    fleet.values[..., 90 * 30 :] = np.nan
    fits = dict(zip(ends := range(28, 131, 2), fleet.fits(ends), strict=True))
    assert len(fits[90].swings) and not any(fits[end] for end in ends if end >= 104)


@pytest.mark.parametrize(("signal", "share"), [("mhz", 9 / 400), ("voltage_pct", 0.1), ("mw", 0.1)])
def test_vs3_one_sensors_hum_and_lost_frames_hide_no_swing_of_another(signal, share):
    fleet = Fleet(seconds=100)
    fleet.values[:, OTHER_BUS] /= 3
    fleet.swing(1, signal, 13, 30)
    fleet.swing(0, signal, 0.7, 80, share)
    fleet.values[1, :, fleet.rng.random(3000) < 0.03] = np.nan
    *fast_only, last = fleet.fits([*range(28, 81, 2), 100])
    assert {round(own) for fit in fast_only for own in fit.swings["hz"]} == {13}
    assert sorted(last.swings["hz"]) == pytest.approx([0.7, 13], abs=0.05)


def test_vs3_each_streams_readings_say_which_of_the_areas_rows_they_are():
    fleet, buffer, span = Fleet(5), SampleBuffer(44), (ORIGIN_S + 10, ORIGIN_S + 38)
    fleet.values[:, OTHER_BUS] /= 3
    fleet.values[:, LINE] *= np.c_[1:6]
    fleet.values[:, HZ] += np.c_[:5] / 100
    buffer.add(fleet.run(fleet.values[:2], "a"))
    buffer.add(fleet.run(fleet.values[2:], "b"))
    samples, terminals = buffer.samples(*span), buffer.terminals(*span)
    first, second = buffer.readings(*span)
    for own in first, second:
        sensors, lines = own.places
        np.testing.assert_allclose(samples[sensors], 60 + own.hz, atol=1e-4)
        np.testing.assert_allclose(terminals.mw[lines], own.mw, rtol=1e-4)


@pytest.mark.parametrize(("noise_v", "memory"), [(30, 0.8), (10, 0.8), (10, 0.95)])
def test_vs4_a_line_that_was_out_from_the_start_adds_no_voltage_to_a_swing(noise_v, memory):
    fleet = Fleet(seconds=110)
    fleet.values[1, :LINE] = 500 + noise_v * lfilter([0.6], [1, -memory], fleet.noise(2))
    fleet.values[1, LINE:HZ] = 0
    fleet.swing(0, "mw", 0.7, 90, share=0.2)
    fits = fleet.fits(range(28, 111, 2))[-6:]
    assert max(fit.swings["voltage_pct"].max() for fit in fits) < 0.25
