# CL19: a listed station that is not sent is not counted as unwatched

**Found by** the model that tested the clients and connectors.

**How it shows.** A listed station that its concentrator no longer sends is not counted as unwatched.

**Cause.** `absent_sensors` counts only the stations of the stream's present layout, and nothing compares that with `stations`.

**Open.** No fix has been tried.

**Test.** `test_cl19_*` in `tests/known/test_streams.py`, which is expected to fail.
