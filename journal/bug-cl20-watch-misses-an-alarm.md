# CL20: watch misses an alarm that came and went during a cut

**Found by** the model that tested the clients and connectors.

**How it shows.** `watch` never prints an alarm that rose and cleared while its link was down.

**Cause.** The terminal compares polls of the active alarms, and does not follow the alarm log.

**Open.** No fix has been tried.

**Test.** `test_cl20_*` in `tests/known/test_gateway.py`, which is expected to fail.
