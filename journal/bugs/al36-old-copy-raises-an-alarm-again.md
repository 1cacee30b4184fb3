# AL36: a coordinator that returned after a long absence raised an old `no_records` again

**Found by** the model that tested the last fixes to the alarms.

**How it showed.** Its disk had copies of alarms that had since been logged, cleared, and dropped from the log's newest 5,000 entries. They were raised again for some seconds. It was never released.

**Cause.** The fix of AL35 gave a saved copy a fresh day, whatever its age.

**Fix.** A gateway logs no copy of an event that is over a day old. A quiet cluster takes months to write 5,000 entries.

**Test.** `test_al36_*` in `tests/gateway/test_alarm_copies.py`.

**Cost.** An alarm whose disk was lost in an outage of over a day gets only its end. The tester's own script writes 5,250 entries within minutes, and was not run again: a log as busy as that can still get such a repeat.
