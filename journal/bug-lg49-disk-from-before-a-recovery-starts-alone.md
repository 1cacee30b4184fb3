# LG49: a disk from before a recovery starts alone, and later records get other content

**Found by** the model that tested the third set of fixes to the ledger, on a whole cluster.

**How it shows.** One member lags while the other two restart a few times. Then one of those loses its disk, and the other's volume is not mounted.
The operator runs `ledger recover` on the member that lagged. It takes records, but the other machines stop before they rejoin.
At the next start of all three, the volume is back. That disk starts alone, with no order and no mark of a loss. In two runs, all 17 and 18 records served since the recovery got another version 1,
such as `missed_deadline` for an estimate. `audit` says "chain intact". The recovered member keeps its disk, and says that the running ledger lacks records.
Nothing is altered if the volume stays away, or if the recovered disk ranks first.

**Cause.** A recovery keeps etcd's cluster id, so the gate ranks both histories by term. The disk that returns had term 507, and the recovered one 205.
The recovered disk is its own only voter, so the fix of LG46 takes it for an old copy whose laggards are a quorum, and starts the first log alone.
The fix of LG33 lets a lone voter take records after `recover`, on the ground that no other log can start by itself. This one can.

**Open.** Two rules were tried. Waiting for an operator whenever a starter that has run alone is not the first ends this case, but also stops LG46's case of a lone voter's old disk, which must heal by itself.
Waiting only if the first log has never known that member as its only voter keeps LG46's case, and did not end this one. The reason was not traced. LG46's fix stays, as its bug needs no recovery.

Untried: raise the term far beyond any earlier one in a recovery, or have the gate wait for an operator when the head of a disk that is behind marks a loss that the first log lacks.

**Test.** `test_lg49_*` in `tests/known/test_ledger.py`, which is expected to fail.
