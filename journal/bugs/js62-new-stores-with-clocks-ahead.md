# JS62: areas dropped timely samples that new stores refused

**Found by** a model that read the journal and the manual for admitted flaws, and tried them.

**How it showed.** A new cluster whose stores' clocks were two days ahead acknowledged nothing, and dropped every frame.

**Cause.** Until a range exists, a store has only its clock to say what is too old. An area dropped whatever two stores called out of time.

**Fix.** Until samples bear its clock out, a store allows for two days of error. An area drops a batch only if its own clock also puts it out of time, so a larger error delays samples and loses none.

**Test.** `test_js62_*` in `tests/archive/store/test_room.py`.
