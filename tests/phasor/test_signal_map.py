"""The map's file, what it does to a table and to a stream, and the command that proposes it."""

import csv
import io
import random
import socket
import threading
import tomllib
from fnmatch import fnmatchcase
from types import SimpleNamespace

import numpy as np
import pytest
from support.forms import EPOCH, SOURCE, T, metered, write_csv

from swingwatch.cli.main import dispatch
from swingwatch.cluster.description import OneServer
from swingwatch.cluster.local import lay_out_server
from swingwatch.cluster.maps import attach_maps
from swingwatch.config import load_toml
from swingwatch.errors import UserError
from swingwatch.nodes.area_source import forget_other_map
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import (
    Configuration,
    Phasor,
    Station,
    decode_configuration,
    encode_configuration,
    map_frames,
)
from swingwatch.phasor.codec.data import Layout, layout_of
from swingwatch.phasor.codec.framing import Command, Kind, decode_command
from swingwatch.phasor.codec.mapped import with_map
from swingwatch.phasor.export import FrameCopy
from swingwatch.phasor.raw import RawRun
from swingwatch.phasor.signal_map import Signal, SignalMap, parse_map

ASH = metered(SOURCE)


def saved(folder, *lines):
    (path := folder / "map.csv").write_text("\n".join(lines))
    return path


def read(path, *lines):
    return Analyzer([path], Options(map=saved(path.parent, *lines) if lines else None)).recording


def proposed(capsysbinary, *arguments):
    dispatch(["map", *map(str, arguments)])
    return capsysbinary.readouterr().out.decode()


def by_channel(text):
    return {row["channel"]: row for row in csv.DictReader(io.StringIO(text))}


def test_a_later_row_overrides_an_earlier_one_cell_by_cell():
    lines = "channel,area,scale,voltage", "*_*/I*,*,2,BUS 1", "ash_1/i [a],,-1,?", "ASH_2/I,East,,"
    found = parse_map("\n".join(lines))
    assert found.says("Ash_1/I [A]") == Signal(
        "Ash_1/I [A]", area="Ash", scale="-1", voltage="BUS 1"
    )
    assert found.says("Ash_1/V") == Signal("Ash_1/V") and found.unmatched() == ["ASH_2/I"]


def test_patterns_match_as_the_shells_do():
    rng = random.Random(0)
    for _ in range(3000):
        pattern, name = ("".join(rng.choices(own, k=rng.randint(1, 6))) for own in ("ab*", "aB"))
        said = SignalMap([Signal(pattern, scale="2")]).says(name)
        assert bool(said.scale) == fnmatchcase(name.lower(), pattern), (pattern, name)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("channel,voltge\nI,V", "'voltge'"),
        ("channel,scale,scale\nI,1,2", "'scale' twice"),
        ("channel,quantity\nI,amps", "line 2 has the quantity"),
        ("channel,quantity,unit\nI,current,MA", "line 2 has the unit"),
        ("channel,scale\n\nI,0", "line 3 has '0'"),
        ("channel;scale\nI;1,000", "four decimals"),
        ("channel;scale\nI;1.200", "four decimals"),
        ("channel,scale\nI,0,5", "under no heading"),
        ("channel,scale\n,2", "needs a channel"),
        ("I,V", "needs a row of headings"),
    ],
)
def test_a_bad_map_is_refused_with_its_line(text, cause):
    with pytest.raises(ValueError, match=cause):
        parse_map(text)


