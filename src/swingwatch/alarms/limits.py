"""The rules for a terminal's own limits. docs/alarms.md gives them in words.

A terminal has one alarm, whichever of its limits it is over. That alarm goes by the sizes that its
own area sends, and by nothing else. Only the settings say which terminals an area has, so an area
that lies can raise no more than its own terminals' alarms, each of which lasts two minutes.
"""

from collections import deque
from collections.abc import Sequence
from itertools import takewhile
from typing import NamedTuple

from msgspec.structs import replace

from swingwatch.alarms.alarm import Alarm, AlarmEvent, Statement, ended
from swingwatch.alarms.band_sizes import SPANS_S, BandSize, key_of, span_s
from swingwatch.alarms.book import Book, ShelvedBand, ShelvedTone
from swingwatch.alarms.calls import Call, change_for
from swingwatch.alarms.rules import (
    HOLD_S,
    LAPSE_WINDOWS,
    NEWS_FACTOR,
    OVER_LIMIT,
    UNCONFIRMED_HOLD_S,
    Level,
)
from swingwatch.arrays import STEP_S
from swingwatch.config.desk import Limit
from swingwatch.events.sightings import DISPUTED_FACTOR
from swingwatch.events.size import Size
from swingwatch.events.words import Names, area_names

CURRENT_S = 10  # a size is sent with the window after its own
MARGIN = 1.25  # an alarm stays up from a fifth under its limit
FIRST_S = 2 * HOLD_S  # a fast band may raise the alarm before a slow one shows its full size
MOST_TONES, LEAST_TONE_SHARE = 8, 0.1  # that an alarm lists, and of its largest
FIELDS = {"MW": "amplitude_mw", "Mvar": "amplitude_mvar", "%": "amplitude_voltage_pct"}
Shelves = Sequence[tuple[float, float]]


