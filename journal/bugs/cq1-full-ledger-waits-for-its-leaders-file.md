# CQ1: a full ledger waits half a minute for its leader's file

**Found by** the model that ran the tests on overloaded cores.

**How it shows.** A fast writer filled the ledger beyond its reserve, with one of three stores down. Sealing made room within 35 s, and both followers shrank their files. The ledger still took no record for 30 s more. On overloaded cores, 16 of 27 runs of a test gave up after 60 s.

**Cause.** Writes go on only once every member's file has room. A member shrinks its file at the start of a round of its upkeep. A follower's round is short, but the leader's goes on sealing for 30 s.

**Fix.** While the ledger is full, the leader also looks at its own file after each segment.

**Test.** `test_cq1_*` in `tests/ledger/test_upkeep.py`.
