"""Each row of an area's map is used, or is named as a problem."""

from types import SimpleNamespace

import pytest

from swingwatch.cluster.maps import attach_maps
from swingwatch.config import Stream
from swingwatch.phasor.codec.configuration import (
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import Layout, layout_of
from swingwatch.phasor.raw import RawRun
from swingwatch.phasor.shared_maps import SharedMaps
from swingwatch.phasor.stream_maps import StreamMaps
from swingwatch.phasor.streams import StreamReader
from swingwatch.protocol.messages import Health
from swingwatch.protocol.roster import Roster

NOW_S = 1_700_000_000.0


def reader_of(*rows, path=None, shared=(), hosts="a"):
    text = "\n".join(["channel,scale", *rows])
    streams = [Stream(host=h, port=1, idcode=1, map="map.csv", signal_map=text) for h in hosts]
    reader = StreamReader([], maps=StreamMaps(path))
    reader.follow(streams, [stream.name for stream in streams], shared)
    return reader


def scales(reader, host="a", **idcodes):
    """Of each station's current, as the area stores them with a frame of these stations."""
    phasors = Phasor("V"), Phasor("I", True)
    own = Configuration(1, tuple(Station(name, n, phasors=phasors) for name, n in idcodes.items()))
    name, frame = f"{host}:1/1", Layout(own).encode([NOW_S], 60)
    reader.shared[name].keep([RawRun(name, encode_configuration(own), NOW_S, frame, [NOW_S])], [])
    (run,) = reader.take(NOW_S).runs
    return [station.said[1].scale for station in layout_of(run.configuration).mapped]


@pytest.mark.parametrize("shared", [(), ["map.csv"]])
def test_js2_a_renamed_station_keeps_its_rows_over_a_restart(tmp_path, shared):
    def started(row):
        return reader_of("*/I,3", row, path=tmp_path / "names", shared=shared)

    reader = started("ASH/I,-2")
    assert scales(reader, ASH=1, ELM=2) == ["-2", "3"]
    assert not reader.problems()
    for own in reader, started("ASH/I,-2"):
        assert scales(own, NEW=1, ELM=2) == ["-2", "3"]
        (problem,) = own.problems()
        assert "'NEW' is by those for 'ASH'" in problem
    reader = started("NEW/I,-4")
    assert scales(reader, NEW=1, ELM=2) == ["-4", "3"]
    assert not reader.problems()


def test_js2_stations_that_are_numbered_anew_go_by_their_names():
    reader = reader_of("ASH/I,-2")
    assert scales(reader, ASH=1, ELM=2) == ["-2", ""]
    assert scales(reader, OAK=1, ASH=2, ELM=3) == ["", "-2", ""] and not reader.problems()


@pytest.mark.parametrize("channel", ["AHS/I", "#7/I", "*/TIE"])
def test_js2_a_row_that_matches_nothing_is_named(channel):
    scales(reader := reader_of(f"{channel},-2"), ASH=1)
    assert reader.problems() == [f"a:1/1: 1 rows of the map match no channel: '{channel}'"]


def test_js2_of_a_shared_map_an_area_names_the_rows_that_were_its_own():
    scales(reader := reader_of("ASH/I,-2", "FAR/I,2", shared=["map.csv"]), ASH=1)
    assert not reader.problems()
    assert scales(reader, NEW=9) == [""] and reader.problems()[0].endswith("channel: 'ASH/I'")


def test_js2_a_row_may_be_for_another_stream_of_the_area():
    scales(reader := reader_of("ASH/I,-2", "ELM/I,2", hosts="ab"), ASH=1)
    assert not reader.problems()
    assert scales(reader, "b", ELM=1) == ["2"] and not reader.problems()


def test_js2_init_names_the_rows_that_no_area_gets(tmp_path, caplog):
    (tmp_path / "m.csv").write_text("channel,scale\nASH/I,2\nEML/I,2\n*/V,2\n#4/I,2")
    streams = [
        Stream(host="a", port=1, idcode=1, map="m.csv", stations=[n]) for n in ("Ash", "ELM")
    ]
    attach_maps(SimpleNamespace(nodes=[SimpleNamespace(streams=streams)]), tmp_path)
    assert caplog.text.strip().endswith("1 rows name no station that an area lists: 'EML/I'")


@pytest.mark.parametrize("stray", ["AHS/I", "#7/I", "*/TIE", None])
def test_js2_the_coordinator_names_a_row_that_no_area_of_a_shared_map_uses(stray):
    rows = [f"{channel},2" for channel in ("ASH/V", "#2/I", "E*/V", stray) if channel]
    text = "\n".join(["channel,scale", *rows])
    streams = [Stream(host="a", port=1, idcode=1, map="map.csv", signal_map=text)]
    roster, found = Roster([0, 1], 0, None), []
    roster.maps = SharedMaps({0: streams, 1: streams})
    for area, stations in (0, {"ASH": 1}), (1, {}), (1, {"ELM": 2}):
        reader = reader_of(*rows, shared=["map.csv"])
        if stations:
            scales(reader, **stations)
        roster.link_up(area, NOW_S)
        roster.linked[area].health = Health(map_marks=reader.map_marks())
        found.append([text for own in roster.statuses({}, 0, NOW_S) for text in own.problems])
    named = [f"map.csv: 1 rows match no channel of any area: '{stray}'"] * bool(stray)
    assert found == [[], [], named]


def test_the_coordinator_names_an_area_of_another_nominal_frequency():
    roster = Roster([0, 1, 2, 3], 0, None)
    for area, nominal_hz in enumerate([60, 50, 0, 60]):
        roster.link_up(area, NOW_S)
        roster.linked[area].health = Health(nominal_hz=nominal_hz)
    problems = ["".join(own.problems)[:25] for own in roster.statuses({}, 0, NOW_S)]
    assert problems == ["", "its stations are at 50 Hz", "", ""]
