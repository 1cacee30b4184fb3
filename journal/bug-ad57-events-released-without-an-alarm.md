# AD57: events lose their samples for lack of room, without an alarm

**Found by** the model that read the docs.

**How it shows.** When `held_bytes` is full, the stores delete the samples of held events. No alarm or problem says so, before or after.

**Cause.** The bound must stay, and nothing reports that it is reached.

**Open.** The fix of [ST3](bug-st3-absent-store-erases-events.md) ended the releases that a store's absence caused. No warning has been tried.

**Test.** `test_ad57_*` in `tests/known/test_samples.py`, which is expected to fail. It asks only for a problem in a store's status.
