"""However an archive is cut into files, its study finds what one run of them does."""

import shutil

import numpy as np
import pytest
from support import pmu
from support.archives import HOUR, table, write

import swingwatch
from swingwatch import UserError, make_study
from swingwatch.offline.options import Options
from swingwatch.phasor.area_notes import note_area
from swingwatch.phasor.codec.configuration import (
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.study.catalogue import Catalogue
from swingwatch.study.listing import File, find_files, look_into
from swingwatch.study.recipe import Recipe

AREAS = "Ash,North\nBeech,North\nCedar,South\n"
SECONDS = 90


def with_lines(*swinging, seconds=SECONDS):
    rows = table(0, seconds)
    times_s, rng = rows.Time - HOUR, np.random.default_rng(1)
    for name in "Ash Line 1 MW", "Beech Line 1 MW", "North Intertie MW":
        tone = 80 * np.sin(2 * np.pi * 1.3 * times_s) * (times_s > 30) * (name in swinging)
        rows[name] = 300 + rng.normal(0, 0.2, len(rows)) + tone
    return rows


def save(folder, name, rows, columns=None, span=(0, 1e9)):
    folder.mkdir(exist_ok=True)
    own = rows[(rows.Time - HOUR).between(*span, inclusive="left")]
    own[["Time", *(columns or rows.columns[1:])]].to_csv(folder / name, index=False)


def mapped(folder):
    (path := folder / "areas.csv").write_text(AREAS)
    return {"area_map": path}


def told(alarms):
    return [(each.event, each.alarm.level, each.at) for each in alarms]


def watched(records):
    return [(each.contributing, each.unwatched_sensors) for each in records]


def catalogue_of(folder, known=None, **options):
    recipe = Recipe.of(Options(**options))
    files = [look_into(folder, recipe, *each) for each in find_files(folder).items()]
    return Catalogue(files, recipe, known)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
def test_files_cut_by_time_and_by_column_raise_the_alarms_of_one_run(tmp_path, seed):
    rng, has_map = np.random.default_rng(seed), seed % 2
    rows = with_lines("Beech Line 1 MW" if has_map else "North Intertie MW")
    frequencies, powers = list(rows.columns[1:4]), list(rng.permutation(rows.columns[4:]))
    groups = [frequencies + powers[:1], powers[1:]] if seed < 2 else [frequencies, powers]
    for number, columns in enumerate(groups):
        edges = [0, *sorted(rng.integers(5, SECONDS - 5, 2)), SECONDS]
        for at, end in enumerate(edges[1:]):
            span = edges[at], end + rng.choice([0, 3])
            save(tmp_path / "in", f"{number}-{at}.csv", rows, columns, span)
    options = mapped(tmp_path) if has_map else {}
    whole = swingwatch.analyze(sorted((tmp_path / "in").iterdir()), **options)
    study = make_study(tmp_path / "in", tmp_path / "out", jobs=1, **options)
    assert "emergency" in [each.alarm.level for each in whole.alarms]
    assert told(study.findings.alarms) == told(whole.alarms)
    assert sorted(study.contents.names.values()) == sorted(whole.areas.values())


@pytest.mark.slow
@pytest.mark.parametrize("lost", ["Beech", "Beech Line 1"])
def test_a_swing_is_not_cleared_because_its_sensor_has_left_the_files(tmp_path, lost):
    rows = with_lines("Beech Line 1 MW", seconds=300).drop(columns="North Intertie MW")
    save(tmp_path / "in", "0.csv", rows, span=(0, 70))
    rest = [name for name in rows.columns[1:] if not name.startswith(lost)]
    for start in range(70, 300, 46):
        save(tmp_path / "in", f"{start}.csv", rows, rest, (start, start + 46))
    study = make_study(tmp_path / "in", tmp_path / "out", jobs=1, **mapped(tmp_path))
    own = [each.event for each in study.findings.alarms if each.alarm.frequency_hz]
    assert own[0] == "raised" and "cleared" not in own
    (gap,) = study.findings.gaps
    assert (gap.start, gap.end, gap.stations[0][: len(lost)]) == (HOUR + 70, HOUR + 300, lost)


@pytest.mark.slow
def test_a_stations_blank_columns_are_a_gap(tmp_path):
    rows = table(0, 120)
    rows.loc[(rows.Time - HOUR).between(40, 90), "Beech frequency (Hz)"] = np.nan
    save(tmp_path / "in", "all.csv", rows)
    study = make_study(tmp_path / "in", tmp_path / "out", jobs=1, **mapped(tmp_path))
    (gap,) = study.findings.gaps
    assert gap.start < HOUR + 55 and gap.end > HOUR + 85
    assert "Some sensors have no usable samples in North." in str(study)


def test_replays_of_several_areas_keep_their_areas(tmp_path):
    for area, stations in (3, ["Ash", "Beech"]), (7, ["Cedar"]):
        note_area(write(tmp_path / f"{area}.csv", 0, 2, stations=stations), area)
    assert catalogue_of(tmp_path).area_names == {3: "3", 7: "7"}


def test_a_late_file_changes_no_areas_id(tmp_path):
    write(tmp_path / "late.csv", 10, 12, stations=["Beech", "Cedar"])
    known = catalogue_of(tmp_path).area_names
    write(tmp_path / "early.csv", 0, 2, stations=["Ash", "Cedar"])
    assert catalogue_of(tmp_path, known).area_names == {0: "Beech", 1: "Cedar", 2: "Ash"}


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["expired", "cut short"])
def test_extending_a_study_deletes_no_results(tmp_path, fault):
    (tmp_path / "in").mkdir()
    (tmp_path / "in/old.csv").symlink_to(old := write(tmp_path / "kept/old.csv", 0, 30))
    records = len(list(make_study(tmp_path / "in", tmp_path / "out", jobs=1).records()))
    shutil.rmtree(old.parent) if fault == "expired" else write(old, 0, 10)
    write(tmp_path / "in/new.csv", 7200, 7230)
    with pytest.raises(UserError, match=r"was made from old\.csv, but"):
        make_study(tmp_path / "in", tmp_path / "out", jobs=1)
    assert len(list(swingwatch.open_study(tmp_path / "out").records())) == records > 0


