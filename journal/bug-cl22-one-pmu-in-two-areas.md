# CL22: one PMU may be listed under two areas

**Found by** the model that tested the clients and connectors.

**How it shows.** A PMU that is listed under two areas by mistake counts as two witnesses.

**Cause.** `_check_stations` looks only at streams for which some area gives `stations`.

**Open.** No fix has been tried.

**Test.** `test_cl22_*` in `tests/known/test_streams.py`, which is expected to fail.
