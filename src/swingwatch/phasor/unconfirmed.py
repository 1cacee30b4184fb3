"""Frames that are stored only once the device has confirmed their configuration.

A station whose change bit is already up gives no sign of another change. Its frames enter the
windows at once, since a swing must not wait. They are stored when a later configuration frame
shows that they were read rightly, and are quarantined if it shows that they may not have been.
"""

import math
from dataclasses import dataclass

import numpy as np

from swingwatch.arrays import Flags
from swingwatch.phasor.changes import (
    changed_twice,
    changed_unseen,
    differ,
    edges,
    lowered,
    may_have_differed,
    unscaled,
)
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.raw import RawRun

BIT_S = 60  # for which the standard has a station raise its bit
# A `udp-listen` device sends its configuration each minute, and one may be lost. One that answers
# only while it sends no data is stopped and asked when its bit falls, after two minutes at most.
LONGEST_WAIT_S = 130
MAX_WAITING_BYTES = 16 << 20


@dataclass
class Doubt:
    """Frames that may have been read with the wrong configuration."""

    run: RawRun
    power: Flags  # the stations whose power may be wrong
    frequency: Flags  # and those whose frequency may be wrong too


class Unconfirmed:
    """One stream's."""

    def __init__(self, is_asked: bool = True) -> None:
        self._is_asked, self._configuration = is_asked, b""  # of the last run
        self.waiting: list[RawRun] = []  # all of one configuration
        self._bits: Flags = np.zeros(0, bool)  # each station's, in the last frame
        self._has_changed: Flags = np.zeros(0, bool)  # or may have, since its bit was down
        self._is_in_vain = False  # the device gives no configuration while it sends data
        # The stations whose change is in doubt, with the arrival of the first run after it.
        self._unseen: tuple[float, Flags, Flags] | None = None

    def add(self, run: RawRun) -> tuple[list[RawRun], list[Doubt]]:
        """Returns the runs that can be stored now, and those that are now in doubt."""
        if run.quarantined:
            return [run], []
        layout, before = layout_of(run.configuration), self._bits
        if len(before) != len(layout.configuration.stations):
            self._bits = np.zeros(len(layout.configuration.stations), bool)
            self._has_changed = ~self._bits
        self._bits = edges(layout, run.frames, self._bits)[1]
        sure, doubts = list[RawRun](), list[Doubt]()
        is_new = self._configuration not in (b"", run.configuration)
        own = None if self._configuration else self._first_doubt(run)
        if is_new and self._is_asked:
            own = self._answer_doubt(run, before)
        elif is_new:
            self._note_hidden_change(run, before)
        if self.waiting and self.waiting[0].configuration != run.configuration:
            doubts = self._doubts(run, before)
            sure = [] if doubts else self.waiting
            self.waiting = []
        if is_new:
            self._has_changed = self._has_changed | differ(self._configuration, run.configuration)
        self._configuration = run.configuration
        if np.count_nonzero(self._has_changed):
            self._has_changed = self._has_changed & ~lowered(layout, run.frames)
        if own:
            return sure, [*doubts, own]
        self.waiting.append(run)
        # A bit that has fallen was an edge, after which the decoder waited for a configuration.
        if self._is_in_vain or not np.count_nonzero(self._bits):
            sure, self.waiting = sure + self.waiting, []
        return sure, doubts

    def take_doubts(self, until_s: float, now_s: float) -> list[Doubt]:
        """Before `confirm`. A decoder that has started afresh vouches for the frames that it held,
        as it does not know the earlier configuration. The unseen change may be among those."""
        unseen, self._unseen = self._unseen, None
        if unseen is None or unseen[0] != now_s:
            return []
        return [Doubt(run, *unseen[1:]) for run in self.confirm(until_s)]

    def confirm(self, until_s: float) -> list[RawRun]:
        """Takes the stamp up to which the configuration is known to have stayed the same."""
        self._is_in_vain = False
        edge_s, runs = math.nextafter(until_s, math.inf), self.waiting
        self.waiting = [run.between(edge_s, math.inf) for run in runs if max(run.times_s) > until_s]
        return [run.between(-math.inf, edge_s) for run in runs if min(run.times_s) <= until_s]

    def take_overdue(self, now_s: float) -> list[RawRun]:
        """Those that can wait no longer. Their configuration is the only one that is known."""
        if not self.waiting:
            return []
        self._is_in_vain = abs(now_s - self.waiting[0].arrival_s) > LONGEST_WAIT_S
        if not self._is_in_vain and sum(len(r.frames) for r in self.waiting) <= MAX_WAITING_BYTES:
            return []
        overdue, self.waiting = self.waiting, []
        return overdue

    def _first_doubt(self, run: RawRun) -> Doubt | None:
        """The first run has the frames from before the first configuration. No earlier one can
        show whether a station whose bit was up has changed among them."""
        layout, down = layout_of(run.configuration), np.zeros_like(self._bits)
        # A station may be absent from the first frame.
        was_up = _first_bits(run, down) | (self._bits & ~lowered(layout, run.frames))
        return Doubt(run, was_up, down) if was_up.any() else None

    def _answer_doubt(self, run: RawRun, bits: Flags) -> Doubt | None:
        """On a new connection, a run can have frames from before the answer, and the change."""
        if len(bits) != len(self._bits):
            return None
        old, new = self._configuration, run.configuration
        changed = may_have_differed(old, new)
        if not (changed & bits & _first_bits(run, bits)).any():
            return None
        return Doubt(run, changed, changed_unseen(old, new, unscaled))

    def _note_hidden_change(self, run: RawRun, bits: Flags) -> None:
        """What a decoder checks of the frames that it held, unless it has started afresh."""
        if len(bits) != len(self._bits):
            return
        old, new = self._configuration, run.configuration
        changed = may_have_differed(old, new)
        if (changed & self._bits & (bits | changed_twice(old, new))).any():
            self._unseen = run.arrival_s, changed, changed_unseen(old, new, unscaled)

    def _doubts(self, run: RawRun, bits: Flags) -> list[Doubt]:
        """`run` is the first with a new configuration, and `bits` are those before it."""
        old, new = self.waiting[0].configuration, run.configuration
        changed, still_up = may_have_differed(old, new), np.zeros_like(bits)
        if len(bits) == len(self._bits):
            still_up = bits & _first_bits(run, bits)
            # Some devices raise the bit for the minute before a change, and drop it at the change.
            # One that has changed under this bit already may just have come to its minute's end.
            if run.times_s[0] - self.waiting[0].times_s[0] < BIT_S:
                bits = still_up | (bits & (self._has_changed | changed_twice(old, new)))
        if not (changed & bits).any():
            return []
        frequency = changed_unseen(old, new, unscaled)
        if (changed & still_up).any():
            self._unseen = run.arrival_s, changed, frequency
        return [Doubt(each, changed, frequency) for each in self.waiting]


def _first_bits(run: RawRun, before: Flags) -> Flags:
    layout = layout_of(run.configuration)
    return edges(layout, run.frames[: layout.frame_bytes], before)[1]
