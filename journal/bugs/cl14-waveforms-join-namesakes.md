# CL14: waveforms joins stations of one name

**Found by** the model that tested the clients and connectors.

**How it shows.** `waveforms` can join the samples of stations that have the same name.

**Cause.** `Traces.put` numbers namesakes by their row in each piece of 30 s, and a stream with no frames in a piece has no row.

**Fix.** A trace is known by its stream, IDCODE and name, which are the same in every piece. A line's is known by its stream and name. A namesake gets the number of its trace.

**Test.** `tests/gateway/test_namesakes.py`.

**Cost.** A station whose stream changes its address within the span has two traces.
