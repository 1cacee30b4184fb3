# ST49: after a kill, an area acknowledged times whose frames it had lost

**Found by** the tester of the sample archive, a model. It is what the fix of [ST40](st40-late-stream-acknowledges-lost-frames.md) left.

**How it showed.** An area had a TCP PMU that was 10 s late or more, and a prompt `udp-listen` PMU. After a kill, its range covered 34 to 40 frames that it had read and that no store had, and up to 16 s if its disk was lost too.

**Cause.** The new process worked out where a stream had been at the start by taking the wait for its first frames off their first stamp. Frames that were held for a configuration begin at the start already, so the wait counted twice.

**Fix.** The wait is taken off the newest stamp of the stream's first frames, and the result is never later than their first stamp. It is never earlier than before, so no more is acknowledged. In the tester's five live cases, no lost frame is now acknowledged.

**Test.** `test_st49_*` in `tests/archive/test_late_streams.py`.

**Cost.** The gap after such a restart now reaches to where the prompt stream goes on, as the manual says.
