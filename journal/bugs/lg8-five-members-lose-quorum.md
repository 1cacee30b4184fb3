# LG8: five members rejoined themselves out of a quorum

**Found by** the model that reviewed the ledger.

**How it showed.** Four of five keepers restarted while a copy took 11 s. The ledger stopped for good, with no disk at fault.

**Cause.** A keeper gave up its vote and set its disk aside even while another was rejoining.

**Fix.** It waits at the gate, with its disk as it is, until no other is rejoining. See [the start gate](../start-gate.md#replacing-a-copy).

**Test.** `test_five_members_give_up_their_votes_one_at_a_time` in `tests/ledger/test_rejoin.py`.

**Cost.** None was seen, as etcd takes one learner at a time anyway.
