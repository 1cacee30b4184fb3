"""One refusal stands for a long run of missed windows, and a lookup still finds each."""

import pytest
from msgspec.structs import replace
from support.ledger import FIRST_END, append_refusals, refusal

from swingwatch.ledger.chain import Head, plan_append


def end_of(number):
    return FIRST_END + 2 * number


def run(first, last):
    return replace(refusal(last), reason="missed_deadline", missed_from=end_of(first))


@pytest.mark.slow
async def test_every_window_of_a_run_is_found(ledger):
    head = await append_refusals(ledger, 3)
    head = await ledger.append(head, [run(3, 500_000), refusal(500_001)], b"")
    assert (await ledger.verify_chain()).newest == head.newest
    for number in (3, 4, 250_000, 499_999, 500_000):
        entry = await ledger.get("window", end_of(number))
        assert entry.record() == replace(
            (await ledger.page(3))[0].record(), window=refusal(number).window
        )
        assert await ledger.get("window", end_of(number), 1) == entry
        assert await ledger.between("window", end_of(number), end_of(number), 5) == [entry]
        assert await ledger.get("window", end_of(number), 2) is None
        assert await ledger.get("window", end_of(number) + 1) is None
        assert await ledger.get("ambient", end_of(number)) is None
    for number in (-1, 500_002):
        assert await ledger.get("window", end_of(number)) is None
    for first, last, limit, found in [
        (-5, 6, 99, range(7)),
        (1, 600_000, 4, range(1, 5)),
        (10, 20, 3, range(10, 13)),
        (499_998, 600_000, 99, range(499_998, 500_002)),
        (0, 2, 99, range(3)),
    ]:
        entries = await ledger.between("window", end_of(first) - 1, end_of(last) + 1, limit)
        assert [entry.slot.end for entry in entries] == [end_of(number) for number in found]


@pytest.mark.parametrize("first", [2, 4, 9])
def test_a_run_must_begin_where_the_ledger_ends(first):
    with pytest.raises(ValueError):
        plan_append(Head(last_window_end=end_of(2)), [run(first, 8)], b"")
