# ST35: twins can change places between two replays

**Found by** the model that tested the second set of fixes to the samples, as a lead. The model that worked on it reproduced it in a test.

**How it shows.** Two PMUs have one IDCODE and configuration. If the first is silent when a `.c37` replay begins, the other takes its place in that file. `analyze` on consecutive files then continues each PMU with the other's samples. One replay of the whole span is right, and so are replays at whose start both were sending.

**Cause.** A file numbers twins as they appear, and its first stream has no header frame, so that files without twins stay as they were sent. `analyze` continues a sensor by its name and its place.

**Open.** No fix was built. Naming the order once the second twin appears would mend only files that have both. A file with one of them cannot know that it has a twin, so a whole fix needs a header frame for every stream that shares an IDCODE. That would change the files of many sites that have no twins.

**Test.** `tests/known/test_twins.py`, which is expected to fail.
