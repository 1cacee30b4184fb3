# ST31: a replay's note of its area outlived the file

**Found by** the model that tested the second set of fixes to the samples, as a lead. The model that worked on it reproduced it in a test.

**How it showed.** If another file took a replay's name, `analyze` gave all its stations to the replay's area.

**Cause.** The hidden note was tied to the file by its name alone.

**Fix.** The note has the SHA-256 of the file's first MiB, and counts only if that matches.

**Test.** `test_replays_of_several_areas_*` in `tests/archive/test_export.py`.

**Cost.** A replay that has been edited needs an area map.
