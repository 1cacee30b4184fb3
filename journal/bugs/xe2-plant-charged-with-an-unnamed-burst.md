# XE2: a plant is charged with an unnamed burst before it

**Found by** the model that tested the fixes of events and reports.

**How it shows.** Area 2 forced 0.72 Hz with 150 MW for 14 s, which is too short to be named. Area 9 began 5 s later, with 40 MW. The event had a peak of 27 mHz and 162 MW, and area 9 as its only source. Alone, area 9 makes 8 mHz. This is what is left of UW17.

**Cause.** `Totals._source_at_peak` in `events/event.py` takes the first source that was last named after the peak, however much later it was first named.

**Fix.** When a swing first gets a source, and has been under half of its peak in all the windows that named it, those windows become a new event. That happens at most once to a swing, so a liar that names itself cannot cut it into pieces.

**Cost.** One plant that forces loudly for too short a time to be named, and then goes on at under half the size, gets two events. The first names nobody.

**Test.** `test_xe2_*` in `tests/events/test_one_event_each.py`.
