"""Streams, replays and playback keep each phasor that can show a swing."""

import numpy as np
import pytest
from support.forms import EPOCH, SOURCE, T, metered

from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options
from swingwatch.phasor.changes import edges
from swingwatch.phasor.codec.components import wire
from swingwatch.phasor.codec.configuration import (
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.codec.framing import Kind
from swingwatch.phasor.decoder import StreamDecoder
from swingwatch.phasor.export import as_csv
from swingwatch.phasor.frequency import in_absolute_hz
from swingwatch.phasor.readers.frames import FrameStore
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.phasor.signal_map import parse_map
from swingwatch.simulator.playback import Playback, unpack

ASH = metered(SOURCE)


def layout(*phasors):
    return Layout(Configuration(1, (Station("ASH", 1, phasors=phasors),)))


def replayed(store, folder):
    (path := folder / "a.csv").write_bytes(b"".join(piece for _, piece in as_csv(store)))
    return Analyzer([path], Options()).recording


LINE = layout(Phasor("V1"), Phasor("I1", True))


@pytest.mark.parametrize("order", [1, -1])
def test_ou3_an_open_lines_voltage_gives_way_to_a_live_one(order):
    first, second = [2000 + 0 * T, ASH["vm"]][::order]
    frames = LINE.encode(EPOCH + T, 60, magnitude_v=first, currents=(second, 0 * T))
    measured = layout(Phasor("OAK V1"), Phasor("ELM V1")).decode(frames)
    np.testing.assert_allclose(measured.magnitude_v, [ASH["vm"]], rtol=1e-6)


@pytest.mark.parametrize(("voltages", "lines"), [("V1", 3), ("VA VB VC", 1)])
def test_ou5_lettered_units_are_lines_unless_the_voltages_are_phases(voltages, lines):
    currents = (Phasor(f"UNIT {letter}", True) for letter in "ABC")
    assert len(wire((*map(Phasor, voltages.split()), *currents)).lines) == lines


@pytest.mark.parametrize("shares", [(0, 1), (1, 0), (1, 1)])
def test_ct3_a_table_has_each_copy_of_a_line_if_they_differ(tmp_path, shares):
    store = FrameStore(Scratch())
    for stream, share in zip("ab", shares, strict=True):
        current = share * ASH["im"], np.radians(ASH["ia"])
        frames = LINE.encode(
            EPOCH + T, ASH["f"], np.radians(ASH["va"]), ASH["vm"], currents=current
        )
        store.add(stream, encode_configuration(LINE.configuration), frames)
    recording = replayed(store, tmp_path)
    mw = recording.terminals(0, EPOCH, EPOCH + 60).mw
    assert (recording.sensor_count, len(mw)) == (1, len(set(shares)))
    np.testing.assert_allclose(mw[shares.index(1)], ASH["mw"], atol=0.5)


@pytest.mark.parametrize("lines", [1, 2])
def test_ct4_playback_has_the_voltage_of_a_station_with_no_line(tmp_path, lines):
    columns = {"time": T, "Ash F": ASH["f"], "Ash VM (kV)": ASH["vm"] / 1000}
    columns |= {f"Ash L{n} MW": ASH["mw"] + n for n in range(lines)}
    columns |= {"Elm F": metered(0)["f"], "Elm VM (kV)": ASH["vm"] / 2000}
    unpack(Analyzer([columns], Options(map=parse_map("channel,area\n*,1"))).recording, tmp_path)
    volts, *_ = Playback(tmp_path).phasors(0, 1)
    assert volts.mean(axis=1) == pytest.approx([132_800] * lines + [66_400], rel=0.001)


def test_ct5_an_absent_sample_does_not_turn_the_change_bit():
    frames = LINE.encode(EPOCH + T[:5], 60, status=[0x400, 0x8000, 0x400, 0, 0x8400])
    assert edges(LINE, frames, b"\1") == {3: b"\0", 4: b"\1"}


def test_ct6_a_table_of_power_alone_is_played(tmp_path):
    unpack(Analyzer([{"time": T, "Ash MW": ASH["mw"]}], Options()).recording, tmp_path)
    assert np.isfinite(Playback(tmp_path).delivery(0, 1).leaves_s).all()


def test_ct10_a_table_says_when_a_clock_has_failed(tmp_path):
    frames = LINE.encode(EPOCH + T, ASH["f"], np.radians(ASH["va"]), time_quality=15 * (T >= 50))
    (store := FrameStore(Scratch())).add("a", encode_configuration(LINE.configuration), frames)
    assert (np.isnan(replayed(store, tmp_path).samples(0, EPOCH, EPOCH + 60)) == (T >= 50)).all()


def test_ct19_namesakes_keep_their_columns_when_they_move(tmp_path):
    store, own = FrameStore(Scratch()), (Station("ASH", 1), Station("ASH", 2))
    for stations, times_s in (own, T[:900]), ((Station("OAK", 3), *own), T[900:]):
        stream, volts = Configuration(1, stations), [[1e5 * one.idcode] for one in stations]
        frames = Layout(stream).encode(EPOCH + times_s, ASH["f"][:900], magnitude_v=volts)
        store.add("a", encode_configuration(stream), frames)
    for area, kv in enumerate([100, 200]):
        (found,) = replayed(store, tmp_path).readings(area, EPOCH, EPOCH + 60)
        np.testing.assert_allclose(found.voltage_kv, kv)


@pytest.mark.parametrize("correction", [{"float_scale": 5}, {"angle_offset_rad": 1}, {}])
def test_wa5_cfg3_is_asked_for_and_used_if_there_is_a_current(correction):
    decoder = StreamDecoder(heeds_gaps=True)
    decoder.feed([encode_configuration(LINE.configuration)])
    assert decoder.needs_cfg3
    corrected = layout(Phasor("V1"), Phasor("I1", True, **correction)).configuration
    decoder.feed([encode_configuration(corrected, Kind.CFG3)])
    assert (decoder.needs_cfg3, decoder.has_cfg3) == (False, True)
    assert decoder.configuration == encode_configuration(corrected, Kind.CFG3)


@pytest.mark.parametrize(("measured", "rate"), [(60, 25), (25, 10), (30, 25), (50, 30)])
def test_ct15_a_thinned_stream_gives_the_frequency_that_it_sends(measured, rate):
    time_s = np.arange(20 * rate)[None] * measured // rate / measured
    angle_rad = 2 * np.pi * 0.04 * time_s + np.random.default_rng(0).normal(0, 1e-5, time_s.shape)
    hz = in_absolute_hz(np.full(time_s.shape, 60.04), angle_rad, rate)
    assert abs(hz - 60.04).max() < 0.001
