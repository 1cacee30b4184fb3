"""The alarms and mode identities that gateways agree on: the sum of a log of changes."""

import msgspec
from msgspec import Struct

from swingwatch.gateway.alarms.alarm import Alarm, AlarmEvent
from swingwatch.gateway.identity import Fix, Tracks

MOST_ENDED = 100
MOST_UNDELIVERED = 200


class Delivered(Struct, tag="delivered"):
    event_id: str


class Shelving(Struct, kw_only=True, tag="shelving"):
    """These areas' unconfirmed notices raise no alarm before `until`."""

    areas: list[int]
    at: float
    until: float
    by: str


class Shelved(Struct, kw_only=True):
    area: int
    until: float
    by: str


Change = AlarmEvent | Delivered | Fix | Shelving


class Owed(Struct):
    """An event that the webhook has not had. The gateway that logged it tries first."""

    event: AlarmEvent
    gateway: str


class Book(Struct):
    alarms: dict[str, Alarm] = {}  # those that are active, or ended but unacknowledged
    owed: dict[str, Owed] = {}
    tracks: Tracks = msgspec.field(default_factory=Tracks)
    shelved: dict[int, Shelved] = {}
    judged_sequence: int = 0  # the newest record that led to a change

    def active(self) -> list[Alarm]:
        return [alarm for alarm in self.alarms.values() if alarm.ended_at is None]

    def shelved_at(self, time_s: float) -> dict[int, Shelved]:
        return {area: each for area, each in self.shelved.items() if time_s < each.until}

    def apply(self, change: Change) -> None:
        if isinstance(change, Fix):
            self.tracks.apply(change)
        elif isinstance(change, Delivered):
            self.owed.pop(change.event_id, None)
        elif isinstance(change, Shelving):
            for area in change.areas:
                self.shelved[area] = Shelved(area=area, until=change.until, by=change.by)
            self.shelved = self.shelved_at(change.at)
        else:
            self._keep(change)

    def owe(self, event: AlarmEvent, gateway: str) -> None:
        self.owed[event.id] = Owed(event, gateway)
        if len(self.owed) > MOST_UNDELIVERED:
            del self.owed[min(self.owed, key=lambda key: self.owed[key].event.alarm.confirmed)]

    def _keep(self, change: AlarmEvent) -> None:
        alarm = self.alarms[change.alarm.id] = change.alarm
        is_seen = alarm.acknowledged_at is not None or change.event == "shelved"
        if alarm.ended_at is not None and is_seen:
            del self.alarms[alarm.id]
        ended = [alarm for alarm in self.alarms.values() if alarm.ended_at is not None]
        if len(ended) > MOST_ENDED:
            del self.alarms[min(ended, key=lambda alarm: alarm.confirmed).id]
