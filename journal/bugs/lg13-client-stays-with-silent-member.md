# LG13: a client never left a member that had gone silent

**Found by** the model that reviewed the ledger.

**How it showed.** After three slow answers, the member fell silent, and every later read failed although the other two were fast.

**Cause.** The pause before the next member had grown longer than the time limit, and a failure changed nothing.

**Fix.** After a request times out, the next one starts with the next member. A shorter pause would also do, but each repeat of a write costs slow disks a sync.

**Test.** `test_a_client_leaves_a_member_that_falls_silent_after_slow_answers` in `tests/ledger/test_client.py`.

**Cost.** One request still fails in that case.