@pytest.mark.slow
def test_the_warnings_that_arise_in_the_work_are_printed(tmp_path, capfd):
    write(tmp_path / "in/one.csv", 0, 30)
    write(tmp_path / "in/other.csv", 1, 30, stations=["Ash"])
    make_study(tmp_path / "in", tmp_path / "out", jobs=1, progress=True)
    assert "differ from one of the same name" in capfd.readouterr().err


def renamed(folder, *files):
    """Each file has stretches of 10 s, and each stretch the names of its stations."""
    folder.mkdir()
    stretches = [(number, names) for number, own in enumerate(files) for names in own]
    for at, (number, names) in enumerate(stretches):
        phasors = Phasor(), Phasor("I", True)
        stations = (Station(name, 1 + n, phasors=phasors) for n, name in enumerate(names.split()))
        config = Configuration(1, tuple(stations))
        with (folder / f"{number}.c37").open("ab") as file:
            file.write(encode_configuration(config) + pmu.frames(config, 10 * at, 10 * at + 10))
    return folder


@pytest.mark.slow
@pytest.mark.parametrize("mapped", [None, "Ash", "Oak", "Elm"])
def test_qf2_a_renamed_station_goes_on_in_later_files(tmp_path, mapped):
    folder = renamed(tmp_path / "in", ["Ash"], ["Ash", "Oak"], ["Oak", "Elm"], ["Elm"] * 3)
    (area_map := tmp_path / "areas.csv").write_text(f"{mapped},Ash\n")
    study = make_study(folder, tmp_path / "out", jobs=1, area_map=mapped and area_map)
    assert study.contents.names == {0: "Ash"}
    assert not (study.contents.problems or any(gap.stations for gap in study.findings.gaps))
    whole = swingwatch.analyze(sorted(folder.iterdir()))
    assert watched(study.records()) == watched(whole.records)


def test_a_renamed_station_stays_apart_from_one_that_takes_its_name(tmp_path):
    folder = renamed(tmp_path / "in", ["Ash"], ["Ash", "Oak"], ["Oak Ash"])
    assert catalogue_of(folder).area_names == {0: "Ash", 1: "Oak"}


@pytest.mark.slow
@pytest.mark.parametrize("original", [[], ["Beech Line 1 MW"]])
def test_qf1_a_swing_is_found_on_the_line_of_a_copy_in_the_same_table(tmp_path, original):
    rows = with_lines("Beech Line 1 MW", seconds=50)
    rows["Beech copy frequency (Hz)"] = rows["Beech frequency (Hz)"]
    rows["Beech copy Line 1 MW"] = rows["Beech Line 1 MW"]
    save(tmp_path, "all.csv", rows, [*rows.columns[1:4], *original, *rows.columns[-2:]])
    whole = swingwatch.analyze(tmp_path / "all.csv")
    assert list(whole.areas.values()) == ["Ash", "Beech", "Cedar"]
    assert [each.alarm.level for each in whole.alarms] == ["emergency"]


def test_qf4_files_of_power_keep_the_areas_that_they_had_in_format_1():
    def listed(name, *areas, **more):
        stations = {area: [area] for area in areas}
        return File(name=name, stamp="", spans=[(HOUR, HOUR + 60)], stations=stations, **more)

    files = [listed("a.csv", "Ash"), listed("b.csv", "Ash Line 1", "Tie", has_frequency=False)]
    catalogue = Catalogue(files, Recipe.of(Options()), names := {0: "Ash", 1: "other channels"})
    assert catalogue.area_names == names
    assert [each.area for each in catalogue.files[1].sensors] == ["Ash", "other channels"]
