# JS28: empty disks in new bundles start a new ledger beside running stores

**Found by** the model that read the journal and manual of 0.7.0 for flaws.

**How it showed.** All three ledger machines were set up again. A record that had been served then answered 404, and no record named a gap.

**Cause.** The stores showed that there had been a ledger only by its sealed records, and the first are sealed after ten hours.

**Fix.** Each keeper puts a small file in the stores once it has voted. At first the stores were still asked and not waited for, so members that were all replaced while no store ran started a new ledger as before.
A keeper now founds one only once the silent stores are too few to hold both copies of that file (`ledger/founding.py`). `ledger found --accept-loss` still goes ahead without them.

**Test.** `test_js28_*` in `tests/ledger/test_rejoin.py`. The case that first showed it now ends with no verdict, as it waits for records from the ledger that no longer starts.

**Cost.** One file in each store. A first start waits for the stores of all machines but one, or of all sites but one where there are three or more, and `ledger status` names them. A member with an empty disk no longer asks the stores before it rejoins.
