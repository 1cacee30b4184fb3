# TM5: a step ahead blinded a server that was half a second slow

**Found by** the tester of the time fixes, a model. The fix of CO10 caused it.

**How it showed.** A server ran 0.5 s slow, and its clock then stepped an hour ahead. `latest` gave 503 for as long as the step lasted.

**Cause.** Only samples that were at most 0.3 s ahead of cluster time could rule a suspend out, though they may be 2 s early.

**Fix.** The coordinator remembers how far the median area's samples led its time before the jump, and allows 0.3 s beyond that.

**Test.** `test_samples_that_were_always_a_little_early_rule_a_suspend_out` in `tests/protocol/test_clocks.py`.

**Cost.** None is known. A coordinator that restarts during the step has no earlier lead to go by, and allows 0.3 s as before.
