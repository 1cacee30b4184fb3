"""Tells a gap in a stream from frames that are late or wrongly stamped."""

import math
from collections import deque
from typing import Literal

GAP_S = 5  # between stamps. A device can restart in a longer one, or raise and drop its bit
RETURN_S = 2  # stamps are compared in whole seconds
STRAY_S = 86_400  # a longer step is a wrong stamp, such as one in 2036
MAX_JUMPS = 64
FRONT_KEPT_S = 120  # of frames that are all far from it. Then the clock has been set
JUMP_KEPT_S = 60  # of frames. Then the stamps are taken to have been set, and will not come back


class Stamps:
    """Remembers where the stamps left off at each jump. To come back there is no gap.

    The frames in between either took the place of true ones, and so their time, or came besides
    them, and took none. In whatever order late frames come, the stream also goes on from its
    front: the highest stamp that it has reached without a jump.
    """

    def __init__(self, forgets: bool = False) -> None:
        """It `forgets` old jumps where a false gap costs only one request."""
        self._kept_s = JUMP_KEPT_S if forgets else math.inf
        self.second: int | None = None  # of the last frame, or of a later configuration
        self._counted_s = 0.0  # the frames so far, at the stream's rate
        self._left: deque[tuple[int, float]] = deque(maxlen=MAX_JUMPS)  # stamp, and count
        self._highest = 0  # since the last frame that was in no doubt
        self._front: int | None = None
        self._near_front_at_s = 0.0  # by the count of frames

    def follow(
        self, second: int, rate: int, after_gap: bool, frames: int = 1
    ) -> Literal["gap", "return", ""]:
        """Takes the next frames' stamp, and says what kind of step it makes."""
        before, self.second = second if self.second is None else self.second, second
        self._counted_s += frames / max(rate, 1)
        self._highest = max(self._highest, before) if after_gap else before
        is_short = abs(second - before) <= GAP_S
        if self._is_at_front(second, after_gap) and (after_gap or not is_short):
            self._left = deque((p for p in self._left if p[0] > second + GAP_S), MAX_JUMPS)
            return "return"
        if is_short:
            return ""
        while self._left and self._counted_s - self._left[0][1] > self._kept_s:
            self._left.popleft()
        for at, (left, counted_s) in enumerate(self._left):
            # A straggler from before a true gap also lands where the stamps left off.
            resumes = 0 <= second - left <= GAP_S and second > self._highest
            if resumes or abs(second - left - (self._counted_s - counted_s)) <= RETURN_S:
                self._left = deque(list(self._left)[:at], MAX_JUMPS)
                return "return"
        if not after_gap:
            self._left.append((before, self._counted_s))
        return "gap" if GAP_S < second - before < STRAY_S else ""

    def _is_at_front(self, second: int, after_gap: bool) -> bool:
        """Not if a frame that waits lies beyond a gap from there."""
        if self._front is None or (
            not after_gap and self._counted_s - self._near_front_at_s > FRONT_KEPT_S
        ):
            self._front = self._highest
        if abs(second - self._front) > GAP_S or (after_gap and self._highest > self._front + GAP_S):
            return False
        self._front, self._near_front_at_s = max(self._front, second), self._counted_s
        return True

    def settle(self, second: int) -> None:
        """Frames up to this one were given out, so no gap before it matters any more."""
        self.second, self._front = second, max(second, self._front or second)
        ahead = (p for p in self._left if p[0] + self._counted_s - p[1] > second)
        self._left = deque(ahead, MAX_JUMPS)

    def vouch(self, second: int) -> bool:
        """A configuration with this stamp has come. Says whether a gap lies before it."""
        step = second - (self.second or second)
        if 0 < step < STRAY_S:
            self.second = second
        return GAP_S < step < STRAY_S
