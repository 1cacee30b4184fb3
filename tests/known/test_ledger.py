"""Open bugs in the ledger."""

import pytest

from swingwatch.ledger.gate import Report, decide
from swingwatch.ledger.wal import LogEnd


@pytest.mark.xfail(strict=True, reason="CO17: the others wait for a full disk whose log is ahead")
def test_co17_two_sound_members_start_without_a_full_disk_that_has_one_entry_more():
    def waiting(index, **more):
        return Report(phase="waiting", has_history=True, log=LogEnd(2, index, 7), **more)

    plan = decide({"a": waiting(11, is_failing=True), "b": waiting(10), "c": waiting(10)}, 3)
    assert not isinstance(plan, str), plan
