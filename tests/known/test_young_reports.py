"""A report that no coordinator has had should outlast its area's process."""

import time

import pytest
from support.gateway import until

from bench.notices.cluster import fit_of
from swingwatch.cluster.local import lay_out
from swingwatch.config import NodeContext
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING
from swingwatch.nodes.area import AreaNode
from swingwatch.protocol.messages import ClusterTime
from swingwatch.protocol.timing import latest_end


@pytest.mark.xfail(strict=True, reason="SI5: a report is on the area's disk only after 6 s")
async def test_an_area_that_is_killed_while_cut_off_still_offers_its_last_report(tmp_path):
    context = NodeContext(tmp_path, lay_out(4, "127.0.0", 0), "area-0")
    report, end = Participant(fit_of([(0.7, 80, GROWING)])).report, latest_end(time.time())
    node = AreaNode(context)
    node._area._owed.add(end, True, report)
    node._before_shipping()
    await until(lambda: not node._samples.owed.writer.is_busy)
    linked = ClusterTime(time.time(), hand_over_since_s=0)
    offer = AreaNode(context).answer("coordinator-0", linked)
    assert [each[:2] for each in offer.reports] == [(end, True)]
