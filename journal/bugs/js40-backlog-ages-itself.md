# JS40: a backlog ages itself

**Found by** the model that read the project's own admissions, and reproduced by the one that tested the record of clients' requests.

**How it showed.** The stores took a backlog of two hours with clocks that had stood still, and were then put right. With a retention of 7,800 s, its first 2,770 s were gone 7,565 s after their acknowledgement.

**Cause.** The oldest samples look timely to the slow clocks, so `StoreDisk.note_acknowledging` notes no backlog. The rest of the backlog then counts as if it had been taken after they were acknowledged.

**Fix.** The areas' own clocks now date a backlog too, as [VT2](vt2-refused-samples-do-not-date-backlog.md) describes.

**Test.** `test_js40_*` in `tests/archive/store/test_dating.py`. Its area now tells its clock, as a real one does.
