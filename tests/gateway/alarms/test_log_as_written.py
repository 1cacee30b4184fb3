"""The log gives each change as it was made."""

import msgspec
from support.alarms import book, happenings
from support.gateway import until
from support.records import notice

from swingwatch.gateway.alarms import log
from swingwatch.ledger.events import LoggedEvent
from tests.gateway.alarms.test_restarts import receiver  # noqa: F401


async def test_sx4_the_log_has_the_alarms_that_the_ledger_has_compressed(rig, monkeypatch):
    async def whole():
        return stored

    monkeypatch.setattr(log, "SNAPSHOT_EVERY", 1)
    rig.publish(notice(amplitude=50), count=5)
    rig.publish(count=20)
    await rig.start(0)
    await rig.settled()
    stored, rig.links[1].events.whole = list(rig.shared.events), whole
    del rig.shared.events[:-1]
    await rig.start(1)
    await rig.settled()
    assert await happenings(rig, 1) == await happenings(rig, 0)
    assert (await rig.get("/v1/alarms/log.csv", 1)).body.count(b"\n") == 3


async def test_a_change_that_an_earlier_release_logged_keeps_its_id_and_figures(rig, receiver):  # noqa: F811
    receiver.status_of = lambda _: 500
    rig.publish(notice(amplitude=50), count=2)
    await rig.start(0)
    await until(lambda: book(rig).owed)
    await rig.stop(0)
    entry = rig.shared.events.pop()
    page = msgspec.json.decode(entry.value)
    del page["change"]["alarm"]["recorded"]  # as an earlier release logged it
    rig.shared.events.append(LoggedEvent(entry.position, entry.key, msgspec.json.encode(page)))
    receiver.status_of = lambda _: 204
    await rig.start(0)
    (post,) = await until(lambda: receiver.taken)
    assert post["id"] == page["change"]["id"]
    assert post["alarm"] == page["change"]["alarm"] | {"recorded": True}
