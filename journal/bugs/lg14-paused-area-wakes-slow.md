# LG14: an area woke from a long pause with a slow clock

**Found by** the review of the ledger's and the coordinators' code, a model.

**How it showed.** After a pause of 105 s, an area's time was 15 s behind, and it was silent for up to 30 s.

**Cause.** It believed the times that had waited in its sockets. The coordinators saw a right wall clock, so they did not tell it again before the usual 30 s.

**Fix.** An area that closes a window which is not the current one is told the time in every window (`Roster.owed_the_time`). It costs one small message a window.

**Test.** `test_an_area_that_was_paused_knows_the_time_when_it_wakes` in `tests/protocol/test_clocks.py`.
