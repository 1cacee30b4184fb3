# ML1: the manual's way to move a ledger member can stop the ledger

**Found by** the model that looked for tests that fail by chance.

**How it showed.** On two cores, `test_the_same_loop_moves_a_ledger_member` lost one to six windows.

**Cause.** The manual gave no order for the loop. Its first step restarted a second member 0.6 s after the new one had started, and before that one voted.

**Fix.** The loop begins with the two machines concerned, so its wait comes before any other member restarts. It costs nothing.

**Test.** That test, which follows the manual, now takes the machines in that order.
