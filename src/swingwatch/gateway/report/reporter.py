"""Gathers what a report needs, and has another process draw it: matplotlib would cost the gateway
60 MiB, and hold up the records for seconds."""

import asyncio
import pickle
import sys

from swingwatch.config import NodeContext
from swingwatch.events import Event
from swingwatch.gateway.alarms.alarm import AlarmEvent
from swingwatch.gateway.alarms.rules import settings_at
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.report.material import (
    Material,
    WindowReading,
    areas_of_interest,
    most_precise_mode,
    span_shown,
)
from swingwatch.gateway.waveforms import WaveformReader
from swingwatch.swing import same_swing

MOST_WAITING = 4
DRAW_S = 60.0
AREAS_DRAWN = 3


class Busy(Exception):
    pass


class Reporter:
    def __init__(self, context: NodeContext, feed: Feed, waveforms: WaveformReader) -> None:
        self._context, self._feed, self._waveforms = context, feed, waveforms
        self._turn, self._waiting = asyncio.Lock(), 0

    async def report(self, event: Event, alarms: list[AlarmEvent]) -> bytes:
        """HTML. Raises Busy or Unavailable. It says so if the raw samples cannot be had."""
        if self._waiting >= MOST_WAITING:
            raise Busy("too many reports are being drawn")
        self._waiting += 1
        try:
            async with self._turn:
                return await _drawn(await self._gather(event, alarms))
        finally:
            self._waiting -= 1

    async def _gather(self, event: Event, alarms: list[AlarmEvent]) -> Material:
        config, now_s = self._context.config, self._feed.clock.now_s()
        from_s, to_s = span_shown(event, now_s)
        readings = await self._readings(event, from_s, to_s)
        areas = areas_of_interest(event, readings, config.area_ids())
        unfitted = [] if most_precise_mode(readings) else areas
        return Material(
            event=event,
            from_s=from_s,
            to_s=to_s,
            readings=readings,
            waveforms=await self._waveforms.read_all(areas[:AREAS_DRAWN], from_s, to_s),
            at_peak=await self._waveforms.shape(unfitted, event.frequency_hz, event.peak_at),
            alarms=alarms,
            names={node.number: node.label for node in config.with_role("area")},
            area_ids=config.area_ids(),
            settings=settings_at(event.frequency_hz, config.gateway),
            gateway=self._context.name,
            made_at=now_s,
        )

    async def _readings(self, event: Event, from_s: int, to_s: int) -> list[WindowReading]:
        """What each window's standing version says of that swing."""
        hz, last = event.frequency_hz, to_s if event.end is None else min(to_s, event.end)
        return [
            WindowReading(
                record.window.end,
                next((m for m in record.modes if same_swing(m.frequency_hz, hz)), None),
                next((w for w in record.withheld if same_swing(w.frequency_hz, hz)), None),
            )
            async for page in self._feed.standing(event.series, max(from_s, event.start), last)
            for record in page
        ]


async def _drawn(material: Material) -> bytes:
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-P", "-m", "swingwatch.gateway.report.page", stdin=pipe, stdout=pipe
    )
    try:
        async with asyncio.timeout(DRAW_S):
            page, _ = await process.communicate(pickle.dumps(material))
    except TimeoutError:
        raise Busy("the report took too long to draw") from None
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    if process.returncode:
        raise RuntimeError(f"the report's process ended with {process.returncode}")
    return page
