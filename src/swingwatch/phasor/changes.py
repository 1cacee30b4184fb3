"""The stations' change bits, and what a new configuration changes for each station."""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from swingwatch.arrays import Flags
from swingwatch.phasor.codec.channels import block_words
from swingwatch.phasor.codec.configuration import FLOAT_PHASORS, Station
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE, STAT_INVALID, Layout, layout_of
from swingwatch.phasor.codec.framing import kind_of

ABSENT_STATION = 0xFFFF  # some concentrators set every STAT bit
ABSENT_DATA = 0x8000  # others set only the standard's mark
COUNTS = 1 << 16  # then a station's change count starts over


def edges(layout: Layout, frames: bytes, before: Flags) -> tuple[list[int], Flags]:
    """The frames in which any station's change bit turns, and the bits after the last frame."""
    status = layout.status(frames)
    if not np.count_nonzero(status) and not np.count_nonzero(before):
        return [], before
    bits = np.c_[before, status & STAT_CONFIGURATION_CHANGE != 0]
    # An absent station keeps the bit that it had.
    heard = np.c_[np.zeros_like(before), status != ABSENT_STATION] * np.arange(bits.shape[1])
    bits = np.take_along_axis(bits, np.maximum.accumulate(heard, axis=1), axis=1)
    return np.flatnonzero(np.diff(bits).any(axis=0)).tolist(), bits[:, -1]


def lowered(layout: Layout, frames: bytes) -> Flags:
    """The stations whose bit is down in any of the frames. Absent data says nothing of it."""
    status = layout.status(frames)
    is_absent = status & STAT_INVALID == ABSENT_DATA
    return np.asarray(((status & STAT_CONFIGURATION_CHANGE == 0) & ~is_absent).any(axis=1))


def as_read(station: Station) -> Station:
    """Without what does not affect its values."""
    if station.format & FLOAT_PHASORS:
        station = replace(station, phasors=tuple(replace(p, scale=1) for p in station.phasors))
    return replace(station, change_count=0)


def unscaled(station: Station) -> Station:
    """Without what does not affect its frequency and angles."""
    phasors = tuple(replace(phasor, scale=1, float_scale=1) for phasor in station.phasors)
    return replace(station, phasors=phasors, change_count=0)


def outline(station: Station) -> object:
    """What CFG-2 and CFG-3 both say in the same way."""
    return station.idcode, station.format, len(station.phasors), station.change_count


def _block(station: Station) -> object:
    return station.idcode, block_words(station)


def _kept_phasors_differ(old: Station, new: Station, aspect: Callable[[Station], object]) -> bool:
    """Of a station that may have got another size. That dates its change, if it made only one."""
    if (old.idcode, old.format) != (new.idcode, new.format):
        return False
    kept = {phasor.name for phasor in old.phasors} & {phasor.name for phasor in new.phasors}
    before, after = (
        aspect(replace(old, phasors=tuple(p for p in each.phasors if p.name in kept)))
        for each in (old, new)
    )
    return before != after and (new.change_count - old.change_count) % COUNTS != 1


def changed_unseen(old: bytes, new: bytes, aspect: Callable[[Station], object] = as_read) -> Flags:
    """Which stations of `old` differ in `new`. A new size of the frames shows when a station came,
    went or got another size, so those do not count. It says nothing of the others."""
    layouts = layout_of(old), layout_of(new)
    before, after = (layout.configuration.stations for layout in layouts)
    aspect = aspect if kind_of(old) == kind_of(new) else outline
    if layouts[0].frame_bytes != layouts[1].frame_bytes:
        blocks, aspects = set(map(_block, after)), set(map(aspect, after))
        names = {each.name for each in before}
        renamed = {each.idcode: each for each in after if each.name not in names}
        by_name = {each.name: renamed.get(each.idcode, each) for each in before}
        by_name |= {each.name: each for each in after}
        return np.array(
            [
                aspect(each) not in aspects
                and (
                    _block(each) in blocks or _kept_phasors_differ(each, by_name[each.name], aspect)
                )
                for each in before
            ]
        )
    if len(before) != len(after):
        return np.ones(len(before), bool)
    return np.array([aspect(a) != aspect(b) for a, b in zip(before, after, strict=True)])


def differ(old: bytes, new: bytes) -> Flags:
    """Which stations of `new` may differ in any way, even if only in their counts."""
    before, after = (layout_of(each).configuration.stations for each in (old, new))
    if len(before) != len(after):
        return np.ones(len(after), bool)
    pairs, is_one_form = zip(before, after, strict=True), kind_of(old) == kind_of(new)
    return np.array([a != b if is_one_form else outline(a) != outline(b) for a, b in pairs])


def changed_twice(old: bytes, new: bytes) -> Flags:
    """Which stations of `old` have had a configuration between the two, by their counts."""
    before, after = (layout_of(each).configuration.stations for each in (old, new))
    if len(before) != len(after):
        return np.zeros(len(before), bool)
    rises = [(b.change_count - a.change_count) % COUNTS for a, b in zip(before, after, strict=True)]
    return np.array([1 < rise < COUNTS // 2 for rise in rises])


def may_have_differed(old: bytes, new: bytes) -> Flags:
    """As `changed_unseen`, with the stations that may have changed and changed back."""
    return changed_unseen(old, new) | changed_twice(old, new)
