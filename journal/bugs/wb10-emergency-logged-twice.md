# WB10: after an outage, the log has one emergency twice

**Found by** the tester of the console, a model.

**How it showed.** The log had the emergency twice and out of order, and the event's peak was below its alarm's size.

**Cause.** Each gateway raises its own alarm during an outage, and logs it afterwards. The differing sizes were not traced.

**Fix.** It is open, and none has been tried. RG6's fix ended the changes that went back in time. RG1 says why the gateways do not share an id.

**Test.** `test_wb10_*` in `tests/known/test_alarms_in_outages.py`.
