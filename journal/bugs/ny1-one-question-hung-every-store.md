# NY1: one question from a lying area hung every store

**Found by** a model that tested what lying areas can do, on a cluster of ten areas.

**How it showed.** The liar told of 6,000 short ranges, stored 192 batches that each claimed 1,024 lanes, and asked what a restarted area asks. All stores stayed busy for the 90 s that were watched, and acknowledged nothing.

**Cause.** `left_by` merged all the area's ranges again for each lane of each batch, in one turn of the store's loop. The time was charged only afterwards.

**Fix.** Each claim now costs two binary searches. The store reads one batch in a step, serves others between the steps, and answers one such question at a time for each half. Listing and expiring many ranges go in steps too. See [what an area can cost](../what-an-area-can-cost.md).

**Test.** `test_ny1_*` in `tests/archive/test_costly_areas.py`.
