"""A new key should cost no sample and no window."""

from types import SimpleNamespace

from support.known import xfail_always

from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext
from swingwatch.nodes.area import AreaNode
from swingwatch.protocol.messages import Health, WindowClosed


@xfail_always(
    reason="ZX1: a report that is made while an area dials its coordinator again is not sent"
)
async def test_zx1_a_report_reaches_a_coordinator_that_is_dialled_again(tmp_path):
    area, sent = AreaNode(NodeContext(tmp_path, create_local(tmp_path, 2, 1), "area-0")), []
    area.send("coordinator-0", WindowClosed(2, b"report", 2.0, 2.0, None, Health()))
    area.link_up(SimpleNamespace(peer="coordinator-0", send=sent.append))
    assert any(b"report" in message for message in sent)
