# CL23: old ambient estimates come unmarked after a reconnection

**Found by** the model that tested the clients and connectors.

**How it shows.** After a reconnection, the stream and `watch --json` give ambient estimates that are minutes old with no mark.

**Cause.** `can_be_late` is true only for version 1 of the window series. `follow` does mark them now, with `is_current`.

**Open.** No fix has been tried.

**Test.** `test_cl23_*` in `tests/known/test_gateway.py`, which is expected to fail.
