# CK11: two late witnesses are not counted together

**Found by** seed 30 of the simulated storms, once [the fix of CK9](ck9-restarted-leader-does-not-wait.md) had changed the order of its messages. Before that fix, 10 of seeds 100 to 399 failed the same check.

**How it shows.** After cuts and failovers, a window's highest version has the claims of more than f honest areas, but no confirmed notice. That breaks P6.

**Cause.** It has not been traced. Probably one area had its receipt from an earlier leader, so the leader that added the second report did not have the first.

**To try next.** Count the claims that the record already has as witnesses of a revision.

**Test.** Seed 30 of `test_every_swing_is_in_the_ledger_a_minute_after_the_faults` in `tests/protocol/test_late_storms.py`.
