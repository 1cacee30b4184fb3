# DR3: a lying half's batch kept the honest half's from being stored

**Found by** the model that reviewed the design.

**How it showed.** The store unpacked the liar's nested batch to compare the halves, and failed before it had stored the honest one.

**Cause.** The decoder raised `RecursionError`, which no caller's list of exceptions had.

**Fix.** Batches and requests are decoded within `damage_if_unreadable`, which turns any failure into `DamagedBatch`. A lack of memory is the exception, since a store drops a damaged copy. The comparison runs within it too, and only once the batch has been taken.

**Test.** `test_dr2_*` in `tests/archive/test_lying_areas.py` covers DR2, DR3 and DR4.
