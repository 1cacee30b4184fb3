"""Real ledger members, coordinators and gateways, each a process. One more process plays 40 areas
over real links, and prints the alarm log. Areas 0 to 3 lie.

Run it from the project's root, with an empty folder as its argument."""

import asyncio
import json
import os
import sys
import time
from pathlib import Path

import aiohttp
import msgspec
from support.scenes import QUIET, voting

from bench.notices.cluster import fit_of
from swingwatch.cluster.local import create_local
from swingwatch.cluster.supervisor import Supervisor
from swingwatch.config import NodeContext
from swingwatch.estimator.model import GROWING, OSCILLATING
from swingwatch.estimator.report import encode_report
from swingwatch.gateway.tokens import add_token
from swingwatch.net.addresses import free_port
from swingwatch.net.links import keep_linked
from swingwatch.nodes.area import COORDINATOR_LIMITS
from swingwatch.protocol.messages import Health, WindowClosed
from swingwatch.protocol.timing import latest_end

AREAS, LIARS, WINDOWS = 40, range(4), 10
SHELVE = "/v1/alarms/shelve?from_hz=0.75&to_hz=0.85"
# Area 10 has a rough vote, 11 a swing beside the shelved band, and 12 one near the slowest.
HONEST = {
    10: voting([(0.4, -0.5, 4, 6, 0, 0.9)], fit_of([(0.4, 6, OSCILLATING)])),
    11: fit_of([(0.725, 18, GROWING)]),
    12: fit_of([(0.09, 18, GROWING)]),
}
LIE = voting([(0.4, -1, 0.01, 50, 0, 1)], fit_of([(0.752, 18, GROWING), (0.073, 18, GROWING)]))


class Area:
    def __init__(self):
        self.links = {}

    def link_up(self, link):
        self.links[link.peer] = link

    def link_down(self, link):
        del self.links[link.peer]

    def received(self, link, payload):
        pass


async def report_a_window(areas, fits):
    await asyncio.sleep(2.001 - time.time() % 2)
    end = latest_end(time.time())
    for number, area in enumerate(areas):
        report = encode_report(fits.get(number, QUIET))
        said = WindowClosed(end, report, time.time(), float(end), None, Health())
        for link in list(area.links.values()):
            link.send(msgspec.msgpack.encode(said))


async def story(context):
    config, areas = context.config, [Area() for _ in range(AREAS)]
    links = []
    for number, area in enumerate(areas):
        own = NodeContext(context.root, config, f"area-{number}")
        for node in config.with_role("coordinator"):
            links.append(asyncio.create_task(keep_linked(own, node, area, COORDINATOR_LIMITS)))
    gateway = config.with_role("gateway")[0]
    headers = {"Authorization": f"Bearer {add_token(context.root, 'day', 'operator')}"}
    url = f"http://{gateway.host}:{gateway.port}"
    async with aiohttp.ClientSession(url, headers=headers, raise_for_status=True) as session:
        while True:
            await report_a_window(areas, {})
            try:
                latest = await (await session.get("/v1/windows/latest")).json()
                if latest["reason"] == "quiet":
                    await session.post(SHELVE)
                    break
            except aiohttp.ClientError:
                continue
        lies = dict.fromkeys(LIARS, LIE) if "--honest" not in sys.argv else {}
        for fits in [HONEST | lies] * WINDOWS + [{}] * 3:
            await report_a_window(areas, fits)
        print(json.dumps(await (await session.get("/v1/alarms/log")).json()), flush=True)
    os._exit(0)


if __name__ == "__main__":
    root = Path(sys.argv[1])
    config = create_local(root, AREAS, free_port())
    nodes = config.with_role("ledger", "store", "coordinator", "gateway")
    sys.exit(Supervisor(root, config, nodes).run(100, story))
