"""The rule that says how the frames between two configurations are to be read.

A station's layout can change only at a break, or while its change bit is up. A break is an edge
of any station's bit, a new size of the frames, or a gap that could hide an edge. So a station's
frame is sure if both configurations read it alike, or if nothing of the kind parts it from one.
"""

from dataclasses import dataclass, field

from swingwatch.phasor.changes import by_key, changes_made, risks
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.raw import UNCONFIRMED, UNREADABLE

RECENT_S = 55  # the standard has a station raise its bit for a minute


@dataclass
class Stretch:
    """Frames that are not sure yet, and have no break between them."""

    number: int
    first_frame: int  # among all the stream's
    seconds: tuple[int, int]  # of the earliest and the latest stamp
    frame_bytes: int
    bits: bytes  # each station's change bit. Empty while no configuration fits
    bits_before: bytes
    follows: str  # the kind of break before it, if any: "edge", "size" or "gap"
    is_held: bool  # a break parts it from the last configuration, so it is not read yet
    is_torn: bool = False  # its configuration came later, and showed an edge within it
    given: bytes = b""  # the configuration that a ruling gave it
    doubts: bytes = b""  # those that no later configuration can lift
    frames: list[bytes] = field(default_factory=list)  # only while no configuration fits

    @property
    def unconfirmed(self) -> bytes:
        """One raised bit makes the whole frame so, as that station's change may move the others."""
        return bytes([UNCONFIRMED]) * len(self.bits) if 1 in self.bits else b""


def judge(
    old: bytes, stretches: list[Stretch], new: bytes, *, is_cut_off: bool, has_third: bool
) -> list[tuple[bytes, bytes]]:
    """Each stretch's configuration and doubts, or two empty ones if neither fits.

    `old` is empty if `new` is the first. `is_cut_off` says that a break comes right after `new`,
    which may thus be for the frames that follow. `has_third` says that another was in use between.
    """
    sizes = [layout_of(each).frame_bytes if each else 0 for each in (old, new)]
    of_old, of_new = risks(old or new, new)
    has_third = has_third or any(each.frame_bytes not in sizes for each in stretches)
    if has_third or not old:
        of_old, of_new = (bytes([UNREADABLE]) * len(own) for own in (of_old, of_new))
    is_dated = sizes[0] == sizes[1] and not has_third and _is_dated(old, stretches, new, of_new)
    verdicts, is_parted = [], is_cut_off
    for each in reversed(stretches):
        is_parted |= each.is_torn
        if each.frame_bytes not in sizes:
            verdicts.append((b"", b""))
        elif not each.is_held or each.frame_bytes != sizes[1]:
            verdicts.append((old, b"" if is_dated else of_old))
        elif not is_parted and not old:  # frequencies are read, as they are under any raised bit
            verdicts.append((new, bytes(UNCONFIRMED + bit for bit in each.bits if 1 in each.bits)))
        else:
            verdicts.append(
                (new, of_new if is_parted or (1 in each.bits and not is_dated) else b"")
            )
        is_parted |= bool(each.follows)
    return verdicts[::-1]


def _is_dated(old: bytes, stretches: list[Stretch], new: bytes, changed: bytes) -> bool:
    """Whether each change came at an edge. A change under a raised bit is a station's second, or
    comes a minute after its rise, so it takes a count of one and a recent rise to rule that out."""
    since = [each for each in stretches if each.is_held]
    if not since or since[-1].seconds[1] - since[0].seconds[0] > RECENT_S:
        return False
    before, after = (by_key(layout_of(each).configuration.stations) for each in (old, new))
    bits = [stretches[0].bits_before, *(each.bits for each in since)]
    return (
        all(len(own) == len(before) == len(after) for own in bits)
        and all(each.follows in ("", "edge") for each in since)
        and all(
            changes_made(before.get(key, after[key]), after[key]) == 1
            and not bits[0][at]
            and any(own[at] for own in bits)
            for at, (key, level) in enumerate(zip(after, changed, strict=True))
            if level
        )
    )
