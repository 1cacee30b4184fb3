"""A coordinator passes each gateway's note on to the others, which lets them agree on their alarms
without the ledger. It does not read the notes, and keeps them only in memory."""

from swingwatch.protocol.status import CoordinatorStatus, GatewayAnswer

HEARD_FOR_S = 2.0
KEPT_FOR_S = 3600.0  # after its gateway was last heard


class Board:
    def __init__(self) -> None:
        self._notes: dict[str, bytes] = {}
        self._heard_s: dict[str, float] = {}
        self._unsent: dict[str, set[str]] = {}  # for each gateway, whose notes it is owed

    def link_up(self, gateway: str) -> None:
        """It gets its own note back too, in case it has restarted."""
        self._unsent[gateway] = set(self._notes)

    def take(self, gateway: str, answer: GatewayAnswer, steady_s: float) -> None:
        self._heard_s[gateway] = steady_s
        if answer.note is not None:
            self._notes[gateway] = answer.note
            for other in self._unsent.keys() - {gateway}:
                self._unsent[other].add(gateway)

    def fill(self, status: CoordinatorStatus, gateway: str, steady_s: float) -> None:
        ages = {name: steady_s - at_s for name, at_s in self._heard_s.items()}
        self._notes = {name: note for name, note in self._notes.items() if ages[name] < KEPT_FOR_S}
        status.gateways = {
            n: age_s < HEARD_FOR_S for n, age_s in ages.items() if age_s < KEPT_FOR_S
        }
        owed = self._unsent.get(gateway, ())
        status.notes = {name: note for name, note in self._notes.items() if name in owed}

    def has_sent(self, gateway: str) -> None:
        self._unsent.get(gateway, set()).clear()
