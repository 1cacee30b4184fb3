# QJ1: with a thousand areas, a sound store says now and then that it has not caught up

**Found by** the run on separate machines, with 1,000 areas, standbys and three sites.

**How it showed.** `status --wait` failed with "store-N has not caught up" when there was no fault, and for minutes after one.

**Cause.** A store dropped that state whenever another store's listing had over 4,096 names, which a thousand pairs bring in about 7 s. But a store that lacks even one new batch waits up to 8 s for it before it asks a far store. So one late batch could make the next listing too long.

**Fix.** Time alone now decides. A store is caught up with another while it has all that the other had 30 s ago, counted from when it sent that poll. A timer ends the state, so it also ends during a stuck turn and after a pause. That replaces the rule about long listings and two rules about long turns. A failed turn, lost data and a new placement still end it at once.

We ran three stores as processes under the 1,000 pairs of `bench archive pairs`, and let one area leave one store out. In one run of 70 s each, some store was behind in 6 of 133 looks before the fix, and in none after it. We did not measure the minutes after a fault again. A store that really is over 30 s behind then still says so.

**Tests.** `test_a_store_stays_caught_up_however_many_new_batches_a_turn_lists` and `test_a_store_whose_repair_is_stuck_soon_says_that_it_is_behind`, in `tests/archive/test_long_links.py`.
