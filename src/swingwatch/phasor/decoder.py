"""One stream's frames in, batches with the configuration that decodes them out. No sockets."""

from collections import deque
from itertools import groupby

import numpy as np

from swingwatch.phasor.codec.components import leaves_a_choice
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE, Layout, layout_of
from swingwatch.phasor.codec.framing import (
    FIRST_FRAGMENT,
    LAST_FRAGMENT,
    MAX_FRAGMENTS,
    ONLY_FRAGMENT,
    FrameError,
    Kind,
    fragment_index,
    head_of,
    kind_of,
)

MAX_HELD_BYTES = 2 << 20  # of data frames that wait for their configuration
ABSENT_STATION = 0xFFFF  # some concentrators set every STAT bit


class StreamDecoder:
    """Never pairs a frame with a configuration that may be out of date.

    Devices raise STAT's change bit either for the minute before a change or for the minute after
    it. So after either edge of the bit, or a frame of another size, data is held back until a
    configuration frame has come. A file that puts each configuration before its frames needs no
    such care, and turns `heeds_change_bit` off.
    """

    def __init__(self, heeds_change_bit: bool = True) -> None:
        self._heeds_change_bit = heeds_change_bit
        self.wants_configuration = True
        self.undecodable_frames = 0
        self.error = ""  # what was wrong with the last configuration frame
        self._configuration = b""
        self._layout: Layout | None = None
        self._change_bit = False
        self._fragments: list[bytes] = []
        self._held: deque[bytes] = deque()
        self._batches: list[tuple[bytes, bytes]] = []

    @property
    def held_frames(self) -> int:
        return len(self._held)

    @property
    def has_cfg3(self) -> bool:
        return bool(self._layout) and kind_of(self._configuration) == Kind.CFG3

    @property
    def lacks_components(self) -> bool:
        """Whether a CFG-3 frame would settle which phasors to read."""
        if not self._layout or self.has_cfg3:
            return False
        return any(leaves_a_choice(s.phasors) for s in self._layout.configuration.stations)

    def feed(self, frames: list[bytes]) -> list[tuple[bytes, bytes]]:
        """Returns (configuration, data frames) pairs, oldest first."""
        for head, alike in groupby(frames, head_of):
            if (kind := kind_of(head)) == Kind.DATA:
                self._on_data(list(alike))
            elif kind in (Kind.CFG2, Kind.CFG3):
                for frame in alike:
                    self._on_fragment(frame)
        batches, self._batches = self._batches, []
        return batches

    def _on_data(self, frames: list[bytes]) -> None:
        layout, size = self._layout, len(frames[0])
        sure = 0
        if layout and not self.wants_configuration and size == layout.frame_bytes:
            content = b"".join(frames)
            bits = _change_bits(layout, content) if self._heeds_change_bit else []
            edge = not self._change_bit
            sure = bits.index(edge) if edge in bits else len(frames)
            if sure:
                self._batches.append((self._configuration, content[: sure * size]))
        if sure < len(frames):
            self._hold(frames[sure:])

    def _hold(self, frames: list[bytes]) -> None:
        self.wants_configuration = True
        if self._held and len(self._held[0]) != len(frames[0]):
            self.undecodable_frames += len(self._held)
            self._held.clear()
        self._held += frames
        while len(self._held) * len(frames[0]) > MAX_HELD_BYTES:
            self._held.popleft()
            self.undecodable_frames += 1

    def _on_fragment(self, frame: bytes) -> None:
        index = fragment_index(frame)
        if index in (ONLY_FRAGMENT, FIRST_FRAGMENT) or len(self._fragments) == MAX_FRAGMENTS:
            self._fragments = []
        self._fragments.append(frame)
        if index in (ONLY_FRAGMENT, LAST_FRAGMENT):
            self._on_configuration(b"".join(self._fragments))
            self._fragments = []

    def _on_configuration(self, configuration: bytes) -> None:
        try:
            layout = layout_of(configuration)
        except FrameError as error:
            self.error, self.wants_configuration = str(error), True
            return
        if self.has_cfg3 and not self.wants_configuration and self._says_less(configuration):
            return
        self.error, self.wants_configuration = "", False
        changed = not self._layout or layout.configuration != self._layout.configuration
        if changed:  # a repeat differs in its timestamp only, and need not be stored again
            self._configuration, self._layout = configuration, layout
        self._release(layout, changed)

    def _says_less(self, configuration: bytes) -> bool:
        """Whether it is the CFG-2 form of the CFG-3 in use, as some devices send each minute."""
        is_cfg2 = kind_of(configuration) == Kind.CFG2
        return is_cfg2 and _outline(configuration) == _outline(self._configuration)

    def _release(self, layout: Layout, changed: bool) -> None:
        held, self._held = self._held, deque()
        if not held or len(held[0]) != layout.frame_bytes:
            self.undecodable_frames += len(held)
            return
        content = b"".join(held)
        bits = _change_bits(layout, content)
        self._change_bit = bits[-1]
        earlier = [place for place, bit in enumerate(bits) if bit != self._change_bit]
        doubtful = earlier[-1] + 1 if changed and earlier else 0
        self.undecodable_frames += doubtful
        self._batches.append((self._configuration, content[doubtful * layout.frame_bytes :]))


def _outline(configuration: bytes) -> object:
    """What CFG-2 and CFG-3 both say in the same way."""
    own = layout_of(configuration).configuration
    stations = [(s.idcode, s.format, len(s.phasors), s.change_count) for s in own.stations]
    return own.rate, own.time_base, stations


def _change_bits(layout: Layout, frames: bytes) -> list[bool]:
    status = layout.status(frames)
    if not np.count_nonzero(status):
        return [False] * status.shape[1]
    announces = (status & STAT_CONFIGURATION_CHANGE != 0) & (status != ABSENT_STATION)
    return list(map(bool, announces.any(0)))