def test_a_map_says_all_that_a_tables_headings_do_not(tmp_path, caplog):
    values = [1e3 * (ASH["f"] - 60), ASH["vm"] / 2000, ASH["va"], ASH["im"], ASH["ia"] + 180]
    columns = {"k": T} | {f"c{n}": own for n, own in enumerate(values)}
    columns |= {"c5": np.where(T < 50, "gut", "schlecht"), "Elm F": ASH["f"] + 0.001}
    recording = read(
        write_csv(tmp_path / "a.csv", columns),
        "time,k",
        "channel,station,area,quantity,name,unit,scale,good",
        "c*,Ash,7,,,,,",
        "c0,,,frequency,,mHz,,",
        "c1,,,voltage,Bus,V,2000,",
        "c2,,,angle,Bus,deg,,",
        "c3,,,current,Tie,A,-1,",
        "c4,,,angle,Tie,deg,,",
        "c5,,,flag,,,,gut",
        "Elm F,,,unused,,,,",
        "c9,,,unused,,,,",
    )
    assert (recording.area_ids, recording.terminal_names(7)) == ([7], ("Ash Tie",))
    np.testing.assert_allclose(recording.samples(7, 0, 60)[0], np.where(T < 50, ASH["f"], np.nan))
    np.testing.assert_allclose(recording.terminals(7, 0, 50).mw[0], ASH["mw"][T < 50], atol=0.5)
    assert "match no channel: 'c9'" in caplog.text


def test_a_station_and_an_area_may_be_typed_in_another_case(tmp_path):
    columns = {"time": T, "Süd F": ASH["f"], "Süd MW": ASH["mw"], "Elm F": ASH["f"] + 0.001}
    rows = "Süd F,Su\u0308d,West", "Süd MW,SÜD,", "Elm F,,WEST"
    recording = read(write_csv(tmp_path / "a.csv", columns), "channel,station,area", *rows)
    assert (recording.area_names, len(recording.terminal_names(0))) == ({0: "West"}, 1)


def test_a_flag_in_words_that_are_not_known_needs_the_map(tmp_path):
    columns = {"time": T, "Ash F": ASH["f"], "Quality": np.where(T < 50, "Bueno", "Malo")}
    with pytest.raises(UserError, match="known to mean good"):
        read(path := write_csv(tmp_path / "a.csv", columns))
    samples = read(path, "channel,good", "Quality,bueno").samples(0, 0, 60)
    assert (np.isnan(samples[0]) == (T >= 50)).all()


def test_rc1_a_table_whose_time_error_is_never_known_says_so_and_a_map_reads_it(tmp_path):
    columns = {"time": T, "Ash F": ASH["f"], "Status": np.where(T < 50, "0x1c0", "0x81c0")}
    with pytest.raises(UserError, match="always has a time error"):
        read(path := write_csv(tmp_path / "a.csv", columns))
    samples = read(path, "channel,good", "Status,0x01C0").samples(0, 0, 60)
    assert (np.isnan(samples[0]) == (T >= 50)).all()


def test_a_tables_proposal_marks_what_is_unclear_and_reads_back(tmp_path, capsysbinary):
    columns = {"time": T, "=Ash:F": ASH["f"], "Data Valid": 1 * (T < 20)}
    for bus, share in ("East", 2), ("West", 1):
        columns |= {f"=Ash:{bus} VM": share * ASH["vm"], f"=Ash:{bus} VA": ASH["va"]}
    path = write_csv(tmp_path / "a.csv", columns | {"=Ash:IM": ASH["im"], "=Ash:IA": ASH["ia"]})
    rows = by_channel(text := proposed(capsysbinary, path))
    assert [rows["Data Valid"]["good"], rows["'=Ash:IM"]["voltage"]] == ["?", "?"]
    with pytest.raises(UserError, match="Data Valid"):
        read(path, text)
    recording = read(path, text.replace("?", "1", 1).replace("?", "West V", 1))
    mw = recording.terminals(0, 0, 60).mw[0]
    np.testing.assert_allclose(mw, np.where(T < 20, ASH["mw"], np.nan), atol=0.5)


PHASORS = Phasor("BUS1 VP"), Phasor("BUS3 VP"), Phasor("TIE IP", True)
STREAM = Configuration(
    9, tuple(Station(n, 100 + at, phasors=PHASORS) for at, n in enumerate(["N_1", "S_1", "N_2"]))
)
CORRECTED = "channel,area,scale,voltage", "*_*,*,,", "*/BUS3 VP,,0.5,", "*/TIE IP,,,BUS3 VP"


def frames():
    """Both buses send the same volts, so the map's scale is all that parts them."""
    angle_rad, current = np.radians(ASH["va"]), (ASH["im"], np.radians(ASH["ia"]))
    return Layout(STREAM).encode(EPOCH + T, ASH["f"], angle_rad, ASH["vm"], currents=current)


