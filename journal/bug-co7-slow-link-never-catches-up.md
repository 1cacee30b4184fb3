# CO7: repeated reads crowd each other out on a modest link

**Found by** the model that tested the core.

**How it shows.** A gateway on a link of 1 Mbit/s never catches up after a cut of some minutes, and `audit` fails there.

**Cause.** The ledger's client spaces its repeats by the size of the request. A read has a large answer, so its copies share the link and none ends in time.

**Open.** No fix has been tried.

**Test.** `test_co7_*` in `tests/known/test_ledger.py`, which is expected to fail.
