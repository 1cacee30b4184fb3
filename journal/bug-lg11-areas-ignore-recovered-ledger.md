# LG11: areas ignore the epochs of a recovered ledger

**Found by** the model that reviewed the ledger's code.

**How it shows.** After `ledger recover`, the ambient series can stop until the areas are restarted.

**Cause.** `Area.received` drops messages below the newest epoch that it has seen, which never falls.

**Open.** No fix has been tried.

**Test.** `test_lg11_*` in `tests/known/test_coordination.py`, which is expected to fail.
