"""What is left out is not used, and what an assumption leaves out is named and counted."""

from datetime import datetime, timedelta

import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace
from support.dead_lines import encoded, two_lines
from support.forms import EPOCH, SOURCE, SWING_HZ, T, comtrade, metered, write_csv
from support.pmu import run_of

import swingwatch
from swingwatch.errors import UserError
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import Configuration, Station
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.raw import SURE, UNCONFIRMED
from swingwatch.phasor.readers.files import read_files
from swingwatch.phasor.readers.source import Hints
from swingwatch.phasor.signal_map import Signal, as_text

ASH, OFF_HZ = metered(SOURCE), SWING_HZ[0]


def read(given, **options):
    given = {"time": T} | given if isinstance(given, dict) else given
    return Analyzer([given], Options(**options)).recording


def lacking(recording):
    readings = (own for area in recording.area_ids for own in recording.readings(area, 0, 28))
    return [name for own in readings for name in own.lacking]


def assert_only_the_ringdown(recording, level_hz=60):
    assert len(recording.area_ids) == 1 and recording.end_s - recording.start_s == pytest.approx(60)
    found = recording.samples(0, recording.start_s, recording.end_s)
    np.testing.assert_allclose(found, [level_hz + OFF_HZ], atol=1e-5)


@pytest.mark.parametrize("heading", ["Frequency", "Frequência", "Ash Freq (Hz)"])
@pytest.mark.parametrize("other", ["Delta_Freq", "Freq Rate"])
def test_a_column_that_is_called_left_out_is_not_used(heading, other, caplog):
    assert_only_the_ringdown(read({heading: 60 + OFF_HZ, other: np.gradient(OFF_HZ, T)}))
    assert f"left out '{other}'" in caplog.text


