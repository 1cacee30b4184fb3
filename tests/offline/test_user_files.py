"""Users' files, through `analyze`. Each test first checks the clean form of its input."""

from zipfile import ZipFile

import numpy as np
import pytest
from support.forms import (
    EPOCH,
    ETHERNET,
    LOOPBACK,
    STATIONS,
    SWING_HZ,
    T,
    analyze,
    assert_forced,
    assert_ringdown,
    by_station,
    comtrade,
    frequency_channels,
    metered,
    packets,
    pcapng,
    power_csv,
    ringdown,
    stamps,
    times,
    wide,
    write_csv,
)

import swingwatch

pytestmark = pytest.mark.slow


COUNT, WIDE = np.arange(len(T)), dict(zip(STATIONS, 60 + SWING_HZ, strict=True))


def rows_of(columns, rows):
    return {name: np.asarray(values)[rows] for name, values in columns.items()}


def turned(angle_deg, by_deg):
    return (angle_deg + by_deg + 180) % 360 - 180


@pytest.mark.parametrize("form", ["same", "different"])
def test_in5_overlapping_files_give_one_sensor_only_where_they_agree(tmp_path, form):
    if form == "same":  # two exports of one event
        whole = power_csv(tmp_path / "whole.csv")
        assert_forced(analyze(whole))
        assert_forced(analyze(whole, power_csv(tmp_path / "late.csv", rows=T >= 10)))
        return
    early, late = T < 40, T >= 25
    first = wide(tmp_path / "a.csv", time=T[early], hz=60 + SWING_HZ[:, early])
    agreeing = wide(tmp_path / "b.csv", time=T[late], hz=60 + SWING_HZ[:, late])
    assert_ringdown(analyze(first, agreeing))
    found = analyze(first, wide(tmp_path / "c.csv", time=T[late], hz=60 - SWING_HZ[:, late]))
    assert [e["frequency_hz"] for e in found.events if abs(e["frequency_hz"] - 0.4) > 0.05] == []
    assert found.areas == 2 * len(STATIONS)  # as recordings.md says


@pytest.mark.parametrize(
    "changed",
    [
        {"va": ("VA", 1), "ia": ("IA", 1)},
        {"im": ("IM", 1e-3)},
        {"im": ("IM (pu)", 1 / 251)},
    ],
    ids=["degrees_near_zero", "kiloamperes", "per_unit_current"],
)
def test_in6_power_never_rests_on_a_wrong_unit(tmp_path, changed):
    """A refusal that names the unit is right too, and so is a result without power."""
    assert_forced(analyze(power_csv(tmp_path / "clean.csv", offset_deg=0)))
    found = analyze(power_csv(tmp_path / "other.csv", offset_deg=0, **changed))
    if not found.is_refusal_naming("unit") and "terminals with power: 0" not in found.said:
        assert_forced(found)


def test_in7_each_phase_beside_the_positive_sequence(tmp_path):
    def written(folder, phases):
        (tmp_path / folder).mkdir()
        for number, name in enumerate(STATIONS):
            own = metered(number)
            columns = {"time": T, "f": own["f"]}
            for letter in "vi":
                for phase, by_deg in phases.items():
                    columns[f"{letter}{phase}1_m"] = own[f"{letter}m"]
                    columns[f"{letter}{phase}1_a"] = turned(own[f"{letter}a"], by_deg)
            yield write_csv(tmp_path / folder / f"{name}.csv", columns)

    assert_forced(analyze(*written("clean", {"": 0})))
    assert_forced(analyze(*written("all", {"a": 0, "b": -120, "c": 120, "": 0})))


