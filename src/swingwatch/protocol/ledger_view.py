"""A coordinator's one request at a time to the ledger, and what the answers have shown."""

from math import inf

from swingwatch.arrays import STEP_S
from swingwatch.ledger.chain import Head
from swingwatch.protocol.ready import AppendRecords, LedgerAnswer, LedgerRequest, ReadHead
from swingwatch.protocol.timing import HEAD_LASTS_S, SLOW_LEDGER_S

RETRY_S = 0.02
SLOW_APPENDS = 3  # in a row, as an election delays only one


class LedgerView:
    def __init__(self) -> None:
        self.reachable = False
        self.read_s = 0.0  # how long the last read took that was answered
        self._slow_appends = 0
        self._head: Head | None = None
        self._pending: LedgerRequest | None = None
        self._unsent: LedgerRequest | None = None
        self.forget_times()

    def forget_times(self) -> None:
        self._confirmed_at_s = self._retry_at_s = self._works_since_s = self._read_at_s = -inf

    @property
    def head_lasts_s(self) -> float:
        """Where a read would cost the window its deadline, the last window's append must do."""
        return STEP_S if self._slow_appends >= SLOW_APPENDS else HEAD_LASTS_S

    def confirm(self, since_s: float, now_s: float) -> Head | None:
        """The head, if a quorum has vouched for it since then. If not, this asks."""
        if self._pending is not None:
            return None
        if self._confirmed_at_s >= since_s:
            return self._head
        if now_s >= self._retry_at_s:
            self.request(ReadHead())
            self._read_at_s = now_s
        return None

    def probe(self, since_s: float, now_s: float) -> float:
        """When a quorum first answered since then, with no failure after. Until then, it asks."""
        if self._works_since_s < since_s:
            if self.confirm(since_s, now_s) is None:
                return inf
            self._works_since_s = self._confirmed_at_s
        return self._works_since_s

    def request(self, request: LedgerRequest) -> None:
        self._pending = self._unsent = request

    def take_request(self) -> LedgerRequest | None:
        request, self._unsent = self._unsent, None
        return request

    def answered(self, answer: LedgerAnswer, now_s: float) -> LedgerRequest:
        request, self._pending = self._pending, None
        assert request is not None
        if isinstance(request, ReadHead):
            self.reachable = answer is not None
            if self.reachable and self._read_at_s > -inf:
                self.read_s = now_s - self._read_at_s
        if isinstance(request, AppendRecords) and answer is not None:
            is_slow = now_s - (request.records[0].decided_at or now_s) > SLOW_LEDGER_S
            self._slow_appends = self._slow_appends + 1 if is_slow else 0
        if answer is None:
            self._confirmed_at_s = self._works_since_s = -inf
            self._retry_at_s = now_s + RETRY_S
        elif isinstance(answer, Head):
            self._head, self._confirmed_at_s = answer, now_s
        return request
