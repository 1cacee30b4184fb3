"""Headings as micro-PMUs, historians and simulators write them, which need no map."""

import numpy as np
import pandas as pd
import pytest
from support.forms import EPOCH, SOURCE, SWING_HZ, T, comtrade, metered, write_csv
from support.recordings import all_samples, save, table

import swingwatch
from swingwatch.errors import UserError
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options

ASH, HZ = metered(SOURCE), 60 + SWING_HZ[:4]


def read(given, **options):
    return Analyzer([given], Options(**options)).recording


@pytest.mark.parametrize(("amperes", "volts"), [("A", "V"), ("Arms", "Vrms")])
def test_os3_the_angle_of_a_current_is_no_frequency(amperes, volts):
    columns = {"time": T}
    for letter, own, unit in ("C", "i", amperes), ("L", "v", volts):
        for n in range(3):
            columns[f"{letter}{n + 1}-Ang [Deg]"] = (ASH[f"{own}a"] - 120 * n) % 360
            columns[f"{letter}{n + 1}-Mag [{unit}]"] = ASH[f"{own}m"]
    recording = read(columns)
    only_voltage = read({"time": T, "Angle (deg)": ASH["va"]})
    np.testing.assert_allclose(all_samples(recording, 0, 60), all_samples(only_voltage, 0, 60))
    np.testing.assert_allclose(recording.terminals(0, 0, 60).mw, [ASH["mw"]], atol=0.5)


@pytest.mark.parametrize(
    "headings",
    [
        "VA Mag (Vrms),VA Ang (deg),IA Mag (Arms),IA Ang (deg)",
        "VP_M,VP_A,IP_M,IP_A",
        "U1 MAG RMS,U1 Phi,I1 MAG RMS,I1 Phi",
    ],
)
def test_os4_phasors_give_their_power(headings):
    phasors = dict(zip(headings.split(","), map(ASH.get, ["vm", "va", "im", "ia"]), strict=True))
    mw = read({"time": T, "Freq": ASH["f"]} | phasors).terminals(0, 0, 60).mw
    np.testing.assert_allclose(mw, [ASH["mw"]], atol=0.5)


@pytest.mark.parametrize(
    "phasors",
    [
        "VA:va VB:vb VC:vc VP:va IA:ia IB:ib IC:ic IP:ia",
        "V+:va V-:v- I+:ia I-:i-",
        "V1:va Line_I:ia 3I0:i-",
        "VAN:va VBN:vb VCN:vc IA:ia IB:ib IC:ic",
        "V_1:va V_2:vb V_3:vc I_4:ia I_5:ib I_6:ic",
        "V500:va I500:ia",
        "VPHASOR:va IPHASOR:ia",
        "Voltage_A:va Voltage_B:vb Voltage_C:vc Current_A:ia Current_B:ib Current_C:ic",
    ],
)
def test_a_line_gives_its_power_once_whatever_else_is_measured(phasors):
    columns = {"time": T, "Ash F": ASH["f"]}
    for name, (kind, phase) in (phasor.split(":") for phasor in phasors.split()):
        share, turn = {"a": (1, 0), "b": (1, -120), "c": (1, 120), "-": (0.01, 40)}[phase]
        columns[f"Ash {name} Mag"] = share * ASH[f"{kind}m"]
        columns[f"Ash {name} Ang"] = ASH[f"{kind}a"] + turn
    np.testing.assert_allclose(read(columns).terminals(0, 0, 60).mw, [ASH["mw"]], atol=0.5)


def test_os3_a_magnitude_that_may_be_a_current_needs_the_map():
    halves = {"L1MAG": "vm", "L1ANG": "va", "C1MAG": "im", "C1ANG": "ia"}
    halves |= {name.replace("1", n): own for n in "23" for name, own in halves.items()}
    with pytest.raises(UserError, match=r"C1MAG.*a voltage or a current"):
        read({"time": T} | {name: ASH[own] for name, own in halves.items()}, unit="deg")


def test_a_small_value_in_hz_beside_its_stations_frequency_is_no_station():
    assert read({"time": T, "Ash F": HZ[0], "Ash Slip (Hz)": HZ[1] - 60}).area_names == {0: "Ash"}


def test_os4_phasors_in_comtrade_give_their_power(tmp_path):
    names = {"FREQ": "f", "Va MAG RMS": "vm", "Va Phi": "va", "Ia MAG RMS": "im", "Ia Phi": "ia"}
    units = ["Hz", "V", "DEG", "A", "DEG"]
    channels = [(name, "", unit, ASH[names[name]]) for name, unit in zip(names, units, strict=True)]
    mw = read(comtrade(tmp_path / "a.cfg", channels)).terminals(0, EPOCH, EPOCH + 60).mw
    np.testing.assert_allclose(mw, [ASH["mw"]], atol=0.5)


def test_os4_a_unit_that_is_not_known_is_not_taken_for_another():
    phasors = {"V Mag (Vpeak)": "vm", "V Ang (deg)": "va", "I Mag (A)": "im", "I Ang (deg)": "ia"}
    with pytest.raises(UserError, match=r"Vpeak.*`channel,unit`"):
        read({"time": T, "Freq": ASH["f"]} | {name: ASH[own] for name, own in phasors.items()})


