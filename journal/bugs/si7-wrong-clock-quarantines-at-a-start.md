# SI7: an area that starts cut off, with a wrong clock, quarantines good frames

**It is open.** It breaks promise 40, that an area which is cut off keeps its samples and catches up. It needs three things at once: a start, no coordinator within reach, and a clock that is far wrong.

**Found by** seed 336729833 of [the simulation](../simulation.md). An area restarted with its clock 25 hours ahead, and heard no coordinator for 40 s.

**How it shows.** The frames of that time are stored as quarantined, under the time that the wrong clock gave. They are not in the acknowledged ranges, and no replay of their true time has them. `replay --quarantined` of the wrong time should export them, which was not tried. The area reports no swing of that time.

**Cause.** Until a coordinator has told it the time, an area has only its machine's clock. A right clock with wrong stamps looks the same to it, as for a gateway in FC3.

**Not tried.** The area could keep such frames in its spool unjudged, and judge them once it knows the time. The spool's batches hold the verdict, so that changes a stored format.

**Test.** `test_an_area_that_starts_cut_off_with_a_wrong_clock_*` in `tests/simulation/test_seeds.py`.
