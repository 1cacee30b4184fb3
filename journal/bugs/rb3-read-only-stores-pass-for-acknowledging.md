# RB3: stores that cannot write are said to be acknowledging

**Found by** the model that checked clients' requests against the promises.

**How it showed.** The volume of two stores of three turned read-only, and nothing was acknowledged. `swingwatch_archive_acknowledging` stayed 1, so `SwingwatchSamplesNotKept` would never fire. On a full volume it was 0. The stores' problems did name the failed writes.

**Cause.** `Archive.health` counts each store that answers and has room. A store's status does not have `cannot_write`.

**Fix.** The status has it now, and such a store does not count.

**Test.** `test_rb3_*` in `tests/archive/test_unable_stores.py`.