@pytest.mark.parametrize("heading", ["Ash MW (target)", "Ash MW (North)", "Ash P", "Ash Flow"])
def test_what_an_assumption_leaves_out_counts_as_unwatched(heading, caplog):
    columns = {"Elm F": metered(0)["f"], "Ash F": ASH["f"], "Ash MW (actual)": ASH["mw"]}
    assert lacking(read(columns)) == []
    recording = read(columns | {heading: 300 + T // 4})
    assert lacking(recording) == ["Ash"] and len(recording.terminal_names(1)) == 1
    assert heading in caplog.text and "counts as unwatched" in caplog.text


def test_a_drafted_map_marks_its_assumptions_and_confirms_none_until_it_is_edited(tmp_path):
    columns = {"time": T, "Ash F (Hz)": ASH["f"], "Ash VM": ASH["vm"], "Ash Flow": ASH["mw"]}
    rows = (hints := Hints()).signal_map.draft = []
    list(read_files([path := write_csv(tmp_path / "a.csv", columns)], hints))
    assert [row.basis for row in rows] == ["stated", "assumed", "assumed"]
    (signal_map := tmp_path / "map.csv").write_text(as_text(rows))
    assert lacking(read(path, map=signal_map)) == ["Ash"]
    signal_map.write_text(as_text(rows).replace("assumed", "stated"))
    assert lacking(read(path, map=signal_map)) == []


def test_a_stored_map_has_no_column_that_the_last_release_refuses_unless_it_is_used():
    assert as_text([Signal("A/V1", rated_kv="230")]).startswith(
        "channel,station,area,quantity,name,unit,scale,rated_kv,voltage,second_voltage,good,reads,"
    )


@pytest.mark.parametrize(("unit", "size"), [("Megawatts", 1), ("kilowatt", 1000), ("MWe", 0)])
def test_a_comtrade_channel_is_read_by_its_spelled_unit_or_else_is_named(tmp_path, unit, size):
    channels = [("Ash:F", "", "Hertz", ASH["f"]), ("Ash:G1", "", unit, ASH["mw"] * (size or 1))]
    recording = read(comtrade(tmp_path / "a.cfg", channels))
    (own,) = recording.readings(0, EPOCH, EPOCH + 60)
    np.testing.assert_allclose(own.mw, np.tile(ASH["mw"], (bool(size), 1)), atol=0.01)
    assert bool(own.lacking) != bool(size)


@pytest.mark.parametrize("others", [{}, {"Ash F": ASH["f"]}, {"Elm F": ASH["f"]}])
def test_mvar_is_watched_without_mw(others):
    last = swingwatch.analyze({"time": T, **others, "Ash SVC (Mvar)": ASH["mw"]}).records[-1]
    assert last.notices[0].amplitude_mvar == pytest.approx(60, rel=0.05)
    assert last.notices[0].amplitude_mw is None


@pytest.mark.parametrize("offset_mhz", [-12, 50, 60])
def test_deviations_in_mhz_are_read_beside_a_quality_index(offset_mhz):
    columns = {"f50_XA": offset_mhz + 1000 * OFF_HZ, "QI_XA": 2.0 * (T % 7 < 3)}
    assert_only_the_ringdown(read(columns, unit="mhz", nominal=50), 50 + offset_mhz / 1000)


def test_hz_are_not_read_as_mhz():
    with pytest.raises(UserError, match="as Hz does"):
        read({"Frequency": 50 + OFF_HZ}, unit="mhz")


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("form", ["%H%M%S", "%H%M%S.%f"])
@pytest.mark.parametrize("start", ["10:00:30", "04:59:30", "23:59:30", "00:00:30"])
def test_a_clocks_digits_are_no_seconds(tmp_path, start, form, order):
    first = datetime.fromisoformat(f"2021-03-04 {start}")
    stamps = [(first + timedelta(seconds=own)).strftime(form) for own in T]
    columns = {"Time": stamps[::order], "Frequency": (60 + OFF_HZ)[::order]}
    assert_only_the_ringdown(read(write_csv(tmp_path / "a.csv", columns)))


def test_a_last_column_may_be_empty_where_columns_are_lined_up(tmp_path):
    rows = [
        f"{t:10.4f}{60 + hz:14.6f}" + "         *" * int(t == 30)
        for t, hz in zip(T, OFF_HZ, strict=True)
    ]
    (path := tmp_path / "a.txt").write_text(
        "\n".join(["      Time     Frequency   Missing", *rows])
    )
    assert_only_the_ringdown(read(path))
    path.write_text("\n".join(["      Time    Ash Bus Freq", *rows]))
    with pytest.raises(UserError, match="under a header of 4"):
        read(path)


@pytest.mark.parametrize("is_long", [False, True])
def test_a_breakers_state_names_no_station(tmp_path, is_long):
    table = pd.DataFrame({"time": T, "Breaker": np.where(abs(T - 30) < 5, "OPEN", "CLOSED")})
    table = table.assign(
        **{"type": "Frequency", "value": 60 + OFF_HZ} if is_long else {"Frequency": 60 + OFF_HZ}
    )
    table.to_csv(path := tmp_path / "a.csv", index=False)
    assert_only_the_ringdown(read(path))


@pytest.mark.slow
def test_a_grid_of_50_hz_is_named_and_is_no_island_of_one_of_60_hz():
    hz = 60 + np.random.default_rng(0).normal(0, 5e-4, (10, 44 * 30))
    hz[:3] -= 10
    analysis = swingwatch.analyze({f"S{n} Freq": own for n, own in enumerate(hz)}, rate=30)
    assert not analysis.alarms and "at 50 Hz, unlike most" in analysis.text


def test_an_area_names_its_stations_of_another_grid():
    stations = tuple(
        Station(name, n, hz) for n, (name, hz) in enumerate([("A", 60), ("B", 50), ("C", 60)])
    )
    frames = Layout(own := Configuration(1, stations)).encode(
        EPOCH + T, np.c_[[60, 50, 60]] + OFF_HZ
    )
    (buffer := SampleBuffer(70)).add(run_of(own, frames))
    (problem,) = buffer.quality().problems
    assert problem.startswith("at 50 Hz") and problem.endswith(": B") and buffer.nominal_hz() == 60


def test_power_that_awaits_a_configuration_counts_as_unwatched_until_that_confirms_it():
    run = run_of(*encoded([0, 1], *two_lines((290_000 + 0 * T, 0))))
    (buffer := SampleBuffer(70)).add(replace(run, doubts=bytes([SURE, UNCONFIRMED])))
    assert buffer.readings(EPOCH + 32, EPOCH + 60)[0].lacking == ("Oak",)
    buffer.forget_doubted(run)
    assert buffer.readings(EPOCH + 32, EPOCH + 60)[0].lacking == ()


def test_two_decimals_are_named_with_their_cure():
    assert "a third decimal" in read({"Frequency": (60 + OFF_HZ).round(2)}).describe()[-1]
