# DR4: a nested batch in a hold crashed every store

**Found by** the model that reviewed the design.

**How it showed.** Each store unpacked it at each start, to trim its slot.

**Cause.** The decoder raised `RecursionError`, which no caller's list of exceptions had.

**Fix.** Batches and requests are decoded within `damage_if_unreadable`, which turns any failure into `DamagedBatch`. A lack of memory is the exception, since a store drops a damaged copy.

**Test.** `test_dr2_*` in `tests/archive/test_lying_areas.py` covers DR2, DR3 and DR4.
