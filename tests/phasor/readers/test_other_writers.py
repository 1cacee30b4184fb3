"""Files as other programs split, type and encode them."""

import numpy as np
import pandas as pd
import pytest

from swingwatch.phasor.recording import open_recording

START = 1_799_460_000  # 02:00 UTC on 9 January 2027
T = np.arange(900) / 30
HZ, MW = 60 + 0.01 * np.sin(T), 300 + 40 * np.sin(5 * T)


def test_wc7_lines_in_another_file_belong_to_their_stations(tmp_path):
    tables = {"Ash Frequency (Hz)": HZ}, {"Ash L1 (MW)": MW, "Ash L2 (MW)": MW / 2}
    paths = [tmp_path / f"{n}.csv" for n in range(2)]
    for path, columns in zip(paths, tables, strict=True):
        pd.DataFrame({"time": START + T} | columns).to_csv(path, index=False)
    assert [*open_recording(paths).area_names.values()] == ["Ash"]


def table():
    pytest.importorskip("pyarrow")
    return pd.DataFrame({"time": START + T, "Ash Frequency (Hz)": HZ, "Ash P (MW)": MW})


@pytest.mark.parametrize("dtype", [object, "category"])
def test_wc8_xi4_binary_tags_are_read_as_text(tmp_path, dtype):
    rows = table().melt("time", var_name="tag")
    rows["tag"] = rows.tag.str.encode("ascii").astype(dtype)
    rows.to_parquet(path := tmp_path / "a.parquet")
    assert open_recording([path]).terminal_names(0)


def comtrade(folder, degrees="deg", zone="0,0"):
    channels = [
        ("V1", "Pm", "V", 132_000 + MW),
        ("V1", "Pa", degrees, -10 - np.sin(T)),
        ("I1", "Pm", "A", 2 * MW),
        ("I1", "Pa", degrees, -20 - np.sin(T)),
        ("Frequency", "F", "Hz", HZ),
    ]
    lines = ["PDC,1,2013", "5,5A,0D"]
    for n, (name, phase, unit, _) in enumerate(channels, 1):
        lines.append(f"{n},ASH:{name},{phase},,{unit},1,0,0,-1e9,1e9,1,1,P")
    lines += ["60", "1", f"30,{len(T)}", *["09/01/2027,02:00:00.000000"] * 2, "ASCII", "1"]
    (path := folder / "a.cfg").write_bytes("\n".join([*lines, zone, "0,0"]).encode("cp1252"))
    columns = [np.arange(len(T)) + 1, np.rint(T * 1e6), *(own[-1] for own in channels)]
    np.savetxt(folder / "a.dat", np.transpose(columns), "%.10g", ",")
    return open_recording([path])


@pytest.mark.parametrize("unit", ["°", ""])
def test_wc9_comtrade_angles_with_a_windows_degree_sign_or_none_are_read(tmp_path, unit):
    assert comtrade(tmp_path, degrees=unit).terminal_names(0)


def test_wc10_a_parquet_column_of_lists_is_left_out(tmp_path):
    table().assign(digitals=[[0, 1]] * len(T)).to_parquet(path := tmp_path / "a.parquet")
    assert open_recording([path]).sensor_count == 1


def test_wc11_comtrades_time_code_may_have_spaces(tmp_path):
    assert comtrade(tmp_path, zone=" -5, -5").start_s == START + 5 * 3600
