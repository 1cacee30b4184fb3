# ST8: an area could make its acknowledged samples unreplayable

**Found by** the model that reviewed the storage code.

**How it showed.** 64 unreadable batches hid five minutes of an area's samples, and one bad configuration frame ended `replay` in a traceback.

**Cause.** Each bad batch used up a 64th of a page's memory, nothing checked a run's configuration, and a listing stopped at 4,096 names.

**Fix.** The reader of [CL8](bug-cl8-large-area-replays-as-missing.md) skips a batch that does not unpack or decode, and pages its listings.

**Still open.** The reader gives a minute up after 8 GiB of work, and charges each bad batch the 16 MiB that it could have cost. So 512 bad batches still hide a minute, although the error now says why. Reading batches in the order in which the stores took them would end that, and has not been tried.

**Test.** `test_bad_batches_hide_no_samples` and `test_more_batches_than_one_listing_holds_are_all_read` in `tests/archive/test_whole_replays.py`.

**Cost.** `Find` has a new last field.
