# NC14: a neighbour sees a swing of 80 Mvar as 0.1 MW

**Found by** a model that tested the gateway from outside, on b56f6088.

**How it showed.** Its answers lacked the sizes in Mvar, the source's age, and which records were late.

**Cause.** Those fields were missing from the list of what a neighbour gets.

**Fix.** They are in it.

**Test.** `test_a_neighbour_gets_a_swings_size_*` in `tests/gateway/api/test_shift_log.py`.
