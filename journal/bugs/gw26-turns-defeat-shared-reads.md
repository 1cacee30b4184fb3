# GW26: turns defeated the shared reads of a far ledger

**Found by** the model that tested the gateway's fixes.

**How it showed.** With the ledger 40 ms away and 1,000 clients polling, lookups and `/v1/alarms` took up to 10 s, where 0.5.0 took 0.09 s. The fix of SS9 caused this.

**Cause.** A request kept its turn while it waited for a read that any number could have shared, so only eight shared it.

**Fix.** Those two routes take 1,024 at a time. The bound that SS9 needs is now on the reads themselves: eight lookups go to the ledger at once, and equal ones share a read.

**Test.** `test_a_crowd_shares_its_reads_of_a_far_ledger` in `tests/gateway/api/test_bounds.py`.

**Cost.** None was seen.
