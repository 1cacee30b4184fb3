"""A coordinator's copies of alarm events that the ledger cannot take yet. Without them, such an
event would be lost with its gateway's disk."""

from swingwatch.protocol.status import AlarmCopies

MOST_COPIES = 128  # twice what a gateway keeps
KEPT_S = 86400  # a gateway sends again what still waits


class KeptCopies:
    def __init__(self) -> None:
        self._since_s: dict[bytes, float] = {}

    def take(self, message: AlarmCopies, now_s: float) -> None:
        for copy in message.drop:
            self._since_s.pop(copy, None)
        for copy in message.keep:
            if len(self._since_s) < MOST_COPIES:
                self._since_s.setdefault(copy, now_s)

    def listed(self, now_s: float) -> list[bytes]:
        self._since_s = {c: at_s for c, at_s in self._since_s.items() if now_s - at_s < KEPT_S}
        return list(self._since_s)
