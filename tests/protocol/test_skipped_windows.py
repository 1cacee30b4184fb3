"""An area that had no processor time looks for swings in the windows that it skipped."""

import time
from itertools import pairwise

import numpy as np
import pytest
from support.pmu import ORIGIN_S, configuration, frames, run_of, until

from bench.notices.cluster import fit_of
from swingwatch.cluster.local import lay_out
from swingwatch.config import NodeContext
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING, LocalFit
from swingwatch.nodes.area import AreaNode
from swingwatch.nodes.area_late import LateWatch
from swingwatch.nodes.area_samples import AreaSamples
from swingwatch.protocol.messages import MAX_LATE_REPORTS, ClusterTime, Receipt, Subject
from swingwatch.protocol.timing import latest_end


def reported(closed_ends, swinging):
    """The ends in the late reports of each window that the area closes."""

    def look(end):
        return fit_of([(0.7, 40, GROWING)]) if end in swinging else LocalFit("quiet")

    watch, sent = LateWatch(look, lambda end: True), []
    for end in closed_ends:
        watch.closed(end, look(end))
        sent.append([late_end for late_end, _ in watch.take_reports()])
        watch.tend(end + 1)
    return sent


def test_each_skipped_window_with_a_swing_is_reported_once():
    sent = reported([100, *range(130, 160, 2)], swinging=range(104, 200))
    assert [end for ends in sent for end in ends] == list(range(104, 130, 2))
    assert max(map(len, sent)) <= MAX_LATE_REPORTS


def test_an_area_catches_up_only_once_it_keeps_up():
    assert reported([100, 104, 108, 110, 112], swinging=range(200)) == [[], [], [], [], [102, 106]]


def test_a_step_of_the_time_orders_no_more_than_the_samples_that_are_kept():
    sent = reported([100, *range(9000, 9040, 2), *range(200, 240, 2)], swinging=range(10_000))
    assert all(8940 <= end < 9000 for ends in sent for end in ends)


@pytest.mark.parametrize("pause_s", [44, 56, 110])
def test_js39_the_frames_that_waited_through_a_pause_are_searched(tmp_path, pause_s):
    context = NodeContext(tmp_path, lay_out(4, "127.0.0", 0), "area-0")
    area, config, arriving = AreaSamples(context, Participant), configuration(), []
    nothing = area.reader.take(ORIGIN_S)
    area.reader.take = lambda now_s: nothing._replace(readable=[arriving.pop()] if arriving else [])
    times_s = np.arange(30 * (pause_s + 70)) / 30
    hz = 60 + np.random.default_rng(0).normal(0, 3e-4, (3, len(times_s)))
    hz += 0.08 * np.sin(2 * np.pi * 0.7 * (times_s - 32).clip(0, 10))
    told, ends = [], [0, 30, *range(30 + pause_s, 71 + pause_s, 2)]
    for before, end in pairwise(ends):
        sent = frames(config, before, end, frequency_hz=hz[:, 30 * before : 30 * end])
        arriving.append(run_of(config, sent))
        area.complete_until(now_s := ORIGIN_S + end, now_s)
        area.fit(Subject("window", now_s), now_s, lambda: 0.0)
        told += [late_end - ORIGIN_S for late_end, _ in area.take_late_reports()]
        area.between_windows(now_s + 1)
    assert {38, 40, 42} <= set(told) and len(told) == len(set(told))


async def restarted(node):
    node._before_shipping()
    await until(lambda: not (node._owed.writer.is_busy or node._overdue.writer.is_busy))
    return AreaNode(node.context)


async def test_js3_an_area_that_restarts_still_offers_the_swings_that_it_owed(tmp_path):
    context = NodeContext(tmp_path, lay_out(4, "127.0.0", 0), "area-0")
    report, end = Participant(fit_of([(0.7, 80, GROWING)])).report, latest_end(time.time()) - 30

    node = AreaNode(context)
    for each in end - 1000, end:
        node._area._owed.add(each, True, report)
    old_swing = node._area._owed.old_swing(time.time())
    node = await restarted(node)
    offer = node.answer("coordinator-0", ClusterTime(time.time(), hand_over_since_s=0))
    assert [each[:2] for each in offer.reports] == [(end, True)]
    assert old_swing and node._area._owed.old_swing(time.time()) == old_swing
    node.answer("coordinator-0", Receipt([(end, True)], old_swing))
    assert not (await restarted(node))._area.still_owed()


def with_a_young_report(folder, links):
    node = AreaNode(NodeContext(folder, lay_out(4, "127.0.0", 0), "area-0"))
    node.links, end = links, latest_end(time.time())
    node._area._owed.add(end, True, Participant(fit_of([(0.7, 80, GROWING)])).report)
    return node, end


def offered(node):
    offer = node.answer("coordinator-0", ClusterTime(time.time(), hand_over_since_s=0))
    return [each[:2] for each in offer.reports]


async def test_a_young_report_outlasts_its_process_without_a_sync(tmp_path, monkeypatch):
    node, end = with_a_young_report(tmp_path, links={"coordinator-0": None})
    monkeypatch.setattr("os.fsync", (synced := []).append)
    node = await restarted(node)
    assert offered(node) == [(end, True)]
    assert not synced
    node.answer("coordinator-0", Receipt([(end, True)], None))
    assert not offered(await restarted(node))


@pytest.mark.parametrize("harm", [lambda own: own[:-1], lambda own: own[:-1] + b"?", lambda _: b""])
@pytest.mark.parametrize("is_linked", [True, False])
async def test_a_torn_copy_is_left_out_and_an_area_with_no_link_has_a_synced_one(
    tmp_path, harm, is_linked
):
    node, end = with_a_young_report(tmp_path, links={"coordinator-0": None} if is_linked else {})
    await restarted(node)
    unsynced = node.context.data_dir / "owed.unsynced"
    unsynced.write_bytes(harm(unsynced.read_bytes()))
    assert offered(AreaNode(node.context)) == ([] if is_linked else [(end, True)])
