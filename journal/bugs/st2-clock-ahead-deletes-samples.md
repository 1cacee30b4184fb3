# ST2: a start with the clock ahead deleted all samples, and refused new ones

**Found by** the review of the storage code, and by the check of clients' requests (PC22). Both are models. AD56 is the same bug.

**How it showed.** One server started with its clock two days ahead, and the clock was put right 3 s later. Every sample that was not held was gone, and
the stores refused new ones until they were restarted. Two store machines that were 10 minutes ahead made the areas drop batches.

**Cause.** A store distrusted a jump of its clock only while it ran. At a start it believed any time. It also refused batches by the median of the stores' clocks,
which on one server is a single clock, and an area drops a batch that two machines refuse.

**Fix.** In `archive/store/clock.py`, a start counts as a jump from the newest acknowledged sample. Like any jump, it is believed only after a whole retention of running
time, and now only if the samples of more than f areas have made it too. A store with no samples trusts no time for one retention. A store takes every batch that is
timely by any time that it could be. The point of expiry is kept in a file's name (`first-slot.N`), and falls again if it lies in the future. Ranges are cut where they
expire, which also ends ST15 (expired ranges shown again after the retention was raised).

**Test.** `tests/archive/store/test_wrong_clocks.py`.

**Rejected.** Letting expiry run a few times faster than the uptime: with a clock that stays ahead, that still deletes early.

**Cost.** After all stores were stopped, old samples stay until the stores have run for one retention. The disk holds no more than before, as nothing came in during the
stop. While any store's clock is behind, a batch that is older than `backlog_s` is taken and not dropped, and it expires by its timestamp. Release 0.5.0 ignores the new file.