class Band:
    """One limit, and its newest sizes."""

    def __init__(self, limit: Limit) -> None:
        self.limit, self.key = limit, key_of(limit)
        self.sizes = deque[BandSize](maxlen=max(HOLD_S, SPANS_S[1]) // STEP_S + 1)

    def add(self, size: BandSize, now_s: float) -> bool:
        """Whether it is new. The time is the area's word too, so it must be the present."""
        if self.sizes and self.sizes[-1].end > now_s + STEP_S:  # our clock has been put right
            self.sizes.clear()
        is_new = not self.sizes or size.end >= self.sizes[-1].end + STEP_S
        if is_new := is_new and -STEP_S <= now_s - size.end <= CURRENT_S:
            tones = [own for own in size.tones if self.limit.from_hz <= own[0] <= self.limit.to_hz]
            self.sizes.append(size._replace(tones=tones))
        return is_new

    def newest(self, now_s: float) -> BandSize | None:
        is_current = self.sizes and abs(now_s - self.sizes[-1].end) <= CURRENT_S
        return self.sizes[-1] if is_current else None

    def over(self, seconds: int) -> list[BandSize]:
        """The newest sizes that reach back so far. None, if over half of them are missing."""
        if not self.sizes:
            return []
        since = self.sizes[-1].end - seconds
        own = list(takewhile(lambda each: each.end > since, reversed(self.sizes)))
        own += [each for each in self.sizes if since - CURRENT_S <= each.end <= since][-1:]
        return own if own[-1].end <= since and 2 * len(own) > seconds // STEP_S else []

    def lasting(self) -> list[BandSize]:
        """A step in the power shows in every band, but only for as long as the span."""
        return self.over(span_s(self.limit))

    def level(self, size: BandSize, shelves: Shelves = (), held: Level = Level.NONE) -> Level:
        """A level that an alarm has `held` stays until the size is well under its limit."""
        for level, bound, own in (
            (Level.EMERGENCY, self.limit.emergency, size),
            (Level.ALERT, self.limit.alert, size.without(shelves)),
        ):
            if bound and (MARGIN if level <= held else 1) * own.size >= bound:
                return level
        return Level.NONE


class _Excess(NamedTuple):
    level: Level
    share: float  # of the limit for that level
    band: Band
    size: BandSize


class Terminal:
    def __init__(self, area: int, name: str, bands: list[Band]) -> None:
        self.area, self.name, self.bands = area, name, bands
        self._unknown_since: int | None = None  # whether its alarm holds, for lack of sizes

    def change(
        self, book: Book, alarm: Alarm | None, now_s: float, names: Names
    ) -> AlarmEvent | None:
        """`alarm` is the one that is up for it."""
        bands = [each for each in self.bands if each.newest(now_s)]
        now = max((each.sizes[-1].end for each in bands), default=round(now_s))
        if alarm is None:
            self._unknown_since = None
        if self.area in book.shelved_at(now_s):
            return ended("shelved", alarm, now) if alarm else None
        shelves = self.shelves(book, now_s)
        lasted = [(b, min((b.level(s, shelves) for s in b.lasting()), default=0)) for b in bands]
        worst = _worst([(band, Level(level)) for band, level in lasted if level], shelves)
        if worst and (
            not alarm or worst.level > alarm.rank or _has_outgrown(alarm, worst, shelves)
        ):
            level = max(worst.level, alarm.rank) if alarm else worst.level
            call = Call(alarm, self._said(worst, names), level, is_urgent=True)
            return change_for(call, now, book.taken_ids())
        return self._lowered(alarm, bands, shelves, now, names) if alarm else None

    def shelves(self, book: Book, now_s: float) -> Shelves:
        own: list[ShelvedBand | ShelvedTone] = [*book.bands_at(now_s)]
        own += (t for t in book.tones_at(now_s) if (t.area, t.terminal) == (self.area, self.name))
        return [(each.from_hz, each.to_hz) for each in own]

    def statement(self, book: Book, now_s: float, names: Names) -> Statement | None:
        """Its newest figures, while it is over a limit."""
        shelves = self.shelves(book, now_s)
        levels = [(b, b.level(s, shelves)) for b in self.bands if (s := b.newest(now_s))]
        worst = _worst([(band, level) for band, level in levels if level], shelves)
        return self._said(worst, names) if worst else None

    def _lowered(
        self, alarm: Alarm, bands: list[Band], shelves: Shelves, now: int, names: Names
    ) -> AlarmEvent | None:
        is_due = now - alarm.changed_at >= UNCONFIRMED_HOLD_S
        own = [band for band in self.bands if _is_about(alarm, band.limit)]
        if not own:
            text = f"{alarm.text} It has that limit no longer."
            return ended("lapsed", replace(alarm, text=text), now) if is_due else None
        if not all(band in bands and band.over(HOLD_S) for band in own):
            self._unknown_since = self._unknown_since or now
            is_lapsed = now - self._unknown_since >= LAPSE_WINDOWS * STEP_S
            return ended("lapsed", alarm, now) if is_lapsed else None
        self._unknown_since = None

        def held(shelves: Shelves) -> _Excess | None:
            sizes = {b: b.over(HOLD_S) or list(b.sizes) for b in bands}
            levels = [(b, max(b.level(s, shelves, alarm.rank) for s in sizes[b])) for b in bands]
            return _worst([(band, level) for band, level in levels if level], shelves)

        if (worst := held(shelves)) is None:
            if held(()):
                return ended("shelved", alarm, now)
            return ended("cleared", alarm, now) if is_due else None
        said = self._said(worst, names)
        parts = zip(said.size.parts, alarm.size.parts, strict=True)
        is_news = any((new or 0) > NEWS_FACTOR * (old or 0) for new, old in parts)
        is_news &= is_due or (now - alarm.changed_at >= HOLD_S and now - alarm.raised_at < FIRST_S)
        level = min(worst.level, alarm.rank) if is_due else alarm.rank
        return change_for(Call(alarm, said, level, is_news=is_news), now, ())

    def _said(self, worst: _Excess, names: Names) -> Statement:
        limit, size = worst.band.limit, worst.size
        hz = size.tones[0][0] if size.tones else limit.from_hz
        bound = limit.emergency if worst.level == Level.EMERGENCY else limit.alert
        area = area_names([self.area], names)
        held = ", and it has not stayed well under that" * (worst.share < 1)
        text = (
            f"{OVER_LIMIT.title}: {self.name} swings by {size_words(size.size, limit)} at"
            f" {hz:.2f} Hz. Its {worst.level.word} limit from {limit.band} is"
            f" {size_words(bound or 0, limit)}{held}. Unconfirmed, from {area} alone."
        )
        sizes = Size(0.0).fields()
        sizes[FIELDS[limit.unit]] = round(size.size, 3)
        return Statement(
            kind="unconfirmed",
            text=text,
            terminal=self.name,
            tones_mw=self._tones_mw(size.end),
            seen_at=size.end,
            frequency_hz=round(hz, 3),
            areas=[self.area],
            **sizes,
        )

    def _tones_mw(self, end: int) -> list[tuple[float, float]]:
        sizes = (band.newest(end) for band in self.bands if band.limit.unit == "MW")
        tones = sorted((own for size in sizes if size for own in size.tones), key=lambda t: -t[1])
        large = (own for own in tones[:MOST_TONES] if own[1] >= LEAST_TONE_SHARE * tones[0][1])
        return [(round(hz, 3), round(mw, 1)) for hz, mw in large]


def size_words(size: float, limit: Limit) -> str:
    figure = f"{size:.3g}" if size < 1000 else f"{size:.0f}"
    return f"{figure}% of voltage" if limit.unit == "%" else f"{figure} {limit.unit}"


def _worst(levels: list[tuple[Band, Level]], shelves: Shelves) -> _Excess | None:
    found = []
    for band, level in levels:
        is_emergency, limit = level == Level.EMERGENCY, band.limit
        size = band.sizes[-1] if is_emergency else band.sizes[-1].without(shelves)
        bound = limit.emergency if is_emergency else limit.alert
        found.append(_Excess(level, size.size / (bound or 1), band, size))
    return max(found, key=lambda each: each[:2], default=None)


def _has_outgrown(alarm: Alarm, worst: _Excess, shelves: Shelves) -> bool:
    """Whether it has lasted at four times the size that was acknowledged, as for other alarms."""
    seen = alarm.acknowledged_size.fields()[FIELDS[worst.band.limit.unit]]
    if alarm.acknowledged_at is None or not seen:
        return False
    unshelved = () if worst.level == Level.EMERGENCY else shelves
    return all(s.without(unshelved).size >= DISPUTED_FACTOR * seen for s in worst.band.lasting())


def _is_about(alarm: Alarm, limit: Limit) -> bool:
    is_in_band = limit.from_hz - 1e-3 <= (alarm.frequency_hz or 0) <= limit.to_hz + 1e-3
    return is_in_band and getattr(alarm, FIELDS[limit.unit]) is not None
