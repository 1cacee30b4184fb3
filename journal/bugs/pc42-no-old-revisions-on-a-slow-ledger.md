# PC42: on a slow ledger, a new leader never revises old windows

**Found by** the model that tested the core, on a real cluster.

**How it showed.** Two areas were cut off for 104 s, and one of them had a swing. The ledger's machines were 280 ms apart, and the leader was killed before the cut healed at 148 s. The windows from over a minute before the takeover were revised only at 218 s, once the delay had ended.

**Cause.** A new leader reads old windows from the ledger only when an area reports a swing in them. It put that off for as long as its last read had taken over 0.25 s, so as not to delay a window.

**Fix.** On a slow ledger, it makes that read if it should end before the next window does, and otherwise once in 10 s (`Coordinator._wait`).

**Test.** `test_pc42_*` in `tests/protocol/test_slow_ledger.py`. All three cases fail without the fix. On the real cluster, with the same faults and seed, the old windows were revised between 149 and 159 s.

**Cost.** A window may wait for one such read, or for the append of the revisions. In the test, with appends of 0.6, 1.0 and 1.4 s, the slowest of 30 windows took 0.8, 1.6 and 2.3 s, and none was missed.
