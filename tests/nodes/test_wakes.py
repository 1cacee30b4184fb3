"""Live areas that seldom wake: what that costs them, and what they must still notice and keep."""

import asyncio
import os
import time
from contextlib import AsyncExitStack
from functools import partial
from signal import SIGKILL

import numpy as np
import psutil
import pytest
from support.pmu import Device, configuration, frames
from support.site import fetch, patiently, within
from support.waiting import PROGRAM_PATIENCE_S

from swingwatch.cluster.presence import holder
from swingwatch.phasor.codec.framing import Command, FrameSplitter, Kind, kind_of, second_of

pytestmark = pytest.mark.slow
AREAS = 3


def is_started(device):
    """It has no CFG-3, and ignores the request that an area repeats over UDP."""
    return [own for own in device.commands if own != Command.SEND_CFG3][-1:] == [Command.START]


class Grid:
    """Calm PMUs for `up --streams`, each area with two."""

    def __init__(self, site, route):
        self.site, self.route, self.ahead_s = site, route, -0.06
        configurations = [configuration(2, first_idcode=1 + 2 * n) for n in range(AREAS)]
        own = [configuration(2 * AREAS)] if route == "split" else configurations
        self.devices = list(map(Device, own))

    async def send(self):
        rng, sent = np.random.default_rng(0), int(time.time() * 30)
        while True:
            await asyncio.sleep(0.004)
            if (due := int((time.time() + self.ahead_s) * 30) + 1) <= sent:
                continue
            sent = max(sent, due - 30) if self.route == "udp" else sent  # it keeps no backlog
            for each in filter(is_started, self.devices):
                hz = rng.normal(60, 2e-4, (len(each.config.stations), due - sent))
                each.send(frames(each.config, sent / 30, due / 30, 0, frequency_hz=hz))
            sent = due

    async def sees(self, seconds, condition):
        return await asyncio.to_thread(within, seconds, condition)

    def api(self, path):
        return fetch(f"http://127.0.0.1:{self.site.port}/v1/{path}") or {}


@pytest.fixture(params=["tcp", "udp", "split"])
async def grid(request, site):
    grid, is_udp = Grid(site, request.param), request.param == "udp"
    async with AsyncExitStack() as stack:
        served = (each.on_udp() if is_udp else each.on_tcp() for each in grid.devices)
        ports = [await stack.enter_async_context(each) for each in served]
        text = 'trusted_sources = ["127.0.0.1"]\n'
        for area in range(AREAS):
            own = f"stations = [{2 * area + 1}, {2 * area + 2}]"
            own = own if grid.route == "split" else f'transport = "{grid.route}"'
            own += ", distinct = true"
            where = f'host = "127.0.0.1", port = {ports[area % len(ports)]}, idcode = 7'
            text += f"[[areas]]\nid = {area}\nstreams = [{{ {where}, {own} }}]\n"
        (streams := site.folder / "streams.toml").write_text(text)
        stack.callback(asyncio.create_task(grid.send()).cancel)
        site.up("--streams", streams)
        stack.push_async_callback(asyncio.to_thread, site.stop, "up")
        assert await grid.sees(
            PROGRAM_PATIENCE_S, lambda: grid.api("windows/latest").get("reason") == "quiet"
        )
        yield grid


async def test_a_quiet_area_seldom_wakes_and_yet_a_pause_of_its_machine_soon_shows(grid):
    """Each store's answer may be a wake-up too, and so may the leader's question for ambient modes.
    These PMUs jitter by 4 ms, which must cost no wake-up.

    A machine whose clocks stood still for 40 s sees just this: the PMUs are that far ahead at once.
    """
    area = psutil.Process(holder(grid.site.root, "area-1"))
    await asyncio.sleep(4)
    before = area.num_ctx_switches().voluntary
    await asyncio.sleep(16)
    wakes = (area.num_ctx_switches().voluntary - before) / 8

    await asyncio.sleep((0.3 - time.time()) % 2)  # so the next close is 1.7 s away
    assert await grid.sees(0, grid.site.latest)
    grid.ahead_s, resumed_s = 40, time.time()
    assert await grid.sees(5, lambda: not grid.site.latest())
    print(f"{grid.route}: {wakes} wake-ups; in doubt after {time.time() - resumed_s:.2f} s")
    assert time.time() < resumed_s + 1.5
    assert wakes <= {"tcp": 8, "udp": 14, "split": 12}[grid.route]


@pytest.mark.parametrize(
    ("grid", "node"),
    [("tcp", "area-1"), ("split", "area-1"), ("split", "splitter-0")],
    indirect=["grid"],
)
async def test_frames_that_a_killed_process_had_not_read_are_stored(grid, node):
    def ranges():
        return grid.api("areas/1/acknowledged").get("ranges", [[0, 0]])

    await asyncio.sleep((1.5 - time.time()) % 2)
    os.kill(holder(grid.site.root, node), SIGKILL)
    second, out = int(time.time()), grid.site.folder / "out.c37"
    assert await grid.sees(PROGRAM_PATIENCE_S, lambda: ranges()[-1][1] > second + 8)
    span = "--from", second - 1, "--to", second + 2, "--out", out
    await asyncio.to_thread(grid.site.must, "replay", "--dir", grid.site.root, "--area", 1, *span)
    stored = [f for f in FrameSplitter().feed(out.read_bytes()) if kind_of(f) == Kind.DATA]
    counts = np.bincount([second_of(each) - second + 1 for each in stored]).tolist()
    assert counts == [30, 30, 30]
    assert any(start <= second - 1 and second + 2 <= end + 0.002 for start, end in ranges())


def test_a_killed_area_loses_no_frame_of_a_device_that_serves_two_connections(site):
    """The simulated sensors do. The device above sends nothing while it is being asked."""

    def ranges_past(time_s):
        ranges = (fetch(f"http://127.0.0.1:{site.port}/v1/areas/1/acknowledged") or {}).get(
            "ranges"
        )
        return ranges and ranges[-1][1] > time_s and ranges

    site.up("--areas", 4)
    before = patiently(partial(ranges_past, time.time() + 8))
    time.sleep((1.5 - time.time()) % 2)
    os.kill(holder(site.root, "area-1"), SIGKILL)
    assert len(patiently(partial(ranges_past, time.time() + 8))) == len(before)
