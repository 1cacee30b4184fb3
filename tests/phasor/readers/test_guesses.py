"""What a reader guesses is checked against the rest of the file: the cases on each side."""

from zipfile import ZipFile

import dpkt
import numpy as np
import pandas as pd
import pytest
from support.forms import (
    EPOCH,
    STATIONS,
    SWING_HZ,
    T,
    comtrade,
    frequency_channels,
    metered,
    packets,
    pcapng,
    stamps,
    wide,
    write_csv,
)
from support.recordings import all_samples

from swingwatch.errors import UserError
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options

HZ, COUNT = 60 + SWING_HZ, np.arange(len(T))
WIDE = dict(zip(STATIONS, HZ, strict=True))
OWN = metered(2, offset_deg=0)


def read(*given, **options):
    return Analyzer(given, Options(**options)).recording


def assert_holds(recording, hz=HZ, start_s=0, atol=1e-5):
    np.testing.assert_allclose(all_samples(recording, start_s, 60), hz, rtol=0, atol=atol)


@pytest.mark.parametrize(
    "times",
    [
        {},
        {"sample": COUNT},
        {"time": COUNT * 0.03},
        {"time": [stamp[:16] for stamp in stamps(T + 30)]},
    ],
    ids=["index", "sample", "rounded step", "no seconds"],
)
def test_rows_that_come_newest_first(times):
    assert_holds(read(pd.DataFrame(times | WIDE)[::-1], rate=30))


def test_numbered_rows_in_any_order(tmp_path):
    table = pd.DataFrame({"sample": COUNT} | WIDE).sample(frac=1, random_state=0)
    assert_holds(read(table.reset_index(drop=True), rate=30))


def test_dates_that_contradict_the_rate(tmp_path, caplog):
    path = wide(tmp_path / "a.csv", time=stamps(T))
    with pytest.raises(UserError, match="30 rows a second, and not 25"):
        read(path, rate=25)
    assert_holds(read(path, rate=60), start_s=EPOCH)
    assert "--rate is not used" in caplog.text


def test_a_hundred_rows_a_second_are_not_sixty():
    with pytest.raises(UserError, match="100 rows a second, and not 60"):
        read({"time": COUNT / 100} | WIDE, rate=60)


