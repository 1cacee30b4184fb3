"""A person at the console, who reads its views, deals with alarms and downloads samples."""

import asyncio
import random
import time
from contextlib import suppress
from itertools import cycle
from urllib.parse import quote

import aiohttp
import msgspec

from bench.simulation.cluster import Cluster
from drill import observations as seen
from drill.answer_checks import longest_wait_s
from drill.history import FramesDigest, Span
from swingwatch.cluster.survey import gateway_urls
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import FrameSplitter, Kind, idcode_of, kind_of

LOOK_EVERY_S = 3.0
VIEWS = ["metrics", "v1/trend?seconds=60", "v1/events"]  # one at each look
ACKNOWLEDGED_SHARE = 0.1  # of the alarms, at each look
DOWNLOADED_S = 4.0
SHELVED_S = [4, 10, 30]


class Operator:
    def __init__(
        self, cluster: Cluster, session: aiohttp.ClientSession, shelved_share: float
    ) -> None:
        self.urls, self._areas = gateway_urls(cluster.config), cluster.config.area_ids()
        self._history, self._session = cluster.history, session
        self._shelved_share = shelved_share

    async def ask(self, url: str, path: str, method: str = "GET") -> bytes | None:
        """Notes the answer, and returns it unless it is an error. `path` is like `v1/alarms`."""
        asked_s, status, body = time.time(), None, b""
        patience = aiohttp.ClientTimeout(longest_wait_s(path) + 1)
        with suppress(aiohttp.ClientError, OSError):
            async with self._session.request(method, f"{url}/{path}", timeout=patience) as response:
                body, status = await response.read(), response.status
        self._history.append(seen.Asked(url, path, asked_s, time.time(), status, body))
        return body if status == 200 else None

    async def shelve(self, for_s: float) -> None:
        """Every band, on the first gateway that takes it."""
        for url in random.sample(self.urls, len(self.urls)):
            path = f"v1/alarms/shelve?from_hz=0&to_hz=99&seconds={for_s:.0f}"
            if await self.ask(url, path, "POST"):
                break

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for view in cycle(VIEWS):
                area = random.choice(self._areas)
                for url in self.urls:
                    tasks.create_task(self._look_at_alarms(url))
                    tasks.create_task(self.ask(url, "v1/areas"))
                    tasks.create_task(self.ask(url, view))
                    tasks.create_task(self._download(url, area))
                await asyncio.sleep(LOOK_EVERY_S)

    async def _look_at_alarms(self, url: str) -> None:
        body = await self.ask(url, "v1/alarms")
        for alarm in msgspec.json.decode(body)["alarms"] if body else ():
            is_due = alarm["recorded"] and not alarm["acknowledged_at"]
            if is_due and random.random() < ACKNOWLEDGED_SHARE:
                await self.ask(url, f"v1/alarms/{quote(alarm['id'])}/acknowledge", "POST")
            if alarm["frequency_hz"] and random.random() < self._shelved_share / len(self.urls):
                await self.shelve(random.choice(SHELVED_S))

    async def _download(self, url: str, area: int) -> None:
        """The newest that is acknowledged. The recorder judges whether a replay must succeed."""
        if not (body := await self.ask(url, f"v1/areas/{area}/acknowledged")):
            return
        answer = msgspec.json.decode(body)
        spans: list[tuple[int | None, Span]] = [(None, span) for span in answer["ranges"][-1:]]
        for name, own in answer["streams"].items():
            spans += [(int(name.rpartition("/")[2]) - 1, span) for span in own]
        if not spans:
            return
        (stream, (from_s, to_s)), asked_s = random.choice(spans), time.time()
        from_s, digest = max(from_s, to_s - DOWNLOADED_S), FramesDigest()
        path = f"v1/areas/{area}/samples?from={from_s}&to={to_s}"
        if (body := await self.ask(url, path)) is not None:
            splitter, layouts = FrameSplitter(), {}
            for frame in splitter.feed(body) + splitter.finish():
                idcode = idcode_of(frame)
                if kind_of(frame) in (Kind.CFG2, Kind.CFG3):
                    layouts[idcode] = layout_of(frame)
                elif kind_of(frame) == Kind.DATA and stream in (None, idcode - 1):
                    digest.add(idcode, frame, layouts[idcode].stamps_s(frame))
            replay = seen.Replayed(area, asked_s, from_s, to_s, digest.text(), stream=stream)
            replay.stamped = digest.stamped()
            self._history.append(replay)