def mapped_run(*lines):
    text = parse_map("\n".join(lines)).for_stream()
    configuration = with_map(encode_configuration(STREAM), text)
    return RawRun("pdc", configuration, EPOCH + 60, frames(), list(EPOCH + T))


def buffered(run):
    (buffer := SampleBuffer(70)).add(run)
    return buffer, buffer.terminals(EPOCH, EPOCH + 60).mw


def test_a_replay_is_read_as_its_area_read_it(tmp_path):
    run = mapped_run(*CORRECTED, "#101/TIE IP,,-1,")
    np.testing.assert_allclose(
        live := buffered(run)[1], np.outer([0.5, -0.5, 0.5], ASH["mw"]), atol=0.3
    )
    (path := tmp_path / "a.c37").write_bytes(FrameCopy().encode(run))
    replayed = [read(path).terminals(area, EPOCH, EPOCH + 60).mw[0] for area in range(3)]
    np.testing.assert_array_equal(replayed, live)
    overridden = read(path, "channel,scale", "*/TIE IP,2").terminals(1, EPOCH, EPOCH + 60).mw[0]
    np.testing.assert_allclose(overridden, ASH["mw"], atol=0.5)


def test_each_part_of_a_replay_has_the_map_of_its_time(tmp_path):
    maps = [CORRECTED, ["channel,scale", "*/TIE IP,-1"], ["channel,scale"]]
    runs = [
        mapped_run(*own).between(EPOCH + 20 * n, EPOCH + 20 * n + 20) for n, own in enumerate(maps)
    ]
    (path := tmp_path / "a.c37").write_bytes(b"".join(map(FrameCopy().encode, runs)))
    mw = read(path).terminals(0, EPOCH, EPOCH + 60).mw[0]
    np.testing.assert_allclose(mw, np.repeat([0.5, -1, 1], 600) * ASH["mw"], atol=0.5)


def test_an_area_learns_its_levels_again_only_when_its_map_changes(tmp_path):
    kept, levels = [], tmp_path / "ambient.levels"
    for text in "", "a", "a", "b", "", "":
        levels.write_text("learnt")
        node = SimpleNamespace(streams=[SimpleNamespace(signal_map=text)])
        forget_other_map(SimpleNamespace(node=node), levels)
        kept.append(levels.exists())
    assert kept == [True, False, True, False, False, True]


@pytest.mark.parametrize(
    ("row", "problem"),
    [
        ("N_1/BUS3 VP,,0.5,", "no map says which is theirs: 'N_1/TIE IP'"),
        ("N_1/TIE IP,,,BUS 3", "'BUS 3' is not one of their station's voltages: 'N_1/TIE IP'"),
        ("N_1/TIE,,,BUS3 VP", "no channel of their station: 'N_1/TIE'"),
        ("N_1/FREQ,,2,", "does not fit: 'N_1/FREQ'"),
        ("N_1/FREQ,,,,kV", "does not fit: 'N_1/FREQ'"),
    ],
)
def test_an_area_names_what_it_cannot_read(row, problem):
    problems = buffered(mapped_run(f"{CORRECTED[0]},unit", row))[0].quality(EPOCH + 60).problems
    assert len(problems) == 1 and problems[0].endswith(problem)


def test_a_map_says_which_bits_of_a_stations_status_are_good():
    run = mapped_run("channel,good,quantity", "N_1/STAT,0x2000,", "N_2/STAT,,unused")
    run.frames = Layout(STREAM).encode(EPOCH + T, ASH["f"], status=0x2000 | 0x8000 * (T >= 50))
    lost = np.isnan(buffered(run)[0].samples(EPOCH, EPOCH + 60))
    assert (lost == [T >= 50, T >= 0, T < 0]).all()


