"""Each column of a table is read as what it is, or is named to the user."""

import numpy as np
import pandas as pd
import pytest
from support.forms import EPOCH, SOURCE, T, comtrade, metered, write_csv
from support.recordings import all_samples

from swingwatch.errors import UserError
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options

ASH, BEECH = metered(SOURCE), metered(0)


def read(given, **options):
    return Analyzer([given], Options(**options)).recording


def saved_map(folder, *lines):
    (path := folder / "map.csv").write_text("\n".join(lines))
    return path


def with_header(path, *rows):
    path.write_text("\n".join([*rows, *path.read_text().splitlines()[1:]]))
    return path


@pytest.mark.parametrize("order", ["vm va im ia", "im ia vm va"])
def test_ou15_a_currents_angle_is_no_sensor(tmp_path, order):
    keys, units = order.split(), {"vm": "V", "va": "deg", "im": "A", "ia": "deg"}
    path = with_header(
        write_csv(tmp_path / "a.csv", {"time": T} | {key: ASH[key] for key in keys}),
        "Time" + ",Ash" * 4,
        ",".join(["T", *map(str.upper, keys)]),
        ",".join(["sec", *map(units.get, keys)]),
    )
    recording, alone = read(path), read({"time": T, "Angle (deg)": ASH["va"]})
    assert recording.sensor_count == 1
    np.testing.assert_allclose(all_samples(recording, 0, 60), all_samples(alone, 0, 60))
    np.testing.assert_allclose(recording.terminals(0, 0, 60).mw, [ASH["mw"]], atol=0.5)


@pytest.mark.parametrize(
    ("heading", "in_a_second"),
    [
        ("Elapsed (ms)", 1e3),
        ("Offset [ms]", 1e3),
        ("x (us)", 1e6),
        ("Run (min)", 1 / 60),
        ("x", 1e3),
    ],
)
def test_ou16_a_rate_leaves_the_gaps_that_the_times_show(tmp_path, heading, in_a_second):
    kept = (np.random.default_rng(1).random(len(T)) > 0.08) | (T == 0)
    path = write_csv(tmp_path / "a.csv", {heading: T[kept] * in_a_second, "F": ASH["f"][kept]})
    clean = read({"time": T[kept], "F": ASH["f"][kept]})
    np.testing.assert_allclose(all_samples(read(path, rate=30), 0, 60), all_samples(clean, 0, 60))


def two_stations(**headings):
    own = {"Ash": ASH, "Beech": BEECH}
    return {"time": T} | {h.format(n): own[n][key] for n in own for key, h in headings.items()}


def assert_has_both_lines(recording):
    assert recording.area_ids == [0, 1]
    for area, own in enumerate([ASH, BEECH]):
        np.testing.assert_allclose(recording.samples(area, 0, 60), [own["f"]], atol=1e-5)
        np.testing.assert_allclose(recording.terminals(area, 0, 60).mw, [own["mw"]], atol=0.5)


@pytest.mark.parametrize(
    ("f", "mw"),
    [("Frequency ({})", "MW ({})"), ("Frequency {}", "MW {} (L1)"), ("{} F", "{} MW [tie]")],
)
def test_ou1_brackets_may_hold_a_name(f, mw):
    assert_has_both_lines(read(two_stations(f=f, mw=mw)))


def test_ou2_a_level_in_a_name_is_no_unit():
    assert_has_both_lines(read(two_stations(f="Frequency {} 230 kV", mw="MW {} 230 kV")))
    with pytest.raises(UserError, match="'Ash 230 kV' may be a voltage, or a frequency"):
        read(bare := two_stations(f="{} 230 kV", mw="{} 230 kV MW"))
    assert_has_both_lines(read(bare, unit="hz"))
    assert read({"time": T, "Bus 7 kV": ASH["vm"] / 1000}).readings(0, 0, 1)[0].hz is None


