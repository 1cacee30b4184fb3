"""Takes the band sizes that areas send, and judges each terminal by its own limits."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress

from swingwatch.alarms.alarm import AlarmEvent, Statement
from swingwatch.alarms.band_sizes import decode, name_of
from swingwatch.alarms.book import Book
from swingwatch.alarms.limits import Band, Terminal
from swingwatch.config.desk import Limit
from swingwatch.events.words import Names, area_names
from swingwatch.gateway.alarms.log import AlarmLog
from swingwatch.gateway.coordinators import Coordinators
from swingwatch.gateway.history.band_trends import BandTrends
from swingwatch.ledger.client import Unavailable
from swingwatch.phasor.names import folded

LOOK_EVERY_S = 0.25
UNWATCHED_AFTER_S = 60  # an area that starts has no sizes until it has a whole span


class Terminals:
    def __init__(
        self, log: AlarmLog, coordinators: Coordinators, names: Names, now_s: Callable[[], float]
    ) -> None:
        self._log, self._coordinators, self._names, self._now_s = log, coordinators, names, now_s
        self.trends: BandTrends | None = None
        self.terminals: dict[tuple[int, str], Terminal] = {}
        self._limits: Sequence[Limit] = []
        self._heard: dict[int, bytes] = {}  # by area, the sizes that it last sent
        self._looks = 0  # since the limits last changed
        self._has_news = asyncio.Event()

    def take_limits(self, limits: Sequence[Limit]) -> None:
        """A limit whose levels have changed keeps its sizes."""
        if limits == self._limits:
            return
        known = {band.key: band.sizes for band in self.bands()}
        names: dict[tuple[int, str], str] = {}  # the first spelling of each
        self._limits, self.terminals, self._looks = limits, {}, 0
        for limit in limits:
            name = names.setdefault((limit.area, folded(limit.terminal)), limit.terminal)
            band = Band(limit)
            band.sizes = known.get(band.key, band.sizes)
            self._terminal(limit.area, name).bands.append(band)

    def bands(self) -> list[Band]:
        return [band for terminal in self.terminals.values() for band in terminal.bands]

    async def run(self, judged_sequence: Callable[[], int]) -> None:
        """Their alarms bear on the records' own. So each change says how far those have been
        judged, or a gateway that starts would judge them again by it."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_listening())
            tasks.create_task(self._keep_judging(judged_sequence))

    def statements(self, book: Book) -> dict[str, Statement]:
        """The newest figures of their alarms, by id."""
        up = {a.id: self._terminal(a.areas[0], a.terminal) for a in book.active() if a.terminal}
        said = {key: own.statement(book, self._now_s(), self._names) for key, own in up.items()}
        return {key: own for key, own in said.items() if own}

    def problems(self) -> list[str]:
        """A limit that is not watched must not pass for one that is kept."""
        now_s, lacking = self._now_s(), []
        for band in self.bands() if self._looks * LOOK_EVERY_S > UNWATCHED_AFTER_S else ():
            limit, size = band.limit, band.newest(now_s)
            if size is None or size.up_to_hz < limit.to_hz:
                where = f"{limit.terminal} in {area_names([limit.area], self._names)}"
                part = f"above {size.up_to_hz:g} Hz" if size else f"from {limit.band}"
                lacking.append(f"The limit of {where} is not watched {part}")
        others = f", nor are {len(lacking) - 1} more" * (len(lacking) > 1)
        return [f"{each}{others}." for each in lacking[:1]]

    def listen(self) -> None:
        if not self._limits:
            return
        areas, now_s, news = self._coordinators.areas(), self._now_s(), {}
        for area in {area for area, _ in self.terminals} & areas.keys():
            if (sent := areas[area].band_sizes) != self._heard.get(area):
                self._heard[area], news[area] = sent, decode(sent)
        for band in self.bands() if news else ():
            size = news.get(band.limit.area, {}).get(band.key)
            if size and band.add(size, now_s) and self.trends:
                least = min(band.lasting(), key=lambda each: each.size, default=None)
                lasting, is_over = (least.size, bool(band.level(least))) if least else (0.0, False)
                self.trends.add(name_of(band.limit), size.end, size.size, lasting, is_over)

    async def _keep_listening(self) -> None:
        """Apart from the judging, so that a slow ledger leaves no gap in the sizes."""
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            self.listen()
            self._looks += 1
            if self._looks % 4 == 0:
                self._has_news.set()

    async def _keep_judging(self, judged_sequence: Callable[[], int]) -> None:
        while True:
            await self._has_news.wait()
            self._has_news.clear()
            with suppress(Unavailable):
                if self._log.length is not None and self._next_change(self._log.book):
                    await self._log.commit(self._next_change, judged_sequence())

    def _terminal(self, area: int, name: str) -> Terminal:
        if (area, name) not in self.terminals:
            self.terminals[area, name] = Terminal(area, name, [])
        return self.terminals[area, name]

    def _next_change(self, book: Book) -> AlarmEvent | None:
        up = {(a.areas[0], a.terminal): a for a in book.active() if a.terminal}
        for place in {**self.terminals, **up}:
            terminal = self._terminal(*place)
            event = terminal.change(book, up.get(place), self._now_s(), self._names)
            if event and event.at > self._last_change_s(book, place):
                return event
        return None

    def _last_change_s(self, book: Book, place: tuple[int, str]) -> float:
        """Sizes that are no newer have been judged, perhaps by another gateway."""
        alarms = *book.alarms.values(), *(each.alarm for each in self._log.history)
        own = (a for a in alarms if a.terminal and (a.areas[0], a.terminal) == place)
        return max((each.changed_at for each in own), default=0.0)
