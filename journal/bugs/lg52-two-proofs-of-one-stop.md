# LG52: a witness kept its digest after the member had gone on, so an old disk could vote

**Found by** the model that tested the fourth set of fixes to the ledger.

**How it showed.** A keeper alone got SIGTERM, and its disk was copied before it was back. Much later it returned on that copy, the witness confirmed it, and 8 served records were lost with no mark. It was never released.

**Cause.** Since the fix of AD51, such a stop left two proofs: the witness's digest, and the supervisor's note. The member resumed by the second, so the first was never used up.

**Fix.** A keeper withdraws its note before it leaves a digest.

**Test.** `test_a_node_that_is_told_to_stop_leaves_its_digest` in `tests/ledger/test_witness.py`.

**Cost.** None.
