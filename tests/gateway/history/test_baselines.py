"""Baselines and areas' exclusions: a month of the ledger, in brief."""

import asyncio
import csv
import io
import shutil
import sqlite3
from contextlib import closing
from types import SimpleNamespace

import numpy as np
import pytest
from support.gateway import PATIENCE_S, until
from support.records import mode, record

from swingwatch.config import NamedMode
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.history import digest
from swingwatch.gateway.history.baselines import DAY_S, baselines
from swingwatch.gateway.history.digest import PERIOD_S, READING
from swingwatch.record import Exclusion

MONTH = np.arange(0, 30 * DAY_S, PERIOD_S)


@pytest.fixture(autouse=True)
def prompt(monkeypatch):
    monkeypatch.setattr(digest, "LOOK_EVERY_S", 0.02)


def readings(hz, damping=8.0, starts=MONTH):
    rows = np.zeros(len(starts), READING)
    rows["start"], rows["frequency_hz"], rows["damping_pct"] = starts, hz, damping
    return rows


def an_hour_ago(rig):
    rig.end -= 3600 + rig.end % PERIOD_S + 2
    return rig.end + 2


async def read(rig, path, number=0):
    """Once that gateway has read all that the ledger holds."""
    await rig.settled()
    async with asyncio.timeout(PATIENCE_S):
        while (found := (await rig.get(path, number)).json)["lacking"]:
            await asyncio.sleep(0.02)
    return found


def test_close_modes_stay_apart_and_one_that_moves_by_night_stays_one():
    scatter_hz = np.random.default_rng(0).normal(0, 0.004, (3, len(MONTH)))
    nightly_hz = np.where(MONTH % DAY_S < DAY_S / 3, 0.22, 0.26)
    month = [
        readings(hz + scatter)
        for hz, scatter in zip((nightly_hz, 0.5, 0.54), scatter_hz, strict=True)
    ]
    found = baselines(np.concatenate(month), [], 0, DAY_S)
    assert [round(each.frequency_hz, 2) for each in found] == [0.26, 0.5, 0.54]
    assert [each.series["window"].periods for each in found] == [len(MONTH)] * 3


def test_a_named_band_keeps_a_mode_that_jumps_inside_it():
    jumping = readings(np.where(MONTH < 10 * DAY_S, 0.21, 0.29))
    named = [NamedMode(name="North-South", from_hz=0.2, to_hz=0.3)]
    assert [each.name for each in baselines(jumping, named, 0, DAY_S)] == ["North-South"]
    assert [each.name for each in baselines(jumping, [], 0, DAY_S)] == [None, None]


def test_a_short_dip_shows_in_its_step_and_not_in_the_usual_band():
    damping = np.linspace(7, 9, len(MONTH))
    damping[-3] = 2
    (found,) = baselines(readings(0.3, damping), [], 29 * DAY_S, 4 * 3600)
    course = found.series["window"].damping_pct
    assert course.usual == pytest.approx((7.2, 8.8), abs=0.01)
    assert (len(course.median), course.least[-1]) == (6, 2)
    assert course.median[-1] == pytest.approx(9, abs=0.02)


@pytest.mark.slow
async def test_a_gateway_with_an_empty_disk_says_what_it_lacks_and_catches_up(rig):
    first = an_hour_ago(rig)
    for damping in (9, 8, 7, 6, 5, 4):
        rig.publish(mode(damping=damping), mode(1.1, 0, kind="forced"), count=150)
        rig.shared.append(record(rig.end, mode(damping=20), series="ambient"))
        rig.publish(count=150)
    for end in range(first, first + 200, 2):
        rig.shared.append(record(end, mode(damping=12), version=2))
    await rig.start(0)
    (found,) = (await read(rig, "/v1/baselines"))["modes"]
    assert found["series"]["window"]["starts"] == list(range(first, first + 3600, PERIOD_S))
    assert found["series"]["window"]["damping_pct"]["median"] == [12, 8, 7, 6, 5, 4]
    assert found["series"]["ambient"]["damping_pct"]["median"] == [20] * 6

    await rig.stop(0)
    await until(lambda: not (rig.root / "data/gateway-0/history.sqlite-wal").exists())
    shutil.rmtree(rig.root / "data" / rig.nodes[0].name)
    between, allowed = rig.links[0].between, asyncio.Event()

    async def held_back(*arguments):
        await allowed.wait()
        return await between(*arguments)

    rig.links[0].between = held_back
    await rig.start(0)
    await rig.settled()
    assert (await rig.get("/v1/baselines")).json["lacking"] == [[first, first + 5 * PERIOD_S]]
    assert (await rig.get("/v1/baselines.csv")).status == 503
    allowed.set()
    assert (await read(rig, "/v1/baselines"))["modes"] == [found]


