"""What a coordinator knows of the other two: who leads, and how that is going."""

from collections import deque
from math import inf

from swingwatch.arrays import STEP_S
from swingwatch.ledger.chain import Head
from swingwatch.protocol.messages import Beat, Checkpoint
from swingwatch.protocol.timing import BACK_OFF_S, BEAT_S, HEALING_S, SILENCE_S

MAX_CHECKPOINTS = 200
GAPS_KEPT = 600  # a minute's beats
# How long a solve may keep a leader from beating: as a rule, and on a machine that is too busy.
USUAL_S_AN_AREA, LONGEST_S_AN_AREA = 1.5e-4, 4e-4
SPARE_S = 1.5 * BEAT_S
NOTABLY_NEARER_S = 0.005


class Checkpoints:
    """The newest solve so far, as an unbroken run of deltas."""

    def __init__(self) -> None:
        self._solve = (0, 0)
        self._deltas: list[bytes] = []

    def add(self, checkpoint: Checkpoint) -> None:
        solve = (checkpoint.epoch, checkpoint.end)
        if checkpoint.index == 0 and solve > self._solve:
            self._solve, self._deltas = solve, []
        if solve == self._solve and checkpoint.index == len(self._deltas) < MAX_CHECKPOINTS:
            self._deltas.append(checkpoint.delta)

    def of(self, end: int) -> list[bytes]:
        return list(self._deltas) if self._solve[1] == end else []


class Peers:
    def __init__(self, areas: int) -> None:
        self._gaps_s: deque[float] = deque(maxlen=GAPS_KEPT)
        self._least_gap_s = BEAT_S + max(BEAT_S, USUAL_S_AN_AREA * areas)
        self._longest_gap_s = BEAT_S + LONGEST_S_AN_AREA * areas  # a longer one is a fault
        self.silence_s = self._least_gap_s + SPARE_S  # after which a leader is taken for dead
        self.epoch = 0
        self.last_window_end: int | None = None
        self.checkpoints = Checkpoints()
        self.leader = ""
        self._reach_by_peer: dict[str, tuple[int, float]] = {}
        self.epoch_since_s = self.leader_heard_at_s = self.progress_at_s = -inf
        self.leader_waits_for_ledger = False
        self._furthest_s: dict[str, float] = {}
        self._heard_at_s: dict[str, float] = {}
        self._back_at_s: dict[str, float] = {}  # when each last proved to have lived on unheard
        self._takeovers_s = deque([-inf, -inf], maxlen=2)

    def heard(self, peer: str, message: Beat | Checkpoint, now_s: float) -> None:
        if now_s - self._heard_at_s.get(peer, now_s) > STEP_S:
            self._back_at_s[peer] = now_s
        self._heard_at_s[peer] = now_s
        if isinstance(message, Beat):
            self._reach_by_peer[peer] = (message.reach, now_s)
            self._furthest_s[peer] = message.furthest_s or inf
            self._recorded(message.last_window_end, now_s)
        epoch = message.leading_epoch if isinstance(message, Beat) else message.epoch
        if epoch < max(self.epoch, 1):
            return
        if epoch == self.epoch and (gap_s := now_s - self.leader_heard_at_s) < self._longest_gap_s:
            self._gaps_s.append(gap_s)
            self.silence_s = max(self._least_gap_s, *self._gaps_s) + SPARE_S
        self._led_by(peer, epoch, now_s)
        self.leader_heard_at_s = now_s
        if isinstance(message, Checkpoint):
            self.checkpoints.add(message)
            self.progress_at_s = now_s
        else:
            self.leader_waits_for_ledger = message.waits_for_ledger
            self.progress_at_s = now_s if message.awaits_reports else self.progress_at_s

    def gist(self) -> object:
        """What a beat can change that brings a decision forward."""
        reaches = [reach for reach, _ in self._reach_by_peer.values()]
        return self.epoch, self.last_window_end, self.leader_waits_for_ledger, reaches

    def link_down(self, peer: str, now_s: float) -> None:
        self._reach_by_peer.pop(peer, None)
        if peer == self.leader:
            self.leader_heard_at_s = min(self.leader_heard_at_s, now_s - self.silence_s)

    def read(self, head: Head, now_s: float) -> None:
        self._led_by(head.leader, head.epoch, now_s)
        known = self.last_window_end is not None
        has_appended = self._recorded(head.last_window_end, now_s) and known
        if has_appended and now_s - self.leader_heard_at_s > STEP_S:
            self._back_at_s[self.leader] = now_s

    def was_cut_from_leader(self, now_s: float) -> bool:
        """Then its silence shows nothing, as their link may still be down or losing packets."""
        return now_s - self._back_at_s.get(self.leader, -inf) < HEALING_S

    def has_heard_leader_since_cut(self) -> bool:
        return self._heard_at_s.get(self.leader, -inf) >= self.back_at_s()

    def is_healing(self, now_s: float) -> bool:
        """After a cut or a takeover, the leader has links that end or begin, and late reports."""
        taken_over_at_s = self._takeovers_s[1] if self._takeovers_s[0] > -inf else -inf
        return now_s - max([taken_over_at_s, *self._back_at_s.values()]) < HEALING_S

    def back_at_s(self) -> float:
        return self._back_at_s.get(self.leader, -inf)

    def reaches(self, now_s: float) -> dict[str, int]:
        """How many areas each living peer hears."""
        heard = self._reach_by_peer.items()
        return {peer: reach for peer, (reach, at_s) in heard if now_s - at_s < SILENCE_S}

    def has_a_more_central(self, furthest_s: float, now_s: float) -> bool:
        """Whether a living peer's longest round trip to the others is clearly shorter than that."""
        living = self.reaches(now_s)
        return any(self._furthest_s[peer] < furthest_s - NOTABLY_NEARER_S for peer in living)

    def spares_a_late_leader(self, now_s: float) -> bool:
        """The lead has lately changed twice, and the leader is linked and reaches the ledger."""
        reach, _ = self._reach_by_peer.get(self.leader, (0, 0.0))
        return now_s - self._takeovers_s[0] < BACK_OFF_S and reach > 0

    def _led_by(self, leader: str, epoch: int, now_s: float) -> None:
        if epoch > self.epoch:
            self._takeovers_s.append(now_s)
            self.epoch, self.leader, self.epoch_since_s = epoch, leader, now_s
            self.leader_waits_for_ledger = False

    def _recorded(self, end: int | None, now_s: float) -> bool:
        if end is None or end <= (self.last_window_end or 0):
            return False
        self.last_window_end, self.progress_at_s = end, now_s
        return True
