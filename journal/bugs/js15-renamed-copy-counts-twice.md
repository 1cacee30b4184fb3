# JS15: a renamed copy counts twice

**Now.** A copy that is declared, or whose noise shows it, counts once in windows, in `status` and in replays, with its lines. One that is filtered, or sent in rectangular integers, still counts twice. [Who is trusted](../trust.md#one-pmu-one-witness) has the attempts, and a way to find the latter. The tests are in `tests/phasor/test_same_as.py` and `tests/known/test_witnesses.py`. The rest of this file describes 0.8.0.

**Found by** a model that read the journal and the manual for flaws, and then tried them.

**How it showed.** A second concentrator that renames, renumbers or resamples its PMUs makes each count twice, even under `also`.

**Cause.** `pmu_of` knew a copy by its name, IDCODE and rate together.

**Fix, in part.** `Copies.recognise` takes two stations of different streams for one PMU if they share a name or an IDCODE, and their frequency and voltage agree as far as 32 bits can tell. The usual slack would also join two PMUs on one bus. Such a PMU is one sensor in windows, in `status` and in tables.

**Open.** Windows still have a renamed copy's line under both names. `lines` and paths may use either, so dropping one would lose the line's direction, or a path's MW. A copy still counts twice if it is resampled, has both labels changed, or is rounded as well as relabelled.

**Tried, and not kept.** `_lines_of` keyed a line by its PMU and its phasor's name alone. Three renamed copies then gave 3 lines and not 6. But where two bays shared a voltage and the first one's current was missing, the second one's 80 MW came out under the first one's name, and its own name was gone. The copy's name also left the windows, where `lines` and paths look for it. A safe form must see both lines agree first, and must carry aliases through areas, gateways and audits alike.

**Cost.** With 96 streams whose stations all have IDCODE 1, a window's samples took 23 ms of CPU time, against 7 ms, in one run on a busy machine. A table of streams that share a label takes one more pass over its frames.

**Tests.** `test_js15_` in `tests/phasor/test_copies.py`, and in `tests/known/test_inputs.py` for what is open.
