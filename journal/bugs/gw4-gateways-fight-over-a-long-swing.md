# GW4: two gateways fight over a long swing

**Found by** the model that reviewed the gateway's code.

**How it showed.** After one gateway restarts during a swing of over an hour, the gateways restate its alarm in turn, and clear its acknowledgement.

**Cause.** A swing's kind and id depend on its whole life, but a gateway that starts reads only 2,400 records. `_is_new_danger` takes another event id for another swing.

**Fix.** A swing counts as driven for 20 minutes after it was last certified as forced, which is less than any gateway has read before it decides. A gateway
that started in the middle of a swing keeps the event id that the alarm has.

**Test.** `test_an_acknowledgement_stands_when_a_gateway_restarts_*` in `tests/gateway/alarms/test_restarts.py`.

**Cost.** A tone that has not been certified for 20 minutes is renamed `sustained`, which needs no new acknowledgement.
