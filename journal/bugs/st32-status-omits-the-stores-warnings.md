# ST32: `status` left out the stores' warnings

**Found by** the model that tested the second set of fixes to the samples, as a lead. The model that worked on it reproduced it in a test.

**How it showed.** `status` said that the cluster was healthy, and nothing more, while a store reported that events were about to lose their samples ([AD57](ad57-events-released-without-an-alarm.md)).

**Cause.** It asked the stores only whether the cluster could afford to lose a machine.

**Fix.** It prints each store's problems as warnings. They do not change its verdict, or what `--wait` waits for.

**Test.** `test_status_gives_the_stores_warnings` in `tests/archive/store/test_held_room.py`.

**Cost.** One more request to each store.
