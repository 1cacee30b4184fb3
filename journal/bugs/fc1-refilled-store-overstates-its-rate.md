# FC1: a refilled store overstates its rate

**Found by** the promise rig, in `full` with 400 areas.

**How it showed.** Minutes after a store had been erased, `status` said that its samples needed 37.3 GB of the 23.8 that it had. The other stores, with the same load, said nothing. Nothing was lost.

**Cause.** A store that had started empty divided its two newest slots by the time since its start. Repair had filled them with older samples.

**Fix.** The time now counts from its oldest batch, however that came.

**Test.** `test_fc1_a_refilled_store_needs_what_the_others_do` in `tests/archive/test_limits.py`.
