"""A folder of recordings becomes a study."""

import os
import resource
import shutil
import sqlite3
from concurrent.futures import Future
from contextlib import closing
from functools import partial
from itertools import pairwise, product
from pathlib import Path

import pandas as pd
import pytest
from support.archives import HOUR, STATIONS, table, write

import swingwatch
from swingwatch import UserError, make_study, open_study
from swingwatch.cli.main import dispatch
from swingwatch.gateway.report.package import MANIFEST
from swingwatch.offline.options import Options
from swingwatch.study import making, parts, reel
from swingwatch.study.catalogue import Catalogue
from swingwatch.study.findings import Gap
from swingwatch.study.listing import Entry, File, find_files, look_into
from swingwatch.study.pool import Pool
from swingwatch.study.recipe import Recipe


def windows(study):
    return {r.window.end - HOUR: r for r in study.records() if r.series == "window"}


def test_a_swing_across_files_and_parts_is_the_one_event_that_a_single_run_finds(archive, study):
    whole = swingwatch.analyze(sorted(archive.rglob("*.*")))
    assert len(study.store.parts()) == 2
    [event] = study.findings.events
    assert event.start < HOUR - 10 < HOUR + 20 < event.end
    assert [(e.id, e.end) for e in whole.events] == [(event.id, event.end)]
    assert [each.id for each in study.findings.alarms] == [each.id for each in whole.alarms] != []
    told = [(r.series, r.window.end, r.reason) for r in study.records()]
    assert told == [(r.series, r.window.end, r.reason) for r in whole.records]
    assert study.findings.gaps == []


def test_a_bad_or_missing_file_is_named_and_its_span_is_never_quiet(tmp_path, capfd):
    write(tmp_path / "in/1.csv", 0, 30)
    (tmp_path / "in/2.csv").touch()
    write(tmp_path / "in/3.csv", 80, 110)
    (tmp_path / "in/notes.md").write_text("not a recording")
    assert not dispatch(["analyze", str(tmp_path / "in"), "--out", str(tmp_path / "out")])
    said = capfd.readouterr().out
    assert "2.csv: it is empty" in said and "notes.md" not in said
    assert "no samples between 1.csv and 3.csv" in said
    study = open_study(tmp_path / "out")
    assert study.findings.gaps == [Gap(HOUR + 30, HOUR + 80)]
    assert {windows(study)[end].reason for end in range(36, 82, 2)} == {"too_few_areas"}
    assert windows(study)[30].reason == windows(study)[110].reason == "quiet"
    assert "blind" in study.alarms().kind.tolist()


def test_a_pmu_whose_file_is_missing_is_listed_and_raises_an_alarm(tmp_path):
    for name in (*STATIONS, "Elm"):
        for start in (0, 30, 60):
            if (name, start) != ("Elm", 30):
                write(tmp_path / f"in/{name}/{start}.csv", start, start + 30, stations=[name])
    study = make_study(tmp_path / "in", tmp_path / "out", jobs=1)
    [gap] = study.gaps().itertuples()
    assert gap.areas == ["Elm"]
    assert (gap.start.timestamp(), gap.end.timestamp()) == (HOUR + 30, HOUR + 60)
    assert study.alarms().kind.tolist() == ["unseen"]


def test_a_missing_file_of_one_of_an_areas_pmus_is_listed(tmp_path):
    for name, start in product(STATIONS, (0, 10, 20)):
        if (name, start) != ("Beech", 10):
            write(tmp_path / f"in/{name}/{start}.csv", start, start + 10, stations=[name])
    study = make_study(tmp_path / "in", tmp_path / "out", area_map=dict.fromkeys(STATIONS, "North"))
    assert study.findings.gaps == [Gap(HOUR + 10, HOUR + 20, [0], ["Beech"])]
    assert "No file has these stations or lines (1): 'Beech'" in str(study)


