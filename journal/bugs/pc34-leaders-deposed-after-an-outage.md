# PC34: after an outage, each new leader filled one window of the gap and was deposed

**Found by** the model that checked the promises after the third set of fixes.

**How it showed.** At 400 areas on full cores, a power cut of 4 s gave 23 leaders, and 31 s more without a current estimate. At 300 areas, two outages gave 5 and 7 leaders, and 6.4 and 8.3 s.

**Cause.** By the logs and the code, a new leader first reads and looks at the last minute's records. That counts as no progress, so it was deposed after 1 s, and the next began afresh.

**Fix.** The back-off of CO20, which was made meanwhile, gives such a leader 2 s more. In one rerun at 300 areas, each outage had one leader, and records were current after 2.9 s. In one at 400 areas, on ten cores, that was 2.3 and 3.4 s. The plan `full` was not run again.

**Test.** CO20's, in `tests/protocol/test_overload.py`. It has none of its own.

**Cost.** That of CO20.
