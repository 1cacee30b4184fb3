# PC23: two surviving members could not elect a leader

**Found by** the check of clients' requests against every promise.

**How it showed.** With one machine down, a short cut between the other two stopped the ledger until the third returned.

**Cause.** Each keeper worked out its term from its own count of turns. If the one with the shorter log got ahead, its calls always lost, and the other's were always ignored as too low. Each call also reset etcd's own timer.

**Fix.** A keeper reports the term of its last call. The one that has waited longest stands next, with a term above all that were reported. Each turn is 1.4 times as long as the last, up to 8 s, in which etcd's own timer runs out.
The turns start short again when a cut heals. Letting only the best log stand would be more direct, but a running etcd does not say where its log ends.

**Test.** `test_two_keepers_that_fell_out_of_step_elect_the_longer_log` in `tests/ledger/test_healing.py`. On a whole cluster, eight runs of the fault with different seeds missed no failover.

**Cost.** A second or later turn of one election comes a little later. A keeper of 0.5.0 does not report its terms, so the fault can still happen during an upgrade.
