# TB10: an interrupted promotion cannot be finished once the other centre is back

**Found by** the model that tested the operator's tools after the fixes to 0.7.0.

**How it showed.** The first centre's machines were killed as its second member began to copy the ledger. All four then started on their own disks, and nothing was recorded. `ledger promote` was refused, with `--fenced` too. The keepers advised `ledger recover`, which marks a loss. Stopping the other centre and promoting again worked.

**Cause.** `decide` in `ledger/gate.py` sees one later disk, and `_already_chosen` refuses it beside two earlier ones. `_promote` in `cli/ledger.py` refuses while the other centre answers, since the restarted keepers are no longer first.

**Fix.** `--fenced` is accepted although the other centre's keepers answer, if they wait at the gate on disks of an earlier generation and none may go on unfenced. Letting the gate choose by itself would risk records that two earlier disks made together. It costs nothing.

**Test.** `test_tb10_*` in `tests/ledger/test_promotions.py`.
