"""A gateway serves nothing as current by a time that it cannot trust."""

import asyncio
import time
from collections import deque
from contextlib import aclosing, asynccontextmanager
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest
from support.gateway import is_listening, mode, record, until

from bench.protocol.trial import CONFIG
from swingwatch.config import NodeContext
from swingwatch.gateway import clock, coordinators
from swingwatch.gateway.api.app import serve
from swingwatch.gateway.follow import Late, follow, read_stream
from swingwatch.gateway.overdue import Deadlines
from swingwatch.gateway.service import Gateway
from swingwatch.nodes import coordinator
from swingwatch.protocol.status import CoordinatorStatus
from swingwatch.protocol.timing import latest_end

HOUR_S, DAY_S = 3600, 24 * 3600
ERRORS_S = [sign * size_s for size_s in (40, HOUR_S, 2 * DAY_S) for sign in (1, -1)]


@pytest.fixture(autouse=True)
def short_wait(monkeypatch):
    monkeypatch.setattr("swingwatch.gateway.feed.TIME_WAIT_S", 0.2)


def set_clock(monkeypatch, error_s):
    wrong = SimpleNamespace(time=lambda: time.time() + error_s, monotonic=time.monotonic)
    monkeypatch.setattr(clock, "time", wrong)


@asynccontextmanager
async def started(rig):
    gateway = Gateway(NodeContext(rig.root, rig.config, "gateway-0"), rig.links[0], rig.stores)
    task = asyncio.create_task(serve(gateway))
    try:
        await until(lambda: is_listening(rig.nodes[0].port) and gateway.recent.newest)
        yield gateway
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)


def hear(gateway, name="coordinator-0", time_s=None, **fields):
    status = CoordinatorStatus(name, True, 1, time_s or time.time(), 10, **fields)
    status.most_offset_s = status.cluster_time_s - time.monotonic() + fields.get("most_offset_s", 0)
    gateway.coordinators.received(
        SimpleNamespace(peer=name, send=bool), msgspec.msgpack.encode(status)
    )


async def why_it_is_blind(rig, gateway):
    latest, health = await rig.get("/v1/windows/latest"), await rig.get("/healthz")
    assert (latest.status, health.status, latest.json["reason"]) == (503, 503, "time_in_doubt")
    assert (await rig.get("/v1/swings")).json.get("state", "blind") == "blind"
    assert gateway.current("window") is None
    assert any("machines' clocks say" in problem for problem in gateway.problems())
    return latest.json["problem"]


@pytest.mark.slow
@pytest.mark.parametrize("error_s", ERRORS_S)
async def test_one_that_has_heard_no_coordinator_calls_nothing_current(rig, monkeypatch, error_s):
    rig.shared.append(record(latest_end(time.time() + min(0, error_s)), mode()))
    set_clock(monkeypatch, error_s)
    async with started(rig) as gateway:
        hear(gateway, time_s=time.time() + error_s, is_time_confirmed=False)
        assert "no coordinator has confirmed" in await why_it_is_blind(rig, gateway)
        hear(gateway)
        assert gateway.clock.now_s() == pytest.approx(time.time(), abs=2)


async def test_one_that_does_not_know_the_time_tells_none_and_says_why(rig, monkeypatch):
    """FC3."""
    rig.publish()
    set_clock(monkeypatch, HOUR_S)
    async with started(rig) as gateway:
        async with aclosing(read_stream(rig.session, rig.urls[0])) as events:
            told = [await anext(events) for _ in range(2)]
            assert [each.name for each in told] == ["overdue"] * 2
            assert all(b"no coordinator has confirmed" in each.data for each in told)
            hear(gateway)
            with pytest.raises(aiohttp.ClientError):  # a late first time would mislead `follow`
                async for event in events:
                    assert event.name != "time"
        async with aclosing(read_stream(rig.session, rig.urls[0])) as events:
            assert float((await anext(events)).data) == pytest.approx(time.time(), abs=2)


async def test_it_says_when_most_coordinators_clocks_are_ahead_of_the_time(rig):
    """JS7."""
    rig.publish()
    await rig.start(0)
    gateway = rig.gateways[0]
    for number, ahead_s in enumerate([0, 3, 3]):
        assert not any("s ahead" in each for each in gateway.problems())
        hear(gateway, f"coordinator-{number}", rig.now_s, clock_ahead_s=ahead_s)
    assert any("clocks are 3.0 s ahead" in each for each in gateway.problems())


