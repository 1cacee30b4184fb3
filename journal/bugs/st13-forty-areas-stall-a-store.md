# ST13: areas within their limits stall a store

**Found by** the model that reviewed the storage code.

**How it shows.** Forty lying areas can stall a store while they keep to their limits.

**Cause.** A listing scans all of an area's tiny batches for one instant, and is charged a fixed price.

**Fix.** An area pays for its listings with the processor time that they take. It has 1 ms a second, and is told "busy" beyond that. Forty areas so get 4% of a store.

**Test.** The last in `tests/archive/test_lying_areas.py`.

**Cost.** An area that restarts again and again may wait for a store, and asks again after 0.7 s.
