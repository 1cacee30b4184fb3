# LG32: a ledger that had filled up could stay full for good

**Found by** a run of the test suite, in which `test_records_are_sealed_on_two_of_three_stores_and_get_their_third_copy` failed once. It did not fail in 69 further runs.

**How it showed.** etcd refused every write for 60 s, although the leader had sealed most records and was under a quarter full.

**Cause.** This is deduced from the log and the code. Writes go on only when every member's file is small enough, and a member defragments only if its own count of the pages in use shows waste. etcd updates that count when it commits, and a full ledger that seals nothing more commits nothing. A follower with an old count therefore never defragmented.

**Fix.** While the ledger is full, each member goes by the least count of any voting member, as all hold the same keys.

**Test.** `test_a_follower_that_has_not_counted_its_free_pages_keeps_no_ledger_full` in `tests/ledger/test_sealing.py` gives the followers such a count.

**Cost.** While the ledger is full, each keeper asks every member for its status once a second.
