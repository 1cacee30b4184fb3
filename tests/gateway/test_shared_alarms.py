"""Without the ledger, gateways agree on their alarms through the coordinators."""

import asyncio
import random
from contextlib import suppress
from functools import partial
from types import SimpleNamespace

import msgspec
import pytest
from support.alarms import book
from support.gateway import until
from support.records import notice, record

from swingwatch.alarms.book import ShelvedBand, Shelving
from swingwatch.gateway import unrecorded
from swingwatch.gateway.alarms import webhook
from swingwatch.gateway.history import alarm_copy
from swingwatch.protocol.board import HEARD_FOR_S, Board
from swingwatch.protocol.status import CoordinatorStatus, GatewayAnswer
from tests.gateway.test_alarm_restarts import impatient, lose_disk, receiver  # noqa: F401
from tests.gateway.test_outage_edges import lose_the_ledger
from tests.gateway.test_unrecorded_swings import (  # noqa: F401
    SWING,
    cut_off,
    heal,
    shown,
    swing_alarms,
    told,
)

SMALL = notice("sustained", 0.7, 8)


class Relay:
    """The rig's coordinators. The gateways that are `apart` hear one that no other does."""

    def __init__(self, rig):
        self.rig, self.window, self.apart = rig, None, set()
        self.boards = {node.name: Board() for node in rig.config.with_role("coordinator")}
        self._linked, self._steady_s = set(), 0.0

    async def run(self):
        while True:
            self._steady_s += HEARD_FOR_S / 4
            for number, gateway in self.rig.gateways.items():
                for place, name in enumerate(self.boards):
                    if not self.apart or (place == 0) == (number in self.apart):
                        self._send(name, gateway)
            await asyncio.sleep(0.005)

    async def hear(self, *notices, count=10, **fields):
        for _ in range(count):
            self.rig.now_s += 2
            end = int(self.rig.now_s) // 2 * 2
            self.window = record(end, *notices, **fields | {"reason": "missed_deadline"})
            for each in self.rig.gateways.values():
                await until(lambda: each.alarms.unrecorded._end == end)  # noqa: B023
        self.window = None

    async def passed_on(self):
        """Until the first coordinator has each gateway's outboxes and its extract of the log."""

        def has_told(gateway):
            note, alarms = gateway.coordinators.exchange._sent.get("coordinator-0"), gateway.alarms
            boxes = alarms.unrecorded.outbox, alarms.silence.outbox
            return (
                note
                and not any(box._saving.locked() for box in boxes)
                and [note.swings, note.silences] == [list(box.events) for box in boxes]
                and alarms.log.length in (None, note.extract and note.extract.entries)
            )

        await until(lambda: all(map(has_told, self.rig.gateways.values())))

    def _send(self, name, gateway):
        board, own = self.boards[name], gateway.context.name
        if (board, gateway) not in self._linked:
            self._linked.add((board, gateway))
            board.link_up(own)
        status = CoordinatorStatus(name, False, 0, self.rig.now_s, 1, areas=[])
        status.is_time_confirmed, status.unrecorded_window = False, self.window
        board.fill(status, own, self._steady_s)
        board.has_sent(own)
        link = SimpleNamespace(peer=name, send=partial(self._take, board, own))
        gateway.coordinators.received(link, msgspec.msgpack.encode(status))

    def _take(self, board, gateway, payload):
        board.take(gateway, msgspec.msgpack.decode(payload, type=GatewayAnswer), self._steady_s)
        return True


@pytest.fixture
async def relay(rig, monkeypatch):
    monkeypatch.setattr(unrecorded, "TURN_S", 20)  # a busy machine must not pass for a lost gateway
    monkeypatch.setattr(webhook, "TAKE_OVER_AFTER_S", 0.1)
    monkeypatch.setattr("swingwatch.protocol.board.KEPT_FOR_S", 1e9)
    running = asyncio.create_task((relay := Relay(rig)).run())
    yield relay
    running.cancel()
    with suppress(asyncio.CancelledError):
        await running


def ids(posts):
    return {each["alarm"]["id"] for each in posts}


def events(posts):
    return [each["event"] for each in posts]


async def test_wb10_two_gateways_raise_one_alarm_for_a_swing_of_an_outage(rig, relay, told):  # noqa: F811
    await cut_off(rig, 0, 1)
    await relay.hear(SWING)
    rig.publish(count=10)
    rig.publish(SWING, count=30)
    await heal(rig, told)
    assert events(told()) == ["raised", "updated"]


