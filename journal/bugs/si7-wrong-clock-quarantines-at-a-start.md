# SI7: an area that starts cut off, with a wrong clock, quarantines good frames

**Fixed for the last 32 MiB of such frames, and open for earlier ones.** It breaks promise 40, that an area which is cut off keeps its samples and catches up. It needs three things at once: a start, no coordinator within reach, and a clock that is far wrong.

**Found by** seed 336729833 of [the simulation](../simulation.md). An area restarted with its clock 25 hours ahead, and heard no coordinator for 40 s.

**How it shows.** The frames of that time are stored as quarantined, under the time that the wrong clock gave. They are not in the acknowledged ranges, and no replay of their true time has them. `replay --quarantined` of the wrong time should export them, which was not tried. The area reports no swing of that time.

**Cause.** Until a coordinator has told it the time, an area has only its machine's clock. A right clock with wrong stamps looks the same to it, as for a gateway in FC3.

**Fix.** Until any frame agrees with its clock, an area keeps the quarantined ones in memory too, with their arrivals by the monotonic clock. It then judges them again, and stores those that were on time under their stamps (`phasor/unjudged.py`).

**Open.** It keeps 32 MiB, which is 5 s of 1,000 full-size PMUs and 5 minutes of 15. Older frames, and those from before another restart, stay quarantined, and no swing of that time is reported. Keeping them on the spool would change its format, since a batch holds the verdict.

**Test.** `test_an_area_that_starts_cut_off_with_a_wrong_clock_*` in `tests/simulation/test_seeds.py`, and `tests/phasor/test_unjudged.py`. `test_si7_*` in `tests/known/test_samples_left.py` shows what is open.
