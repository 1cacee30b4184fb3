# TB9: a promotion of earlier disks marks no loss

**Found by** the model that tested the operator's tools after the fixes to 0.7.0.

**How it showed.** The first centre was promoted, and the second rejoined. Then the first was lost, and the second's `data` folders were put back to before the promotion. `ledger promote backup --fenced` succeeded. 24 windows got a second version 1, and no record had `gap_after`, although `founded/` was untouched on both machines.

**Cause.** `promotion` in `ledger/gate.py` does not ask `superseded`, which JS29's fix taught to read those marks.

**Fix.** `promotion` asks for `--accept-loss` if a mark or another disk shows that the best disk is from an earlier generation. It costs nothing.

**Test.** `test_tb9_*` in `tests/ledger/test_promotions.py`.
