# CL7: the splitter matches names by their first 16 bytes

**Found by** the model that tested the clients and connectors.

**How it shows.** An area gets another area's station if their names share the first 16 bytes.

**Cause.** `Allotment` matches the names as CFG-2 cuts them, and gives every match to the first area.

**Open.** No fix has been tried.

**Test.** `test_cl7_*` in `tests/known/test_streams.py`, which is expected to fail.
