"""One stream's frames in, batches with the configuration that decodes them out. No sockets."""

from collections import deque
from itertools import groupby, pairwise

import numpy as np

from swingwatch.arrays import Flags
from swingwatch.phasor.codec.components import leaves_a_choice
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE, Layout, layout_of
from swingwatch.phasor.codec.framing import (
    FIRST_FRAGMENT,
    HEADER,
    LAST_FRAGMENT,
    MAX_FRAGMENTS,
    ONLY_FRAGMENT,
    FrameError,
    Kind,
    fragment_index,
    head_of,
    kind_of,
)

MAX_HELD_BYTES = 16 << 20  # waiting for a configuration: a minute of 9 kB frames at 30 a second
ABSENT_STATION = 0xFFFF  # some concentrators set every STAT bit
GAP_S = 5  # between stamps. A device can restart in a longer one, or raise and drop its bit
STRAY_S = 86_400  # a longer step is a wrong stamp, such as one in 2036


class StreamDecoder:
    """Never pairs a frame with a configuration that may be out of date.

    Devices raise a station's change bit either for the minute before a change or for the minute
    after it. So the layout may change at any break: an edge of any station's bit, a frame of
    another size, or a gap that could hide an edge. After a break, data is held back until a
    configuration frame has come. If that is the same as before, it vouches for all held frames.
    If not, it vouches only for those that no break parts from the first frame after it.

    A file that puts each configuration before its frames needs no such care, and turns
    `heeds_change_bit` off. A capture cannot ask or wait, so it leaves `heeds_gaps` off. Where
    `is_asked`, the first configuration is an answer, and not the sign of a change.
    """

    def __init__(
        self, heeds_change_bit: bool = True, heeds_gaps: bool = False, is_asked: bool = True
    ) -> None:
        self._heeds_change_bit, self._heeds_gaps = heeds_change_bit, heeds_gaps
        self._is_asked = is_asked
        self.wants_configuration = True
        self.undecodable_frames = 0
        self.error = ""  # what was wrong with the last configuration frame
        self._configuration = b""
        self._layout: Layout | None = None
        self._bits: Flags = np.zeros(0, bool)  # each station's, in the last frame given out
        self._second = 0  # of that frame, or of a later configuration
        self._fragments: list[bytes] = []
        self._held: deque[bytes] = deque()
        self._awaits_next = False  # whether the next frame decides about the held ones
        self._batches: list[tuple[bytes, bytes]] = []

    @property
    def announces_change(self) -> bool:
        """While a bit is up, that station's next change makes no edge."""
        return bool(self._bits.any())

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
        layout, sure = self._layout, 0
        if layout and self._awaits_next:
            self._release_up_to(layout, frames[0])
        if layout and not self.wants_configuration and len(frames[0]) == layout.frame_bytes:
            sure = self._give_out_until_break(layout, frames)
        if sure < len(frames):
            self._hold(frames[sure:])

    def _give_out_until_break(self, layout: Layout, frames: list[bytes]) -> int:
        content, sure = b"".join(frames), len(frames)
        if self._heeds_gaps and self._second:
            steps_s = (b - a for a, b in pairwise([self._second, *map(_second_of, frames)]))
            sure = next((at for at, step_s in enumerate(steps_s) if GAP_S < step_s < STRAY_S), sure)
        if self._heeds_change_bit and (edges := _edges(layout, content, self._bits)[0]):
            sure = min(sure, edges[0])
        if sure:
            self._second = _second_of(frames[sure - 1])
            self._batches.append((self._configuration, content[: sure * layout.frame_bytes]))
        return sure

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
        if self._second and 0 < _second_of(configuration) - self._second < STRAY_S:
            self._second = _second_of(configuration)
        before = self._layout
        if before and layout.configuration == before.configuration:  # a repeat is not stored again
            if not self._awaits_next:
                self._release(layout, 0)
            return
        if self._awaits_next or (self._held and len(self._held[0]) != layout.frame_bytes):
            self._release(layout, len(self._held))
        self._configuration, self._layout = configuration, layout
        if len(self._bits) != len(layout.configuration.stations):
            self._bits = np.zeros(len(layout.configuration.stations), bool)
        may_be_older = before.frame_bytes == layout.frame_bytes if before else not self._is_asked
        if self._held and may_be_older and self._heeds_change_bit:
            self._awaits_next = True
        else:
            self._release(layout, self._last_break(layout, list(self._held)))

    def _says_less(self, configuration: bytes) -> bool:
        """Whether it is the CFG-2 form of the CFG-3 in use, as some devices send each minute."""
        is_cfg2 = kind_of(configuration) == Kind.CFG2
        return is_cfg2 and _outline(configuration) == _outline(self._configuration)

    def _release_up_to(self, layout: Layout, following: bytes) -> None:
        fits = len(following) == layout.frame_bytes
        frames = [*self._held, following]
        self._release(layout, self._last_break(layout, frames) if fits else len(self._held))

    def _last_break(self, layout: Layout, frames: list[bytes]) -> int:
        edges = _edges(layout, b"".join(frames), self._bits)[0]
        steps_s = np.diff([_second_of(frame) for frame in frames])
        gaps = np.flatnonzero((np.abs(steps_s) > GAP_S) & self._heeds_gaps) + 1
        return int(max([0, *edges, *gaps]))

    def _release(self, layout: Layout, doubtful: int) -> None:
        """Gives out the held frames, but for the first `doubtful`."""
        held, self._held, self._awaits_next = list(self._held), deque(), False
        sure = [frame for frame in held[doubtful:] if len(frame) == layout.frame_bytes]
        self.undecodable_frames += len(held) - len(sure)
        if sure:
            content = b"".join(sure)
            self._bits, self._second = _edges(layout, content, self._bits)[1], _second_of(sure[-1])
            self._batches.append((self._configuration, content))


def _outline(configuration: bytes) -> object:
    """What CFG-2 and CFG-3 both say in the same way."""
    own = layout_of(configuration).configuration
    stations = [(s.idcode, s.format, len(s.phasors), s.change_count) for s in own.stations]
    return own.rate, own.time_base, stations


def _second_of(frame: bytes) -> int:
    return int(HEADER.unpack_from(frame)[4])


def _edges(layout: Layout, frames: bytes, before: Flags) -> tuple[list[int], Flags]:
    """The frames in which any station's change bit turns, and the bits after the last frame."""
    status = layout.status(frames)
    if not np.count_nonzero(status) and not np.count_nonzero(before):
        return [], before
    bits = np.c_[before, status & STAT_CONFIGURATION_CHANGE != 0]
    # An absent station keeps the bit that it had.
    heard = np.c_[np.zeros_like(before), status != ABSENT_STATION] * np.arange(bits.shape[1])
    bits = np.take_along_axis(bits, np.maximum.accumulate(heard, axis=1), axis=1)
    return np.flatnonzero(np.diff(bits).any(axis=0)).tolist(), bits[:, -1]
