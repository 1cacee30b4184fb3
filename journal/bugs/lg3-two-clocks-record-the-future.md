# LG3: two of the five clocks were enough to record the future

**Found by** the review of the ledger's and the coordinators' code, and by the check of clients' requests (PC21). Both are models.

**How it showed.** The coordinators restarted together, two of them with a clock that was ahead. Hundreds of future windows were refused, and no estimate came again.

**Cause.** The first agreement needed only most of the votes that had arrived, and the areas' votes come up to 2 s after the peers'.

**Fix.** A time is confirmed only if most of all five votes are for it, and the samples have reached it ([LG2](lg2-wrong-clock-records-the-future.md)). The samples are needed
because the two machines may also hold most of the areas. An unconfirmed time is told to areas only if no machine disagrees.

**Test.** `test_one_or_two_wrong_coordinators_are_outvoted` in `tests/protocol/test_clocks.py`.

**Cost.** Two coordinators that hear no area no longer lead after a restart. They could only have recorded refusals.
