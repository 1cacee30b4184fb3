# ST23: replacing a store released held events

**Found by** the model that tested the fixes of samples and backups. The fix of OP5 caused it.

**How it showed.** With `held_bytes` in use, one change retired one of four stores and added two. Held events were released while the bundles were being installed, although there was more room in the end.

**Cause.** Stores that still had the old bundle heard of the retirement, but not of the new stores. The three took over every area, counted those copies against `held_bytes`, and released holds for good.

**Fix.** Copies for a retiring store count only once that store has been removed from the configuration, so a retirement can also be undone without loss. A store reports it if they will not fit then.

**Tried first.** Counting by the store's own `retiring` setting. A retirement that every store knew of, and that was then undone, still released events.

**Test.** `test_a_retirement_that_is_under_way_costs_no_event_its_samples` in `tests/archive/store/test_held_room.py`.

**Cost.** During a retirement, a store may hold more than `held_bytes`, as it does for an absent store.
