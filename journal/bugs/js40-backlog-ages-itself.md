# JS40: a backlog ages itself

**Found by** the model that read the project's own admissions, and reproduced by the one that tested the record of clients' requests.

**How it showed.** The stores took a backlog of two hours with clocks that had stood still, and were then put right. With a retention of 7,800 s, its first 2,770 s were gone 7,565 s after their acknowledgement.

**Cause.** The oldest samples look timely to the slow clocks, so `StoreDisk.note_acknowledging` notes no backlog. The rest of the backlog then counts as if it had been taken after they were acknowledged.

**Fix.** It is open. With no new samples, the stores would need another witness of the time, such as the areas' own clocks.

**Test.** `test_js40_*` in `tests/known/test_samples_expiry.py` is expected to fail.
