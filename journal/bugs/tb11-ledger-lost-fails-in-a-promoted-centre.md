# TB11: `ledger lost` does not restart a promoted centre

**Found by** the model that tested the operator's tools after the fixes to 0.7.0.

**How it showed.** A promoted centre had a power cut. It started again, with one of the other centre's two machines. `ledger lost ledger-3` failed after 60 s and advised `ledger recover`, which needs all keepers. `ledger promote` was refused as not fenced. Stopping the third machine and promoting again worked.

**Cause.** `decide` in `ledger/gate.py` uses `_only_two_voters`, BK7's fix, only if every keeper answers, even after `ledger lost`.

**Fix.** The two voters may start if the earlier disks and those that were declared lost are together no quorum. It costs nothing.

**Test.** `test_tb11_*` in `tests/ledger/test_promotions.py`.
