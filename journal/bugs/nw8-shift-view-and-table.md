# NW8: the Shift view and its CSV said too little

**Found by** a model that used the console as an operator would. The view named alarms by their ids, and the CSV had no end time.

**Cause.** Neither had been built.

**Fix.** The view names an alarm by its level and time, and the CSV has `end_utc`. The manual says that an alarm's row has its highest level, and that the report lists what is shelved.

**Test.** `test_nw8_*` in `tests/gateway/api/test_notes_and_refusals.py`. The view's names have none.
