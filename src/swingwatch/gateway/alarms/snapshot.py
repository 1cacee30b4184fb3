"""Packs the book, so that the fullest one fits an entry of the log.

Most of a full book is the figures of its alarms' areas. They are packed apart, in the order of
`areas` and without their keys."""

import bz2
import zlib
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from swingwatch.alarms.alarm import Alarm
from swingwatch.alarms.book import Book
from swingwatch.alarms.rules import LevelName

Value = TypeVar("Value")
Figures = list[tuple[list[LevelName | None], list[float | None], list[int | None]]]


def packed(book: Book) -> tuple[bytes, bytes]:
    figures = [
        [list(map(own.get, a.areas)) for own in (a.area_levels, a.area_hz, a.area_grew_at)]
        for a in _alarms_in(book)
    ]
    owed = {
        key: replace(each, event=replace(each.event, alarm=_bare(each.event.alarm)))
        for key, each in book.owed.items()
    }
    bare = replace(book, alarms={key: _bare(each) for key, each in book.alarms.items()}, owed=owed)
    return zlib.compress(msgspec.json.encode(bare)), bz2.compress(msgspec.json.encode(figures))


def unpacked(bare: bytes, figures: bytes | None) -> Book:
    book = msgspec.json.decode(zlib.decompress(bare), type=Book)
    if figures:
        listed = msgspec.json.decode(bz2.decompress(figures), type=Figures)
        for alarm, (levels, places, times) in zip(_alarms_in(book), listed, strict=True):
            alarm.area_levels = _by_area(alarm, levels)
            alarm.area_hz, alarm.area_grew_at = _by_area(alarm, places), _by_area(alarm, times)
    return book


def _alarms_in(book: Book) -> list[Alarm]:
    return [*book.alarms.values(), *(each.event.alarm for each in book.owed.values())]


def _bare(alarm: Alarm) -> Alarm:
    return replace(alarm, area_levels={}, area_hz={}, area_grew_at={})


def _by_area(alarm: Alarm, values: list[Value | None]) -> dict[int, Value]:
    return {area: own for area, own in zip(alarm.areas, values, strict=True) if own is not None}