def test_in7_a_negative_sequence_is_never_the_voltage(tmp_path):
    def written(sequences):
        def columns_of(number, name):
            own, noise = metered(number), np.random.default_rng(number).standard_normal((2, len(T)))
            voltages = {
                "Negative": (200 + 20 * noise[0], 40 + 6 * noise[1]),
                "Positive": (own["vm"], own["va"]),
            }
            columns = {f"{name} Frequency": own["f"]}
            for sequence in sequences:
                stem = f"{name} {sequence} Sequence Voltage"
                columns[f"{stem} Magnitude"], columns[f"{stem} Angle"] = voltages[sequence]
            stem = f"{name} Line 1 Current"
            return columns | {f"{stem} Magnitude": own["im"], f"{stem} Angle": own["ia"]}

        return write_csv(tmp_path / f"{sequences[0]}.csv", {"time": T, **by_station(columns_of)})

    assert_forced(analyze(written(["Positive", "Negative"])))
    assert_forced(analyze(written(["Negative", "Positive"])))


def test_in8_the_currents_of_comtrades_phasor_schema_are_used(tmp_path):
    def written(*phasors):
        fields = [("vm", "Pm", "V"), ("va", "Pa", "deg"), ("im", "Pm", "A"), ("ia", "Pa", "deg")]
        channels = []
        for number, name in enumerate(STATIONS):
            own = metered(number)
            for phasor, (key, ph, unit) in zip(phasors, fields, strict=True):
                channels.append((f"{name}:{phasor}", ph, unit, own[key]))
            channels.append((f"{name}:Frequency", "F", "Hz", own["f"]))
        return comtrade(tmp_path / f"{phasors[0]}.cfg", channels)

    assert_forced(analyze(written("VM", "VA", "IM", "IA")))
    assert_forced(analyze(written("V1", "V1", "I1", "I1")))


def test_in8_p_and_q_are_one_terminal(tmp_path):
    def written(p, q):
        def columns_of(number, name):
            own = metered(number)
            heads = {"f": "Frequency", "mw": p, "mvar": q, "vm": "Voltage (V)", "va": "Angle (deg)"}
            return {f"{name} {head}": own[key] for key, head in heads.items()}

        return write_csv(tmp_path / f"{p}.csv", {"time": T, **by_station(columns_of)})

    assert_forced(analyze(written("MW", "Mvar")))
    assert_forced(analyze(written("P (MW)", "Q (Mvar)")))


@pytest.mark.parametrize("place", [2, 5])
def test_in10_a_station_with_time_in_its_name(tmp_path, place):
    assert_ringdown(analyze(wide(tmp_path / "clean.csv")))
    names = [*STATIONS[:place], "Latimer", *STATIONS[place + 1 :]]
    assert_ringdown(analyze(wide(tmp_path / "other.csv", names)))


def test_in10_the_time_of_arrival_is_not_the_time_of_measurement(tmp_path):
    def written(*order):
        late_s = 0.03 + np.random.default_rng(1).exponential(0.01, len(T))
        arrival_s = np.maximum.accumulate(np.ceil(T / 0.2) * 0.2 + late_s)  # five bursts a second
        arrival_s += np.arange(len(T)) % 6 * 0.001
        clocks = {"Received time": stamps(arrival_s), "PMU timestamp": stamps(T)}
        columns = {name: clocks[name] for name in order}
        columns |= dict(zip(STATIONS, 60 + SWING_HZ, strict=True))
        return write_csv(tmp_path / f"{order[0]}.csv", columns)

    assert_ringdown(analyze(written("PMU timestamp", "Received time")))
    assert_ringdown(analyze(written("Received time", "PMU timestamp")))


@pytest.mark.parametrize(
    "names",
    [
        ["Ash", "Beech", "Flag Creek", "Potrero SF", "Fir", "Hazel"],
        [f"Freq {n}" for n in ("Ash", "Beech", "Richmond VA", "Ames IA", "Boise ID", "Hazel")],
    ],
    ids=["bare", "after_freq"],
)
def test_in11_a_place_name_is_not_a_quantity(tmp_path, names):
    assert_ringdown(analyze(wide(tmp_path / "clean.csv", [f"Freq {n}" for n in STATIONS])))
    assert_ringdown(analyze(wide(tmp_path / "other.csv", names)))


