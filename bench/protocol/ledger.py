"""A ledger in memory with the real rules of an append, and the ways in which etcd is late."""

from collections.abc import Callable
from math import inf

from msgspec.structs import replace

from bench.protocol.network import Network
from swingwatch.arrays import STEP_S
from swingwatch.ledger.chain import MAX_VERSIONS, Entry, Head, Slot, plan_append
from swingwatch.protocol.ready import AppendRecords, Claim, LedgerAnswer, LedgerRequest, ReadHead

NAME = "ledger"
TIMEOUT_S = 1.0
HEDGE_S = 0.1


class MemoryLedger:
    def __init__(self, network: Network, fencing: bool) -> None:
        self.head = Head()
        self.written: list[tuple[float, Entry]] = []
        self.no_quorum_until_s = -inf
        self.slow_s = 0.0  # added to a write, and half of it to a read
        self._network, self._fencing = network, fencing
        self._slots: dict[Slot, Entry] = {}

    def call(
        self, caller: str, request: LedgerRequest, done: Callable[[LedgerAnswer], None]
    ) -> None:
        network, answered = self._network, False

        def answer(result: LedgerAnswer) -> None:
            nonlocal answered
            if not answered:
                answered = True
                done(result)

        def arrive() -> None:
            if network.now_s < self.no_quorum_until_s:
                if not answered:
                    network.after(HEDGE_S, arrive)
                elif network.chance.random() < 0.3:  # it was in a log all along
                    network.after(self.no_quorum_until_s - network.now_s + 1e-3, arrive)
                return
            result = self._perform(caller, request)
            if not network.is_cut(NAME, caller):
                network.after(network.delay_s(), lambda: answer(result))

        network.after(TIMEOUT_S, lambda: answer(None))
        if not network.is_cut(caller, NAME):
            slow_s = self.slow_s / (1 if isinstance(request, Claim | AppendRecords) else 2)
            network.after(slow_s + network.delay_s(), arrive)

    def _perform(self, caller: str, request: LedgerRequest) -> LedgerAnswer:
        if isinstance(request, ReadHead):
            return self.head
        if isinstance(request, Claim):
            if (request.head.epoch, request.head.hash) != (self.head.epoch, self.head.hash):
                return None
            self.head = replace(self.head, epoch=self.head.epoch + 1, leader=caller)
            return self.head
        if isinstance(request, AppendRecords):
            return self._append(request)
        ends = range(request.from_end, request.to_end + 1, STEP_S)
        slots = (Slot("window", end, n + 1) for end in ends for n in range(MAX_VERSIONS))
        return [self._slots[slot].record() for slot in slots if slot in self._slots]

    def seal(self, last_end: float) -> None:
        """As when it is short of room. Those windows can be neither read nor revised."""
        self._slots = {slot: each for slot, each in self._slots.items() if slot.end > last_end}

    def _append(self, request: AppendRecords) -> Head | None:
        append = plan_append(request.head, request.records, request.reputation)
        if self._fencing and not append.is_allowed(self.head, self._slots):
            return None
        self.head = append.after
        self._slots.update(zip(append.slots, append.entries, strict=True))
        self.written += [(self._network.now_s, entry) for entry in append.entries]
        return self.head
