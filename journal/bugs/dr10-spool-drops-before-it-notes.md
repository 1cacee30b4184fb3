# DR10: a spool deleted batches before it recorded their gap

**Found by** the model that reviewed the design, from the code.

**How it showed.** An area that was killed between the two could acknowledge a span that had frames in those batches.

**Cause.** The order of the two steps, and the record was not synced.

**Fix.** The gap is written and synced first.

**Test.** `test_dr10_*` in `tests/archive/store/test_room.py`.

**Cost.** One sync for each drop, in the spool's own thread.