@pytest.mark.parametrize(
    ("names", "channel", "reversed_"),
    [
        ("2 3 4", "2/I", [0]),
        ("2 3 4", "#2/*", [1]),
        ("2 3 4", "*2/I", [0]),
        ("ASH ASH ASH2", "ASH*/I", [0, 1, 2]),
        ("ASH ASH ASH2", "#2/I", [1]),
    ],
)
def test_a_row_reaches_the_stations_that_it_names(names, channel, reversed_):
    phasors = Phasor("V"), Phasor("I", True)
    stations = (Station(name, n, phasors=phasors) for n, name in enumerate(names.split(), 1))
    frame = encode_configuration(Configuration(1, tuple(stations)))
    mapped = layout_of(with_map(frame, f"channel,scale\n{channel},-1")).mapped
    assert [at for at, own in enumerate(mapped) if own.said[1].scale] == reversed_


def test_a_map_drops_channels():
    buffer, mw = buffered(mapped_run("channel,quantity", "N_1/FREQ,unused", "S_1/TIE IP,unused"))
    assert np.isnan(buffer.samples(EPOCH, EPOCH + 60)).all(axis=1).tolist() == [True, False, False]
    assert len(mw) == 2 and buffer.quality(EPOCH + 60) == (2, [], [])


def test_a_station_that_is_dropped_from_a_replay_is_no_area(tmp_path):
    (path := tmp_path / "a.c37").write_bytes(encode_configuration(STREAM) + frames())
    recording = read(path, "channel,quantity,scale", "N_1/*,unused,", "N_2/TIE IP,,2")
    assert recording.area_names == {0: "S_1", 1: "N_2"}
    np.testing.assert_allclose(
        recording.terminals(1, EPOCH, EPOCH + 60).mw[0], 2 * ASH["mw"], atol=1
    )


@pytest.mark.parametrize("kind", [Kind.CFG2, Kind.CFG3])
def test_a_long_map_follows_its_configuration_in_several_frames(kind):
    text = np.random.default_rng(0).bytes(100_000).hex()
    content = encode_configuration(STREAM, kind) + map_frames(9, text)
    assert decode_configuration(content).signal_map == text


@pytest.fixture
def concentrator():
    """It closes the connection at a request for CFG-3, as some devices do."""
    answers = {Command.SEND_CFG2: encode_configuration(STREAM), Command.START: frames()[:9000]}

    def serve():
        for _ in range(2):
            with server.accept()[0] as link:
                while answer := answers.get(decode_command(link.recv(18, socket.MSG_WAITALL))[1]):
                    link.sendall(answer)

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=serve, daemon=True).start()
        yield f"127.0.0.1:{server.getsockname()[1]}"


def test_a_streams_proposal_shows_what_each_pair_reads(concentrator, tmp_path, capsysbinary):
    rows = by_channel(
        proposed(capsysbinary, concentrator, "--map", saved(tmp_path, *CORRECTED[:3]))
    )
    assert [rows[f"S_1/BUS{n} VP"]["rated_kv"] for n in "13"] == ["230", "115"]
    assert rows["S_1/FREQ"]["reads"].startswith("60.0") and rows["S_1/FREQ"]["area"] == "S"
    tie, mw = rows["S_1/TIE IP"], np.median(ASH["mw"][:60])
    each = [float(words.split()[0]) for words in tie["reads"].split("; ")[1:]]
    assert tie["voltage"] == "?" and each == pytest.approx([mw, mw / 2], rel=0.1)


def test_the_areas_of_a_description_get_their_maps(concentrator, tmp_path, capsysbinary):
    signal_map = saved(tmp_path, *CORRECTED, "S_1/TIE IP,,-1,")
    text = proposed(capsysbinary, concentrator, "--map", signal_map, "--areas")
    assert [area["label"] for area in tomllib.loads(text)["areas"]] == ["N", "S"]
    (description := tmp_path / "grid.toml").write_text(text)
    attach_maps(config := lay_out_server(load_toml(description, OneServer), None, None), tmp_path)
    north, south = (area.streams[0] for area in config.with_role("area"))
    assert (north.idcode, north.stations, south.stations) == (9, ["N_1", "N_2"], ["S_1"])
    assert "S_1" not in north.signal_map and "S_1" in south.signal_map
