# ST33: a full list of holds dropped events without a warning

**Found by** the model that tested the second set of fixes to the samples, as a lead. The model that worked on it reproduced it in a test.

**How it showed.** Beyond 2,000 holds, the least is dropped and its samples expire. No store said so, before or after.

**Cause.** The warning of [AD57](ad57-events-released-without-an-alarm.md) looked only at bytes.

**Fix.** A store also reports a problem while it has over 1,600 holds in force.

**Test.** `test_the_stores_warn_before_their_list_of_holds_is_full` in `tests/archive/store/test_held_room.py`.

**Cost.** A cluster that is content to lose its oldest events shows the problem for good.
