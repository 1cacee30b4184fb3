# LG49: a disk from before a recovery starts alone, and later records get other content

**Found by** the model that tested the third set of fixes to the ledger, on a whole cluster.

**How it showed.** One member lags while the other two restart a few times. Then one of those loses its disk, and the other's volume is not mounted.
The operator runs `ledger recover` on the member that lagged. It takes records, but the other machines stop before they rejoin.
At the next start of all three, the volume is back. That disk started alone, with no order and no mark of a loss. In two runs, all 17 and 18 records served since the recovery got another version 1.

**Cause.** A recovery leaves two histories under one cluster id, and the gate ranked them by term, which says nothing across histories. The disk that returned had term 507, and the recovered one 205.
The same mistake let two disks that returned restart together, beside a recovered or a restored one.

**Fix.** Each recovery and restore begins a [generation](../start-gate.md#generations), which is the high part of Raft's term, and so reaches every later copy. The gate ranks only the latest generation.
One earlier disk counts as the bad disk, and is kept. If the earlier disks could have gone on together, the keepers wait for the operator, who names a disk in `ledger recover`. That marks the loss whichever is named.

**Tried first.** Waiting whenever a starter that has run alone is not the first also stopped LG46's case, which must heal by itself. Waiting only if the first log has never known that member as its only voter did not end this case.
Raising the term with the old ranking is not enough either: the old gate then loses records in 92 of 12,000 runs of the model with five members.

**Test.** `tests/ledger/test_generations.py` and `test_gate_model.py`.

**Cost.** Terms have 19 digits after a recovery. A majority of the disks now waits for the operator if another disk is from a later recovery or restore, even of another ledger.
A recovery by 0.5.0 begins no generation, and a keeper of 0.5.0 does not look for one.
