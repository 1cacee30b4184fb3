"""JS15: a PMU counts once if the map says that it has a copy, or if its noise shows that."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.pmu import configuration, frames, run_of, swing

from swingwatch.phasor.codec.configuration import POLAR
from swingwatch.phasor.codec.mapped import with_map
from swingwatch.phasor.export import FrameCopy, as_comtrade, as_csv
from swingwatch.phasor.readers.frames import FrameStore
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.phasor.recording import open_recording
from swingwatch.phasor.signal_map import as_text, parse_map
from tests.phasor.test_copies import PHASORS, SPAN, buffer_of

MAP, NO_MAP = "channel,same_as\nB_ASH/*,Ash\n", "channel,scale\n"
FLOATS = configuration().stations[0].format


def sent(name, idcode, rate=30, until_s=20, text=MAP, phasors=PHASORS, hz=0.02, **more):
    """Each `noise` is another PMU on one bus. By default, each name has its own."""
    config = configuration(1, rate, idcode, idcode, phasors=phasors)
    station = replace(config.stations[0], name=name, format=more.get("format", FLOATS))
    config = replace(config, stations=(station,))
    deviation, angle = swing(np.arange(until_s * rate) / rate, 1, amplitude_hz=hz)
    noise = np.random.default_rng(more.get("noise", idcode)).normal(0, 1e-4, until_s * 300)
    angle = angle + noise[:: 300 // rate]
    values = {"frequency_hz": 60 + deviation, "angle_rad": angle}
    content = frames(config, 0, until_s, currents=(more.get("amperes", 500), angle), **values)
    run = run_of(config, content, name)
    return replace(run, configuration=with_map(run.configuration, parse_map(text).for_stream()))


def undeclared(rate=30, noise=1, **more):
    return sent("ASH", 1, text=NO_MAP), sent("B_ASH", 2, rate, text=NO_MAP, noise=noise, **more)


def watched(*runs):
    buffer = buffer_of(*runs)
    return len(buffer.samples(*SPAN)), list(buffer.terminals(*SPAN).names)


@pytest.mark.parametrize("rate", [10, 30, 60])
def test_js15_a_renamed_renumbered_and_resampled_copy_counts_once(rate):
    assert watched(sent("ASH", 1), sent("B_ASH", 2, rate)) == (1, ["ASH/I1"])
    assert watched(sent("ASH", 1), sent("B_ASH", 2, rate, text=NO_MAP))[0] == 2


def test_the_copy_stands_in_while_the_original_is_lost():
    buffer = buffer_of(sent("ASH", 1, until_s=10), copy := sent("B_ASH", 2))
    np.testing.assert_array_equal(buffer.samples(*SPAN), buffer_of(copy).samples(*SPAN))


def test_a_swing_that_only_one_copy_shows_is_not_hidden():
    for own, copied in (0.0, 0.02), (0.02, 0.0):
        buffer = buffer_of(sent("ASH", 1, hz=own), sent("B_ASH", 2, hz=copied))
        assert np.nanstd(buffer.samples(*SPAN), axis=1).max() > 0.01


def test_a_line_that_only_the_copy_has_stays():
    other = PHASORS[0], replace(PHASORS[1], name="I7")
    assert watched(sent("ASH", 1), sent("B_ASH", 2, phasors=other)) == (1, ["ASH/I1", "B_ASH/I7"])


def test_a_map_with_no_copies_stays_readable_by_the_last_release():
    assert "same_as" not in as_text(parse_map("channel,scale\nASH/I1,-1\n").rows)


def test_js15_a_declared_copy_is_counted_as_one_sensor():
    buffer = buffer_of(sent("ASH", 1), sent("B_ASH", 2))
    assert buffer.whole_sensors(*SPAN) == buffer.quality().sensors == 1
    assert buffer.redundant_streams() == ["ASH", "B_ASH"]


def test_js15_a_copy_may_be_declared_within_one_stream():
    config = configuration(2, phasors=PHASORS)
    text = f"channel,same_as\n{config.stations[1].name}/*,{config.stations[0].name}\n"
    deviation, angle = swing(np.arange(600) / 30, 1)
    run = run_of(config, frames(config, 0, 20, frequency_hz=60 + deviation, angle_rad=angle), "a")
    run = replace(run, configuration=with_map(run.configuration, parse_map(text).for_stream()))
    assert len(buffer_of(run).samples(*SPAN)) == buffer_of(run).quality().sensors == 1


@pytest.mark.parametrize("form", [{}, {"rate": 10}, {"rate": 50}, {"rate": 60}, {"format": POLAR}])
def test_js15_a_relabelled_copy_is_known_by_its_noise_and_a_neighbour_is_not(form):
    for noise, count in (1, 1), (2, 2):
        (buffer := buffer_of(*undeclared(noise=noise, **form))).name_lines(())
        assert len(buffer.samples(*SPAN)) == len(buffer.terminals(*SPAN).names) == count
        assert buffer.quality().sensors == buffer.whole_sensors(*SPAN) == count


@pytest.mark.parametrize("name", ["ASH/I1", "B_ASH/I1"])
def test_js15_the_line_of_a_renamed_copy_counts_once_under_the_name_that_the_settings_use(name):
    (buffer := buffer_of(*undeclared())).name_lines({name})
    assert buffer.terminals(*SPAN).names == (name,)


def test_a_second_bay_on_the_same_voltage_keeps_its_line():
    (buffer := buffer_of(*undeclared(amperes=400))).name_lines(())
    assert buffer.terminals(*SPAN).names == ("ASH/I1", "B_ASH/I1")


def replayed(folder, suffix, runs):
    store, copy = FrameStore(Scratch()), FrameCopy()
    for run in runs:
        store.add(run.stream, run.configuration, run.frames)
    pieces = {".csv": as_csv(store), ".cfg": as_comtrade(store)}
    for own, content in pieces.get(suffix) or ((suffix, copy.encode(run)) for run in runs):
        with (folder / f"replay{own}").open("ab") as file:
            file.write(content)
    return open_recording([folder / f"replay{suffix}"])


@pytest.mark.parametrize("suffix", [".csv", ".cfg", ".c37"])
@pytest.mark.parametrize("how", ["declared", "relabelled", "faster", "neighbour"])
def test_js15_a_replay_of_a_copy_is_one_witness(tmp_path, caplog, suffix, how):
    runs = {
        "declared": (sent("ASH", 1), sent("B_ASH", 2)),
        "relabelled": undeclared(),
        "faster": undeclared(60),
        "neighbour": undeclared(noise=2),
    }
    recording, count = replayed(tmp_path, suffix, runs[how]), 1 + (how == "neighbour")
    assert len(recording.area_ids) == count
    assert f"sensors: {count}," in "".join(recording.describe())
    assert "PmuID" not in caplog.text
