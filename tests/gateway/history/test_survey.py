"""Flows and availability: what the looks find, how long it is kept, and the daily report."""

import asyncio
import copy
import io
import pickle

import msgspec
import numpy as np
import pytest
from support import pmu
from support.gateway import PATIENCE_S, Stores, mode, reading_from, tone

from swingwatch.archive.errors import MissingSpans
from swingwatch.archive.readers import Readers
from swingwatch.config import NamedMode, NodeContext
from swingwatch.config.control_room import FlowPath, PathTerminal
from swingwatch.events.words import moment
from swingwatch.gateway.history import looks, survey
from swingwatch.gateway.history.baselines import DAY_S, against_flow
from swingwatch.gateway.history.digest import PERIOD_S, READING
from swingwatch.gateway.history.rows import insert
from swingwatch.phasor.codec.configuration import Phasor

CONFIG = pmu.configuration(phasors=(Phasor("V1", False), Phasor("I1", True)))
NOON = 1_800_014_400  # on 2027-01-15


@pytest.fixture
async def surveyed(rig, monkeypatch):
    """Twenty minutes. In area 0, PMU 1 fails halfway, and so does all of area 1."""

    def runs_of(area, from_s, to_s):
        is_late = from_s >= NOON + PERIOD_S
        if area == 2 and is_late:
            raise MissingSpans(area, [(from_s, to_s)])
        angle = pmu.swing(np.arange(30 * from_s, 30 * to_s) / 30)[1]
        values = {
            "magnitude_v": 1e5,
            "currents": (1000.0, angle),
            "status": [[0], [0x8000 * is_late], [0]],
        }
        frames = pmu.frames(CONFIG, from_s, to_s, 0, **values)
        return [pmu.run_of(CONFIG, frames)] * (area in (0, 2) or (area == 1 and not is_late))

    async def in_a_thread(work, _):
        await asyncio.to_thread(work, output := io.BytesIO())
        return output.getvalue()

    monkeypatch.setattr(survey, "done_aside", in_a_thread)
    monkeypatch.setattr(looks, "Readers", lambda own: reading_from(rig.stores, Readers(own)))
    ends = [PathTerminal(area=area, terminal="pmu 0/i1", sign=-1) for area in (0, 1)]
    rig.config.gateway.paths = [FlowPath(name="Tie", terminals=ends)]
    rig.stores.runs_of, rig.end, rig.now_s = runs_of, NOON - 2, 0
    rig.publish(mode(0.25, 7), count=PERIOD_S)
    await rig.start(0)
    await rig.settled()
    while await rig.gateways[0].digest.lacking():
        await asyncio.sleep(0.02)
    return rig


@pytest.mark.slow
async def test_a_flow_needs_all_its_terminals_and_is_kept_for_years(surveyed):
    old = np.array([(start := NOON - 1000 * DAY_S, 0, 0.25, 4, 1)], READING)
    row = start, 1, old.tobytes(), msgspec.msgpack.encode({"Tie": 900.0})
    await surveyed.gateways[0].database.run(insert, "flows", [row])
    while (found := (await surveyed.get("/v1/flows?path=Tie&days=3653")).json)["lacking"]:
        pass
    cloud = [[start, 900, 4], [NOON, -600, 7]]
    assert [mode["series"] for mode in found["modes"]] == [{"window": cloud}]
    assert found["unread"] == "pmu 0/i1 in area 1"
    assert (await surveyed.get("/v1/flows?path=Other")).status == 404


@pytest.mark.slow
@pytest.mark.parametrize("has_older", [False, True])
async def test_uw31_flows_have_each_period_or_name_it_as_lacking(surveyed, monkeypatch, has_older):
    gateway, was_read = surveyed.gateways[0], asyncio.Event()

    async def after_the_read(*arguments, done_aside=survey.done_aside):
        await was_read.wait()
        return await done_aside(*arguments)

    async def read(*arguments, flows=gateway.survey.flows):
        found = await flows(*arguments)
        was_read.set()
        return found

    monkeypatch.setattr(survey, "done_aside", after_the_read)
    monkeypatch.setattr(gateway.survey, "flows", read)
    old = np.array([(NOON - DAY_S, 0, 0.25, 4, 1)], READING)
    row = NOON - DAY_S, 1, old.tobytes(), msgspec.msgpack.encode({"Tie": 900.0})
    await gateway.database.run(insert, "flows", [row] * has_older)
    first = (await surveyed.get("/v1/flows?path=Tie")).json
    shown = [start for start, *_ in first["modes"][0]["series"]["window"]]
    assert [NOON, NOON + PERIOD_S] in first["lacking"] if has_older else shown == [NOON]
    await gateway.survey.catch_up()


@pytest.mark.slow
async def test_the_report_counts_silence_against_a_pmu_but_not_the_stores_losses(surveyed):
    page = (await surveyed.get("/v1/report", params={"day": "2027-01-15"})).body.decode()
    rows = page.replace("</td><td>", " | ")
    for row in (
        "0 | PMU 0 | 100.0%",
        "0 | PMU 1 | 50.0%",
        "1 | PMU 0 | 50.0%",
        "2 | PMU 0 | 100.0%",
    ):
        assert row in rows
    assert "3 | (none heard)" in rows and "0.25 Hz | ringdowns | 0.250 | 7.0 | 7.0" in rows
    for wrong in ({"day": "2027-01-16"}, {"day": "2020-01-01"}, {"day": "x"}, {"timezone": "Mars"}):
        assert (await surveyed.get("/v1/report", params=wrong)).status == 400


