"""The order of the upkeep's steps, with no etcd."""

from unittest.mock import AsyncMock, Mock

from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext
from swingwatch.ledger import upkeep

MIB = 1 << 20


async def test_cq1_a_full_leader_shrinks_its_own_file_between_two_segments(tmp_path, monkeypatch):
    config, steps = create_local(tmp_path, 4, 1), []
    config.ledger.quota_mib = 4
    status = Mock(is_full=True, is_learner=False, db_size=6 * MIB, db_size_in_use=6 * MIB)
    status.header.revision = 0
    monkeypatch.setattr(upkeep, "status_of", AsyncMock(return_value=status))

    async def seal(**_):
        steps.append("seal")
        status.db_size_in_use = 2 * MIB  # an earlier compaction's gain shows only after a write
        return 1000 * (len(steps) < 3)

    async def ask(_, path, *__):
        steps.append(path)
        status.db_size = status.db_size_in_use

    etcd = Mock(members=config.with_role("ledger"), ask=ask)
    own = upkeep.Upkeep(NodeContext(tmp_path, config, "ledger-0"), Mock(etcd=etcd))
    own.seal, own._disarm_if_roomy = seal, AsyncMock(return_value=False)
    await own._round()
    assert steps == ["seal", "maintenance/defragment", "seal"]
