# LG20: after `recover`, the keepers blamed the true disks

**Found by** the model that tested the ledger's fixes.

**How it showed.** After a needless `recover`, the operator put the other two disks back, as a keeper advised. The ledger stopped, and the message advised moving those two folders away, which held the only copies of some records.

**Cause.** A recovery keeps etcd's cluster id, but removes the other members. The gate paired the recovered disk with each old one, and etcd refused those.

**Fix.** If a majority of the disks cannot start beside one that can, the message names this case, and the folder to move away. The manual has that step too. The ledger still waits for the operator, on purpose: each history has acknowledged records that the other lacks, so no keeper may choose between them.

**Test.** `test_the_advice_leads_back_to_the_true_disks_after_a_needless_recovery` in `tests/ledger/test_rejoin.py`.

**Cost.** None. Since [LG49](lg49-disk-from-before-a-recovery-starts-alone.md), the keepers see this case without starting etcd, unless the recovery was made by 0.5.0.

**Second opinion,** by the model that fixed the ledger's later bugs, and had not written this fix. It holds. Besides the test, two cases were run once each on real etcd.

- With five members and four disks put back, the message named those four and the one folder to move away. Following it gave the true ledger back, with its head unchanged.
- With three members and one disk put back, that keeper kept its disk, and said that the running ledger lacks records.

No path deletes either history. Two weaknesses remain. The advice shows only between the tries to start, so `ledger status` may have to be run again. And the older history has no mark of a loss,
so only [a coordinator that has kept running](ad49-member-resumed-from-a-snapshot.md) avoids the versions that the recovered one used. The manual now says to keep them running.