def test_of_years_of_readings_the_least_damped_are_all_plotted():
    readings = np.zeros(100_000, READING)
    readings["start"], readings["frequency_hz"] = np.arange(len(readings)) * PERIOD_S, 0.3
    readings["damping_pct"] = np.random.default_rng(0).normal(8, 1, len(readings))
    flows_mw = dict.fromkeys(readings["start"].tolist(), 1.0)
    (found,) = against_flow(readings, flows_mw, [NamedMode(name="N", from_hz=0.2, to_hz=0.4)])
    plotted = sorted(pct for *_, pct in found.series["window"])
    assert len(plotted) < 2200
    assert plotted[:100] == pytest.approx(np.sort(readings["damping_pct"])[:100], abs=1e-3)


async def test_a_pmu_that_fell_silent_before_the_day_is_still_listed(surveyed):
    await (gateway := surveyed.gateways[0]).survey.catch_up()
    folder = gateway.context.data_dir / looks.FOLDER
    sums, counts = looks.availability(folder, NOON + PERIOD_S, NOON + DAY_S)
    assert (sums[1]["PMU 0"], counts[1], counts[2]) == (0, 1, 0)


async def report_rows(rig):
    await rig.settled()
    while await rig.gateways[0].digest.lacking():
        await asyncio.sleep(0.02)
    while await rig.gateways[0].survey.catch_up():
        pass
    page = (await rig.get("/v1/report", params={"day": "2027-01-15"})).body.decode()
    return page.replace("</td><td>", " | ")


@pytest.mark.slow
async def test_uw13_the_lowest_damping_is_that_of_the_poorest_ringdown(surveyed):
    for pct, windows in ((7, 20), (2.5, 8), (7, 20)):
        surveyed.publish(count=15)
        surveyed.publish(mode(0.25, pct), count=windows)
    assert "0.25 Hz | ringdowns | 0.250 | 7.0 | 2.5" in await report_rows(surveyed)


@pytest.mark.slow
async def test_uw10_a_long_stop_is_named_and_does_not_count_against_the_pmus(surveyed):
    rig, runs_of = surveyed, surveyed.stores.runs_of
    stop = [rig.end + 2, rig.end + 7202]
    rig.stores.runs_of = lambda area, a, b: runs_of(area, a, b) if a < stop[0] else []
    rig.end += 7200
    rig.publish(reason="missed_deadline", missed_from=stop[0])
    rig.publish(reason="missed_deadline", count=25)
    rows = await report_rows(rig)
    assert f"Nothing is known from {moment(stop[0])} to {moment(stop[1])}" in rows
    assert f"has not been watched since {moment(stop[0])}" in rows
    assert "0 | PMU 0 | 100.0%" in rows
    assert (await rig.get("/v1/events")).json["lacking"] == [stop]


async def test_nx4_several_areas_and_looks_are_read_at_once():
    reading, counts, stores = set(), [], Stores()

    async def replay(area, from_s, to_s):
        reading.add((area, from_s))
        for _ in range(10):
            await asyncio.sleep(0)
        counts.append(len(reading))
        reading.remove((area, from_s))
        yield tone(area, from_s, to_s)[0]

    stores.replay, times_s = replay, dict.fromkeys(range(20), (60, 120, 180))
    found = await looks._within_shares(reading_from(stores, Readers(None)), times_s, 2)
    assert all(list(own) == [60, 120, 180] for own in found.values()) and len(found) == 20
    assert max(counts) == looks.AREAS_AT_ONCE * looks.LOOKS_AT_ONCE > 4


async def test_nx4_a_large_grid_saves_each_period_when_it_is_done(surveyed, monkeypatch):
    monkeypatch.setattr(survey, "AREA_PERIODS_AT_ONCE", 1)
    own = surveyed.gateways[0].survey
    assert await own.catch_up() and await own.lacking() == [(NOON, NOON + PERIOD_S)]
    assert not await own.catch_up() and not await own.lacking()
    assert (await own.flows("Tie", 0))[1] == {NOON: -600}


async def test_nx4_an_earlier_days_report_waits_for_no_pass_over_today(surveyed):
    own = surveyed.gateways[0].survey
    async with own._turn, asyncio.timeout(PATIENCE_S):
        assert not await own.catch_up(NOON - DAY_S // 2)
    assert not await own.catch_up(NOON + PERIOD_S)  # and it leaves the later period alone
    assert await own.lacking() == [(NOON + PERIOD_S, NOON + 2 * PERIOD_S)]


async def test_nx4_the_settings_are_pickled_once_for_all_areas(rig, monkeypatch):
    pickled, context = [], NodeContext(rig.root, rig.config, "gateway-0")
    monkeypatch.setattr(NodeContext, "__reduce__", lambda own: pickled.append(own) or (list, ()))
    readers = Readers(context)
    readers._workers.stream = lambda area, job, limit_s: pickle.dumps(job)
    for area in range(5):
        readers._run(area, print, 1)
    context.adopt(copy.copy(rig.config))
    readers._run(0, print, 1)
    assert len(pickled) == 2