def test_os5_channel_numbers_above_the_names(tmp_path):
    names = ",".join(f"{q} {101 + n}[BUS {n} 20.000]1" for n in range(4) for q in ("POWR", "SPD"))
    columns = [values for hz in HZ for values in (hz - 56, hz / 60 - 1)]
    path = save(
        tmp_path / "a.csv", table(["time,1,2,3,4,5,6,7,8", f"Time(s),{names}"], T, *columns)
    )
    np.testing.assert_allclose(all_samples(read(path, nominal=60), 0, 60), HZ, atol=1e-5)


@pytest.mark.parametrize("unit", [None, "pu"])
def test_os6_voltages_beside_speeds_are_no_frequencies(unit):
    columns = {"time": T}
    for n, hz in enumerate(HZ):
        columns |= {f"GEN{n}_generator_omegaPu": hz / 60, f"GEN{n}_generator_UStatorPu": hz / 59}
    np.testing.assert_allclose(all_samples(read(columns, nominal=60, unit=unit), 0, 60), HZ)


@pytest.mark.parametrize(
    "parts",
    [
        {"Year": "%Y", "Month": "%m", "Day": "%d", "Hour": "%H", "Minute": "%M", "Second": "%S.%f"},
        {"Date": "%Y-%m-%d", "hh": "%H", "min": "%M", "sec": "%S", "microsecond": "%f"},
    ],
    ids=["six", "with a date"],
)
def test_os7_a_time_in_several_columns(tmp_path, parts):
    times = pd.to_datetime(EPOCH + 30 + T, unit="s")
    columns = {name: list(times.strftime(form)) for name, form in parts.items()}
    recording = read(write_csv(tmp_path / "a.csv", columns | {"Frequency": HZ[0]}))
    np.testing.assert_allclose(all_samples(recording, EPOCH + 30, 60), HZ[:1], atol=1e-5)


def test_a_waveform_is_no_magnitude():
    times_s = np.arange(48_000) / 960
    with pytest.raises(UserError, match="no phasor data"):
        read({"time": times_s, "Ash VA (kV)": 187 * np.sin(2 * np.pi * 60.01 * times_s)})


@pytest.mark.parametrize("heading", ["Ash MW", "Ash Voltage (kV)"])
def test_a_station_may_have_only_a_power_or_a_voltage(heading):
    ((source, rows),) = read({"time": T, heading: ASH["mw"]})._rows[0][0].parts
    found = source.readings([rows], 0, 60)
    assert found.hz is None and np.isnan(source.samples([rows], 0, 60)).all()
    np.testing.assert_allclose(found.mw if "MW" in heading else found.voltage_kv, [ASH["mw"]])


@pytest.mark.parametrize(("head", "areas"), [("pmu,pmu,pmu,pmu", 4), ("Ash,Ash,Elm,Fir", 3)])
def test_angles_under_one_heading_are_all_read(tmp_path, head, areas):
    angles_rad = 2 * np.pi * SWING_HZ[:4].cumsum(axis=1) / 30
    recording = read(save(tmp_path / "a.csv", table([head], *angles_rad)), rate=30, unit="rad")
    assert (len(recording.area_ids), recording.sensor_count) == (areas, 4)
    assert len(np.unique(all_samples(recording, 30, 5), axis=0)) == 4


def test_an_npz_file_gives_its_samples_at_their_own_rate(tmp_path):
    np.savez(tmp_path / "a.npz", freq_hz=HZ, area_of_sensor=[0, 0, 1, 1], rate=120)
    (found,) = read(tmp_path / "a.npz").readings(1, 0, 15)
    assert found.rate == 120 and np.array_equal(found.hz, HZ[2:])


@pytest.mark.parametrize("names", [["C1", "C2", "L1"], ["Ames IA", "Plant I", "V1"]], ids=str)
@pytest.mark.parametrize(
    "ends", [["theta (deg)"], ["VM", "Bus theta (deg)", "theta (deg)"]], ids=str
)
def test_each_station_of_a_table_of_angles_is_read(names, ends):
    columns = {
        f"{name}:{end}": ASH["va" if "deg" in end else "vm"] + n
        for n, name in enumerate(names)
        for end in ends
    }
    recording = read({"time": T} | columns)
    assert set(names) <= set(recording.area_names.values())
    assert np.isfinite(all_samples(recording, 10, 5)).all()


def calm_stations(count):
    noise = np.random.default_rng(3).normal(0, 2e-4, (count, len(T)))
    return {"time": T} | {f"PMU{n} Freq": 60 + own for n, own in enumerate(noise)}


@pytest.mark.parametrize(
    ("heading", "level", "size", "field", "expected"),
    [
        ("Path 66 (MW)", 900, 40, "amplitude_mw", 40),
        ("Malin (kV)", 300, 12, "amplitude_voltage_pct", 4),
    ],
)
def test_a_swing_is_seen_at_a_station_that_has_no_frequency(heading, level, size, field, expected):
    noise = np.random.default_rng(4).normal(0, size / 200, len(T))
    swing = level + noise + size * np.sin(2 * np.pi * 0.63 * T) * (T > 30)
    last = swingwatch.analyze(calm_stations(4) | {heading: swing}).records[-1]
    assert getattr(last.notices[0], field) == pytest.approx(expected, rel=0.15)


def test_many_lines_without_a_frequency_do_not_raise_the_hostile_budget():
    lines = {f"Line {n} (MW)": ASH["mw"] + n for n in range(30)}
    study = Analyzer([calm_stations(4) | lines], Options())
    assert study.hostile_budget == 0
    assert study.recording.terminal_names(4) == tuple(f"Line {n}" for n in range(30))
