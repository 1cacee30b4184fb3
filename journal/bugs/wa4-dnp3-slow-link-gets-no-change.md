# WA4: a DNP3 master on a slow link never gets a change

**Found by** the model that tested the clients and connectors.

**How it showed.** At 9,600 bit/s, with 12 named modes, a master held `EMERGENCY` 0 as `ONLINE` 40 s into an emergency. Its polls timed out, and the gateway named no problem.

**Cause.** `CONFIRM_S` in `gateway/outputs/dnp3.py` is 1 s. After a later confirmation, py1815 keeps the events and drops the rest of the answer. A connection begins with an event for every point, so those that never change fill the first fragment for ever.

**Fix.** As each fragment is now current (XS1), a late confirmation is no danger, and the limit on it is gone. Beginning with no events was not taken: a master that polls only events after a new connection would keep its old values.

**Test.** `test_wa4_*` in `tests/gateway/outputs/test_dnp3_masters.py`.
