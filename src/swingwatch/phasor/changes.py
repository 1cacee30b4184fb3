"""The stations' change bits, and what a new configuration changes for each station."""

import numpy as np
from msgspec.structs import replace

from swingwatch.phasor.codec.channels import block_words
from swingwatch.phasor.codec.configuration import FLOAT_PHASORS, NAME_BYTES, Station
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE, Layout, layout_of
from swingwatch.phasor.codec.framing import kind_of
from swingwatch.phasor.raw import SCALE_IN_DOUBT, SURE, UNREADABLE

ABSENT_STATION = 0xFFFF  # some concentrators set every STAT bit
ABSENT_DATA = 0x8000  # as the standard marks what a concentrator has filled in
COUNTS = 1 << 16  # then a station's change count starts over


def edges(layout: Layout, frames: bytes, before: bytes) -> dict[int, bytes]:
    """Each station's change bit, in every frame in which one turns. If the bits from `before` are
    not known, they are empty, and the first frame counts."""
    if before and 1 not in before and not layout.raised_bits(frames) & STAT_CONFIGURATION_CHANGE:
        return {}
    status = layout.status(frames)
    first = np.frombuffer(before or bytes(len(status)), bool)
    bits = np.c_[first, status & STAT_CONFIGURATION_CHANGE != 0]
    # An absent station keeps the bit that it had.
    is_absent = (status == ABSENT_STATION) | ((status & ABSENT_DATA != 0) & ~bits[:, 1:])
    heard = np.c_[np.zeros_like(first), ~is_absent] * np.arange(bits.shape[1])
    bits = np.take_along_axis(bits, np.maximum.accumulate(heard, axis=1), axis=1)
    turns = [0] * (not before) + np.flatnonzero(np.diff(bits).any(axis=0)).tolist()
    return {at: bits[:, at + 1].tobytes() for at in turns}


def changes_made(old: Station, new: Station) -> int:
    """By its count. One that falls, as after a reset, says nothing."""
    rise = (new.change_count - old.change_count) % COUNTS
    return rise if rise < COUNTS // 2 else 0


def outline(station: Station) -> object:
    """What CFG-2 and CFG-3 both say in the same way."""
    return station.idcode, station.format, len(station.phasors), station.change_count


def risks(old: bytes, new: bytes) -> tuple[bytes, bytes]:
    """The doubt of each station of `old`, and of each of `new`, in a frame of its size that may
    have been sent on either side of the change."""
    layouts = layout_of(old), layout_of(new)
    first, last = (layout.configuration for layout in layouts)
    before, after = by_key(first.stations), by_key(last.stations)
    common, levels = [key for key in before if key in after], dict[object, int]()
    blocks = [list(map(block_words, each.stations)) for each in (first, last)]
    has_moved = layouts[0].frame_bytes == layouts[1].frame_bytes and (
        blocks[0] != blocks[1]
        or any(a != b and a in after for a, b in zip(before, after, strict=True))
    )
    is_in_order = not has_moved and common == [key for key in after if key in before]
    if is_in_order and (first.rate, first.time_base) == (last.rate, last.time_base):
        is_one_form = kind_of(old) == kind_of(new)
        levels = {key: _risk(before[key], after[key], is_one_form) for key in common}
    if before.keys() != after.keys():  # one that has changed may have moved past a new station
        levels = {key: n for key, n in levels.items() if not changes_made(before[key], after[key])}
    of_old, of_new = (bytes(levels.get(key, UNREADABLE) for key in own) for own in (before, after))
    return of_old, of_new


def by_key(stations: tuple[Station, ...]) -> dict[object, Station]:
    """Namesakes can be told apart only by their places."""
    keyed: dict[object, Station] = {}
    for place, station in enumerate(stations):
        key = station.idcode, station.name[:NAME_BYTES].strip()
        keyed[(key, place) if key in keyed else key] = station
    return keyed


def _risk(old: Station, new: Station, is_one_form: bool) -> int:
    if block_words(old) != block_words(new):  # the frames' size dates a change, but only one
        return SURE if changes_made(old, new) == 1 else UNREADABLE
    if not is_one_form:
        return SCALE_IN_DOUBT if outline(old) == outline(new) else UNREADABLE
    if _as_read(old) == _as_read(new) and changes_made(old, new) < 2:
        return SURE
    return SCALE_IN_DOUBT if _unscaled(old) == _unscaled(new) else UNREADABLE


def _as_read(station: Station) -> Station:
    """Without what does not affect its values."""
    if station.format & FLOAT_PHASORS:
        station = replace(station, phasors=tuple(replace(p, scale=1) for p in station.phasors))
    return replace(station, change_count=0)


def _unscaled(station: Station) -> Station:
    """Without what does not affect its frequency and angles."""
    phasors = tuple(replace(phasor, scale=1, float_scale=1) for phasor in station.phasors)
    return replace(station, phasors=phasors, change_count=0)
