"""What a search for an area's batches finds, and what it costs."""

import random
from contextlib import closing

import pytest

from swingwatch.archive import messages
from swingwatch.archive.batch import MAX_EXTENT_MS, SLOT_MS, Contents, Mark, make_batch
from swingwatch.archive.limits import Allowance
from swingwatch.archive.store.slots import Slots


def batch_of(half, start_ms, end_ms):
    return make_batch(half, start_ms, end_ms, [], Contents([], [Mark(0, 1, 0.0)]))


@pytest.mark.parametrize("is_reopened", [False, True])
def test_a_search_does_not_pass_over_the_minutes_before_its_span(tmp_path, is_reopened):
    with closing(Slots(tmp_path)) as samples:
        samples.add(0, [batch_of(1, at, at + 100) for at in range(0, 300_000, 100)])
        if is_reopened:
            samples.close()
            samples.find(1, (0, 1), 9)
        steps = []
        with samples.using(0) as file:
            file._db.set_progress_handler(lambda: steps.append(1), 1)
        assert len(samples.find(1, (290_000, 290_200), 9)) == 2
        assert 0 < len(steps) < 300


def test_a_search_finds_every_batch_that_overlaps_however_long(tmp_path):
    chance, names = random.Random(1), set()
    with closing(Slots(tmp_path)) as samples:
        for turn in range(400):
            start_ms = chance.randrange(2 * SLOT_MS)
            length_ms = chance.randint(1, MAX_EXTENT_MS * (turn + 1) // 400)
            batch = batch_of(chance.choice([1, ~1, 2]), start_ms, start_ms + length_ms)
            samples.add(batch.name.slot, [batch])
            names.add(batch.name)
            if turn > 100 and chance.random() < 0.1:
                samples.close()
            span = (at_ms := chance.choice(list(names)).end_ms - 1), at_ms + 1000
            overlap = {n for n in names if n.start_ms < span[1] and n.end_ms > span[0]}
            assert samples.find(1, span, 999).keys() == {n for n in overlap if n.area == 1}


async def test_an_area_pays_for_the_time_of_its_listings(rig):
    """With one long batch among tiny ones, it can still make a search slow."""
    rig.start()
    rig.stores["store-0"]._listing[1] = Allowance(0, 1e-9)
    async with rig.links_of("area-1") as links:
        replies = [await links.ask("store-0", messages.Find(1, (0, 1)), 30) for _ in range(2)]
    assert isinstance(replies[0], messages.Found) and replies[1].reason == "busy"
