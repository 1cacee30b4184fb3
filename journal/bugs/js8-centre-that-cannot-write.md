# JS8: a centre whose stores cannot write stopped all acknowledgements

**Found by** a model that read the journal and the manual for admitted flaws, and tried them.

**How it showed.** Once one centre's volume had filled, no sample of any area was acknowledged.

**Cause.** A centre was left out only when its stores were silent.

**Fix.** A store says in each poll whether it is full or its last write failed. That counts as silence, except to a store that cannot write either.

**Test.** `test_js8_*` in `tests/archive/test_centres.py`.
