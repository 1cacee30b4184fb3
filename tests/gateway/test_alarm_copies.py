"""A `no_records` that the ledger could not take outlives its gateway's disk on other nodes."""

import asyncio
import shutil
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace
from support.gateway import until

from swingwatch.alarms.alarm import alarm_event
from swingwatch.archive import alarm_copies
from swingwatch.archive.alarm_copies import AlarmCopies, KeptCopies
from swingwatch.archive.client import ArchiveHealth
from swingwatch.archive.messages import StoreStatus
from swingwatch.config import NodeContext
from swingwatch.gateway import health
from swingwatch.gateway.alarms import silence
from swingwatch.nodes import coordinator
from swingwatch.protocol.status import CoordinatorStatus
from tests.gateway.test_alarm_restarts import impatient, receiver

__all__ = ["impatient", "receiver"]  # fixtures


@pytest.fixture(params=["coordinator", "store"])
def copies(request):
    return request.getfixturevalue(f"{request.param}_copies")


@pytest.fixture
def store_copies(rig, monkeypatch):
    """One store's, beside one of 0.5.0. No gateway reaches a coordinator."""
    kept = KeptCopies()
    figures = dict.fromkeys(StoreStatus.__struct_fields__, 0) | {"clock_s": None}
    old = StoreStatus(**figures | {"name": "store-0", "alarm_copies": None})

    async def status():
        new = replace(old, name="store-1", alarm_copies=kept.listed(0))
        return ArchiveHealth([old, new], [], True, [])

    rig.stores.health = status
    rig.stores.keep_alarms = lambda store, said: {"store-1": kept}[store].take(said, 0)
    monkeypatch.setattr(health, "PERIOD_S", 0.02)
    return kept


@pytest.fixture
async def coordinator_copies(rig):
    """One coordinator's, which every gateway that is up can reach."""
    kept = KeptCopies()

    def send(payload):
        kept.take(msgspec.msgpack.decode(payload, type=AlarmCopies), 0)

    async def report():
        link = SimpleNamespace(peer="coordinator-0", send=send)
        while True:
            for gateway in rig.gateways.values():
                status = CoordinatorStatus(link.peer, True, 1, rig.now_s, 4)
                status.alarm_copies = kept.listed(0)
                gateway.coordinators.received(link, msgspec.msgpack.encode(status))
            await asyncio.sleep(0.005)

    task = asyncio.create_task(report())
    yield kept
    task.cancel()


async def raise_unlogged(rig, copies, receiver):
    rig.publish()
    await rig.start(0, 1)
    alarm_id = await until(lambda: rig.gateways[1].alarms.log.notes.reserved.get("gateway-0"))
    rig.links[0].cut = True
    rig.publish(count=10)
    await until(lambda: any(alarm_id.encode() in each for each in copies.listed(0)))
    return await until(
        lambda: next((each for each in receiver.taken if each["alarm"]["id"] == alarm_id), None)
    )


def logged(rig, posted):
    history = rig.gateways[1].alarms.log.history
    return [msgspec.to_builtins(e) for e in history if e.alarm.id == posted["alarm"]["id"]]


@pytest.mark.parametrize("is_disk_lost", [True, False])
async def test_pc9_a_gateway_that_returns_logs_it_once(
    rig, impatient, receiver, copies, is_disk_lost, monkeypatch
):
    posted = await raise_unlogged(rig, copies, receiver)
    await rig.stop(0)
    if is_disk_lost:
        shutil.rmtree(rig.root / "data" / "gateway-0")
    rig.links[0].cut = False
    monkeypatch.setattr(silence, "RAISE_AFTER_S", 60)
    await rig.start(0)
    rig.publish()
    await until(lambda: len(logged(rig, posted)) > 1 and not copies.listed(0))
    raised, cleared = logged(rig, posted)
    assert (raised, cleared["event"]) == (posted, "cleared")


async def test_pc9_another_logs_it_if_the_gateway_stays_away(
    rig, impatient, receiver, copies, monkeypatch
):
    posted = await raise_unlogged(rig, copies, receiver)
    await rig.stop(0)
    monkeypatch.setattr(silence, "ADOPT_AFTER_S", 0.1)
    await until(lambda: posted["alarm"]["id"] in rig.gateways[1].alarms.log.book.alarms)
    await until(lambda: not copies.listed(0))
    assert logged(rig, posted) == [posted]


@pytest.mark.parametrize("age_s", [60, 2 * alarm_copies.KEPT_S])
async def test_al36_a_copy_from_long_ago_raises_nothing(rig, coordinator_copies, age_s):
    rig.publish()
    at = round(rig.now_s - age_s)
    event = alarm_event("raised", at, silence.no_records("old", "gateway-0", at, ""))
    coordinator_copies.take(AlarmCopies([msgspec.json.encode(event)], []), 0)
    await rig.start(0)
    gateway = rig.gateways[0]
    await until(gateway.coordinators.statuses)
    is_logged = (
        gateway.alarms.silence._next_copy(gateway.alarms.log.book) or gateway.alarms.log.history
    )
    assert bool(is_logged) == (age_s == 60)


def test_copies_are_bounded_in_number_and_age():
    kept, many = KeptCopies(), [b"%d" % number for number in range(1000)]
    kept.take(AlarmCopies(keep=many, drop=[]), 0)
    assert kept.listed(1) == many[: alarm_copies.MOST_COPIES]
    assert kept.listed(alarm_copies.KEPT_S) == []


async def test_al35_a_coordinator_has_its_copies_after_a_restart(rig, monkeypatch):
    monkeypatch.setattr(coordinator, "STATUS_EVERY_S", 0.01)
    context = NodeContext(rig.root, rig.config, "coordinator-0")
    node = coordinator.CoordinatorNode(context)
    saving = asyncio.create_task(node._save_copies())
    await asyncio.sleep(0)
    link = SimpleNamespace(role="gateway")
    for keep, drop in ([b"raised"], []), ([], [b"raised"]):
        node.received(link, msgspec.msgpack.encode(AlarmCopies(keep, drop)))
        await until(
            lambda kept=keep: coordinator.CoordinatorNode(context)._alarm_copies.listed(0) == kept
        )
    saving.cancel()