def test_a_heartbeat_beside_one_swinging_sensor():
    hz = 60 + 0.02 * np.sin(2 * np.pi * 0.4 * T)
    table = {"time": EPOCH + T // 1, "Heartbeat": COUNT // 15 % 2, "frequency": hz}
    assert_holds(read(table), [hz], EPOCH)


@pytest.mark.parametrize("names", ["AF", "ABF", "2F", "ABSUWF"])
def test_station_f_in_an_island(names):
    hz = HZ[: len(names)] + np.c_[[0.3 * (name == "F") for name in names]]
    assert_holds(read({"time": T} | {f"PMU {n}": r for n, r in zip(names, hz, strict=True)}), hz)


def test_an_unlabelled_column_that_stays_far_from_the_rest_is_refused_until_told():
    table = {"time": T} | WIDE | {"Output": HZ[0] - 0.8}
    with pytest.raises(UserError, match=r"'Output'.*--unit hz"):
        read(table)
    assert len(read(table, unit="hz").area_ids) == 7
    assert (
        len(read(table | {"Output": HZ[0] - 0.8 * (T > 10).cumsum().clip(0, 30) / 30}).area_ids)
        == 7
    )


@pytest.mark.parametrize(
    "others",
    [
        {"Ash Voltage": HZ[1]},
        {"Ash Bus 1 Angle": HZ[1]},
        {"Grid Nominal Frequency": 60.0},
        {"Oak Voltage": HZ[1]},
        {"Time error": 0.0, "Latimer Angle": T * 3, "Time offset": SWING_HZ[0]},
    ],
)
def test_other_quantities_stay_what_their_names_say(others):
    assert_holds(read({"time": T, "Ash F": HZ[0]} | others), HZ[:1])


@pytest.mark.parametrize(
    "names", [["Flag Creek", "Richmond VA"], ["Freq Ames IA", "Freq Boise ID"]]
)
def test_tags_may_be_named_like_quantities(names):
    table = pd.DataFrame({"time": T} | dict(zip(names, HZ, strict=False)))
    assert_holds(read(table.melt("time", var_name="tag")), HZ[:2])


@pytest.mark.parametrize("start_s", [0, 59])
def test_a_station_named_like_a_time_comes_before_the_time(start_s):
    assert_holds(read({"Latimer": HZ[0], "time": start_s + T}), HZ[:1], start_s)
    assert_holds(read({"Latimer": HZ[0], "S_Bend": HZ[1]}, rate=30), HZ[:2])


@pytest.mark.parametrize("heading", ["Logger time", "Received"])
@pytest.mark.parametrize("order", ["ltf", "tlf", "lft", "tfl"])
def test_of_two_clocks_the_even_one_counts(heading, order):
    late_s = np.ceil(T * 5 + 0.1) / 5 + COUNT % 6 / 1000
    parts = {"l": (heading, stamps(late_s)), "t": ("Timestamp", stamps(T)), "f": ("F", HZ[0])}
    assert_holds(read(dict(map(parts.get, order))), HZ[:1], EPOCH)


def test_overlapping_exports_are_one_sensor_if_they_differ_only_in_rounding(tmp_path):
    early = wide(tmp_path / "a.csv", time=T[:1200], hz=HZ[:, :1200])
    late = wide(tmp_path / "b.csv", time=T[300:], hz=HZ[:, 300:].round(3))
    assert_holds(read(early, late), atol=5.1e-4)
    other = wide(tmp_path / "c.csv", time=T[1100:], hz=HZ[::-1, 1100:])
    assert len(read(early, other).area_ids) == 12


def test_overlapping_exports_that_are_resampled_are_one_sensor(tmp_path):
    parts = (slice(0, 1010), slice(490, None))
    paths = [wide(tmp_path / f"{p.start}.csv", time=COUNT[p] / 50, hz=HZ[:, p]) for p in parts]
    assert len(read(*paths).area_ids) == 6


def power(columns, **options):
    return read({"time": T, "Ash F": OWN["f"]} | columns, **options).terminals(0, 0, 60)


def phasor(name, letter, turn_deg=0, parts=("Magnitude", "Angle")):
    values = OWN[f"{letter}m"], OWN[f"{letter}a"] + turn_deg
    return {f"Ash {name} {part}": own for part, own in zip(parts, values, strict=True)}


PHASES = {"C": 120, "B": -120, "A": 0}
NOISE = {"Ash Zero Sequence Voltage Magnitude": 50 + T, "Ash Zero Sequence Voltage Angle": T}
ONE_LINE = {
    "radians": {
        "Ash VM": OWN["vm"],
        "Ash VA": np.radians(OWN["va"]),
        "Ash IM": OWN["im"],
        "Ash IA": np.radians(OWN["ia"]),
    },
    "phases in words": {
        name: values
        for phase, turn in PHASES.items()
        for word, letter in (("Voltage", "v"), ("Current", "i"))
        for name, values in phasor(f"Phase {phase} {word}", letter, turn).items()
    },
    "phases beside a sequence": NOISE
    | phasor("VA", "v", 3)
    | phasor("V1", "v")
    | phasor("IA", "i", 9)
    | phasor("I1", "i"),
    "a relay's names": phasor("V1YPM", "v") | phasor("IBWPM", "i", -120) | phasor("I1WPM", "i"),
    "a third line": phasor("V1", "v") | phasor("I3", "i"),
    "P and Q": {"Ash Line 1 Q (Mvar)": OWN["mvar"], "Ash Line 1 P (MW)": OWN["mw"]},
    "Pgen and Qgen": {"Ash Pgen (MW)": OWN["mw"], "Ash Qgen (Mvar)": OWN["mvar"]},
}


@pytest.mark.parametrize("form", ONE_LINE)
def test_a_line_gives_its_power_once(form):
    found = power(ONE_LINE[form])
    np.testing.assert_allclose([found.mw, found.mvar], [[OWN["mw"]], [OWN["mvar"]]], atol=0.3)


def test_the_power_of_each_phase_gives_way_to_the_total():
    phases = {f"Ash Phase {phase} MW": OWN["mw"] / 3 for phase in PHASES}
    assert power(phases | {"Ash MW": OWN["mw"]}).names == ("Ash",)
    assert len(power(phases).names) == 3


def test_a_letter_that_each_station_has_is_a_quantity():
    table = {f"{name} {end}": hz - 0.1 * (end == "A") for name, hz in WIDE.items() for end in "FA"}
    assert_holds(read({"time": T} | table))


def test_each_tag_keeps_its_clock_whatever_its_name():
    table = {"Time": stamps(T), "Bus": HZ[0], "Gen time": stamps(T + 1), "Gen": HZ[1]}
    assert read(table).end_s == pytest.approx(EPOCH + 61, abs=0.01)


def test_lines_with_letters_are_no_phases():
    lines = [phasor(f"Line {letter} Current", "i") for letter in "ABC"]
    assert len(power(phasor("Voltage", "v") | lines[0] | lines[1] | lines[2]).names) == 3


def test_small_angles_that_show_no_unit_are_refused_until_told():
    columns = ONE_LINE["radians"] | {"Ash VA": 0.3 + 1e-4 * np.sin(T), "Ash IA": 0.1 + T / 1e3}
    with pytest.raises(UserError, match=r"'Ash VA'.*--unit rad"):
        power(columns)
    assert power(columns, unit="rad").names == ("Ash",)


def test_a_current_that_makes_no_terminal_is_named(caplog):
    assert power({"Ash Current (A)": OWN["im"]}) is None and "'Ash Current (A)'" in caplog.text


@pytest.mark.parametrize("filler", [0, -1, -9999])
@pytest.mark.parametrize("lost", [slice(1000, 1004), slice(200, 500)], ids=["short", "long"])
def test_fillers_are_missing_in_any_span(filler, lost, caplog):
    mhz, expected = 300 + 1e3 * SWING_HZ[0], 0.3 + HZ[0]
    mhz[lost], expected[lost] = filler, np.nan
    recording = read({"time": T, "Ash (mHz)": mhz})
    found = [recording.samples(0, second, second + 1)[0] for second in range(60)]
    np.testing.assert_allclose(np.concatenate(found), expected)
    assert "fill" in caplog.text


@pytest.mark.parametrize(
    "mhz",
    [
        np.where(T < 25, 0, 300 + 1e3 * SWING_HZ[0]),
        np.rint(1e3 * SWING_HZ[0]),
        np.repeat(1e3 * SWING_HZ[0, ::5], 5),
    ],
    ids=["steady before a fault", "in steps", "held"],
)
def test_true_repeats_are_no_fillers(mhz):
    assert_holds(read({"time": T, "Ash (mHz)": mhz}), [60 + mhz / 1e3])


def test_the_zone_of_the_file(tmp_path):
    with pytest.raises(UserError, match="'CST' is unclear"):
        read(wide(tmp_path / "a.csv", time=stamps(T), heading="Time (CST)"))
    days = wide(tmp_path / "a.csv", time=[f"{25569 + (EPOCH + t) / 86400:.10f}" for t in T])
    assert read(days, timezone="CET").start_s == pytest.approx(EPOCH - 3600, abs=0.01)
    path = wide(tmp_path / "a.csv", time=[f"{stamp}+01:00" for stamp in stamps(T)])
    for start in ("2023-11-14T22:14:30", "2023-11-14T21:14:30Z"):
        assert Analyzer([path], Options(from_=start)).plan()[0].window.start == EPOCH - 3600 + 30
    for start in ("2023-11-14T21:14:30", 30):
        with pytest.raises(UserError, match="--from"):
            read(path, from_=start)


def test_a_zip_file_is_refused_for_a_recording_in_doubt_but_not_for_a_list(tmp_path, caplog):
    stations = "station,kV,x\n" + "".join(f"Bus {n},230,{n * n % 17}.5\n" for n in range(200))
    with ZipFile(path := tmp_path / "a.zip", "w") as bundle:
        bundle.writestr("stations.csv", stations)
    with pytest.raises(UserError, match=r"stations\.csv"):
        read(path)
    with ZipFile(path, "a") as bundle:
        bundle.write(wide(tmp_path / "a.csv"), "a.csv")
    assert_holds(read(path))
    assert "left out 'stations.csv'" in caplog.text
    with ZipFile(path, "a") as bundle:
        bundle.write(write_csv(tmp_path / "b.csv", {"time": T, "Oak speed": HZ[0] / 60}), "b.csv")
    with pytest.raises(UserError, match="--nominal"):
        read(path)


@pytest.mark.parametrize(
    ("clean", "other"), [("Elm:", "Elm, bay 2, east:"), ("0,0\n0,0\n", "0,0\n"), ("2013", "2013 ")]
)
def test_comtrade_with_small_faults(tmp_path, clean, other):
    path = comtrade(tmp_path / "a.cfg", frequency_channels())
    path.write_text(path.read_text().replace(clean, other))
    assert_holds(read(path), start_s=EPOCH)


def as_udp(packet, port):
    ip = dpkt.ip.IP(packet)
    datagram = dpkt.udp.UDP(sport=port, dport=4713, ulen=8 + len(ip.data.data), data=ip.data.data)
    return bytes(dpkt.ip.IP(src=ip.src, dst=ip.dst, p=17, data=datagram))


def test_udp_ports_of_one_address_keep_their_own_configurations(tmp_path):
    flows = [[as_udp(p, 4712 + n) for p in packets(1, 0, [n])] for n in range(3)]
    flows[1] = [*flows[1][1:300], flows[1][0], *flows[1][300:]]
    recording = read(pcapng(tmp_path / "a.pcapng", flows))
    assert sorted(recording.area_names.values()) == STATIONS[:3]
    assert np.isfinite(all_samples(recording, EPOCH, 60)).all()


def test_a_port_without_a_configuration_borrows_none_that_is_in_doubt(tmp_path, caplog):
    flows = [packets(1, 4712 + n, [n]) for n in range(3)]
    flows[2][0] = flows[2][1]
    assert list(read(pcapng(tmp_path / "a.pcapng", flows)).area_names.values()) == STATIONS[:2]
    assert "1800 data frames" in caplog.text


def test_a_later_edge_of_the_change_bit_is_named_as_the_cause(tmp_path, caplog):
    flow = packets(1, 4712, [0], status=0x0400)[:901] + packets(1, 4712, [0])[901:]
    assert read(pcapng(tmp_path / "a.pcapng", [flow])).end_s == pytest.approx(EPOCH + 30)
    assert "900 data frames" in caplog.text and "change bit" in caplog.text


def test_the_levels_of_a_columns_name_are_joined():
    table = pd.DataFrame({(name, "frequency"): hz for name, hz in WIDE.items()}, T)
    assert list(read(table).area_names.values()) == STATIONS


@pytest.mark.parametrize("options", [{"without": 3}, {"rate": "30"}, {"area_map": pd.Series([1])}])
def test_a_keyword_of_the_wrong_type_is_named(options):
    with pytest.raises(UserError, match=next(iter(options))):
        read({"time": T} | WIDE, **options)
