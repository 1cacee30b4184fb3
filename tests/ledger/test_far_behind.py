import asyncio
from contextlib import suppress
from types import SimpleNamespace

import pytest

from swingwatch.ledger import far_behind, members
from swingwatch.ledger.centres import Header
from swingwatch.ledger.wal import LogEnd


async def test_a_members_own_pause_does_not_count_as_time_to_catch_up(tmp_path, monkeypatch):
    monkeypatch.setattr(far_behind, "LOOK_S", 2**-7)
    monkeypatch.setattr(far_behind, "PATIENCE_S", 6 * 2**-7)
    watch, verdicts = far_behind.FarBehind(None, None, tmp_path), []

    async def is_behind():
        verdicts.append(watch.is_so)
        await asyncio.sleep(0.2 * (len(verdicts) == 1))  # the pause
        if len(verdicts) == 8:
            raise StopAsyncIteration
        return True

    watch._is_behind = is_behind
    with suppress(StopAsyncIteration):
        await watch.keep_looking(lambda: True)
    assert verdicts == [False] * 6 + [True] * 2


@pytest.mark.parametrize(
    ("size", "reached", "may_rejoin"),
    [
        (3, {1: 900, 2: 900}, True),
        (3, {2: 900}, False),
        (3, {1: 900}, False),
        (5, {1: 900, 2: 900, 3: 900, 4: 5}, True),
        (5, {2: 900, 3: 900, 4: 900}, False),
        (5, {1: 900, 2: 900, 4: 5}, False),
    ],
)
async def test_a_vote_is_given_up_only_to_a_leader_that_has_a_quorum_without_it(
    tmp_path, monkeypatch, size, reached, may_rejoin
):
    """Member 1 leads. `reached` gives how far each member that answers has come."""

    async def status_of(_, node):
        if node in reached:
            return members.Status(Header(member_id=node), leader=1, raft_index=reached[node])
        return None

    monkeypatch.setattr(members, "status_of", status_of)
    monkeypatch.setattr(far_behind, "read_log_end", lambda _: LogEnd(1, 5, 1))
    watch = far_behind.FarBehind(SimpleNamespace(members=list(range(size))), 0, tmp_path)
    assert await watch._is_behind() == may_rejoin
