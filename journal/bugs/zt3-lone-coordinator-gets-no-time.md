# ZT3: a coordinator that restarts with half of the areas is blind for good

**Found by** the model that tested the operator's tools before 0.8.0. Release 0.7.0 has it too.

**How it showed.** Two centres had half of the areas each, and no standbys. One was lost, and the other's coordinator restarted. After `ledger promote`, no record was made, and a swing of 80 mHz raised no alarm, not even an unrecorded one.

**Cause.** The areas' two medians voted on the time only while over half of all areas were linked. The coordinator's own clock was then the only vote, and a time needs two.

**Fix.** While a coordinator has no confirmed time, more than 2f areas are enough for those medians, since liars cannot set them. Samples must still confirm the time.
Using that bound at all times was weighed and not built: a minority with wrong clocks could then step a time that is already confirmed.

**Test.** `test_zt3_*` in `tests/protocol/test_clocks.py`.

**Cost.** None was measured. With 2f areas or fewer, a lone coordinator still gets no time, and says so.
