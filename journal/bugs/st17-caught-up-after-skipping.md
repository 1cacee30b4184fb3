# ST17: a store that skipped batches has caught up

**Found by** the model that reviewed the storage code.

**How it shows.** A store with a small disk can skip batches, and say that it has caught up.

**Cause.** Repair drops what an area's share has no room for, and its cursor moves past it for good.

**Fix.** The cursor on the disk never passes a skipped batch. The store names the areas in a problem, has not caught up, and goes through the slot again once the area has room, or has got batches there in another way.

**Limit.** A liar can send each store other batches, so that none has room for them all. That must not hold up every `status --wait`. So if the area has used up its share on the other store too, the problem is reported but the store counts as caught up.

**Test.** `test_a_store_that_skipped_batches_says_so_and_copies_them_once_it_can` in `tests/archive/store/test_room.py`.

**Cost.** `Polled` has a new field.
