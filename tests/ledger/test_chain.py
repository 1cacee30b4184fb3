import pytest
from msgspec.structs import replace
from support.ledger import FIRST_END, refusal

from swingwatch.ledger.chain import MAX_APPEND, BrokenChain, Fenced, Head, check_next, plan_append
from swingwatch.ledger.sealed import BLOCK_RECORDS, Segment

HEAD = plan_append(Head(), [refusal(0), refusal(0, series="ambient")], b"").after


def test_the_checker_follows_what_was_planned_and_no_other_order():
    records = [refusal(1), refusal(30, series="ambient"), refusal(1, version=2), refusal(2)]
    append, head = plan_append(HEAD, records, b""), HEAD
    for entry in append.entries:
        head = check_next(head, entry)
    assert head == append.after
    assert (head.last_window_end, head.last_ambient_end) == (FIRST_END + 4, FIRST_END + 60)
    with pytest.raises(BrokenChain):
        check_next(HEAD, append.entries[1])


@pytest.mark.parametrize(
    ("records", "error"),
    [
        ([refusal(0)], Fenced),
        ([refusal(0, series="ambient")], Fenced),
        ([refusal(0, version=2), refusal(0, version=2)], Fenced),
        ([refusal(2)], ValueError),
        ([refusal(1, version=0)], ValueError),
        ([refusal(1, version=8)], Fenced),
        ([], ValueError),
        ([refusal(1 + k) for k in range(MAX_APPEND + 1)], ValueError),
    ],
)
def test_a_taken_slot_a_gap_or_a_bad_size_is_refused(records, error):
    with pytest.raises(error):
        plan_append(HEAD, records, b"")


def test_an_append_needs_its_epoch_its_head_and_the_earlier_version():
    append = plan_append(HEAD, [refusal(0, version=2)], b"")
    assert append.is_allowed(HEAD, append.revised)
    assert not append.is_allowed(replace(HEAD, epoch=1), append.revised)
    assert not append.is_allowed(append.after, append.revised)
    assert not append.is_allowed(HEAD, [])
    assert not append.is_allowed(HEAD, append.revised + append.slots)


def test_a_segment_gives_back_the_same_bytes_or_says_that_it_is_damaged():
    records = [replace(refusal(1 + k), reason="two\nlines") for k in range(BLOCK_RECORDS + 5)]
    entries = plan_append(HEAD, records, b"").entries
    segment = Segment.pack(entries)
    assert [segment.block_from(entry.sequence)[0] for entry in entries] == entries
    segment.blocks[0] = segment.blocks[0][:-1] + bytes([segment.blocks[0][-1] ^ 1])
    with pytest.raises(BrokenChain):
        segment.block_from(entries[0].sequence)


def test_after_a_loss_the_next_window_may_leave_a_gap_and_nothing_older_is_written():
    marked = replace(HEAD, lost_after=HEAD.last_window_end)
    records = [refusal(9), refusal(9, series="ambient"), refusal(10)]
    append, head = plan_append(marked, records, b""), HEAD
    for entry in append.entries:
        head = check_next(head, entry)
    assert [entry.record().gap_after for entry in append.entries] == [FIRST_END, None, None]
    revision = replace(append.entries[0].record(), version=2)
    assert plan_append(append.after, [revision], b"").entries[0].record().gap_after is None
    for before in (marked, append.after):
        with pytest.raises(Fenced):
            plan_append(before, [refusal(0, version=2)], b"")
    with pytest.raises(Fenced):
        plan_append(append.after, [refusal(5)], b"")
    with pytest.raises(ValueError, match="gap"):
        plan_append(append.after, [refusal(12)], b"")
