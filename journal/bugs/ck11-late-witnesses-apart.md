# CK11: two late witnesses were not counted together

**Found by** seed 30 of the simulated storms, once [the fix of CK9](ck9-restarted-leader-does-not-wait.md) had changed the order of its messages. Before that fix, 10 of seeds 100 to 399 failed the same check.

**How it showed.** After cuts and failovers, a window's highest version had the claims of more than f honest areas, but no confirmed notice. That breaks P6.

**Cause.** We guessed that the new leader never got the first area's report. It did, but after it had written the second's. The record had been solved with the first,
so that one was answered at once, and nothing looked at the two together.

**Options.** Looking again at such a report would have ended these seeds, but not the case in which the first area has restarted too, and its report is gone for good.
So each claim in the standing version now counts as a witness: what the decision needs is in the ledger. A claim has no damping, so a confirmed notice has one only if more than f reports give it.

**Result.** None of seeds 100 to 399 fails.

**Tests.** That seed, and `test_claims_of_an_earlier_version_confirm_a_swing_without_their_reports`.
