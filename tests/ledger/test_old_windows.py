"""What a leader reads in order to revise windows that are minutes old."""

from support.ledger import FIRST_END, append_refusals, refusal

from swingwatch.ledger import keys
from swingwatch.ledger.chain import Slot
from swingwatch.ledger.etcd import delete
from swingwatch.nodes.coordinator import _perform
from swingwatch.protocol.ready import ReadRecent


async def test_only_the_standing_versions_that_can_be_revised_are_read(ledger):
    async def read(first, last):
        request = ReadRecent(FIRST_END + 2 * first, FIRST_END + 2 * last)
        records = await _perform(ledger, request, leads=True)
        return [((each.window.end - FIRST_END) // 2, each.version) for each in records]

    head = await append_refusals(ledger, 10)
    await ledger.append(head, [refusal(3, version=2)], b"")
    sealed = [keys.slot(Slot("window", FIRST_END + 2 * number, 1)) for number in range(2)]
    await ledger.etcd.transact([delete(key) for key in sealed])
    assert await read(-5, 4) == [(2, 1), (3, 2), (4, 1)]
    assert await read(-5, 1) == []
    assert await read(6, 4) == [], "as for windows from before a loss"
