"""Entries that a keeper has fetched are added only where they continue the log."""

from types import SimpleNamespace

import pytest

from swingwatch.ledger import missed
from swingwatch.ledger.wal import LogEnd, protobuf

ENTRIES = [protobuf(0, 2, index) for index in range(11, 16)]


@pytest.mark.parametrize(
    ("end", "added"),
    [
        (LogEnd(2, 10, 1), ENTRIES),
        (LogEnd(2, 13, 1), ENTRIES[3:]),
        (LogEnd(3, 13, 1), []),
        (LogEnd(2, 9, 1), []),
        (LogEnd(2, 17, 1), []),
        (LogEnd(2, 10, 9), []),
    ],
    ids=["unchanged", "grown", "of a later leader", "cut back", "further", "another ledger's"],
)
def test_fetched_entries_must_continue_the_log(monkeypatch, end, added):
    written = []
    monkeypatch.setattr(missed, "Log", lambda _: SimpleNamespace(end=end, append=written.extend))
    own = missed.Missed(SimpleNamespace(name="ledger-0"), None, None)
    own._found = LogEnd(2, 10, 1), ENTRIES
    own.add_to_log()
    assert written == added
    assert not own.are_here
