# LG35: the ledger stays down if one of two voters is lost beside a removed member

**Found by** the model that fixed LG49, from a tester's lead. It was shown on real etcd under keepers in a test, and not on a whole cluster.

**How it showed.** After a start alone, one member has rejoined, and the third still has its old log. One of the two voters then loses its disk. The gate starts the other beside the removed member, and no leader is ever elected.

**Cause.** The gate counted logs, and not the voters of the best log.

**Fix.** If the starters are no quorum of those voters, and only one voter's disk is missing, the best log [starts alone](../start-gate.md#fewer-voters).

**Test.** `test_the_ledger_heals_if_one_of_two_voters_is_lost_*` in `tests/ledger/test_voters.py`. In 24,000 runs of the model in `test_gate_model.py`, the old gate made 2,195 plans that could elect nobody, and the new one none.

**Cost.** A keeper's report always has the last set of voters.
