# XS1: a DNP3 master keeps old values as valid

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** The points turned invalid between the two fragments of a first poll. Ten seconds into that outage, a master that polled for events twice a second still had `ALARM_LEVEL` 0 as valid.

**Cause.** `gateway/outputs/dnp3.py` refreshes the points before every input, even a confirmation. py1815 encodes the static data once, but picks events afresh for each fragment, so the old value follows the new one.

**Fix.** It is open. Record no events while an answer is under way.

**Test.** `test_xs1_*` in `tests/known/test_outputs_dnp3.py`.
