# NS6: a kill just after a backlog left stored samples unacknowledged

**Found by** a model that tested an area of 200 streams, one of them dead.

**How it showed.** The area was killed as its spool emptied. Its live streams then lacked up to 90 s in `acknowledged`, although a replay had every frame.

**Cause.** Streams take turns at being told. The next process asked the stores once for what was untold, and a store names only the newest batches.

**Fix.** It asks again from before the oldest that it was given, until nothing is untold. An error in that work used to end it silently, and is now logged and tried again.

**Test.** `test_ns6_*` in `tests/archive/test_stream_ranges.py`.
