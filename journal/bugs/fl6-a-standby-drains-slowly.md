# FL6: a resting standby can take long to drain its spool

No sample is at risk while the area's first half has stored the same frames. But `status` says meanwhile that the stores lack samples of that area, and `status --wait` does not pass. [The run on separate machines](../endurance.md) showed two cases.

**A very large area, after a cut.** Six minutes after a cut of 100 s, the standby of 1,000 PMUs still had 700 batches on its spool, the oldest 330 s old. The smaller standbys had drained within about 200 s. A standby reads the other half's batches, so that it can store short echoes of them. This one read 5 MB/s, of which its new frames took 3.3.

We did not trace that limit, but the code has two that add up. A standby makes one comparison at a time, with one fetch at a time. Its backlog has 8 MiB in memory, which is 2.5 s of such an area. The store would let it read 70 MB/s.

**While its only near home is rebuilt.** Some standbys held 7 batches, from the moment at which that store was erased, for over two minutes. Their sources were then only in the other centre. A standby waits without limit for a near store that says that it is catching up, so that the same frames do not cross the link twice. That repair took 4 MB/s ([FL3](fl3-a-rebuild-crosses-the-link.md)).

**Possible fixes.** The two halves could compare digests of their frames, and not the frames. A standby would then read almost nothing, from a store in either centre. `status` could also leave out a standby's spool wherever the first half's ranges cover it.

**Test.** `test_a_standby_needs_no_near_copy_of_what_the_other_half_has_stored` shows the second case. The first has no test.