@pytest.mark.parametrize("error_s", ERRORS_S)
def test_a_step_of_its_own_clock_changes_nothing_and_other_machines_outvote_it(
    monkeypatch, error_s
):
    told, guessing = clock.ClusterClock(), clock.ClusterClock()
    for source in "ab":
        told.report(source, time.time(), time.time() - time.monotonic())
        guessing.guess(source, time.time())
    set_clock(monkeypatch, error_s)
    assert [told.now_s(), guessing.now_s()] == pytest.approx([time.time()] * 2, abs=2)
    assert told.is_known and not guessing.is_known


async def test_it_is_blind_while_most_coordinators_say_that_the_samples_disagree(rig):
    rig.publish(mode())
    await rig.start(0)
    await rig.settled()
    gateway = rig.gateways[0]
    for number, ahead_s in enumerate([None, None, 37]):
        hear(gateway, f"coordinator-{number}", rig.now_s, samples_ahead_s=ahead_s)
    assert gateway.current("window")
    hear(gateway, "coordinator-1", rig.now_s, samples_ahead_s=37)
    assert "the samples are stamped" in await why_it_is_blind(rig, gateway)
    for number in range(3):
        hear(gateway, f"coordinator-{number}", rig.now_s)
    assert (await rig.get("/v1/windows/latest")).status == 200


@pytest.mark.slow
@pytest.mark.parametrize("ahead_s", [40, HOUR_S, 2 * DAY_S])
async def test_a_ledger_that_has_run_ahead_gives_overdue_and_nothing_current(rig, ahead_s):
    rig.shared.append(record(latest_end(time.time() + ahead_s), mode()))
    async with started(rig) as gateway:
        hear(gateway)
        await until(lambda: gateway.feed.overdue_count)
        assert "the ledger has run ahead" in await why_it_is_blind(rig, gateway)
        async with (
            asyncio.timeout(20),
            aclosing(read_stream(rig.session, rig.urls[0], 0)) as events,
        ):
            names = [(await anext(events)).name for _ in range(3)]
        assert names == ["time", "overdue", "late"]


@pytest.mark.parametrize("error_s", [40, -HOUR_S, 2 * DAY_S])
async def test_a_client_with_a_wrong_clock_takes_no_old_estimate_for_current(
    rig, monkeypatch, error_s
):
    rig.publish(mode())
    rig.now_s += 40
    await rig.start(0)
    set_clock(monkeypatch, error_s)
    async with asyncio.timeout(20), aclosing(follow(rig.urls[:1], 0)) as items:
        late = await anext(item async for item in items if isinstance(item, Late))
    assert late.age_s == pytest.approx(40.5, abs=5)


def test_a_window_that_was_recorded_ahead_is_not_current_when_its_time_comes():
    deadlines, ahead = Deadlines(), record(1040, mode())
    deadlines.see(ahead)
    named = [end for now_s in range(1000, 1042) for end in deadlines.newly_overdue(now_s, 1000)]
    assert named == list(range(1000, 1038, 2))
    assert not deadlines.is_current(ahead, 1041) and deadlines.lapse(1041)
    deadlines.see(true := record(1042, mode()))
    assert deadlines.is_current(true, 1042.1) and not deadlines.lapse(1042.1)


def test_a_record_from_a_time_that_has_stepped_back_does_not_hold_the_clock(monkeypatch):
    machine = SimpleNamespace(uptime_s=0.0, time=time.time)
    machine.monotonic = lambda: machine.uptime_s
    monkeypatch.setattr(clock, "time", machine)
    cluster = clock.ClusterClock()
    cluster.at_least(1000 + HOUR_S)
    for machine.uptime_s in range(8):
        cluster.report("a", 1000 + machine.uptime_s, 1000)
    assert cluster.now_s() == 1007


async def test_with_no_coordinator_it_names_windows_by_the_stores_clocks(rig, monkeypatch):
    async def health():
        status = {"clock_s": time.time(), "started_at": 0, "differing_areas": []}
        stores = [SimpleNamespace(name=name, **status) for name in "ab"]
        return SimpleNamespace(stores=stores, unreachable=[], problems=[])

    rig.shared.append(record(latest_end(time.time() - 600), mode()))
    rig.stores.health = health
    set_clock(monkeypatch, HOUR_S)
    async with started(rig) as gateway:
        assert gateway.feed.overdue().window.end == pytest.approx(time.time(), abs=30)
        assert gateway.current("window") is None


