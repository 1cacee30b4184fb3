# FL6: a resting standby can take long to drain its spool

No sample is at risk while the area's first half has stored the same frames. But `status` says meanwhile that the stores lack samples of that area, and `status --wait` does not pass. [The run on separate machines](../endurance.md) showed two cases.

**A very large area, after a cut.** Six minutes after a cut of 100 s, the standby of 1,000 PMUs still had 700 batches on its spool, the oldest 330 s old. The smaller standbys had drained within about 200 s. A standby reads the other half's batches, so that it can store short echoes of them. This one read 5 MB/s, of which its new frames took 3.3.

We did not trace that limit, but the code has two that add up. A standby makes one comparison at a time, with one fetch at a time. Its backlog has 8 MiB in memory, which is 2.5 s of such an area. The store would let it read 70 MB/s.

**While its only near home is rebuilt.** Some standbys held 7 batches, from the moment at which that store was erased, for over two minutes. Their sources were then only in the other centre. A standby waited without limit for a near store that says that it is catching up, so that the same frames do not cross the link twice. That repair took 4 MB/s ([FL3](fl3-a-rebuild-crosses-the-link.md)).

**The second case is fixed.** A backlog of up to 30 s now waits for 90 s at most, and is then sent whole. A longer one still waits, since it would double the traffic on a narrow link. [Repair is faster too](../backlogs.md#many-standbys).

**The first is still open.** With 0.7 MB/s in an area, a cut of 60 s drained in 50 s. With 3 MB/s, on cores that also ran tests, a cut of 30 s had not drained after 70 s, and repair had only just caught up. A standby could fetch the next sources while it compares the last. `status` could also leave out a standby's spool wherever the first half's ranges cover it.

**Tests.** `test_only_a_large_backlog_waits_until_its_near_store_is_rebuilt`, and `test_a_comparison_fetches_ahead`, which is expected to fail.
