# JS15: a renamed copy counts twice

**Found by** a model that read the journal and the manual for flaws, and then tried them.

**How it showed.** A second concentrator that renames, renumbers or resamples its PMUs makes each count twice, even under `also`.

**Cause.** `pmu_of` knew a copy by its name, IDCODE and rate together.

**Fix, in part.** `Copies.recognise` takes two stations of different streams for one PMU if they share a name or an IDCODE, and their frequency and voltage agree as far as 32 bits can tell. The usual slack would also join two PMUs on one bus. Such a PMU is one sensor in windows, in `status` and in tables.

**Open.** Windows still have a renamed copy's line under both names. `lines` and paths may use either, so dropping one would lose the line's direction, or a path's MW. A copy still counts twice if it is resampled, has both labels changed, or is rounded as well as relabelled.

**Cost.** With 96 streams whose stations all have IDCODE 1, a window's samples took 23 ms of CPU time, against 7 ms, in one run on a busy machine. A table of streams that share a label takes one more pass over its frames.

**Tests.** `test_js15_` in `tests/phasor/test_copies.py`, and in `tests/known/test_inputs.py` for what is open.