async def test_after_what_may_be_a_suspend_no_estimate_is_current(rig, monkeypatch):
    monkeypatch.setattr(clock, "VERDICT_WITHIN_S", 60)
    rig.publish(mode())
    await rig.start(0)
    await rig.settled()
    gateway, estimate = rig.gateways[0], record(rig.end, mode())
    hear(gateway, time_s=rig.now_s, may_be_behind=True)
    assert gateway.feed.is_late(estimate) and not gateway.current("window")
    hear(gateway, time_s=rig.now_s)
    assert not gateway.feed.is_late(estimate) and gateway.current("window")
    set_clock(monkeypatch, 40)
    assert gateway.feed.is_late(estimate)
    assert (await rig.get("/v1/windows/latest")).json["reason"] == "time_in_doubt"


async def test_an_estimate_is_late_while_the_samples_dispute_the_time(rig):
    rig.publish(mode())
    await rig.start(0)
    await rig.settled()
    gateway, estimate = rig.gateways[0], record(rig.end, mode())
    hear(gateway, time_s=rig.now_s, samples_ahead_s=40)
    assert gateway.feed.is_late(estimate)
    hear(gateway, time_s=rig.now_s)
    assert not gateway.feed.is_late(estimate)


@pytest.mark.parametrize("slept_s", [0, 40], ids=["step", "suspend"])
def test_a_jump_stays_in_doubt_until_a_coordinator_is_heard(monkeypatch, slept_s):
    machine = SimpleNamespace(uptime_s=0.0, boot_s=1000.0)
    machine.monotonic = lambda: machine.uptime_s
    machine.time = lambda: machine.boot_s + machine.uptime_s
    monkeypatch.setattr(clock, "time", machine)
    cluster = clock.ClusterClock()
    for source in "abc":
        cluster.report(source, 1000, 1000)
    assert not cluster.may_be_behind()
    machine.boot_s += 40
    assert cluster.may_be_behind()
    cluster.report("a", 1000, 1000)  # it waited in the socket
    machine.uptime_s = 3
    assert cluster.may_be_behind()
    cluster.report("a", 1003 + slept_s, 1000 + slept_s)
    assert not cluster.may_be_behind() and cluster.now_s() == 1003 + slept_s


@pytest.mark.parametrize(("is_suspend", "name"), [(False, "record"), (True, "late")])
async def test_pc29_a_resuming_client_waits_for_the_verdict_on_a_jump(
    rig, monkeypatch, is_suspend, name
):
    monkeypatch.setattr("swingwatch.gateway.feed.VERDICT_WITHIN_S", 0.1 if is_suspend else 20)
    await rig.start(0)
    rig.publish(mode())
    await rig.settled()
    rig.gateways[0].clock.said_behind = True
    async with aclosing(read_stream(rig.session, rig.urls[0], 0)) as events:
        await anext(events)
        await asyncio.sleep(0.2)
        rig.gateways[0].clock.said_behind = is_suspend
        assert await anext(event.name async for event in events if event.id) == name


async def test_pc33_a_window_that_a_doubt_called_overdue_stays_late(rig):
    rig.publish(mode())
    await rig.start(0)
    await rig.settled()
    gateway, estimate = rig.gateways[0], record(rig.end, mode())
    rig.publish(mode())
    await rig.settled()
    rig.now_s = estimate.window.end + 3.6
    assert not gateway.feed.is_late(estimate)
    hear(gateway, time_s=rig.now_s, samples_ahead_s=37)
    assert gateway.feed.overdue().window == estimate.window
    hear(gateway, time_s=rig.now_s)
    assert gateway.feed.is_late(estimate) and gateway.current("window")


async def test_a_window_that_was_called_overdue_early_is_named_to_a_new_client_first(rig):
    rig.publish(mode())
    await rig.start(0)
    await rig.settled()
    gateway, before = rig.gateways[0], rig.gateways[0].feed.sequence
    rig.publish(mode())
    await rig.settled()
    hear(gateway, time_s=(end := rig.end) + 3.6, samples_ahead_s=37)
    rig.now_s = end + 3.6
    assert gateway.feed.overdue().window.end == end
    rig.now_s = end + 3.0
    hear(gateway, time_s=rig.now_s)
    async with aclosing(read_stream(rig.session, rig.urls[0], before)) as events:
        told = (each async for each in events if each.name != "time")
        first, second = await anext(told), await anext(told)
    assert (first.name, second.name) == ("overdue", "late")
    assert msgspec.json.decode(first.data)["window"]["end"] == end


class Wire:
    """One direction of a link."""

    peer, role = "coordinator-0", "gateway"

    def __init__(self, machine):
        self.lag_s, self.queue, self._machine = 0.0, deque(), machine

    def send(self, payload):
        self.queue.append((self._machine.uptime_s + self.lag_s, payload))

    def arrived(self):
        while self.queue and self.queue[0][0] <= self._machine.uptime_s:
            yield self.queue.popleft()[1]


