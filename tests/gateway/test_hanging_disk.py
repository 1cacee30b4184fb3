"""A node whose own disk hangs goes on."""

import asyncio
import io
import logging
import os
import tempfile
import threading
from pathlib import Path

import aiohttp
import pytest
from support.gateway import mode, tone, until

from swingwatch.archive.client import ArchiveHealth
from swingwatch.cluster import logs
from swingwatch.config.control_room import FlowPath, PathTerminal
from swingwatch.gateway import health
from swingwatch.gateway.api import downloads
from swingwatch.gateway.api.app import ROUTES
from swingwatch.gateway.history import database
from tests.gateway.alarms.test_restarts import impatient
from tests.gateway.test_not_known import VALUES

__all__ = ["impatient"]  # a fixture


def test_pc30_a_log_that_takes_nothing_holds_nobody_up_and_says_what_it_dropped():
    """A pipe that nobody reads hangs as a frozen disk does."""
    reading, writing = os.pipe()
    log, count = logging.Logger("node"), 5 * logs.MOST_WAITING
    log.addHandler(handler := logs.SideLog(writing))
    for number in range(count):
        log.info("%0200d", number)
    with os.fdopen(reading) as file:
        lines = []
        reader = threading.Thread(target=lambda: lines.extend(iter(file.readline, "last\n")))
        reader.start()
        while handler._lines.unfinished_tasks:
            handler.flush()
        log.info("last")
        reader.join()
    os.close(writing)
    dropped = [int(line.split()[0]) for line in lines if "dropped" in line]
    assert dropped and len(lines) - len(dropped) + sum(dropped) == count


async def test_pc31_no_records_rises_while_the_disk_hangs(rig, impatient, monkeypatch):
    thawed, mkdir, on_the_loop = threading.Event(), Path.mkdir, []

    def frozen(path, *args, **options):
        if threading.current_thread() is threading.main_thread():
            on_the_loop.append(path)
        else:
            thawed.wait(60)
        return mkdir(path, *args, **options)

    rig.publish()
    await rig.start(0)
    await rig.settled()
    monkeypatch.setattr(Path, "mkdir", frozen)
    try:
        rig.links[0].cut = True
        rig.publish(count=10)
        await until(lambda: rig.gateways[0].alarms.listed())
    finally:
        thawed.set()
    assert on_the_loop == []


@pytest.mark.parametrize("is_cut_short", [False, True])
async def test_ad5_no_download_closes_its_files_on_the_loop(
    rig, tmp_path, monkeypatch, is_cut_short
):
    closers = {}

    class Watched(io.FileIO):
        def __init__(self, **_):
            super().__init__(tmp_path / f"spool-{len(closers)}", "w+")
            closers[self] = None

        def close(self):
            closers[self] = closers[self] or threading.current_thread()
            super().close()

    rig.stores.runs_of = tone
    await rig.start(0)
    monkeypatch.setattr(tempfile, "TemporaryFile", Watched)
    monkeypatch.setattr(downloads, "SPOOLED_IN_MEMORY", 1)
    if is_cut_short:
        monkeypatch.setattr(downloads, "MOST_SPOOLED_BYTES", 2000)
    async with (
        aiohttp.ClientSession(rig.urls[0], version=aiohttp.HttpVersion10) as session,
        session.get("/v1/areas/0/samples?from=0&to=5&format=csv") as answer,
    ):
        assert answer.status == (505 if is_cut_short else 200) and await answer.read()
    await until(lambda: all(closers.values()))
    assert len(closers) == 2 and threading.main_thread() not in closers.values()


async def test_sx1_every_route_answers_while_the_disk_hangs(rig, monkeypatch):
    rig.config.gateway.paths = [
        FlowPath(name="Tie", terminals=[PathTerminal(area=2, terminal="I")])
    ]
    rig.stores.acknowledged = lambda *_: asyncio.sleep(0, [])
    rig.publish(mode(), count=5)
    await rig.start(0)
    await rig.settled()
    monkeypatch.setattr(database, "READ_WITHIN_S", 0.05, raising=False)
    values = VALUES | {"end": rig.end, "from": rig.end - 20, "to": rig.end}
    query = "&".join(f"{name}={value}" for name, value in values.items())
    paths = [route.path for route in ROUTES if route.method == "GET" and route.path != "/v1/stream"]
    thread, thawed = rig.gateways[0].database._thread, threading.Event()
    hanging = asyncio.create_task(rig.gateways[0].database.run(lambda _: thawed.wait(60)))
    try:
        answers = {path: await rig.get(f"{path.format(**values)}?{query}") for path in paths}
        for _ in range(50):
            await rig.get("/v1/events")
        assert thread._work_queue.qsize() < 50
    finally:
        thawed.set()
        await hanging
    refused = {path for path, each in answers.items() if b"disk is slow" in each.body}
    assert refused >= {"/v1/events", "/v1/baselines", "/v1/report", "/v1/cluster/changes"}
    assert {answers[path].status for path in refused} == {503}
    monkeypatch.undo()
    assert (await rig.get("/v1/events")).json["events"]


async def test_sx3_the_view_of_the_cluster_goes_on_while_the_disk_hangs(rig, monkeypatch):
    thawed, hanging = threading.Event(), threading.Event()
    monkeypatch.setattr(health, "PERIOD_S", 0.01)
    await rig.start(0)
    monkeypatch.setattr(health, "save_changes", lambda *_: hanging.set() or thawed.wait(60))
    monkeypatch.setattr(health.NodeWatch, "changes", lambda *_: ["a change"])
    try:
        await until(hanging.is_set)
        rig.stores.state = ArchiveHealth([], [], False, ["No store answers."])
        await until(lambda: "No store answers." in rig.gateways[0].problems())
    finally:
        thawed.set()
