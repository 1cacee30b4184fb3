# ST35: twins can change places between two replays

**Found by** the model that tested the second set of fixes to the samples, as a lead. The model that worked on it reproduced it in a test.

**How it showed.** Two PMUs have one IDCODE and configuration. If the first is silent when a `.c37` replay begins, the other takes its place in that file. `analyze` on consecutive files then continues each PMU with the other's samples. One replay of the whole span is right, and so are replays at whose start both were sending.

**Cause.** A file numbered twins as they appeared, and its first stream had no header frame. `analyze` continued a sensor by its name and its place.

**Fix.** A replay names, in a header frame, every stream whose IDCODE another of its area's streams has. It knows those from the cluster's configuration, so it does not matter which were sending. `analyze` does not continue a sensor with a stream of another name, unless the two overlap and have the same values.

**Test.** `test_st35_*` in `tests/archive/test_export.py`.

**Cost.** The `.c37` files of an area whose streams share an IDCODE get header frames, even if the streams' configurations differ. If such a stream gets a new address between two files, `analyze` counts it as another sensor, and says so.

**Limit.** Twins that the area no longer lists are told apart only within one file.
