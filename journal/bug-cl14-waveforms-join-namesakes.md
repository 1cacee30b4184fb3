# CL14: waveforms joins stations of one name

**Found by** the model that tested the clients and connectors.

**How it shows.** `waveforms` can join the samples of stations that have the same name.

**Cause.** `Traces.put` numbers namesakes by their row in each piece of 30 s, and a stream with no frames in a piece has no row.

**Open.** No fix has been tried.

**Test.** `test_cl14_*` in `tests/known/test_gateway.py`, which is expected to fail.
