# TM6: a gateway that woke before its network said that the grid was well

**Found by** the tester of the time fixes, a model. It is what the fix of CO10 left.

**How it showed.** A gateway's machine was suspended for 40 s, and its network returned 3 s after it woke. For 2 s, `/healthz` gave 200 and `/v1/swings` said `well`, from records that were 40 s old.

**Cause.** The doubt after a jump of the wall clock ended after 1 s, whether or not a coordinator had been heard.

**Fix.** It lasts until a coordinator is heard, or until cluster time and the machine's clock agree. What is read in the first 0.25 s does not count, as it may have waited in a socket. Coordinators that have
not been heard since the jump no longer outvote one that has.

**Test.** `test_a_jump_stays_in_doubt_until_a_coordinator_is_heard` in `tests/gateway/test_wrong_clocks.py`.

**Cost.** A gateway whose clock steps ahead while it hears no coordinator is blind until it hears one, even if it can read the ledger.
