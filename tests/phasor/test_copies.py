"""US4: a PMU counts once, however many concentrators send it."""

import csv

import numpy as np
import pytest
from msgspec.structs import replace
from support.pmu import ORIGIN_S, configuration, frames, run_of, swing

from swingwatch.config import Stream
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import POLAR, Phasor
from swingwatch.phasor.codec.data import STAT_INVALID
from swingwatch.phasor.codec.mapped import with_map
from swingwatch.phasor.export import FrameCopy, as_csv
from swingwatch.phasor.readers.frames import FrameStore
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.phasor.recording import open_recording
from swingwatch.phasor.streams import StreamReader
from swingwatch.phasor.validity import STAT_MODIFIED

PHASORS = Phasor("V1", scale=10.0), Phasor("I1", True, 0.1)
FIRST, SECOND = (configuration(idcode=idcode, phasors=PHASORS) for idcode in (7, 8))
SPAN = ORIGIN_S, ORIGIN_S + 20
DEVIATION_HZ, ANGLE_RAD = swing(np.arange(600) / 30)


def sent(config, stream, **values):
    return run_of(config, frames(config, 0, 20, **{"currents": (500, ANGLE_RAD)} | values), stream)


def buffer_of(*runs):
    buffer = SampleBuffer(60)
    for run in runs:
        buffer.add(run)
    return buffer


def table_of(*runs):
    store = FrameStore(Scratch())
    for run in runs:
        store.add(run.stream, run.configuration, run.frames)
    return list(csv.reader(b"".join(piece for _, piece in as_csv(store)).decode().splitlines()))


@pytest.mark.parametrize("seed", range(10))
def test_us4_windows_and_tables_are_whole_while_either_copy_of_each_sample_is_good(seed):
    chance = np.random.default_rng(seed)
    lost_by = chance.choice(3, 600)  # 2 is neither
    spoilt_by = np.where(lost_by == 2, chance.choice(3, (3, 600)), 2)
    runs = []
    for number, config in enumerate([FIRST, SECOND]):
        is_spoilt = spoilt_by == number
        status = is_spoilt * chance.choice([STAT_INVALID, STAT_MODIFIED], is_spoilt.shape)
        run = sent(config, "ab"[number], status=status, frequency_hz=60 + DEVIATION_HZ + is_spoilt)
        runs.append(run.only(np.flatnonzero(lost_by != number).tolist()))
    both, whole = buffer_of(*runs[:: (-1) ** seed]), buffer_of(sent(FIRST, "a"))
    np.testing.assert_array_equal(both.samples(*SPAN), whole.samples(*SPAN))
    np.testing.assert_array_equal(both.terminals(*SPAN).mw, whole.terminals(*SPAN).mw)
    np.testing.assert_equal(*([vars(r) for r in own.readings(*SPAN)] for own in (both, whole)))
    assert table_of(*runs) == table_of(sent(FIRST, "a"))


def test_a_copy_in_whole_numbers_is_the_same_pmu():
    rounded = configuration(phasors=PHASORS, format=POLAR)
    buffer = buffer_of(sent(FIRST, "a"), sent(rounded, "b"))
    assert len(buffer.samples(*SPAN)) == len(buffer.terminals(*SPAN).names) == 3


def test_concentrators_may_share_only_some_pmus():
    more = configuration(5, phasors=PHASORS)
    runs = sent(FIRST, "a", currents=(500, 0)), sent(more, "b", currents=(500, 0))
    np.testing.assert_array_equal(
        buffer_of(*runs).samples(*SPAN), buffer_of(runs[1]).samples(*SPAN)
    )
    assert table_of(*runs) == table_of(runs[1])


def test_a_concentrator_that_sends_other_values_hides_nothing():
    calm = sent(FIRST, "a", frequency_hz=60 + DEVIATION_HZ / 10)
    buffer = buffer_of(calm, true := sent(SECOND, "b"))
    np.testing.assert_array_equal(buffer.samples(*SPAN)[3:], buffer_of(true).samples(*SPAN))
    assert buffer.quality().sensors == 6
    assert sum("Frequency" in heading for heading in table_of(calm, true)[0]) == 6


@pytest.mark.parametrize("both_lack", [{}, {"frequency_hz": np.nan}])
def test_ct2_a_voltage_that_the_first_copy_lacks_is_taken_from_the_second(both_lack):
    faulty = sent(FIRST, "a", magnitude_v=np.nan, **both_lack)
    both = buffer_of(faulty, true := sent(SECOND, "b", **both_lack))
    (merged,), (whole,) = both.readings(*SPAN), buffer_of(true).readings(*SPAN)
    np.testing.assert_equal(vars(merged), vars(whole))
    assert table_of(faulty, true)[1:] == table_of(sent(FIRST, "a", **both_lack))[1:]


