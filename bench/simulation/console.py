"""A person at the console, who lists and acknowledges alarms, and downloads samples."""

import asyncio
import random
import time
from contextlib import suppress

import aiohttp
import msgspec

from bench.simulation.cluster import Cluster
from swingwatch.cluster.survey import gateway_urls
from swingwatch.drill import observations as seen
from swingwatch.drill.history import FramesDigest
from swingwatch.phasor.codec.framing import FrameSplitter, Kind, idcode_of, kind_of

LOOK_EVERY_S, ANSWER_S = 3.0, 2.0
ACKNOWLEDGED_SHARE = 0.1  # of the alarms, at each look
DOWNLOADED_S = 4.0


class Operator:
    def __init__(self, cluster: Cluster, session: aiohttp.ClientSession) -> None:
        self.urls, self._history, self._session = (
            gateway_urls(cluster.config),
            cluster.history,
            session,
        )

    async def ask(self, url: str, path: str, method: str = "GET") -> bytes | None:
        """The answer of a route under `/v1/`, unless it is an error or comes late."""
        with suppress(aiohttp.ClientError, OSError):
            async with asyncio.timeout(ANSWER_S):
                async with self._session.request(method, f"{url}/v1/{path}") as response:
                    return await response.read() if response.ok else None
        return None

    async def run(self) -> None:
        while True:
            looks = map(self._look, self.urls)
            await asyncio.gather(*looks, self._download(), asyncio.sleep(LOOK_EVERY_S))

    async def _look(self, url: str) -> None:
        if not (body := await self.ask(url, "alarms")):
            return
        self._history.append(seen.AlarmsListed(url, time.time(), body))
        for alarm in msgspec.json.decode(body)["alarms"]:
            is_due = alarm["recorded"] and not alarm["acknowledged_at"]
            if is_due and random.random() < ACKNOWLEDGED_SHARE:
                path = f"alarms/{alarm['id'].replace('+', '%2B')}/acknowledge"
                if await self.ask(url, path, "POST"):
                    self._history.append(seen.AlarmAcknowledged(url, time.time(), alarm["id"]))

    async def _download(self) -> None:
        """Of the range that was last shown. The recorder judges whether a replay must succeed."""
        shown = (each for each in reversed(self._history) if isinstance(each, seen.Acknowledged))
        if not (last := next(shown, None)) or not last.ranges:
            return
        (from_s, to_s), asked_s, digest = last.ranges[-1], time.time(), FramesDigest()
        from_s = max(from_s, to_s - DOWNLOADED_S)
        path = f"areas/{last.area}/samples?from={from_s!r}&to={to_s!r}"
        if (body := await self.ask(random.choice(self.urls), path)) is not None:
            splitter = FrameSplitter()
            for frame in splitter.feed(body) + splitter.finish():
                digest.add(idcode_of(frame), frame * (kind_of(frame) == Kind.DATA))
            self._history.append(seen.Replayed(last.area, asked_s, from_s, to_s, digest.text()))
