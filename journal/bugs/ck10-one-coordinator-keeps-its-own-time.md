# CK10: after a short suspend, one coordinator kept a time of its own

**Found by** `test_a_short_suspend_is_followed_though_the_streams_are_late`, once [the fix of CK9](ck9-restarted-leader-does-not-wait.md) had changed the order of its messages.

**Cause.** One coordinator voted before it had heard that its peers' clocks had jumped. The median was then the samples' time, 1 s ahead, and it took that for drift.
The samples now agreed with its time, so it never made the step of 6 s that both peers made.

**Fix.** A coordinator also makes a step that has lasted if both peers have confirmed it. Over 200 seeds, the test failed on 21 before CK9's fix, on 26 with it, and on none now.

**Test.** That test, in `tests/protocol/test_clocks.py`, fails without the fix.
