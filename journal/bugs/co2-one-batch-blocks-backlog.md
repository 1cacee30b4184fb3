# CO2: one batch blocked an area's backlog

**Found by** the model that tested the core.

**How it showed.** With two stores left, one took a batch at the edge of the backlog, and the other called it too old. The rest of the backlog then waited until it was too old as well.

**Cause.** The backlog was taken up only when no batch was waiting.

**Fix.** It is taken up whenever there is room in flight, and a batch that a store has called too old takes none.

**Test.** `test_batches_that_one_of_two_stores_calls_too_old_hold_up_no_backlog` in `tests/archive/test_slow_links.py`.

**Cost.** None.
