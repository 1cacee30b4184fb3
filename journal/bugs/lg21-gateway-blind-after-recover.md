# LG21: a gateway did not notice that the ledger had gone back

**Found by** the model that tested the ledger's fixes.

**How it showed.** After a `recover` that lost 80 s of records, a running gateway refused `latest` for 63 to 66 s more, and did not stop by itself.

**Cause.** A client refuses answers from a revision below the last that it read through the log. After a recovery all are, so the follower's check for lost records was tried again until the revision had caught up.

**Fix.** On such an answer, the client asks every member through the log. If a majority is below that revision, the history has gone back, and the client forgets the revision. The follower's check then runs, and stops the gateway.

**Test.** `test_a_follower_notices_that_the_ledger_went_back_to_a_backup` in `tests/ledger/test_rejoin.py`.

**Cost.** One empty write through each member after an answer from an old revision.
