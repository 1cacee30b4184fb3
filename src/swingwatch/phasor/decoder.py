"""One stream's frames in, batches with the configuration that decodes them out. No sockets."""

import math
from collections import deque
from collections.abc import Callable
from itertools import groupby
from typing import Literal

import numpy as np

from swingwatch.arrays import Flags
from swingwatch.phasor.changes import changed_twice, edges, may_have_differed, outline
from swingwatch.phasor.codec.components import leaves_a_choice
from swingwatch.phasor.codec.configuration import Configuration, is_map
from swingwatch.phasor.codec.data import Layout, layout_of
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
from swingwatch.phasor.requests import Requests
from swingwatch.phasor.stamps import GAP_S, Stamps
from swingwatch.phasor.unread import UnreadFrames

MAX_HELD_BYTES = 16 << 20  # waiting for a configuration: a minute of 9 kB frames at 30 a second
MAX_PASSED_OVER = 2  # CFG-2 frames in a row. Then the device is taken to have given up CFG-3


class StreamDecoder:
    """Never pairs a frame with a configuration that may be out of date.

    Devices raise a station's change bit either for the minute before a change or for the minute
    after it. So the layout may change at any break: an edge of any station's bit, a frame of
    another size, or a gap that could hide an edge. After a break, data is held back until a
    configuration frame has come. If that is the same as before, it vouches for all held frames.
    If not, it vouches only for those that no break parts from the first frame after it.
    An answer may be as old as its request, so it says nothing of the frames after a later break.
    While a bit stays up, frames are given out at once, and `take_confirmed_s` vouches later.

    A file that puts each configuration before its frames needs no such care, and turns
    `heeds_change_bit` off. A capture cannot ask or wait, so it leaves `heeds_gaps` off. Where
    `is_asked`, the first configuration is an answer, and not the sign of a change.
    `lacks_names` says whether a CFG-2 has cut short a station's name that its reader needs.
    """

    def __init__(
        self,
        heeds_change_bit: bool = True,
        heeds_gaps: bool = False,
        is_asked: bool = True,
        unread: UnreadFrames | None = None,
        lacks_names: Callable[[bytes], bool] = lambda _: False,
    ) -> None:
        self._heeds_change_bit, self._heeds_gaps = heeds_change_bit, heeds_gaps
        self._is_asked, self._unread, self._lacks_names = is_asked, unread, lacks_names
        self.wants_configuration = True
        self.undecodable_frames = 0
        self.error = ""  # what was wrong with the last configuration frame
        self.requests = Requests()
        self.frames_seen = 0
        self.stale_answers = 0
        self.needs_cfg3 = False  # to settle which phasors to read, or whose a station is
        self._passed_over = 0
        self._configuration = self._map = b""
        self._forms: dict[Kind, Configuration] = {}  # of the layout in use, as far as they came
        self._superseded: list[Configuration] = []  # the forms that another has contradicted
        self._layout: Layout | None = None
        self._bits: Flags = np.zeros(0, bool)  # each station's, in the last frame given out
        self._stamps = Stamps(forgets=is_asked)
        self._fragments: list[bytes] = []
        self._held: deque[bytes] = deque()
        self._awaits_next = False  # whether the next frame decides about the held ones
        self._holds_for_gap = False  # and for nothing else, so far
        self._batches: list[tuple[bytes, bytes]] = []
        self._last_given = b""  # frame, with the layout in use
        self._confirmed_s: float | None = None
        self._vouched_s: float | None = None  # confirmed once the held frames are given out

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

    def doubt(self) -> None:
        """Holds the next frames until a configuration has come."""
        self.wants_configuration, self._holds_for_gap = True, False

    def note_request(self, kind: Kind) -> None:
        self.requests.add(kind, self.frames_seen, self._given_until_s())

    def take_confirmed_s(self) -> float | None:
        """The stamp up to which a configuration frame has vouched, since the last call."""
        confirmed_s, self._confirmed_s = self._confirmed_s, None
        return confirmed_s

    def _given_until_s(self) -> float:
        layout, frame = self._layout, self._last_given
        return layout.stamps_s(frame)[0] if layout and frame else -math.inf

    def _give_out(self, layout: Layout, content: bytes) -> None:
        self._batches.append((self._configuration + self._map, content))
        self._last_given = content[-layout.frame_bytes :]

    def feed(self, frames: list[bytes]) -> list[tuple[bytes, bytes]]:
        """Returns (configuration, data frames) pairs, oldest first."""
        for head, alike in groupby(frames, head_of):
            if (kind := kind_of(head)) == Kind.DATA:
                self._on_data(list(alike))
            elif kind in (Kind.CFG2, Kind.CFG3):
                for frame in alike:
                    self._on_fragment(frame)
                self._map = b""
            elif not self._heeds_gaps:  # a file's own map follows its configuration
                self._map += b"".join(frame for frame in alike if is_map(frame))
        batches, self._batches = self._batches, []
        return batches

    def _on_data(self, frames: list[bytes]) -> None:
        self.frames_seen += len(frames)
        layout = self._layout
        if layout and self._awaits_next:
            self._release_up_to(layout, frames[0])
        while layout and frames and len(frames[0]) == layout.frame_bytes:
            if not self.wants_configuration:
                frames = frames[self._give_out_until_break(layout, frames) :]
            elif self._holds_for_gap:
                frames = frames[self._hold_until_return(layout, frames) :]
            else:
                break
        if frames:
            self._holds_for_gap = False
            self._hold(frames)

    def _give_out_until_break(self, layout: Layout, frames: list[bytes]) -> int:
        """Returns how many it has dealt with."""
        content, sure = b"".join(frames), len(frames)
        if self._heeds_change_bit and (turns := edges(layout, content, self._bits)[0]):
            sure = turns[0]
        gap = next((at for at in range(sure) if self._follow(layout, frames[at]) == "gap"), sure)
        if gap:
            self._give_out(layout, content[: gap * layout.frame_bytes])
        if gap == len(frames):
            return gap
        self._holds_for_gap = gap < sure
        self._hold(frames[gap : gap + 1])
        return gap + 1

    def _hold_until_return(self, layout: Layout, frames: list[bytes]) -> int:
        """If the stamps come back to where they left off, they were wrong, and there was no gap."""
        for at, frame in enumerate(frames):
            if self._follow(layout, frame) == "return":
                self._hold(frames[: at + 1])
                self._holds_for_gap = False
                if not edges(layout, b"".join(self._held), self._bits)[0]:
                    self.wants_configuration = False
                    self._release(layout, 0)
                return at + 1
        self._hold(frames)
        return len(frames)

    def _follow(self, layout: Layout, frame: bytes) -> Literal["gap", "return", ""]:
        if not self._heeds_gaps:
            return ""
        return self._stamps.follow(
            _second_of(frame), layout.configuration.rate, self._holds_for_gap
        )

    def _hold(self, frames: list[bytes]) -> None:
        self.wants_configuration = True
        if self._unread:
            self._unread.add(frames)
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
        asked_after, asked_at_s = self.requests.answer(kind := Kind(kind_of(configuration)))
        try:
            layout = layout_of(configuration)
        except FrameError as error:
            self.error = str(error)
            self.doubt()
            return
        before, is_same = self._layout, self._is_same(configuration)
        if not is_same and self._is_step_down(configuration):
            self._passed_over += 1
            self.doubt()
            return
        if kind == Kind.CFG3:
            self._passed_over = 0
        if layout.configuration in self._superseded:  # it may have been overtaken, so ask once more
            self._superseded = []
            self.stale_answers += 1
            self.doubt()
            return
        if not is_same and self._heeds_gaps and self._is_asked:
            self._superseded = list(self._forms.values())
        if (vouched := self._first_break_since(layout, asked_after)) is not None:
            self.stale_answers += 1
            if before and is_same and vouched:
                later = [self._held.pop() for _ in range(len(self._held) - vouched)]
                self._release(before, 0)
                self._held.extendleft(later)
            self.doubt()
            return
        self.error, self.wants_configuration, self._holds_for_gap = "", False, False
        self._stamps.vouch(_second_of(configuration))
        self._forms = (self._forms if is_same else {}) | {kind: layout.configuration}
        if before and is_same:  # a repeat is not stored again, and CFG-2 says less than CFG-3
            if kind == Kind.CFG3 and layout.configuration != before.configuration:
                self._use(configuration)
            if not self._awaits_next:
                self._release(layout, 0)
            self._confirmed_s = min(asked_at_s, self._given_until_s())
            return
        if self._awaits_next or (self._held and len(self._held[0]) != layout.frame_bytes):
            self._release(layout, len(self._held))
        self._drop_if_a_change_may_hide(configuration)
        self._last_given, self._confirmed_s = b"", None
        self._vouched_s = self._held_until_s(layout, asked_after)
        self._use(configuration)
        if len(self._bits) != len(layout.configuration.stations):
            self._bits = np.zeros(len(layout.configuration.stations), bool)
        may_be_older = before.frame_bytes == layout.frame_bytes if before else not self._is_asked
        if self._held and may_be_older and self._heeds_change_bit:
            self._awaits_next = True
        else:
            self._release(layout, self._last_break(layout, list(self._held)))

    def _held_until_s(self, layout: Layout, frames_seen: int | None) -> float | None:
        """The stamp of the last held frame among so many. No later configuration says more of
        those than the one that was asked for then, so they need not wait for another."""
        later = 0 if frames_seen is None else self.frames_seen - frames_seen
        return layout.stamps_s(self._held[-1 - later])[0] if later < len(self._held) else None

    def _drop_if_a_change_may_hide(self, configuration: bytes) -> None:
        """A station may have got this new layout amid the held frames, while its bit was up."""
        if not (self._layout and self._held and self._heeds_change_bit):
            return
        layout = layout_of(configuration)
        old, new = self._layout.configuration.stations, layout.configuration.stations
        if len(old) != len(new):
            return
        # A rise announces one change. Only a device that cannot be asked has time for another.
        twice = changed_twice(self._configuration, configuration)
        is_comparable = not self._is_asked and kind_of(configuration) in self._forms
        is_up = edges(layout, b"".join(self._held), self._bits)[1]
        is_hidden = is_up & (self._bits | (twice & is_comparable))
        if (is_hidden & may_have_differed(self._configuration, configuration)).any():
            self._bits = is_up
            self._stamps.settle(_second_of(self._held[-1]))
            self._release(layout, len(self._held))

    def _use(self, configuration: bytes) -> None:
        self._configuration, self._layout = configuration, layout_of(configuration)
        self.needs_cfg3 = self._says_too_little(configuration)

    def _says_too_little(self, configuration: bytes) -> bool:
        stations = layout_of(configuration).configuration.stations
        return kind_of(configuration) == Kind.CFG2 and (
            any(leaves_a_choice(s.phasors) for s in stations) or self._lacks_names(configuration)
        )

    def _is_step_down(self, configuration: bytes) -> bool:
        """Whether it is a CFG-2 from a live device whose CFG-3 is worth waiting for."""
        if not (self._heeds_gaps and self.has_cfg3) or self._passed_over == MAX_PASSED_OVER:
            return False
        is_cfg2 = kind_of(configuration) == Kind.CFG2
        return is_cfg2 if self._is_asked else self._says_too_little(configuration)

    def _is_same(self, configuration: bytes) -> bool:
        """Whether it describes the layout in use. Some devices send both CFG-2 and CFG-3."""
        own = layout_of(configuration).configuration
        if own in self._forms.values():
            return True
        if kind_of(configuration) in self._forms or self.wants_configuration:
            return False
        return _outline(configuration) == _outline(self._configuration)

    def _first_break_since(self, layout: Layout, frames_seen: int | None) -> int | None:
        """The place of the first held frame that follows both a break and so many frames."""
        if frames_seen is None or not self._held or self._awaits_next:
            return None
        first = frames_seen - self.frames_seen + len(self._held)
        breaks = [0] if self._layout else []
        if len(self._held[0]) == layout.frame_bytes:
            breaks += filter(None, self._breaks(layout, list(self._held)))
        return min((at for at in breaks if at >= first), default=None)

    def _release_up_to(self, layout: Layout, following: bytes) -> None:
        fits = len(following) == layout.frame_bytes
        frames = [*self._held, following]
        self._release(layout, self._last_break(layout, frames) if fits else len(self._held))

    def _last_break(self, layout: Layout, frames: list[bytes]) -> int:
        return max(self._breaks(layout, frames), default=0)

    def _breaks(self, layout: Layout, frames: list[bytes]) -> list[int]:
        bits = np.resize(self._bits, len(layout.configuration.stations))
        steps_s = np.diff([_second_of(frame) for frame in frames])
        gaps = np.flatnonzero((np.abs(steps_s) > GAP_S) & self._heeds_gaps) + 1
        return [*edges(layout, b"".join(frames), bits)[0], *gaps.tolist()]

    def _release(self, layout: Layout, doubtful: int) -> None:
        """Gives out the held frames, but for the first `doubtful`."""
        held, self._held, self._awaits_next = list(self._held), deque(), False
        vouched_s, self._vouched_s = self._vouched_s, None
        sure = [frame for frame in held[doubtful:] if len(frame) == layout.frame_bytes]
        self.undecodable_frames += len(held) - len(sure)
        if self._unread:
            self._unread.discard(sure)
        if sure:
            content = b"".join(sure)
            self._bits = edges(layout, content, self._bits)[1]
            self._stamps.settle(_second_of(sure[-1]))
            self._give_out(layout, content)
            if vouched_s is not None:
                self._confirmed_s = vouched_s


def _outline(configuration: bytes) -> object:
    own = layout_of(configuration).configuration
    return own.rate, own.time_base, list(map(outline, own.stations))


def _second_of(frame: bytes) -> int:
    return int(HEADER.unpack_from(frame)[4])