async def test_wb10_a_swing_that_ends_within_an_outage_gets_no_late_alarm(rig, relay, told):  # noqa: F811
    other = notice("sustained", 1.5, 8)
    await cut_off(rig, 0, 1)
    await relay.hear(SWING)
    await relay.hear(count=25)
    rig.publish(count=10)
    rig.publish(SWING, other, count=10)
    rig.publish(count=25)
    await heal(rig, told)
    assert [e["alarm"]["frequency_hz"] for e in told() if e["event"] == "raised"] == [0.7, 1.5]


@pytest.mark.parametrize("numbers", [[0], [0, 1]])
async def test_rg1_an_alarm_that_gets_worse_in_an_outage_keeps_its_id(rig, relay, told, numbers):  # noqa: F811
    rig.publish(SMALL, count=8)
    await cut_off(rig, *numbers)
    await relay.hear(SWING)
    rig.publish(SMALL, count=10)
    rig.publish(SWING, count=30)
    await heal(rig, told)
    assert (events(told()), len(ids(told()))) == (["raised", "escalated", "updated"], 1)


async def test_rg1_a_gateway_that_is_apart_leaves_the_others_alarm_alone(rig, relay, told):  # noqa: F811
    relay.apart = {0}
    rig.publish(SMALL, count=8)
    await cut_off(rig, 0)
    await relay.hear(SWING)
    await until(lambda: told() and told()[-1]["alarm"]["level"] == "emergency")
    assert len(ids(told())) == 2


async def test_rg1_a_change_that_only_a_disk_kept_does_not_bring_an_alarm_back(rig, relay, told):  # noqa: F811
    rig.publish(SMALL, count=8)
    await cut_off(rig, 0)
    await relay.hear(SWING)
    await relay.passed_on()
    await rig.stop(0)
    relay.boards = {name: Board() for name in relay.boards}
    rig.links[0].cut = rig.links[1].cut = False
    rig.publish(count=60)
    await rig.start(1)
    await until(lambda: "cleared" in events(told()))
    await rig.start(0)
    await rig.settled()
    rig.publish()
    await heal(rig, told)
    assert told()[-1]["alarm"]["ended_at"] and not swing_alarms(rig)


@pytest.mark.parametrize("next_gateway", [0, 1])
async def test_am1_an_unrecorded_alarm_outlives_its_gateways_disk(rig, relay, told, next_gateway):  # noqa: F811
    await cut_off(rig, 0)
    await relay.hear(SWING)
    (rise,) = await until(told)
    await relay.passed_on()
    await rig.stop(0)
    await lose_disk(rig)
    rig.links[next_gateway].cut = False
    await rig.start(next_gateway)
    alarms = rig.gateways[next_gateway].alarms
    await until(lambda: alarms._judged_sequence and alarms.unrecorded.alarms)
    rig.publish(count=40)
    await until(lambda: told()[-1]["alarm"]["ended_at"])
    assert rise["id"] in [each.id for each in alarms.log.history]


async def test_am1_no_records_outlives_the_disk_of_a_gateway_that_started_in_the_outage(
    rig,
    relay,
    told,  # noqa: F811
    receiver,  # noqa: F811
):
    rig.publish()
    rig.links[0].cut = True
    rig.now_s += 20
    await rig.start(0)
    rise = (await until(lambda: receiver.taken))[0]
    await relay.passed_on()
    await rig.stop(0)
    await lose_disk(rig)
    rig.publish(count=20)
    rig.links[0].cut = False
    await rig.start(0)
    await until(
        lambda: rise["alarm"]["id"] in ids(e for e in receiver.taken if e["alarm"]["ended_at"])
    )


async def test_am1_a_gateway_that_starts_in_an_outage_knows_the_alarm_that_is_up(rig, relay, told):  # noqa: F811
    rig.publish(SWING, count=8)
    await rig.start(0)
    await until(told)
    await relay.passed_on()
    await rig.stop(0)
    await lose_disk(rig)
    rig.links[0].cut = True
    rig.now_s += 20
    await rig.start(0)
    await relay.hear(SWING)
    assert {each.id for each in shown(rig)} == ids(told()[:1])


@pytest.mark.parametrize("is_ended", [False, True])
async def test_wc4_a_gateway_that_starts_in_an_outage_knows_the_shelving(
    rig,
    relay,
    told,  # noqa: F811
    is_ended,
):
    def band(seconds):
        return ShelvedBand(from_hz=0.6, to_hz=0.8, at=rig.now_s, until=rig.now_s + seconds, by="a")

    rig.publish()
    await rig.start(0, 1)
    await rig.settled()
    await rig.gateways[0].alarms.shelve(band(3600))
    await lose_the_ledger(rig)
    await relay.passed_on()
    await rig.stop(0)
    if is_ended:
        await rig.gateways[1].alarms.shelve(band(0))
    await relay.passed_on()
    await rig.stop(1)
    await rig.start(0)
    await relay.hear(SMALL)
    assert bool(rig.gateways[0].alarms.unrecorded.alarms) == is_ended


