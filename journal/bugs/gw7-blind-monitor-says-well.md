# GW7: a monitor that never had a current estimate said that all was well

**Found by** the model that reviewed the gateway's code.

**How it showed.** With every estimate 4.2 s late, `/v1/swings` said `well` and no alarm rose. Nor did one rise if nine windows in
ten were missed and the tenth was `overloaded`.

**Cause.** The alarms asked only whether a window was overdue, which a late record ends. `blind` needed 20 windows in a row with
its own reasons.

**Fix.** The grid's state and `no_records` ask `Feed.lapse`, as `/healthz` does. `blind` needs 20 of the last 30 windows not to
see the grid, for any reason, unless `overloaded` rises for them. So one good window in ten does not hide it either.

**Test.** The last two tests of `tests/gateway/alarms/test_failures.py`.

**Cost.** None was seen.