def test_more_files_can_be_open_than_the_usual_limit_allows(tmp_path):
    for name in range(40):
        write(tmp_path / f"in/{name}.csv", 0, 20, stations=[f"PLANT{name}"])
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    used = len(list(Path("/proc/self/fd").iterdir()))
    resource.setrlimit(resource.RLIMIT_NOFILE, (used + 24, limits[1]))
    try:
        study = make_study(tmp_path / "in", tmp_path / "out", jobs=1)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert (study.contents.problems, study.findings.gaps) == ([], [])


def test_a_new_pmu_is_not_silent_before_it_comes(tmp_path):
    write(tmp_path / "in/1.csv", -30, 0)
    write(tmp_path / "in/2.csv", 0, 30, stations=["Elm", *STATIONS])
    study = make_study(tmp_path / "in", tmp_path / "out", jobs=1)
    assert study.contents.names == dict(enumerate([*STATIONS, "Elm"]))
    assert (windows(study)[0].contributing, windows(study)[0].silent) == ([0, 1, 2], [])
    assert windows(study)[30].contributing == [0, 1, 2, 3]


def test_a_swing_at_a_namesake_of_another_station_is_not_lost(tmp_path):
    write(tmp_path / "in/a.csv", 0, 50, stations=["Ash"])
    write(tmp_path / "in/b.csv", 0, 50, stations=["Ash"], swing_s=(0, 50))
    study = make_study(tmp_path / "in", tmp_path / "out", jobs=1)
    assert study.events().frequency_hz.round(1).tolist() == [0.7]
    assert "differ from one of the same name" in str(study)


def test_files_named_by_their_time_are_not_taken_for_new_pmus(tmp_path):
    (folder := tmp_path / "in").mkdir()
    for name, start in product(STATIONS, (0, 20)):
        rows = table(start, start + 20, [name]).set_axis(["Time", "Frequency"], axis=1)
        rows.to_csv(folder / f"{name}_{start}.csv", index=False)
    with pytest.raises(UserError, match="each would be a new area"):
        make_study(folder, tmp_path / "out", jobs=1)
    rows = "".join(f"{name}_*/Frequency,{name}\n" for name in (*STATIONS, "Elm"))
    (tmp_path / "map.csv").write_text(f"channel,station\n{rows}")
    study = make_study(folder, tmp_path / "out", jobs=1, map=tmp_path / "map.csv")
    assert ([*study.contents.names.values()], study.findings.gaps) == ([*STATIONS], [])
    assert study.contents.notes == ["1 rows of the map match no channel: 'Elm_*/Frequency'"]


def planned(*files):
    recipe = Recipe.of(Options())
    listed = [
        File(name=str(at), stamp="", spans=[(HOUR + a, HOUR + b)], sensors=(*map(Entry, own),))
        for at, (a, b, own) in enumerate(files)
    ]
    return parts.plan_parts(Catalogue(listed, recipe), recipe)


def test_a_pmu_that_has_gone_for_good_is_missed_for_an_hour_and_then_leaves():
    found = planned((0, 600, "ABC"), (600, 7200, "AB"))
    rosters = [(part.start - HOUR, part.end - HOUR, part.roster) for part in found]
    assert rosters == [(0, 3600, [0, 1, 2]), (3600, 4200, [0, 1, 2]), (4200, 7200, [0, 1])]


def test_a_gap_of_years_costs_no_work():
    found = planned((-300_000_000, -299_999_400, "AB"), (0, 600, "AB"))
    assert sum(part.seconds() for part in found) < 2 * 600 + parts.BLIND_FOR_S + 2 * parts.LEAD_S


