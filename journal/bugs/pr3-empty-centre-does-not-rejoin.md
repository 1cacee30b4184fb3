# PR3: a centre that returns on empty disks does not rejoin

**Found by** the model that tested standbys and two centres.

**How it showed.** With all four machines running, there was no record after 90 s. The keepers pointed to `ledger recover`, which marks a loss, and not to `ledger promote`.

**Cause.** The start gate in `ledger/gate.py` wants three of the four disks. It was not traced further.

**Fix.** It is open. Every served record is in both centres, so one whole centre's disks should do.

**Test.** `test_pr3_*` in `tests/known/test_records_members.py`.
