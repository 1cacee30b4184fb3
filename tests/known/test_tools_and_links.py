"""Open bugs of the upgrade drill and of the ledger's elections."""

import asyncio
import struct
from contextlib import suppress
from unittest.mock import Mock

from support.known import xfail_always, xfail_mostly
from support.records import mode, record

from swingwatch.drill.history import check_records
from swingwatch.drill.judge import _grade
from swingwatch.ledger.leadership import Leadership
from swingwatch.net.links import Link
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.world import World
from tests.drill.test_history import CLEAN, ROSTER, delayed


@xfail_always(reason="LG54: keepers go by TCP's minimum round trip, which hides a sudden rise")
async def test_lg54_a_keeper_waits_for_a_round_trip_that_has_just_grown(monkeypatch):
    info = struct.pack("68xI76xI", 480_000, 50)  # tcpi_rtt and tcpi_min_rtt, in microseconds
    link = Mock()
    link._transport.get_extra_info().getsockopt = lambda level, name, size: info[:size]
    links, context = Mock(), Mock()
    links.round_trips_s = Mock(
        side_effect=[{"ledger-1": Link.round_trip_s(link)}, asyncio.CancelledError]
    )
    monkeypatch.setattr("swingwatch.ledger.leadership.KeeperLinks", lambda *_: links)
    monkeypatch.setattr("swingwatch.ledger.leadership.PLACE_EVERY_S", 0)
    context.config.ledger.election_ms = 200
    keeper = Leadership(context, Mock(etcd=Mock(members=[])), Mock(), Mock(damage=None))
    with suppress(asyncio.CancelledError):
        await keeper._place()
    assert keeper._patience_s() > 0.48


@xfail_mostly(reason="UP3: the upgrade drill judges an old release's windows by the new estimator")
def test_up3_a_mode_that_release_0_4_0_rightly_published_is_no_breach(monkeypatch):
    """By the estimator of 0.4.0, the honest areas' median in this window is 8.37%."""
    simulation = Mock(world=World(load_scenario("hostile"), 10, 0), origin_s=0, areas=10)
    monkeypatch.setattr("swingwatch.drill.judge._simulation", lambda _: simulation)
    held = {area: [(20, 120)] for area in range(10)} | {0: [(17.332, 40.532), (47.132, 120)]}
    published = record(64, mode(1.495, 8.1), hostile_budget=1)
    assert not _grade(None, held, published, {}).breaches


@xfail_always(reason="UP4: the drill allows `late` under 4 s only after an `overdue` that it heard")
def test_up4_a_late_estimate_for_a_client_that_connected_after_the_overdue():
    """Window 108 was called overdue at 111.5 s, before the client came."""
    by_s = 111.8 - CLEAN[9].at_s
    assert not check_records(delayed(CLEAN, 9, by_s=by_s, connected_s=111.75), ROSTER)


@xfail_always(reason="LG55: a keeper may call an election just as its etcd has started")
def test_lg55_a_keeper_lets_an_etcd_that_has_just_started_announce_itself(monkeypatch):
    monkeypatch.setattr("swingwatch.ledger.leadership.KeeperLinks", Mock())
    context = Mock()
    context.config.ledger.election_ms = 200
    keeper = Leadership(context, Mock(etcd=Mock(members=[])), Mock(), Mock(damage=None))
    keeper._status, keeper._is_running = Mock(is_learner=False, is_leader=False), True
    assert not keeper._is_own_turn()