def test_each_file_is_read_once_and_only_those_of_the_moment_stay_open(tmp_path, monkeypatch):
    for start in range(-420, 30, 30):
        write(tmp_path / f"in/{start}.parquet", start, start + 30, stations=STATIONS[:1])
    recipe = Recipe.of(Options())
    files = [
        look_into(tmp_path / "in", recipe, *each) for each in find_files(tmp_path / "in").items()
    ]
    last = parts.plan_parts(Catalogue(files, recipe), recipe)[-1]
    monkeypatch.setattr(parts, "LEAD_S", 16)
    read, sizes, wind = [], [], reel.Reel._wind

    def watched(self, new, *span):
        wind(self, new, *span)
        read.extend(file.name for file in new)
        sizes.append(len(self._open))

    monkeypatch.setattr(reel.Reel, "_wind", watched)
    done, *_ = parts.work_out(tmp_path / "in", recipe, last, lambda _: None)
    assert done.failure is None
    assert sorted(read) == sorted(file.name for file in files)
    assert max(sizes) <= reel.BEHIND_S // 30 + 2 < len(files) / 2


@pytest.mark.slow
def test_only_the_parts_that_a_mended_file_touches_are_done_again(archive, study, tmp_path, capfd):
    folder = shutil.copytree(archive, tmp_path / "in")
    (folder / "b.csv").write_text("Time,\n")
    write(folder / "old.csv", -86400, -86370)
    command = ["analyze", str(folder), "--out", str(tmp_path / "out")]
    assert not dispatch(command)
    assert "Analyzing 3 of 3 parts" in capfd.readouterr().err
    shutil.copy(archive / "b.csv", folder)
    assert not dispatch(command)
    assert "Analyzing 2 of 3 parts" in capfd.readouterr().err
    mended = open_study(tmp_path / "out")
    assert list(mended.records(HOUR - 60)) == list(study.records())
    assert mended.contents.problems == []


def test_damaged_records_are_never_served_and_are_worked_out_again(archive, study, tmp_path):
    out = shutil.copytree(study.store.folder, tmp_path / "out")
    with closing(sqlite3.connect(out / "study.sqlite")) as connection, connection:
        connection.execute(f"UPDATE periods SET body = zeroblob(9) WHERE start < {HOUR}")
    with pytest.raises(UserError, match="does not match its checksum"):
        list(open_study(out).records())
    assert list(make_study(archive, out).records()) == list(study.records())


def test_a_study_is_not_overwritten_by_a_slip(archive, study, tmp_path):
    folder, out = shutil.copytree(archive, tmp_path / "in"), tmp_path / "out"
    shutil.copytree(study.store.folder, out)
    with pytest.raises(UserError, match="made with another --timezone and --without"):
        make_study(folder, out, without="Ash", timezone="CET")
    (folder / "b.csv").unlink()
    with pytest.raises(UserError, match=r"files that are gone \(1: 'b.csv'\)"):
        make_study(folder, out)
    with pytest.raises(UserError, match="holds other files"):
        make_study(archive, folder)
    assert open_study(out).findings == study.findings


@pytest.mark.slow
def test_a_failure_of_the_estimator_leaves_its_span_unwatched_and_is_tried_again(
    archive, study, tmp_path, monkeypatch
):
    def failing(self, area, start_s, end_s):
        return 1 / 0 if end_s > HOUR + 40 else terminals(self, area, start_s, end_s)

    terminals = reel.Reel.terminals
    with monkeypatch.context() as patch:
        patch.setattr(reel.Reel, "terminals", failing)
        failed = make_study(archive, tmp_path)
    assert failed.findings.gaps == [Gap(HOUR + 40, HOUR + 70)]
    assert "ZeroDivisionError" in failed.contents.problems[0]
    assert make_study(archive, tmp_path).findings == study.findings


def test_dates_that_join_only_with_the_day_first_are_not_guessed(tmp_path):
    for name, start in ("a", "2026-06-01 23:59:30"), ("b", "2026-06-02 00:00:00"):
        rows = table(0, 30)
        times = pd.Timestamp(start) + pd.to_timedelta(rows.Time - HOUR, "s")
        rows.assign(Time=times.dt.strftime("%d/%m/%Y %H:%M:%S.%f")).to_csv(
            tmp_path / f"{name}.csv", index=False
        )
    with pytest.raises(UserError, match="--day-first"):
        make_study(tmp_path, tmp_path / "out")
    assert len(make_study(tmp_path, tmp_path / "out", day_first=True).contents.spans) == 1


