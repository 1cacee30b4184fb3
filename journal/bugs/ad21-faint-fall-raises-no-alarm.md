# AD21: the fall of a faint mode's damping raises no alarm

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it showed.** One fall of 24 in ambient damping raised no alarm in 10 minutes. A mode that is certified at 1% after 8%, beside one that is over twice as loud, raises none in that time either.

**Cause.** For the faint mode, `_is_main_mode` in `alarms/evidence.py` asks for half of the loudest mode's size, unless the band is named. Why the one fall of 24 was missed is not known.

**Fix.** A mode that was surely well damped for most of the last half hour alarms at any size once its low damping is certified, or its range is all under 5%.

**Test.** `test_a_faint_mode_*` in `tests/alarms/test_main_modes.py`.

**Cost.** The recordings of mains sockets raise 82 alarms in 277 files, as before. A faint mode that was never surely well damped still needs a name.

**Tried or considered.** The missed fall did not come again: with the seeds of `bench ambient fall` in `docs/ambient.md`, all 24 alarm within 472 s, with this fix and without it.
