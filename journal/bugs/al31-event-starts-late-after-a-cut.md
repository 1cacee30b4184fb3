# AL31: after a cut of about 80 s, an event starts up to 20 s late

**Found by** the model that tested the last fixes to the alarms. It is a hole in the fix of [PC7](pc7-swing-lost-in-a-long-cut.md).

**How it shows.** One of eight areas was cut off for 80 to 84 s, and swung by 80 mHz. Afterwards the records named the swing from 10 s into the cut, and its event started at 20 to 24 s, in 3 runs of 3.
With three areas it showed in 1 run of 5. With a cut of 50 s, the event started within one window of the first record.

**Cause.** The leader revises the last 60 s first, and so begins the event. `Swing.take` in `events/tracker.py` then adds windows of up to 20 s before the start, and leaves `start` alone.
Only revisions that are over 90 s late go through `absorb`, which moves it. An unconfirmed report of the earlier windows can move a confirmed event's start too, which probably hid it in the other runs.

**Fix.** A revision of a window before the start moves the start and the id there. Parts of one swing are joined after every revision, and not only after those that are over 20 s old.
Without that, a window that was written after the cut and before the revisions began a second event.

**Test.** `test_al31_*` in `tests/events/test_late_revisions.py`. For cuts of 10 to 100 s and four orders of revisions, the event equals that of the same swing on time.

**Cost.** A gateway builds its index of events again once, as the tracker's version has changed.
