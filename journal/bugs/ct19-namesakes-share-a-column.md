# CT19: two namesakes share a column

**Found by** the tester of streams and recordings, a model.

**How it showed.** After a new station was put first, the column `ASH #2` held first one PMU and then the other.

**Cause.** Namesakes were told apart by their positions.

**Fix.** A namesake keeps its first name by its IDCODE. If another has had that name, it gets a count too, as in `ASH #2#2`.

**Tests.** `test_ct19_` in `tests/phasor/test_every_phasor.py`.

**Cost.** None.
