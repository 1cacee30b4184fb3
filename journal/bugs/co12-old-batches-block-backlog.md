# CO12: many batches that two stores disagreed about blocked the backlog

**Found by** the model that tested the core, where the fixes of ST2 and [CO2](co2-one-batch-blocks-backlog.md) met. No release had it.

**How it showed.** After a long outage, a restarted store took every old batch, and a running one refused them. Ten of ten areas lost the backlog that both would have taken.

**Cause.** Such batches were shed from memory and taken up again, oldest first, so the newer ones never had a turn.

**Fix.** Batches that are too old by the area's clock come after the others, and those that a store has called too old come last. Neither kind is dropped until two stores refuse it.

**Test.** `test_batches_that_one_of_two_stores_calls_too_old_hold_up_no_backlog` in `tests/archive/test_slow_links.py`. On separate processes, no area lost any of that backlog.

**Cost.** The area reports such batches as waiting until a third store decides.
