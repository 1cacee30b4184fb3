"""Gathers what a report needs, and has another process draw it."""

from contextlib import suppress
from functools import partial
from typing import BinaryIO

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.alarms.rules import settings_at
from swingwatch.alarms.shift import Deed
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.config import NodeContext
from swingwatch.events import Event
from swingwatch.gateway.aside import done_aside
from swingwatch.gateway.feed import Feed
from swingwatch.gateway.report.material import (
    Day,
    Material,
    areas_of,
    areas_of_interest,
    fitted_shape,
    span_shown,
)
from swingwatch.gateway.waveforms import WaveformReader, rate_for
from swingwatch.record import Mode
from swingwatch.signals.swing import same_swing

DRAW_S = 60.0
AREAS_DRAWN = 3


class Reporter:
    def __init__(self, context: NodeContext, feed: Feed, waveforms: WaveformReader) -> None:
        self._context, self._feed, self._waveforms = context, feed, waveforms

    async def report(
        self, event: Event, alarms: list[AlarmEvent], notes: list[Deed] | None
    ) -> bytes:
        """Returns its HTML, even without raw samples. Raises Busy or Unavailable."""
        config, now_s = self._context.config, self._feed.clock.now_s()
        from_s, to_s = span_shown(event, now_s, rate := rate_for(event.frequency_hz))
        hz, last = event.frequency_hz, min(to_s, event.end or to_s)
        modes: dict[int, Mode] = {}
        shaped: list[tuple[Mode, list[int]]] = []
        ranges_pct: dict[int, tuple[float, float]] = {}
        async for page in self._feed.standing(event.series, max(from_s, event.start), last):
            for record in page:
                near = (each for each in record.modes if same_swing(each.frequency_hz, hz))
                if mode := next(near, None):
                    modes[record.window.end] = mode
                    shaped.append((mode, areas_of(record)))
                held = [each for each in record.withheld if same_swing(each.frequency_hz, hz)]
                if held and (range_pct := held[0].damping_range_pct):
                    ranges_pct[record.window.end] = range_pct
        fitted = fitted_shape(shaped)
        areas = areas_of_interest(event, fitted, config.area_ids())
        shape, waveforms = fitted, []
        with suppress(ArchiveUnavailable):  # the page then says that it has no samples
            shape = fitted or await self._waveforms.shape(areas, hz, event.peak_at)
            waveforms = await self._waveforms.read_all(areas[:AREAS_DRAWN], from_s, to_s, rate)
        material = Material(
            event=event,
            from_s=from_s,
            to_s=to_s,
            modes=modes,
            ranges_pct=ranges_pct,
            shape=shape,
            is_shape_fitted=bool(fitted),
            waveforms=waveforms,
            alarms=alarms,
            notes=notes,
            names={node.number: node.label for node in config.with_role("area")},
            settings=settings_at(hz, config.gateway),
            gateway=self._context.name,
            made_at=now_s,
        )
        return await drawn(material)


async def drawn(material: Material | Day) -> bytes:
    return await done_aside(partial(_draw, material), DRAW_S)


def _draw(material: Material | Day, output: BinaryIO) -> None:
    from swingwatch.gateway.report import daily, page  # only that process loads matplotlib

    output.write(daily.page_of(material) if isinstance(material, Day) else page.page_of(material))
