# FL7: the keepers' memory grows

**It is open, and only partly traced.**

**Found by** [the run of two hours](../endurance.md#the-run-of-two-hours). In 104 minutes, each of the five keepers grew by 11 to 21 MiB, in steps of up to 7. The other processes were level.

**Cause, in part.** Every ten minutes, the scrub reads the whole of etcd's write-ahead log into memory, on a thread. That log grew to 14 MB in the run, and the C library keeps what the thread has freed.
One keeper's log was read so in a bare process, at twelve growing lengths. The process grew by 6.3 MiB, in steps. With `MALLOC_MMAP_THRESHOLD_` fixed at 1 MiB, it grew by 0.5.

That explains a third to a half of the growth. This part is bounded, since etcd keeps only two or three files of 64 MB. It would take most of a day to get there. The rest was not traced.

**Not tried.** Scanning the log in pieces, or giving freed memory back after each scrub, as the areas do.

**Test.** `test_the_scrub_needs_less_memory_*` in `tests/ledger/test_long_log.py` shows the part that is traced.
