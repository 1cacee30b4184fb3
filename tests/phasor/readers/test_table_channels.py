"""Each channel of a table is read as what it is, or else named to the user."""

import numpy as np
import pandas as pd
import pytest
from support.forms import EPOCH, T, comtrade

from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options

NOISE = np.random.default_rng(0).normal(0, 1e-4, (2, len(T)))
HZ, ONE = 60 + NOISE[0], 1 + NOISE[1]
CHANNELS = [("Ash Frequency", "", "Hz", HZ), ("Ash P", "", "MW", 300 * ONE)]


def read(columns):
    return Analyzer([{"time": T, "Ash Frequency": HZ} | columns], Options()).recording


def long_mw(folder, power, **cells):
    frequency = pd.DataFrame({"time": EPOCH + T, "tag": "Ash F", "value": HZ, **cells})
    pd.concat([frequency, power]).sort_values("time").to_csv(path := folder / "a.csv", index=False)
    return Analyzer([path], Options()).recording.terminals(0, EPOCH + 10, EPOCH + 30).mw[0]


def power_rows(**cells):
    return pd.DataFrame({"time": EPOCH + T, "tag": "Ash MW", "value": 300 * ONE, **cells})


def kv_of(recording):
    (readings,) = recording.readings(0, 10, 20)
    return readings.voltage_kv.mean()


@pytest.mark.parametrize("every", [15, 30])
def test_za1_a_slow_power_keeps_its_samples_and_is_named(tmp_path, caplog, every):
    assert np.isfinite(long_mw(tmp_path, power_rows()[::every])).sum() == 600 // every
    assert "unwatched" in caplog.text and "Ash MW" in caplog.text


def test_za1_so_is_one_among_blanks(caplog):
    read({"Ash MW": np.where(np.arange(len(T)) % 15, np.nan, 300 * ONE), "Ash L2 MW": 200 * ONE})
    assert "unwatched" in caplog.text and "Ash MW" in caplog.text and "L2" not in caplog.text


@pytest.mark.parametrize("heading", ["StatusCode", "Status"])
@pytest.mark.parametrize(
    ("good", "bad"),
    [(0, 0x80050000), (0, 0x40900000), (0, -0x7FFB0000), ("0x0", "0x80050000"), ("Good", "Bad")],
)
def test_za2_opc_uas_codes_rule_samples_out(tmp_path, heading, good, bad):
    is_bad = np.arange(len(T)) % 30 < 6
    power = power_rows(**{heading: [bad if own else good for own in is_bad]})
    found = long_mw(tmp_path, power, **{heading: good})
    np.testing.assert_array_equal(np.isnan(found), is_bad[:600])


@pytest.mark.parametrize("stray", [",,,,", "exported by X"])
def test_za3_a_stray_last_row_leaves_the_time_code(tmp_path, stray):
    path = comtrade(tmp_path / "a.cfg", CHANNELS)
    ((utc_s, _),) = Analyzer([path], Options()).recording.spans
    path.write_text(path.read_text().replace("0,0\n0,0", f"-5,-5\n0,0\n{stray}"))
    assert Analyzer([path], Options()).recording.spans[0][0] == utc_s + 5 * 3600


@pytest.mark.parametrize("multiplier", ["NaN", "inf", "0"])
def test_za4_a_channel_with_no_usable_multiplier_is_named(tmp_path, caplog, multiplier):
    path = comtrade(tmp_path / "a.cfg", CHANNELS)
    path.write_text(path.read_text().replace("MW,1,", f"MW,{multiplier},"))
    Analyzer([path], Options())
    assert "multiplier" in caplog.text and "Ash P" in caplog.text


def test_za5_a_voltage_joins_a_station_whose_name_ends_in_its_level():
    columns = {"time": T, "Frequency Ash 230 kV": HZ, "Voltage Ash 230 kV": 133 * ONE}
    assert kv_of(Analyzer([columns], Options()).recording) == pytest.approx(133, 1e-3)


def test_za6_a_dead_voltage_in_per_unit_gives_way():
    recording = read({"Ash Bus1 Voltage (pu)": 0 * T, "Ash Bus2 Voltage (pu)": ONE})
    assert kv_of(recording) == pytest.approx(1, 1e-3)


def test_zi2_an_exciters_voltage_in_per_unit_displaces_no_live_one():
    recording = read({"Ash Terminal Voltage (pu)": ONE, "Ash Exciter Voltage (pu)": 3.1 * ONE})
    assert kv_of(recording) == pytest.approx(1, 1e-3)


@pytest.mark.parametrize("untidy", ["\t{}\n{}\n", "{}\n{}\n\n"])
def test_zi4_a_tab_or_a_blank_line_leaves_the_time_code(tmp_path, untidy):
    path = comtrade(tmp_path / "a.cfg", CHANNELS)
    ((utc_s, _),) = Analyzer([path], Options()).recording.spans
    *head, kind, multiplier, _, _ = path.read_text().splitlines()
    path.write_text("\n".join([*head, untidy.format(kind, multiplier) + "-5,-5\n0,0\n"]))
    assert Analyzer([path], Options()).recording.spans[0][0] == utc_s + 5 * 3600


def test_za7_brackets_may_say_which_half_of_a_phasor_it_is():
    recording = read({"Ash Voltage (angle)": 25 * ONE, "Ash Voltage (magnitude)": 133 * ONE})
    assert kv_of(recording) == pytest.approx(133, 1e-3)


def test_za8_a_power_supply_in_mw_is_a_power():
    assert len(read({"Ash Power Supply (MW)": 300 * ONE}).terminal_names(0)) == 1


def test_za8_a_voltage_of_60_kv_is_no_frequency():
    assert kv_of(read({"Ash Voltage 60 kV": 60.4 * ONE})) == pytest.approx(60.4, 1e-3)