def test_in12_seconds_of_the_day_are_not_day_numbers(tmp_path):
    def written(start_s):
        t = times(22, 10)
        hz = 60 + ringdown(t, 120, start_s=1)
        rows = (f"{start_s + s:.1f},PMU{n}:F,{hz[n, at]:.6f}" for at, s in enumerate(t)
                for n in range(len(hz)))  # fmt: skip
        (path := tmp_path / f"{start_s}.csv").write_text("\n".join(["time,tag,value", *rows]))
        return path

    assert "1000.000 s to 1022.000 s" in analyze(written(1000)).said
    assert "45000.000 s to 45022.000 s" in analyze(written(45000)).said


def test_in14_pmus_that_share_an_address_and_an_idcode(tmp_path):
    apart = [packets(1 + n, 4712, [n]) for n in range(6)]
    assert_ringdown(analyze(pcapng(tmp_path / "apart.pcapng", apart)))
    behind_one = [packets(1, 4712 + n, [n]) for n in range(6)]
    assert_ringdown(analyze(pcapng(tmp_path / "one.pcapng", behind_one)))


def test_in15_a_change_bit_that_is_set_from_the_start(tmp_path):
    assert_ringdown(analyze(pcapng(tmp_path / "a.pcapng", [packets(1, 4712, range(6))])))
    changed = packets(1, 4712, range(6), status=0x0400)
    assert_ringdown(analyze(pcapng(tmp_path / "b.pcapng", [changed])))


def test_in16_a_capture_on_two_kinds_of_interface(tmp_path):
    connections = [packets(1, 4712, [0, 1, 2]), packets(2, 4712, [3, 4, 5])]
    assert_ringdown(analyze(pcapng(tmp_path / "a.pcapng", connections)))
    assert_ringdown(analyze(pcapng(tmp_path / "b.pcapng", connections, [ETHERNET, LOOPBACK])))


@pytest.mark.parametrize("heading", ["Date/Time (EST)", "Time (US/Eastern)"])
def test_in18_the_zone_in_a_heading_is_read(tmp_path, heading):
    start = "2023-11-15 03:14:00.000Z"
    assert start in analyze(wide(tmp_path / "a.csv", time=stamps(T), heading="Time (EST)")).said
    assert start in analyze(wide(tmp_path / "b.csv", time=stamps(T), heading=heading)).said


def test_in18_from_is_in_the_zone_of_the_file(tmp_path):
    """A refusal that names --from is right too. Another span, without a word, is not."""
    path = wide(tmp_path / "a.csv", time=stamps(T), heading="Time (EST)")
    options, start_s = {"pooled": True, "from_": "2023-11-14T22:14:30"}, EPOCH + 5 * 3600 + 30
    assert swingwatch.analyze(path, timezone="EST", **options).records[0].window.start == start_s
    try:
        assert swingwatch.analyze(path, **options).records[0].window.start == start_s
    except swingwatch.UserError as error:
        assert "--from" in str(error)


def test_in19_a_zip_file_with_a_note_in_it(tmp_path):
    path = comtrade(tmp_path / "event.cfg", frequency_channels())
    with ZipFile(tmp_path / "event.zip", "w") as bundle:
        bundle.write(path, "event.cfg")
        bundle.write(path.with_suffix(".dat"), "event.dat")
    assert_ringdown(analyze(tmp_path / "event.zip"))
    with ZipFile(tmp_path / "event.zip", "a") as bundle:
        bundle.writestr("notes.txt", "Unit 2 tripped.\nThe recorder was triggered by hand.\n")
    assert_ringdown(analyze(tmp_path / "event.zip"))