@pytest.mark.parametrize("order", [1, -1])
def test_ou3_a_field_voltage_gives_way_to_the_grids(order):
    voltages = [("Field Voltage (V)", ASH["mw"]), ("Terminal Voltage (kV)", ASH["vm"] / 2e4)]
    (own,) = read({"time": T, "F": ASH["f"]} | dict(voltages[::order])).readings(0, 0, 60)
    np.testing.assert_allclose(own.voltage_kv, [ASH["vm"] / 2e4])


def test_ou6_a_power_without_a_unit_is_refused_and_one_per_unit_is_named(caplog):
    with pytest.raises(UserError, match="'Ash Active Power' has no unit"):
        read(two_stations(f="{} F", mw="{} Active Power"))
    read(two_stations(f="{} F", mw="{} Power (pu)"))
    assert "'Beech Power (pu)' (2), as each is per unit" in caplog.text


@pytest.mark.parametrize("word", ["Active Power", "P"])
def test_ou7_a_maps_unit_is_enough(tmp_path, word):
    signal_map = saved_map(tmp_path, "channel,unit", f"* {word},MW")
    assert_has_both_lines(read(two_stations(f="{} F", mw="{} " + word), map=signal_map))


def test_ou8_pmu_d_has_a_frequency():
    columns = {f"PMU {letter} Freq (Hz)": metered(n)["f"] for n, letter in enumerate("ABCD")}
    assert read({"time": T} | columns).area_names[3] == "PMU D"


