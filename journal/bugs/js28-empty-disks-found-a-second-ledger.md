# JS28: empty disks in new bundles start a new ledger beside running stores

**Found by** the model that read the journal and manual of 0.7.0 for flaws.

**How it showed.** All three ledger machines were set up again. A record that had been served then answered 404, and no record named a gap.

**Cause.** The stores showed that there had been a ledger only by its sealed records, and the first are sealed after ten hours.

**Fix.** Each keeper puts a small file in the stores once it has voted. The stores are still asked and not waited for, since a first start would otherwise need them. So members that are all replaced while no store runs still start a new ledger.

**Test.** `test_js28_*` in `tests/ledger/test_rejoin.py`, and for what is left in `tests/known/test_second_ledger.py`. The case that first showed it now ends with no verdict, as it waits for records from the ledger that no longer starts.

**Cost.** One file in each store.
