# OT10: a gateway that hung delayed `watch`'s alarms by 5 s

**Found by** the tester of the clients and outputs, a model.

**How it showed.** With the first of two gateways paused, an alarm was printed about 5 s after the other had it.

**Cause.** It asked one gateway at a time, and waited out the timeout.

**Fix.** It asks all of them, and turns to another's answers after 1.5 s without one. Taking whichever answers first could print a false end, since a gateway shows its decisions before they are logged.

**Test.** `test_ot10_*` in `tests/cli/test_terminal.py`.

**Cost.** Every gateway now gets the two requests a second that one got.