@pytest.mark.parametrize(
    ("clean", "other"),
    [("Ash,recorder", "Ash, north yard,recorder"), ("-999999,999999,1,1,P", ",,,,P")],
    ids=["comma_in_the_station", "blank_limits_and_ratio"],
)
def test_in20_comtrade_fields_that_are_not_needed(tmp_path, clean, other):
    path = comtrade(tmp_path / "event.cfg", frequency_channels())
    assert_ringdown(analyze(path))
    path.write_text(path.read_text().replace(clean, other))
    changed = analyze(path)
    assert_ringdown(changed)


@pytest.mark.parametrize(
    ("heading", "level", "noise", "filler"),
    [
        ("Deviation (mHz)", 30, 0.05, 0),
        ("MW", 400, 0.05, -9999),
    ],
    ids=["zero_deviation", "minus_9999_mw"],
)
def test_in23_a_filler_is_a_missing_value(tmp_path, heading, level, noise, filler):
    """The grid is quiet, and Cedar's link drops for half a second in every four."""

    def written(filler):
        def columns_of(number, name):
            draws = np.random.default_rng(number).standard_normal((2, len(T)))
            is_lost = (T % 4 < 0.5) & (T > 10) & (name == "Cedar")
            columns = {f"{name} Freq": 60 + 5e-5 * draws[0]} if heading == "MW" else {}
            values = np.where(is_lost, filler, level + noise * draws[1])
            return columns | {f"{name} {heading}": values}

        return write_csv(tmp_path / f"{filler}.csv", {"time": T, **by_station(columns_of)})

    blank = analyze(written(np.nan))
    assert (blank.areas, blank.events) == (len(STATIONS), [])
    filled = analyze(written(filler))
    assert (filled.areas, [event["kind"] for event in filled.events]) == (len(STATIONS), [])


def test_in36_two_rows_at_a_switching(tmp_path):
    for twice in ([750], [0, 750]):
        rows = np.sort(np.r_[COUNT, twice])
        is_closed = np.arange(len(rows)) <= np.flatnonzero(rows == 750)[0]
        columns = {"time": T[rows], "Breaker": is_closed * 1} | rows_of(WIDE, rows)
        assert_ringdown(analyze(write_csv(tmp_path / "a.csv", columns)))


@pytest.mark.parametrize("letters", ["ABCDEF", "ABSUWF"])
def test_in37_stations_beside_pmu_f(tmp_path, letters):
    hz = 60 + SWING_HZ
    # F is in an island, or near the mode's node.
    hz[-1] = hz[-1] + 0.1 if "E" in letters else 60 + 0.1 * SWING_HZ[-1]
    for ends in ("123456", letters):
        path = wide(tmp_path / "a.csv", [f"PMU {end}" for end in ends], hz=hz)
        assert analyze(path).areas == len(ends)


def test_in38_sixty_rows_a_second_with_two_decimals(tmp_path):
    t = times(rate=60)
    columns = {"time": t.round(2)} | dict(zip(STATIONS, 60 + ringdown(t, 6), strict=True))
    for rows in (t >= 0, t != 2):
        assert_ringdown(
            analyze(write_csv(tmp_path / "a.csv", rows_of(columns, rows)), "--rate", 60)
        )


def test_in39_a_heartbeat_names_no_station(tmp_path):
    columns = {"time": [stamp[:19] for stamp in stamps(T)]} | WIDE
    for more in ({}, {"Heartbeat": COUNT // 15 % 2}):
        assert_ringdown(analyze(write_csv(tmp_path / "a.csv", columns | more)))


def test_in40_sample_numbers_that_fall(tmp_path):
    for rows in (COUNT, COUNT[::-1]):
        path = write_csv(tmp_path / "a.csv", rows_of({"sample": COUNT} | WIDE, rows))
        assert_ringdown(analyze(path, "--rate", 30))


def test_in41_dates_that_add_up_a_rounded_step(tmp_path):
    for time in (COUNT * 0.03, stamps(COUNT * 0.03)):
        found = analyze(wide(tmp_path / "a.csv", time=time), "--rate", 30)
        if not isinstance(time, list) or "--rate" not in found.said:  # a refusal will do
            assert_ringdown(found)