async def test_the_export_has_each_step_and_is_an_error_when_empty(rig):
    rig.config.gateway.modes = [NamedMode(name="=1+1", from_hz=0.2, to_hz=0.3)]
    an_hour_ago(rig)
    rig.publish()
    await rig.start(0)
    await rig.settled()
    assert (await rig.get("/v1/baselines.csv")).status == 404
    assert (await rig.get("/v1/baselines?days=2")).status == 400
    rig.publish(mode(damping=6), count=3)
    await rig.settled()
    text = (await rig.get("/v1/baselines.csv?days=30")).body.decode("utf-8-sig")
    (row,) = csv.DictReader(io.StringIO(text))
    assert (row["mode_name"], row["series"], row["damping_pct"]) == ("'=1+1", "window", "6.0")


@pytest.mark.slow
async def test_an_areas_exclusions_are_kept_after_it_is_back(rig):
    first = an_hour_ago(rig)
    out = {"contributing": [0, 1, 2], "excluded": [Exclusion(3, "poor_reputation")]}
    rig.publish(mode(), count=400, **out)
    rig.publish(count=1300)
    rig.publish(mode(), count=2, **out)
    rig.publish()
    await rig.start(0)
    spells = (await read(rig, "/v1/areas/3/exclusions"))["exclusions"]
    assert [(each["first"], each["last"], each["windows"]) for each in spells] == [
        (rig.end - 4, rig.end - 2, 2),
        (first, first + 798, 400),
    ]
    assert "Window after window" in spells[0]["why"]
    assert (await read(rig, "/v1/areas/2/exclusions"))["exclusions"] == []


@pytest.mark.slow
async def test_what_is_older_than_the_month_is_dropped(rig, monkeypatch):
    monkeypatch.setattr(digest, "KEPT_S", 2 * PERIOD_S)
    an_hour_ago(rig)
    await rig.start(0)
    for _ in range(6):
        rig.publish(mode(), count=300, contributing=[0, 1, 2], excluded=[Exclusion(3, "x")])
        await read(rig, "/v1/baselines")
    path = rig.root / "data" / rig.nodes[0].name / "history.sqlite"
    with closing(sqlite3.connect(path)) as connection:
        newest = digest.start_of(rig.end - digest.REVISED_WITHIN_S) - PERIOD_S
        await until(lambda: (newest,) in connection.execute("SELECT start FROM periods").fetchall())
        for table in ("periods", "exclusions"):
            assert connection.execute(f"SELECT count(*) FROM {table}").fetchone() == (3,)


def test_a_named_band_goes_by_its_least_damped_mode_in_every_figure():
    both = np.concatenate([readings(0.38, 7.2), readings(0.52, 5.6)])
    (band,) = baselines(both, [NamedMode(name="North", from_hz=0.35, to_hz=0.55)], 0, 3600)
    history = band.series["window"]
    damping = history.damping_pct
    assert {damping.latest, *damping.median, *damping.usual} == {5.6}
    assert (history.frequency_hz.latest, history.latest_start) == (0.52, MONTH[-1])


async def test_gw51_one_stray_estimate_does_not_stand_for_a_band(rig):
    rig.config.gateway.modes = [NamedMode(name="North", from_hz=0.35, to_hz=0.55)]
    an_hour_ago(rig)
    rig.publish(mode(0.43, 5.8), count=100)
    rig.publish(mode(0.43, 5.8), mode(0.53, 2.9))
    await rig.start(0)
    await rig.settled()
    (found,) = (await read(rig, "/v1/baselines"))["modes"]
    assert found["series"]["window"]["damping_pct"]["least"] == [5.8]


async def test_gw54_a_read_of_history_that_is_cancelled_as_it_ends_stops():
    async def history(series, from_end, *_):
        if from_end:
            reading.cancel()
        return [], from_end + 2 if from_end < 4 else None

    async def read():
        return [page async for page in Feed.standing(SimpleNamespace(history=history), "", 0, 9)]

    await asyncio.wait([reading := asyncio.create_task(read())])
    assert reading.cancelled()
