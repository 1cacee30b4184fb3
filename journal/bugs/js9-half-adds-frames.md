# JS9: a lying half can add frames

**Found by** a model that read the journal and the manual for admitted flaws, and tried them.

**How it showed.** A lying half of a pair can add frames under a new stream's or station's name. Replays give them as the area's own, with no alarm.

**Cause.** `differing` compares only what both halves have.

**Fix.** It is open. Honest halves have other streams, stations and maps too, from when one gets a new bundle until the other does. A reader knows only the present configuration, and a liar can always claim an earlier one.

**Tried.** Counting a station that only one half has as a difference failed the replays of such honest halves, in `test_halves_that_get_a_new_bundle_*`. Those spans would fail for as long as they are kept. A whole fix needs a record of which streams and stations each area had at each time.

**Test.** `test_js9_*` in `tests/known/test_samples.py` is expected to fail.