def test_a_file_without_dates_is_named(tmp_path):
    table(0, 30).eval(f"Time = Time - {HOUR}").to_csv(tmp_path / "a.csv", index=False)
    with pytest.raises(UserError, match=r"such as a\.csv: its times have no dates"):
        make_study(tmp_path, tmp_path / "out")


def test_a_comtrade_pair_is_one_file_and_a_loop_of_links_ends(tmp_path):
    for name in "A.CFG", "a.dat", "lone.dat", ".hidden.csv", "a.hdr":
        (tmp_path / name).touch()
    (tmp_path / "loop").symlink_to(tmp_path)
    before = find_files(tmp_path)
    assert list(before) == ["A.CFG", "lone.dat"]
    os.utime(tmp_path / "a.dat", (0, 0))
    assert find_files(tmp_path)["A.CFG"] != before["A.CFG"]


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ("PRAGMA user_version = 3", "has format 3, and needs a later swingwatch"),
        ("UPDATE about SET body = CAST(body || 'x' AS BLOB)", "does not match its checksum"),
        ("DELETE FROM about WHERE name = 'findings'", "is not finished"),
    ],
)
def test_a_later_damaged_or_unfinished_study_is_refused(study, tmp_path, change, complaint):
    out = shutil.copytree(study.store.folder, tmp_path / "out")
    with closing(sqlite3.connect(out / "study.sqlite")) as connection, connection:
        connection.execute(change)
    with pytest.raises(UserError, match=complaint):
        open_study(out)


def test_a_folder_without_out_is_refused_unless_it_is_an_events_package(tmp_path):
    with pytest.raises(UserError, match="is a folder: give it alone, with --out"):
        dispatch(["analyze", str(tmp_path)])
    (tmp_path / MANIFEST).write_text('{"format": 1}')
    with pytest.raises(UserError, match="has no samples that can be read"):  # as a package
        dispatch(["analyze", str(tmp_path)])


def test_a_worker_unpacks_a_file_of_many_hours_once_and_gives_the_same_study(tmp_path, monkeypatch):
    spans = (-150, 30), (4300, 4330)
    (folder := tmp_path / "in").mkdir()
    pd.concat(table(*span, STATIONS[:2]) for span in spans).to_parquet(folder / "day.parquet")
    read, log = reel.read_files, tmp_path / "log"

    def logged(paths, hints):
        with log.open("a") as file:
            print(*paths, file=file)
        return read(paths, hints)

    monkeypatch.setattr(reel, "read_files", logged)
    study = make_study(folder, tmp_path / "one", jobs=1)
    assert (len(study.store.parts()), len(log.read_text().splitlines())) == (3, 1)
    monkeypatch.setattr(making, "kept_for", lambda _: None)
    apart = make_study(folder, tmp_path / "apart", jobs=1)
    assert len(log.read_text().splitlines()) == 4
    assert list(apart.records()) == list(study.records())


@pytest.mark.parametrize("workers", [1, 3, 50])
def test_tasks_in_runs_are_each_done_once_and_mostly_after_the_one_before(workers):
    class AtOnce:
        def submit(self, task):
            (future := Future()).set_result(task())
            return future

    pool = Pool(AtOnce(), lambda: 0, False, lambda: workers)
    rounds = list(pool.results_in_runs("", [(partial(int, n), 1) for n in range(24)]))
    assert sorted(n for own in rounds for n in own) == [*range(24)]
    assert len(rounds) == -(-24 // workers)
    assert all(n - 1 in before for before, own in pairwise(rounds) for n in own)