def test_the_pmus_of_a_dead_concentrator_are_still_watched():
    buffer = buffer_of(sent(FIRST, "a"), run_of(SECOND, frames(SECOND, 0, 50), "b"))
    assert buffer.absent_sensors({"a": [], "b": []}, ORIGIN_S + 22, ORIGIN_S + 50) == 0
    sensors, problems, ailing = buffer.quality()
    assert (sensors, ailing) == (3, []) and problems[0].startswith("a: ")


@pytest.mark.parametrize("heard", [0, 1])
def test_an_address_that_was_never_heard_is_no_unwatched_sensor(heard):
    first = Stream(host="192.0.2.1", port=4712, idcode=7)
    streams = [first, Stream(host="192.0.2.2", port=4712, idcode=7, copy_of=first.name)]
    reader, run = StreamReader(streams), sent(FIRST, streams[heard].name)
    reader.meters[run.stream].add(run)
    assert buffer_of(run).absent_sensors(reader.stations, *SPAN) == 0


def test_a_replay_of_both_addresses_frames_is_analysed_as_one_set_of_pmus(tmp_path):
    copy, runs = FrameCopy([7, 7]), [sent(FIRST, "a").only(range(300)), sent(FIRST, "b")]
    (path := tmp_path / "both.c37").write_bytes(b"".join(map(copy.encode, runs)))
    recording = open_recording([path])
    assert recording.sensor_count == 3 and np.isfinite(recording.samples(0, *SPAN)).all()


@pytest.mark.parametrize("streams", ["a", "ab"])
def test_a_new_map_makes_no_step_in_a_window(streams):
    runs = []
    for run in (sent(FIRST, stream) for stream in streams):
        mapped = with_map(run.configuration, "channel,scale\nPMU 0/I1,-2\n")
        runs += run.only(range(300)), replace(run, configuration=mapped).only(range(300, 600))
    buffer, plain = buffer_of(*runs), buffer_of(sent(FIRST, "a"))
    expected = plain.terminals(*SPAN).mw
    expected[0] *= np.repeat([np.nan, -2], 300)
    np.testing.assert_allclose(buffer.terminals(*SPAN).mw, expected, rtol=1e-5)
    np.testing.assert_array_equal(buffer.samples(*SPAN), plain.samples(*SPAN))
    assert np.isfinite(buffer.terminals(ORIGIN_S, ORIGIN_S + 10).mw).all()


RELABELLED = {
    "renamed": tuple(replace(own, name=f"B {own.name}") for own in FIRST.stations),
    "renumbered": tuple(replace(own, idcode=own.idcode + 1) for own in FIRST.stations),
}


@pytest.mark.parametrize("how", RELABELLED)
def test_js15_a_copy_with_another_name_or_idcode_is_the_same_pmu(how):
    first, copy = sent(FIRST, "a"), sent(replace(SECOND, stations=RELABELLED[how]), "b")
    runs = first.only(list(range(300))), copy
    both, whole = buffer_of(*runs), buffer_of(first)
    np.testing.assert_array_equal(both.samples(*SPAN), whole.samples(*SPAN))
    assert both.quality().sensors == 3 and both.redundant_streams() == ["a", "b"]
    assert sorted(both.terminals(*SPAN).names) == sorted(set(both.terminal_names()))
    assert table_of(*runs) == table_of(first)


@pytest.mark.parametrize("how", RELABELLED)
def test_js15_two_pmus_on_one_bus_are_no_copies(how):
    angle_rad = ANGLE_RAD + np.random.default_rng(0).normal(0, 2e-5, ANGLE_RAD.shape)
    other = sent(replace(SECOND, stations=RELABELLED[how]), "b", angle_rad=angle_rad)
    assert len(buffer_of(sent(FIRST, "a"), other).samples(*SPAN)) == 6
    assert sum("Frequency" in heading for heading in table_of(sent(FIRST, "a"), other)[0]) == 6


def test_yr3_a_line_stays_under_its_own_stations_name_in_a_table():
    def next_bay(station):
        voltage, *lines = station.phasors
        lines = [replace(line, name=f"{line.name} UNIT4") for line in lines]
        return replace(station, name=f"B {station.name}", phasors=(voltage, *lines))

    other = replace(SECOND, stations=tuple(map(next_bay, FIRST.stations)))
    headings, *_ = table_of(sent(FIRST, "a"), sent(other, "b"))
    assert {each[:2] for each in headings if "UNIT4" in each} == {"B "}


def test_yr3_so_does_a_line_with_anothers_name_but_its_own_power():
    other = sent(replace(SECOND, stations=RELABELLED["renamed"]), "b", currents=(200, ANGLE_RAD))
    headings, *_ = table_of(sent(FIRST, "a"), other)
    assert {*headings} == {*table_of(sent(FIRST, "a"))[0], *table_of(other)[0]}
