# SM5: the recorder's read-back chases new samples

**Found** [on separate machines](../separate-machines.md#what-failed). After under 5 minutes of the scenario `fleet`, `drill record` read back for 10 minutes or more. The disks filled meanwhile, and `drill check` failed for gaps from long after the recording.

**Cause.** The recorder asked for each area's ranges when that area's turn came, so the later ones had grown. Each replay then made the next one longer.

**Fixed.** It takes the ranges of all areas first, and then replays those. In the test, replays run as fast as samples come. The last of 40 areas was replayed for 262 s of a recording of 100 s, and now each is for 100 s.

**What is left.** The read-back still reads each pair three times, in one process. It was not run on a fleet again. `bench tap replay` read 290 s of the fleet in 105 s with several processes, so that is the next step if it is still too slow.

**Test.** `test_the_read_back_leaves_out_the_samples_that_come_while_it_runs` in `tests/drill/test_recorder.py`.
