# UW4: a ringdown's size jumped up as it died away

**Found by** the model that made a reliability engineer's trials.

**How it showed.** An alarm of 13.6 mHz was updated to 50.9 mHz when the swing was 1 mHz, and its event peaked then.

**Cause.** A notice has the present size, and a fit has that of its span's start. When the notices ended, the fit's size took over.

**Fix.** An event's peak comes from its notices, and from fits only if it never had one. A dying swing's present size is at most that of its last notice within a window's length.

**Test.** `test_uw4_…` in `tests/events/test_ringdowns.py`.

**Cost.** A brief ringdown's peak is what the areas measured over its first cycles, which is less than its first crest.
