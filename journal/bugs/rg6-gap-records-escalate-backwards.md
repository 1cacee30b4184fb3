# RG6: the records that filled a gap took an alarm back in time

**Found by** the model that checked clients' requests against every promise.

**How it showed.** After an outage, a steady swing's alarm of 49 mHz was `escalated` to "Growing oscillation, 4.9 mHz", dated 55 s before its last change.

**Cause.** Only an ending was held against the time of the alarm's last change.

**Fix.** A window that is older than that change alters nothing. The exception is a higher level from before the alarm rose, which nobody has been told. It is dated at the last change.

**Test.** `test_rg6_*` in `tests/gateway/alarms/test_unrecorded_swings.py`.

**Cost.** None was found.
