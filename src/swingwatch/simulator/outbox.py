"""One client's frames, encoded ahead of time and filed under the tick at which they leave."""

import numpy as np

from swingwatch.arrays import RATE_HZ
from swingwatch.simulator.dynamics import BLOCK
from swingwatch.simulator.setup import Simulation


class Outbox:
    """Ticks count frame periods from the origin. The first is `tick`."""

    def __init__(self, simulation: Simulation, stream: int, tick: int) -> None:
        self._simulation, self._stream = simulation, stream
        early_s, late_s = simulation.sender.mistiming_s(stream)
        self._early_ticks = int(np.ceil(early_s * RATE_HZ))
        self._block = max(0, int(tick - late_s * RATE_HZ) // BLOCK)
        self._due: dict[int, bytes] = {}
        self.next_tick = tick

    @property
    def ready_until(self) -> int:
        """Every frame that leaves before this tick is filed."""
        return self._block * BLOCK - self._early_ticks

    def prepare_block(self) -> None:
        delivery = self._simulation.sender.delivery(self._stream, self._block)
        ticks = np.ceil(delivery.leaves_s * RATE_HZ - 1e-4)
        ticks += self._simulation.rate(self._stream) != RATE_HZ  # no later frame may leave early
        wanted = np.flatnonzero(np.isfinite(ticks) & (ticks >= self.next_tick))
        if len(wanted):
            frames = self._simulation.block_frames(self._stream, self._block)
            copies = (1 + delivery.repeated).tolist()
            for index, tick in zip(wanted.tolist(), map(int, ticks[wanted].tolist()), strict=True):
                self._due[tick] = self._due.get(tick, b"") + frames[index] * copies[index]
        self._block += 1

    def take(self, tick: int) -> bytes:
        """All that is ready and should have left by `tick`."""
        first, self.next_tick = self.next_tick, max(self.next_tick, min(tick + 1, self.ready_until))
        return b"".join([self._due.pop(due, b"") for due in range(first, self.next_tick)])
