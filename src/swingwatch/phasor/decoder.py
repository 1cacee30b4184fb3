"""One stream's frames in, and its log out. No frame is held back, and there are no sockets."""

import secrets
from collections.abc import Callable
from itertools import accumulate, count, groupby, islice, pairwise, zip_longest

from msgspec.structs import replace

from swingwatch.phasor.changes import edges, outline
from swingwatch.phasor.codec.components import leaves_a_choice
from swingwatch.phasor.codec.configuration import (
    Configuration,
    corrected_stations,
    has_phasors,
    is_corrected,
    is_map,
    names_of,
    with_short_names,
)
from swingwatch.phasor.codec.data import layout_of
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
    second_field,
    second_of,
)
from swingwatch.phasor.doubts import label_in
from swingwatch.phasor.raw import SCALE_IN_DOUBT, UNCONFIRMED, UNREADABLE, RawRun, Ruling, new_run
from swingwatch.phasor.requests import Requests
from swingwatch.phasor.stamps import Stamps
from swingwatch.phasor.stretches import Stretch, judge

STRETCH_S = 30  # of stamps, so that a ruling fits in a batch. One, while no configuration fits
MAX_STRETCHES = 4096
MAX_UNFIT_BYTES = 32 << 20  # kept to find their edges, once a configuration fits
# For so long after a first CFG-2, a CFG-3 may yet show that its frames need other scales. A device
# that is not asked sends one each minute, and one may be lost.
CFG3_DUE_S, UNASKED_CFG3_DUE_S = 30, 122
MAX_PASSED_OVER = 2  # CFG-2 frames in a row. Then the device is taken to have given up CFG-3


