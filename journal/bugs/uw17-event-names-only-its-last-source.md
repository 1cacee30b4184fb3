# UW17: an event has one plant's peak and another's name

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** Area 2 forced 0.72 Hz with 150 MW, and 5 s after it stopped, area 9 did so with 40 MW. The one event had a peak of 164 MW, and named only area 9.

**Cause.** `Totals._weigh` in `events/event.py` keeps only the newest source, while the peak is that of the whole event.

**Fix.** The totals keep each former source. An event's `source` is the one that was named at its peak, and `source_areas` lists the others after it. Alarms still name the newest. A new event for each source was not chosen, because a liar that names itself could then cut a confirmed event into pieces.

**Test.** `test_uw17_*` in `tests/events/test_one_event_each.py`.
