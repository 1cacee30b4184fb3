# ST8: an area could make its acknowledged samples unreplayable

**Found by** the model that reviewed the storage code.

**How it showed.** 64 unreadable batches hid five minutes of an area's samples, and one bad configuration frame ended `replay` in a traceback.

**Cause.** Each bad batch used up a 64th of a page's memory, nothing checked a run's configuration, and a listing stopped at 4,096 names.

**Fix.** The reader of [CL8](cl8-large-area-replays-as-missing.md) skips a batch that does not unpack or decode, and pages its listings. It gives a minute up after 8 GiB of work, so 512 bad batches still hid one. Now, once a minute has cost 2 GiB, it reads the rest in the order in which the stores took it. What an area stored before it was taken over so comes first.

**Limit.** A restored store has its batches in the order of their times. The names of one minute are listed only up to 409,600, which takes an area over an hour to send. In both cases the replay fails, and says why.

**Test.** `test_bad_batches_hide_no_samples` and `test_more_batches_than_one_listing_holds_are_all_read` in `tests/archive/test_whole_replays.py`.

**Cost.** `Find` and `Found` each have a new last field. Beyond 2 GiB, the frames of one minute may come out of order.