class StreamDecoder:
    """Gives out each frame at once with its doubts, and a ruling once a configuration has come.

    A file that puts each configuration before its frames turns `heeds_change_bit` off. A capture
    cannot ask or wait, so it leaves `heeds_gaps` off. `lacks_names` says whether a CFG-2 has cut
    short a station's name that its reader needs.
    """

    def __init__(
        self,
        stream: str = "",
        heeds_change_bit: bool = True,
        heeds_gaps: bool = False,
        is_asked: bool = True,
        lacks_names: Callable[[bytes], bool] = lambda _: False,
    ) -> None:
        self._stream, self._is_asked, self._lacks_names = stream, is_asked, lacks_names
        self._heeds_change_bit, self._heeds_gaps = heeds_change_bit, heeds_gaps
        self.configuration = self._map = b""
        self.wants_configuration = True  # until it comes, frames are given out as unreadable
        self.needs_cfg3 = False  # to settle how to read its phasors, or whose a station is
        self.error = ""  # what was wrong with the last configuration frame
        self.requests = Requests()
        self.frames_seen = self.stale_answers = self._passed_over = 0
        self._forms: dict[Kind, Configuration] = {}  # of the layout in use, as far as they came
        self._superseded: list[Configuration] = []  # the forms that another has contradicted
        self._fragments: list[bytes] = []
        # A CFG-3 that is asked for only for its corrections must not rename what settings name.
        self._keeps_names: bool | None = None  # until it is first asked for
        self._awaits_cfg2 = False  # to settle that, as CFG-3 was asked for before any answer
        self._short_names: dict[tuple[int, str], str] = {}
        self._label = b""  # the doubts that a replay's file gives for the next frames
        self._stamps = Stamps(forgets=is_asked)
        self._frame_bytes, self._bits = 0, b""  # of the last frame
        self._stretches: list[Stretch] = []  # since the last configuration
        self._open: Stretch | None = None  # the next frame may join it
        self._numbers = count(secrets.randbits(62) + 1)  # no other process will have the same
        self._unfit_bytes = 0
        self._is_interrupted = self._holds_for_gap = self._has_third = False
        # The last configuration and when the new one was asked for, until the next frame has come.
        self._change: tuple[bytes, int] | None = None
        # A CFG-2 whose CFG-3 may yet come, and how its frames are ruled if that corrects no scale.
        self._lone_cfg2, self._unscaled = b"", dict[int, Ruling]()
        self._cfg3_due_frames = 0
        self._plain = 0  # the open stretch of frames that have no other doubt
        self._runs: list[RawRun] = []
        self._rulings: list[Ruling] = []

    @property
    def announces_change(self) -> bool:
        """While a bit is up, that station's next change makes no edge."""
        return 1 in self._bits

    @property
    def second(self) -> int:
        """The stream's own time."""
        return self._stamps.second or 0

    @property
    def has_cfg3(self) -> bool:
        return bool(self.configuration) and kind_of(self.configuration) == Kind.CFG3

    @property
    def needs_cfg2(self) -> bool:
        """For its names, which must not depend on the answer that came first."""
        return self._awaits_cfg2 and self.has_cfg3 and not self._needs_names(self.configuration)

    def interrupt(self) -> None:
        """Frames may have been lost, and a change with them."""
        if self.frames_seen:
            self._is_interrupted = True
            self._doubt()

    def conclude(self, configuration: bytes) -> list[Ruling]:
        """Rules on this connection's last frames, by the first configuration of the next."""
        self.interrupt()
        self.requests = Requests()
        self._on_configuration(configuration)
        self._rule_on_scales(configuration)
        return self._rulings

    def note_request(self, kind: Kind) -> None:
        if kind == Kind.CFG3 and not self.configuration:
            self._awaits_cfg2 = True
        elif kind == Kind.CFG3 and self._keeps_names is None:
            self._keeps_names = not (self.has_cfg3 or self._needs_names(self.configuration))
        self.requests.add(kind, self.frames_seen)
        self._open = None

    def feed(self, frames: list[bytes]) -> tuple[list[RawRun], list[Ruling]]:
        for head, alike in groupby(frames, head_of):
            if (kind := kind_of(head)) == Kind.DATA:
                self._on_data(list(alike))
            elif kind in (Kind.CFG2, Kind.CFG3):
                for frame in alike:
                    self._on_fragment(frame)
                self._map = b""
            elif not self._heeds_gaps:  # a replay's file has its map and its doubts in headers
                for frame in alike:
                    self._map += frame if is_map(frame) else b""
                    label = label_in(frame)
                    self._label = self._label if label is None else label
        given, self._runs, self._rulings = (self._runs, self._rulings), [], []
        return given

    def _on_data(self, frames: list[bytes]) -> None:
        layout = layout_of(self.configuration) if self.configuration else None
        if layout and layout.frame_bytes != len(frames[0]):
            layout = None
        mapped = self.configuration + self._map if layout else b""
        if self._label:
            run = new_run(self._stream, mapped, frames)
            self._runs.append(replace(run, doubts=self._label))
            return
        turns, rate = dict[int, bytes](), layout.configuration.rate if layout else 30
        if layout and self._heeds_change_bit:
            turns = edges(layout, b"".join(frames), self._bits)
        placed: list[tuple[int, bool, bytes]] = []
        seconds = (len(list(own)) for _, own in groupby(frames, second_field))
        for at, end in pairwise(sorted({*accumulate(seconds, initial=0), *turns})):
            # Only the first frames of a second, or after an edge, can tell anything new.
            for first, last in pairwise([*range(at, min(at + 3, end)), end]):
                placed += (last - first) * [self._place(frames[first:last], turns.get(first), rate)]
        left = iter(frames)
        for (number, is_held, doubts), own in groupby(placed):
            alike = list(islice(left, len(list(own))))
            run = new_run(self._stream, mapped, alike)
            stations = len(layout.configuration.stations) if layout else 1
            run.stretch, run.doubts = number, bytes([UNREADABLE]) * stations if is_held else doubts
            self._runs.append(run)

    def _place(self, frames: list[bytes], bits: bytes | None, rate: int) -> tuple[int, bool, bytes]:
        """Their stretch's number, whether that is held, and their doubts if it is not."""
        # An edge right after a new configuration may be that of the change that it told.
        second, before = second_of(frame := frames[0]), b"" if self._change and bits else self._bits
        step = (
            self._stamps.follow(second, rate, self._holds_for_gap, len(frames))
            if self._heeds_gaps
            else ""
        )
        sign = "edge" if bits and self._bits else ""
        if self._frame_bytes not in (0, len(frame)):
            sign, self._bits = "size", b""
        sign, self._is_interrupted = "gap" if self._is_interrupted else sign, False
        self._frame_bytes, self._bits = len(frame), bits or self._bits
        self._rule_on_change(is_cut_off=bool(sign) or step == "gap")
        if sign:
            self._doubt()
        elif step == "gap":
            self._holds_for_gap |= not self.wants_configuration
            self.wants_configuration = True
        elif step == "return" and self._holds_for_gap:
            self._take_gap_back()
        self.frames_seen += len(frames)
        if self._unscaled and not self._awaits_scales:
            self._rule_on_scales(b"")
        if not self.wants_configuration and 1 not in self._bits:
            return self._plain_stretch(second) if self._awaits_scales else 0, False, b""
        own = self._stretch_of(frames, "gap" if step == "gap" else sign, before)
        return own.number, own.is_held, own.unconfirmed

    @property
    def _awaits_scales(self) -> bool:
        return self.needs_cfg3 and self.frames_seen < self._cfg3_due_frames

    def _plain_stretch(self, second: int) -> int:
        own = self._unscaled.get(self._plain)
        first, last = (min(own.seconds[0], second), max(own.seconds[1], second)) if own else (0, 0)
        if own and last - first < STRETCH_S:
            own = replace(own, seconds=(first, last))
        else:
            own = Ruling(next(self._numbers), (second, second), b"", b"", is_final=True)
        self._plain, self._unscaled[own.stretch] = own.stretch, own
        return own.stretch

    def _rule_on_scales(self, other: bytes) -> None:
        """On the frames that were read by a CFG-2 alone. Anything but its own CFG-3 clears them."""
        doubts, both = b"", (self._lone_cfg2, other)
        is_cfg3 = self._unscaled and other and kind_of(other) == Kind.CFG3
        if is_cfg3 and _outline(self._lone_cfg2) == _outline(other):
            found = corrected_stations(*(layout_of(each).configuration for each in both))
            doubts = bytes(SCALE_IN_DOUBT * own for own in found) * any(found)
        for own in self._unscaled.values():
            self._rulings.append(replace(own, doubts=_worst(own.doubts, doubts)))
        self._unscaled = {}

    def _stretch_of(self, frames: list[bytes], follows: str, bits_before: bytes) -> Stretch:
        own, second, is_held = self._open, second_of(frames[0]), self.wants_configuration
        is_unfit = self._heeds_change_bit and not self._bits
        seconds = (min(own.seconds[0], second), max(own.seconds[1], second)) if own else (0, 0)
        is_long = seconds[1] - seconds[0] >= (1 if is_unfit else STRETCH_S)
        if own and not follows and own.is_held == is_held and not is_long:
            own.seconds = seconds
        else:
            known = (
                next(self._numbers),
                self.frames_seen - len(frames),
                (second, second),
                len(frames[0]),
            )
            own = self._open = Stretch(*known, self._bits, bits_before, follows, is_held)
            self._stretches.append(own)
        if is_unfit:
            own.frames += frames
            self._unfit_bytes += sum(map(len, frames))
        while len(self._stretches) > MAX_STRETCHES or (
            self._unfit_bytes > MAX_UNFIT_BYTES and len(self._stretches) > 1
        ):
            self._unfit_bytes -= sum(map(len, self._stretches.pop(0).frames))
            self._has_third = True  # for all that is known now
        return own

    def _doubt(self) -> None:
        self.wants_configuration, self._holds_for_gap = True, False

    def _take_gap_back(self) -> None:
        """The stamps have come back to where they left off, so they were wrong."""
        self.wants_configuration = self._holds_for_gap = False
        for each in self._stretches:
            if each.is_held:
                each.is_held, each.follows = False, ""
                self._give_ruling(each, b"", each.unconfirmed, is_final=1 not in each.bits)
        self._stretches, self._open = [each for each in self._stretches if 1 in each.bits], None

    def _on_fragment(self, frame: bytes) -> None:
        index = fragment_index(frame)
        if index in (ONLY_FRAGMENT, FIRST_FRAGMENT) or len(self._fragments) == MAX_FRAGMENTS:
            self._fragments = []
        self._fragments.append(frame)
        if index in (ONLY_FRAGMENT, LAST_FRAGMENT):
            self._on_configuration(b"".join(self._fragments))
            self._fragments = []

    def _on_configuration(self, configuration: bytes) -> None:
        asked = self.requests.answer(kind := Kind(kind_of(configuration)))
        asked, self._open = self.frames_seen if asked is None else asked, None
        try:
            if kind == Kind.CFG3 and self._keeps_names:
                configuration = self._named_as_cfg2(configuration, self.configuration)
            elif kind == Kind.CFG2 and self._awaits_cfg2:
                self._settle_names(configuration)
            own = layout_of(configuration).configuration
        except FrameError as error:
            self.error = str(error)
            return self._doubt()
        is_same = self._is_same(configuration)
        if not is_same and self._is_step_down(configuration):
            self._passed_over += 1
            return self._doubt()
        if kind == Kind.CFG3:
            self._passed_over = 0
        if own in self._superseded:  # it may have been overtaken, so ask once more
            self._superseded, self.stale_answers = [], self.stale_answers + 1
            return self._doubt()
        if not is_same and self._heeds_gaps and self._is_asked:
            self._superseded = list(self._forms.values())
        bits = self._find_edges(configuration)
        # An answer may be as old as its request, so it says nothing of what follows a later break.
        if any(s.first_frame >= asked and (s.follows or s.is_torn) for s in self._stretches):
            self.stale_answers += 1
            self._has_third |= not is_same and bool(self.configuration)
            if is_same:
                self._rule(self.configuration, asked, is_cut_off=True, is_stale=True)
            return self._doubt()
        self._forms = (self._forms if is_same else {}) | {kind: own}
        return self._accept(configuration, asked, bits, is_same)

    def _accept(self, configuration: bytes, asked: int, bits: bytes, is_same: bool) -> None:
        self.error, self.wants_configuration, self._holds_for_gap = "", False, False
        if self._stretches and self._stretches[-1].is_held and self._stamps.second:
            self._stamps.settle(self._stamps.second)
        was_away = self._stamps.vouch(second_of(configuration)) or self._is_interrupted
        self._is_interrupted, old = False, self.configuration
        if not is_same:
            self._rule_on_change(is_cut_off=True)
        if not is_same or (kind_of(configuration) == Kind.CFG3 and not self.has_cfg3):
            self._rule_on_scales(configuration)
            self.configuration = configuration  # CFG-2 says less than CFG-3
            own = layout_of(configuration).configuration
            if self._heeds_gaps and not self.has_cfg3:
                due_s = CFG3_DUE_S if self._is_asked else UNASKED_CFG3_DUE_S
                self._lone_cfg2 = configuration
                self._cfg3_due_frames = self.frames_seen + due_s * own.rate
            self.needs_cfg3 = not self.has_cfg3 and (
                has_phasors(own) or self._needs_names(configuration)
            )
        self._frame_bytes, self._bits = layout_of(configuration).frame_bytes, bits
        if not is_same and self._heeds_change_bit:
            self._change = old, asked
            if was_away:
                self._rule_on_change(is_cut_off=True)
            elif not old:  # the first frames need not wait, and a capture may end here
                self._rule(old, 0, is_cut_off=False, is_provisional=True)
        elif not self._change:
            self._rule(self.configuration if is_same else old, asked, is_cut_off=False)

    def _find_edges(self, configuration: bytes) -> bytes:
        """In the frames that only this configuration fits. Returns the last frame's bits."""
        layout, bits = layout_of(configuration), b""
        for each in self._stretches:
            if each.frames and each.frame_bytes == layout.frame_bytes:
                turns = edges(layout, b"".join(each.frames), bits)
                each.follows = each.follows or "edge" * (0 in turns and bool(bits))
                each.is_torn, each.bits = any(turns), turns[max(turns)] if turns else bits
            bits = each.bits if each.frame_bytes == layout.frame_bytes else b""
        bits = self._bits or bits
        fits = self._frame_bytes == layout.frame_bytes
        return bits if fits and len(bits) == len(layout.configuration.stations) else b""

    def _rule_on_change(self, is_cut_off: bool) -> None:
        if self._change:
            (old, asked), self._change = self._change, None
            self._rule(old, asked, is_cut_off=is_cut_off)

    def _rule(
        self,
        old: bytes,
        asked: int,
        *,
        is_cut_off: bool,
        is_stale: bool = False,
        is_provisional: bool = False,
    ) -> None:
        new, stretches, kept = self.configuration, self._stretches, []
        verdicts = judge(old, stretches, new, is_cut_off=is_cut_off, has_third=self._has_third)
        for each, (configuration, doubts) in zip(stretches, verdicts, strict=True):
            is_later = each.first_frame >= asked  # than the request, so it may have changed again
            doubts, given = _worst(each.doubts, doubts), configuration if each.is_held else b""
            if is_later and is_stale:
                kept.append(each)
            elif is_provisional:
                kept.append(each)
                if configuration:
                    unconfirmed = bytes([UNCONFIRMED]) * len(each.bits)
                    self._give_ruling(each, given, _worst(doubts, unconfirmed), is_final=False)
            elif is_later and 1 in each.bits and configuration == new:
                kept.append(each)
                each.is_held, each.doubts, each.given = False, doubts, given or each.given
                self._give_ruling(
                    each, each.given, _worst(doubts, each.unconfirmed), is_final=False
                )
            elif configuration:
                doubts = _worst(doubts, each.unconfirmed if is_later else b"")
                self._give_ruling(each, given or each.given, doubts, is_final=True)
        self._stretches, self._has_third = kept, self._has_third and (is_stale or is_provisional)
        self._unfit_bytes = sum(len(frame) for each in kept for frame in each.frames)

    def _give_ruling(self, own: Stretch, given: bytes, doubts: bytes, is_final: bool) -> None:
        doubts = doubts if any(doubts) else b""
        ruling = Ruling(own.number, own.seconds, given, doubts, is_final)
        has_scales = given == self._lone_cfg2 and min(doubts, default=0) < SCALE_IN_DOUBT
        if is_final and has_scales and self._awaits_scales:
            self._unscaled[own.number], ruling = ruling, replace(ruling, is_final=False)
        self._rulings.append(ruling)

    def _needs_names(self, configuration: bytes) -> bool:
        stations = layout_of(configuration).configuration.stations
        return any(leaves_a_choice(s.phasors) for s in stations) or self._lacks_names(configuration)

    def _settle_names(self, cfg2: bytes) -> None:
        self._keeps_names, self._awaits_cfg2 = not self._needs_names(cfg2), False
        if self._keeps_names and self.has_cfg3:
            self.configuration = self._named_as_cfg2(self.configuration, cfg2)
            self._forms[Kind.CFG3] = layout_of(self.configuration).configuration

    def _named_as_cfg2(self, cfg3: bytes, other: bytes) -> bytes:
        if other and kind_of(other) == Kind.CFG2 and _outline(cfg3) == _outline(other):
            whole, short = (names_of(layout_of(c).configuration) for c in (cfg3, other))
            self._short_names = {key: name for key, (_, name) in zip(whole, short, strict=True)}
        renamed = with_short_names(cfg3, self._short_names)
        return cfg3 if self._needs_names(renamed) else renamed

    def _is_step_down(self, configuration: bytes) -> bool:
        """Whether it is a CFG-2 from a live device whose CFG-3 is worth waiting for."""
        if not (self._heeds_gaps and self.has_cfg3) or self._passed_over == MAX_PASSED_OVER:
            return False
        is_cfg2 = kind_of(configuration) == Kind.CFG2
        earlier, own = self._forms.get(Kind.CFG2), layout_of(self.configuration).configuration
        is_needed = self._needs_names(configuration) or (earlier and is_corrected(earlier, own))
        return is_cfg2 and bool(self._is_asked or is_needed)

    def _is_same(self, configuration: bytes) -> bool:
        """Whether it describes the layout in use. Some devices send both CFG-2 and CFG-3."""
        if layout_of(configuration).configuration in self._forms.values():
            return True
        if kind_of(configuration) in self._forms or self.wants_configuration:
            return False
        return _outline(configuration) == _outline(self.configuration)


def _outline(configuration: bytes) -> object:
    own = layout_of(configuration).configuration
    return own.rate, own.time_base, list(map(outline, own.stations))


def _worst(doubts: bytes, others: bytes) -> bytes:
    return bytes(map(max, zip_longest(doubts, others, fillvalue=0)))
