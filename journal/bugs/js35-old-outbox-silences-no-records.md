# JS35: a disk from an earlier outage kept `no_records` from rising

**Found by** a model that read the journal for admitted flaws, and tried them.

**How it showed.** The webhook's last word stayed `cleared` while the gateway had no records.

**Cause.** The old disk's outbox had the alarm as up, and the gateway believed it.

**Fix.** What an earlier process left in the outbox counts as up only on the log's word.

**Test.** `test_js35_*` in `tests/gateway/alarms/test_unrecorded_swings.py`.

**Cost.** A gateway that restarts within one outage cannot tell its disk from an old one, so it raises a second `no_records`. Both clear.
