# CO13: if most sensors were behind, a cluster that started recorded nothing

**Found by** the tester of the core, a model. The fix of [LG2](lg2-wrong-clock-records-the-future.md) caused it.

**How it showed.** Seven of ten areas had sensors 55 s behind, and the other three saw a forced swing. No coordinator led, so no alarm rose for it. `status` said that no area was connected.

**Cause.** The areas that were behind could outvote those that agreed with the machines. And only a leader reported the areas' states.

**Fix.** More than f areas that are in step with the machines confirm the time, whatever the others say. Coordinators with an unconfirmed time report the areas' states.

**Test.** `test_a_few_areas_with_right_stamps_confirm_the_time_though_most_are_behind` in `tests/protocol/test_clocks.py`.

**Cost.** A wrong machine clock is now confirmed if over f areas, liars included, are wrong by the same amount.
