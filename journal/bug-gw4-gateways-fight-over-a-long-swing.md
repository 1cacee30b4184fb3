# GW4: two gateways fight over a long swing

**Found by** the model that reviewed the gateway's code.

**How it shows.** After one gateway restarts during a swing of over an hour, the gateways restate its alarm in turn, and clear its acknowledgement.

**Cause.** A swing's kind and id depend on its whole life, but a gateway that starts reads only 2,400 records. `_is_new_danger` takes another event id for another swing.

**Open.** No fix has been tried.

**Test.** `test_gw4_*` in `tests/known/test_alarms.py`, which is expected to fail.
