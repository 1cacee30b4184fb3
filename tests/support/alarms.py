"""The alarm rules by themselves, and the alarms of a rig's gateways."""

from msgspec.structs import replace
from support.records import record

from swingwatch.alarms.alarm import alarm_event
from swingwatch.alarms.book import Book
from swingwatch.alarms.judge import Judge
from swingwatch.config import GatewaySettings


class Shift:
    """Feeds windows to the rules, and keeps what they say."""

    def __init__(self, **settings):
        self.end, self.book = 10_000, Book()
        self.judge = Judge(GatewaySettings(**settings), {7: "Hydro North"})

    def windows(self, count, *swings, **fields):
        said = []
        for _ in range(count):
            self.end += 2
            said += self.see(record(self.end, *swings, **fields))
        return said

    def ambient(self, count, *swings, every_s=10, **fields):
        """With the quiet windows between."""
        said = []
        for _ in range(count):
            said += self.windows(every_s // 2)
            said += self.see(record(self.end, *swings, series="ambient", **fields))
        return said

    def acknowledge(self):
        for alarm in self.book.active():
            seen = replace(alarm, acknowledged_at=self.end, acknowledged_by="day")
            self.book.apply(alarm_event("acknowledged", self.end, seen))

    def see(self, seen, age_s=None):
        self.judge.see(seen, age_s)
        said = []
        while event := self.judge.next_event(self.book):
            self.book.apply(event)
            said.append(f"{event.event} {event.alarm.kind} {event.alarm.level}")
            assert len(said) < 500
        return said


def book(rig, number=0):
    return rig.gateways[number].alarms.log.book


async def happenings(rig, number=0):
    events = (await rig.get("/v1/alarms/log", number)).json["events"]
    return [(event["event"], event["alarm"]["kind"]) for event in events]


async def acknowledge(rig, alarm_id, token, number=0):
    return await post(rig, f"/v1/alarms/{alarm_id}/acknowledge", token, number)


async def post(rig, path, token, number=0, **words):
    url = rig.urls[number] + path
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    async with rig.session.post(url, headers=headers, data=words or None) as response:
        return response.status, await response.json()