async def test_an_alarm_that_only_a_disk_vouches_for_is_posted_again(rig, relay, told):  # noqa: F811
    """Another gateway may have logged and ended it since."""
    await cut_off(rig, 0)
    await relay.hear(SWING)
    await until(told)
    await rig.stop(0)
    relay.boards = {name: Board() for name in relay.boards}
    await rig.start(0)
    await relay.hear(SWING)
    await until(lambda: events(told()) == ["raised", "updated"])


async def test_bk9_an_alarm_of_the_lost_log_is_ended(rig, told, monkeypatch):  # noqa: F811
    monkeypatch.setattr(alarm_copy, "COPY_EVERY_S", 0.02)
    rig.publish()
    head, entries = rig.shared.head, list(rig.shared.entries)
    rig.publish(SWING, count=8)
    await rig.start(0)
    await until(told)
    await rig.gateways[0].alarm_copy.copy(rig.gateways[0].alarms.log)
    await rig.stop(0)
    rig.shared.head, rig.shared.entries, rig.shared.events = head, entries, []
    rig.end = head.last_window_end
    rig.publish(count=60)
    await rig.start(0)
    await until(lambda: events(told()) == ["raised", "lapsed"])


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
async def test_one_swing_has_one_alarm_through_random_faults(rig, relay, told, seed):  # noqa: F811
    """Gaps, shelvings, liars, outages, restarts and lost disks."""
    chance, missed = random.Random(seed), []

    def posts():
        return [each for each in told() if abs(each["alarm"]["frequency_hz"] - 0.7) < 0.1]

    async def windows(count, *swings, **fields):
        if not rig.links[0].cut:
            rig.publish(*swings, count=count, **fields)
            await rig.settled()
        else:
            await relay.hear(*swings, count=count, **fields)
            missed.append(partial(rig.publish, *swings, count=count, **fields))
        await relay.passed_on()

    async def switch_the_ledger(*swings):
        if rig.links[0].cut:
            for link in rig.links:
                link.cut = False
            await rig.settled()
            while missed:
                missed.pop(0)()
            await heal(rig, told)
        else:
            for link in rig.links:
                link.cut = True
            rig.now_s += 10
            missed.append(partial(rig.publish, *swings, count=5))

    async def fault(*swings):
        kind, number = (
            chance.choice(["gap", "shelf", "liar", "ledger", "restart"]),
            chance.randrange(2),
        )
        if kind == "gap":
            await windows(
                chance.randint(1, 20), silent=rig.config.area_ids(), reason="too_few_areas"
            )
        elif kind == "shelf" and not rig.links[0].cut:
            times = {
                "at": rig.now_s,
                "until": rig.now_s + chance.choice([0, 10, 600]),
                "by": "desk",
            }
            band = ShelvedBand(from_hz=0.6, to_hz=0.8, **times)  # it spares only a large swing
            change = band if SWING in swings else Shelving(areas=[1, 2], **times)
            await rig.gateways[number].alarms.shelve(change)
        elif kind == "liar":
            lie = notice("growing", chance.uniform(1, 2), 90, [5], confirmed=False)
            await windows(6, *swings, lie)
        elif kind == "ledger":
            await switch_the_ledger(*swings)
        else:
            await rig.stop(number)
            if number == 0 and chance.random() < 0.5:
                await lose_disk(rig)
            await rig.start(number)
            await rig.settled()

    rig.publish()
    await rig.start(0, 1)
    await windows(1)
    if seed % 2:
        await switch_the_ledger()
    for swing, level in (SMALL, "alert"), (SWING, "emergency"):
        await windows(8, swing)
        for _ in range(6):
            await fault(swing)
            await windows(chance.randint(1, 6), swing)
            await until(lambda: posts() and posts()[-1]["alarm"]["level"] == level)  # noqa: B023
    assert not any(each["alarm"]["ended_at"] for each in posts())
    for _ in range(3):
        await windows(10)
        await fault()
    if rig.links[0].cut:
        await switch_the_ledger()
    await windows(30)
    await heal(rig, told)
    assert len(ids(posts())) == 1 and posts()[-1]["event"] == "cleared"
    assert not [each for each in book(rig).active() if each.confirmed and each.frequency_hz]
