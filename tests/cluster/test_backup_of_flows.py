"""A backup has the flows that no gateway has sealed, even if it leaves their samples out."""

import sqlite3
import time
from contextlib import closing

import msgspec
import numpy as np
import pytest
from support import pmu
from support.gateway import mode
from support.records import record

from swingwatch.archive.saved import SavedArchive
from swingwatch.config.control_room import FlowPath, PathTerminal
from swingwatch.gateway.history import sealed_flows, survey
from tests.cluster.test_backup_faults import back_up_all, restored_frames, rig  # noqa: F401
from tests.gateway.history.test_survey import CONFIG


class Flows:
    """A gateway's database, with only that table."""

    def __init__(self):
        self.connection = sqlite3.connect(":memory:")
        self.connection.execute("CREATE TABLE flows (start PRIMARY KEY, settled, modes, mw, crc)")
        self.close = self.connection.close

    async def run(self, work, *arguments):
        return work(self.connection, *arguments)

    def survey(self, start, settled, **mw):
        survey._replace(self.connection, [(start, settled, b"", msgspec.msgpack.encode(mw))])
        return survey._flows(self.connection, "Tie", 0)


@pytest.fixture
def start(monkeypatch):
    monkeypatch.setattr("support.ledger.FIRST_END", start := int(time.time()) // 600 * 600 - 1800)
    return start


@pytest.mark.slow
async def test_bk10_the_newest_flows_come_back_without_their_samples(start, rig):  # noqa: F811
    end = PathTerminal(area=1, terminal="pmu 0/i1")
    rig.config.gateway.paths = [FlowPath(name="Tie", terminals=[end])]
    angle = pmu.swing(np.arange(30 * 140) / 30)[1]
    frames = pmu.frames(CONFIG, 0, 140, start, magnitude_v=1e5, currents=(1000.0, angle))
    rig.shipper(1).add(pmu.run_of(CONFIG, frames))
    await rig.deliver(1)
    head = await rig.ledger.head()
    for at_s in range(start + 10, start + 130, 2):
        head = await rig.ledger.append(head, [record(at_s, mode(0.25, 7))], b"state")
    for _ in range(2):
        await back_up_all(rig, held_only=True)
    assert len(SavedArchive(rig.backup / "archive").sealed_names()) == 1
    await restored_frames(rig)
    assert not await rig.frames_found(start - rig.origin_s, 0, area=1)
    with closing(Flows()) as flows:
        await sealed_flows.exchange(flows, rig.archive, await rig.archive.sealed_names())
        for settled in (0, 0, 1):
            readings, mw = flows.survey(start, settled)
            assert mw == {start: 300} and readings["damping_pct"].tolist() == [7]


def test_a_path_that_fails_for_most_of_a_period_keeps_no_flow_from_a_draft():
    with closing(Flows()) as flows:
        assert flows.survey(0, 0, Tie=5.0)[1] == {0: 5}
        assert not flows.survey(0, 1)[1]


@pytest.mark.parametrize(
    ("saved", "looks", "mw"), [(10, 6, 700), (None, 6, 700), (3, 6, 900), (None, 10, 900)]
)
def test_a_flow_from_a_backup_yields_only_to_a_mean_of_as_many_looks(saved, looks, mw):
    """ZT2. A backup of 0.8.0 has no count."""
    with closing(Flows()) as flows:
        kept = {"Tie": 700.0} | ({survey.LOOKS + "Tie": saved} if saved else {})
        survey.fill_in(flows.connection, [(0, None, b"", msgspec.msgpack.encode(kept))])
        for _ in range(2):
            assert flows.survey(0, 1, **{"Tie": 900.0, survey.LOOKS + "Tie": looks})[1] == {0: mw}