def test_ou9_true_and_false_are_no_stations(tmp_path):
    columns = {"time": T, "f": ASH["f"], "locked": np.where(T // 1 == 1, "False", "True")}
    assert read(write_csv(tmp_path / "a.csv", columns)).area_names == {0: "a"}


def test_ou10_a_status_word_may_be_binary(tmp_path):
    columns = {"time": T, "f": ASH["f"], "STAT": [f"{0x8000 * (t >= 50):016b}" for t in T]}
    samples = read(write_csv(tmp_path / "a.csv", columns)).samples(0, 0, 60)
    assert (np.isnan(samples) == (T >= 50)).all()


def test_ou11_numbered_phasors_belong_to_the_numbered_frequency():
    keys = "f", "vm", "va", "im", "ia"
    columns = {f"{k.upper()}{n}": own[k] for n, own in enumerate([ASH, BEECH], 1) for k in keys}
    assert_has_both_lines(read({"time": T} | columns))


@pytest.mark.parametrize("own_s", [T + 0.012, T[:1500] * 1.2, T[::2]], ids=["late", "25", "15"])
def test_ct12_a_power_may_have_times_of_its_own(tmp_path, own_s):
    rows = [(t, "Ash Frequency", hz) for t, hz in zip(T, ASH["f"], strict=True)]
    rows += [(t, "Ash MW", 300 + 40 * np.sin(4 * t)) for t in own_s]
    lines = (f"{t:.6f},{tag},{value:.6f}" for t, tag, value in sorted(rows))
    (path := tmp_path / "a.csv").write_text("\n".join(["time,tag,value", *lines]))
    mw = read(path).terminals(0, 10, 20).mw
    errors = abs(mw - 300 - 40 * np.sin(4 * T[300:600]))[0]
    # At 15 a second it is resampled, and its last sample lies beyond the span's last value.
    assert errors[:-1].max() < 0.5 and errors[-1] < (1 if len(own_s) == 15 * 60 else 0.5)


def phasor_channels(own, prefix="", rad="rad"):
    return [
        (f"{prefix}Frequency", "F", "Hz", own["f"]),
        (f"{prefix}Bus V1", "Pm", "V", own["vm"]),
        (f"{prefix}Bus V1", "Pa", rad, np.radians(own["va"])),
        (f"{prefix}Line1 I1", "Pm", "A", own["im"]),
        (f"{prefix}Line1 I1", "Pa", rad, np.radians(own["ia"])),
    ]


def test_wa1_the_circuits_field_names_the_station(tmp_path):
    path = comtrade(tmp_path / "a.cfg", phasor_channels(ASH) + phasor_channels(BEECH))
    lines = path.read_text().splitlines()
    for at in range(10):
        lines[2 + at] = lines[2 + at].replace(",,", ",Ash," if at < 5 else ",Beech,")
    path.write_text("\n".join(lines))
    for area, own in enumerate([ASH, BEECH]):
        (found,) = read(path).readings(area, EPOCH, EPOCH + 60)
        np.testing.assert_allclose(found.voltage_kv, [own["vm"] / 1000])
        np.testing.assert_allclose(found.mw, [own["mw"]], atol=0.5)


def test_wa2_a_real_part_is_no_magnitude(tmp_path, caplog):
    channels = [("F", "F", "Hz", ASH["f"]), *(("V1", ph, "V", ASH["vm"]) for ph in ("+r", "+i"))]
    (found,) = read(comtrade(tmp_path / "a.cfg", channels)).readings(0, EPOCH, EPOCH + 1)
    assert found.voltage_kv is None and "real or imaginary part" in caplog.text


def test_wa3_angles_may_be_in_rads(tmp_path):
    path = comtrade(tmp_path / "a.cfg", phasor_channels(ASH, "Ash:", "Rads"))
    np.testing.assert_allclose(read(path).terminals(0, EPOCH, EPOCH + 60).mw, [ASH["mw"]], atol=0.5)


def test_wa6_a_status_channel_belongs_to_the_station_that_begins_its_name(tmp_path):
    path = comtrade(
        tmp_path / "a.cfg", [("Ash:F", "F", "Hz", ASH["f"]), ("", "", "", 1 * (T >= 50))]
    )
    lines = path.read_text().splitlines()
    lines[1], lines[3] = "2,1A,1D", "1,Ash:S:DTVLD,,,0"
    path.write_text("\n".join(lines))
    assert (np.isnan(read(path).samples(0, EPOCH, EPOCH + 60)) == (T >= 50)).all()


def workbook(folder, **sheets):
    with pd.ExcelWriter(path := folder / "a.xlsx") as book:
        for title, columns in sheets.items():
            pd.DataFrame({"time": T} | columns)[:300].to_excel(book, sheet_name=title, index=False)
    return path


def test_wa7_a_sheet_of_powers_is_read(tmp_path):
    path = workbook(tmp_path, Hz={"Ash F": ASH["f"]}, MW={"Ash MW": ASH["mw"]})
    np.testing.assert_allclose(read(path).terminals(0, 0, 5).mw, [ASH["mw"][:150]], atol=0.5)


def test_wa8_an_unclear_sheet_is_refused(tmp_path):
    path = workbook(tmp_path, Ash={"F": ASH["f"], "Status": 1 * (T < 1)}, Elm={"F": BEECH["f"]})
    with pytest.raises(UserError, match="in the sheet 'Ash'"):
        read(path)


def test_ct8_a_voltage_goes_on_from_one_file_into_the_next(tmp_path):
    columns = {"time": T, "Ash F": ASH["f"], "Ash VM (V)": ASH["vm"]}
    parts = ({name: own[n == T // 10] for name, own in columns.items()} for n in range(3))
    paths = [write_csv(tmp_path / f"{n}.csv", part) for n, part in enumerate(parts)]
    (found,) = Analyzer(paths, Options()).recording.readings(0, 0, 30)
    np.testing.assert_allclose(found.voltage_kv, [ASH["vm"][:900] / 1000])


def test_ou14_a_table_of_power_alone_has_no_missing_station():
    assert "missing" not in "".join(read(two_stations(mw="{} MW")).describe())


def test_ou1_a_row_with_only_the_times_unit_names_no_stations(tmp_path):
    columns = two_stations(f="Frequency ({})", mw="MW ({})")
    path = with_header(write_csv(tmp_path / "a.csv", columns), ",".join(columns), "s,-,-,-,-")
    assert_has_both_lines(read(path))


@pytest.mark.parametrize("heading", ["Power Factor", "Apparent Power"])
def test_ou6_what_is_no_active_power_needs_no_unit(heading):
    assert not read({"time": T, "F": ASH["f"], heading: ASH["mw"]}).terminal_names(0)
