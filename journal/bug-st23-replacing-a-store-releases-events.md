# ST23: replacing a store released held events

**Found by** the model that tested the fixes of samples and backups. The fix of OP5 caused it.

**How it showed.** With `held_bytes` in use, one change retired one of four stores and added two. Held events were released while the bundles were being installed, although there was more room in the end.

**Cause.** Stores that still had the old bundle heard of the retirement, but not of the new stores. The three took over every area, counted those copies against `held_bytes`, and released holds for good.

**Fix.** A store counts only the areas whose home it is by its own configuration. It still takes over from a store that it only hears is retiring.

**Test.** `test_a_retirement_that_stores_only_hear_of_costs_no_event_its_samples` in `tests/archive/test_held_room.py`.

**Cost.** Until it gets its bundle, a store may hold more than `held_bytes`, as it does for an absent store.