def errors_behind_a_lag_s(monkeypatch, root, lags_s, from_s, error_s):
    """Of a gateway's time, while it has one. A coordinator's process tells it."""
    machine = SimpleNamespace(uptime_s=0.0)
    machine.monotonic = lambda: machine.uptime_s
    machine.time = lambda: 1e6 + machine.uptime_s + error_s
    other = SimpleNamespace(time=time.time, monotonic=lambda: machine.uptime_s + 500)
    for module, own in (clock, machine), (coordinators, machine), (coordinator, other):
        monkeypatch.setattr(module, "time", own)
    node = coordinator.CoordinatorNode(NodeContext(root, CONFIG, "coordinator-0"))
    node._coordinator.status = lambda *_: CoordinatorStatus("", True, 1, 1e6 + machine.uptime_s, 4)
    gateway = coordinators.Coordinators(None, cluster := clock.ClusterClock())
    inward, outward = Wire(machine), Wire(machine)
    for step in range(80):
        machine.uptime_s = step / 2
        inward.lag_s, outward.lag_s = lags_s if machine.uptime_s >= from_s else (0, 0)
        node._send_status([inward]) if step else node.link_up(inward)
        for _ in range(2):
            for payload in inward.arrived():
                gateway.received(outward, payload)
            for payload in outward.arrived():
                node.received(inward, payload)
        if cluster.is_known:
            yield cluster.now_s() - 1e6 - machine.uptime_s


@pytest.mark.parametrize("error_s", [0, -2, 40, -HOUR_S])
@pytest.mark.parametrize("lags_s", [(1, 0), (5, 0), (0, 3), (3, 3)])
def test_pc36_links_that_begin_to_lag_leave_its_time_right(monkeypatch, tmp_path, lags_s, error_s):
    errors_s = list(errors_behind_a_lag_s(monkeypatch, tmp_path, lags_s, 5, error_s))
    assert errors_s == pytest.approx([0] * 80, abs=0.01)


@pytest.mark.parametrize("error_s", [0, -2, -3, -5, 40])
@pytest.mark.parametrize("lags_s", [(5, 0), (3, 0), (0, 3), (3, 1), (1, 1)])
def test_pc36_one_that_starts_behind_lagging_links_is_never_slow(
    monkeypatch, tmp_path, lags_s, error_s
):
    errors_s = list(errors_behind_a_lag_s(monkeypatch, tmp_path, lags_s, 0, error_s))
    assert errors_s and errors_s == pytest.approx([lags_s[1]] * len(errors_s), abs=0.01)


@pytest.mark.parametrize("lag_s", [0, 1.1])
async def test_pc36_records_give_the_time_only_if_the_ledger_answered_promptly(
    rig, monkeypatch, lag_s
):
    async def lagging(head=rig.links[0].head):
        await asyncio.sleep(lag_s)
        return await head()

    monkeypatch.setattr(rig.links[0], "head", lagging)
    rig.shared.append(record(latest_end(time.time()), mode()))
    async with started(rig) as gateway:
        gateway.clock.at_least(time.time())
        assert gateway.clock.is_known == (not lag_s)


def test_pc36_records_that_begin_to_lag_do_not_slow_a_gateway_with_no_coordinator(monkeypatch):
    set_clock(monkeypatch, -40)
    cluster = clock.ClusterClock()
    for lag_s in (0, 5):
        cluster.at_least(time.time() - lag_s)
    assert cluster.now_s() == pytest.approx(time.time(), abs=1)


async def test_pc50_one_that_may_be_ahead_says_so_and_serves_what_is_surely_current(rig):
    rig.shared.append(record(latest_end(time.time() + 2), mode()))
    async with started(rig) as gateway:
        hear(gateway, most_offset_s=1.2)
        assert (await rig.get("/v1/windows/latest")).status == 200
        assert any("up to 1.2 s earlier" in problem for problem in gateway.problems())
        hear(gateway, time_s=time.time() + 2, most_offset_s=8)
        latest = (await rig.get("/v1/windows/latest")).json
        assert latest["reason"] == "time_in_doubt" and "8.0 s earlier" in latest["problem"]
        hear(gateway, time_s=time.time() + 2)
        assert not any("earlier" in problem for problem in gateway.problems())


@pytest.mark.parametrize("lags_s", [(0, 4), (2, 4)])
def test_pc50_a_lag_lets_no_fast_machine_change_a_known_time(monkeypatch, tmp_path, lags_s):
    errors_s = list(errors_behind_a_lag_s(monkeypatch, tmp_path, lags_s, 5, 3))
    assert errors_s == pytest.approx([0] * 80, abs=0.01)
