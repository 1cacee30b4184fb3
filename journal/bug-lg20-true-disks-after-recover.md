# LG20: after `recover`, the keepers blamed the true disks

**Found by** the model that tested the ledger's fixes.

**How it showed.** After a needless `recover`, the operator put the other two disks back, as a keeper advised. The ledger stopped, and the message advised moving those two folders away, which held the only copies of some records.

**Cause.** A recovery keeps etcd's cluster id, but removes the other members. The gate paired the recovered disk with each old one, and etcd refused those.

**Fix.** If a majority of the disks cannot start beside one that can, the message names this case, and the folder to move away. The manual has that step too. The ledger still waits for the operator, on purpose: each history has acknowledged records that the other lacks, so no keeper may choose between them.

**Test.** `test_the_advice_leads_back_to_the_true_disks_after_a_needless_recovery` in `tests/ledger/test_rejoin.py`.

**Cost.** None.
