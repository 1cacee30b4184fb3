"""One stopped member's log is continued with the last entries of another's."""

import asyncio

import pytest
from msgspec.structs import replace
from support.ledger import PATIENCE_S, append_refusals

from swingwatch.ledger import members, wal
from swingwatch.ledger.gate import Report, decide, lenders_to
from swingwatch.ledger.wal import Log, LogEnd, protobuf


def entry(term, index):
    return protobuf(0, term, index) + b"\x22\x07payload"


def log_of(folder, *entries):
    (path := folder / "member" / "wal" / "0.wal").parent.mkdir(parents=True)
    path.touch()
    before = entries[0][1] - 1
    start = [(wal.METADATA, protobuf(1, 7)), (wal.SNAPSHOT, protobuf(before, 1))]
    start.append((wal.STATE, protobuf(2, 1, max(1, before))))
    frames = start + [(wal.ENTRY, entry(*each)) for each in entries]
    wal._append(path, wal._Tail(), frames)
    return folder


def test_a_log_takes_the_entries_that_continue_it_and_commits_none(tmp_path):
    ahead = log_of(tmp_path / "a", (2, 1), (2, 2), (2, 3), (2, 4), (2, 5), (3, 3), (3, 4))
    behind = log_of(tmp_path / "b", (2, 1), (2, 2))
    entries = Log(ahead).entries_after(Log(behind).end)
    assert entries == [entry(3, 3), entry(3, 4)]
    Log(behind).append(entries)
    assert wal.read_log_end(behind) == wal.read_log_end(ahead)
    assert Log(behind).membership().committed == 1


@pytest.mark.parametrize(("term", "index"), [(2, 6), (2, 3), (3, 7), (3, 9)])
def test_nothing_is_lent_to_a_log_that_it_does_not_continue(tmp_path, term, index):
    ahead = log_of(tmp_path, (2, 5), (2, 6), (3, 6), (3, 7))
    assert Log(ahead).entries_after(LogEnd(term, index, 7)) == []


def test_nothing_is_lent_across_a_snapshot_or_damage(tmp_path):
    assert wal.read_log_end(log_of(tmp_path / "a", (2, 1), (2, 9))) is None
    replaced = log_of(tmp_path / "c", (2, 1), (2, 2))
    [path] = wal.log_files(replaced)
    later = [
        (wal.SNAPSHOT, protobuf(2, 3)),
        (wal.STATE, protobuf(3, 0, 2)),
        (wal.ENTRY, entry(3, 3)),
    ]
    wal._append(path, wal._Frames([path]).tail, later)
    assert not Log(replaced).entries_after(LogEnd(2, 1, 7))
    long = log_of(tmp_path / "b", *((2, index) for index in range(1, 100)))
    assert len(Log(long).entries_after(LogEnd(2, 1, 7))) == 98
    [path] = wal.log_files(long)
    path.write_bytes(path.read_bytes().replace(entry(2, 5), entry(2, 5).replace(b"pay", b"day")))
    with pytest.raises(wal.DamagedLog):
        Log(long)


def waiting(index, **more):
    return Report(phase="waiting", has_history=True, log=LogEnd(2, index, 7), **more)


def test_a_voter_borrows_only_from_a_disk_that_is_ahead_and_cannot_start():
    full, own = waiting(11, is_failing=True), waiting(10)
    assert isinstance(decide({"a": full, "b": own, "c": own}, 3), str)
    assert lenders_to(own, {"a": full, "c": waiting(11)}) == ["a"]
    assert list(decide({"a": full, "b": waiting(11), "c": own}, 3).starters) == ["b", "c"]
    for other in (waiting(11), replace(own, left_at=own.log), replace(own, is_failing=True)):
        assert not lenders_to(other, {"a": full})
    recovered = replace(full, log=LogEnd(wal.GENERATION_TERMS, 11, 7))
    assert not lenders_to(own, {"a": recovered, "c": replace(full, is_alone=True)})


@pytest.mark.slow
async def test_the_last_voter_takes_over_what_a_learner_stored_just_after_its_promotion(
    cluster, ledger, monkeypatch
):
    is_promoted, promote = asyncio.Event(), members.promote

    async def promote_and_hang(*arguments):
        await promote(*arguments)
        is_promoted.set()
        await asyncio.Event().wait()

    lost = await cluster.leader()
    last, learner = sorted(set(cluster.names) - {lost})
    await cluster.stop(learner)
    with monkeypatch.context() as patch:
        patch.setattr(members, "promote", promote_and_hang)
        cluster.start(learner)
        await asyncio.wait_for(is_promoted.wait(), PATIENCE_S)
        await append_refusals(ledger, 1)
        await cluster.voting(last)
        await cluster.stop(last)
        head = await append_refusals(ledger, 5)
        await cluster.stop(lost, learner)
    cluster.wipe(lost)
    cluster.start(*cluster.names)
    await cluster.voting()
    assert await ledger.verify_chain() == head
