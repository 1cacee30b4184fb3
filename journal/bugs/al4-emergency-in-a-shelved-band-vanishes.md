# AL4: an unseen emergency in a shelved band leaves the list

**Found by** the model that tested the fixes to the alarms.

**How it showed.** A tone in a shelved band rose to an emergency and fell back. The alarm ended as `shelved`, and left the list
although nobody had seen it.

**Cause.** The book took every `shelved` as an operator's answer to that alarm, even if the shelving was older.

**Fix.** The book notes which alarms are up when their band or area is shelved, and forgets one that escalates. Only those leave
the list unacknowledged. It goes by the log's order and by no clock, and a renewal does not count. Unconfirmed alarms follow the
same rule.

**Test.** `tests/gateway/alarms/test_shelving.py`.

**Cost.** The book has the new field `seen_by_shelving`. An alarm whose shelving was logged before the last snapshot of 0.5.0 may
need one acknowledgement.
