# UW6: the loss of the last concentrator cleared the alarm for the first

**Found by** a model that made trials as a reliability engineer would.

**How it showed.** An area lost one of two concentrators, and then the other. `stream_lost` was `cleared`, and the headline was "The grid is well".

**Cause.** Any status that did not meet an alarm's condition passed for recovery. `half_lost` had the same fault when the second half lost its samples too. So had every such alarm while its area restarted, or while it did not know a dead stream's sensors after a restart.

**Fix.** An area leaves these alarms only on a status that would have shown the trouble: `_can_tell` in `gateway/alarms/statuses.py`.

**Test.** `test_uw6_*` in `tests/gateway/alarms/test_statuses.py`.

**Cost.** An area that is in `stream_lost` stays there while a third of its streams have sent nothing since its start, even if those carry few sensors.
