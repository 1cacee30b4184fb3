# JE22: a small island near the grid's frequency is confirmed late

**Found by** a model that read the journal. The tester of clients and connectors, a model too, reproduced it.

**How it shows.** Two of ten areas ran 30 mHz off. Their notice was confirmed after 38 s. At 60 mHz, the emergency came after 22 s.

**Cause.** Within 40 mHz, an island of up to 2f areas must stray for nine windows, so that a clock which goes wrong is not confirmed (AL30, ES63).

**Tried, and undone,** because it raised false emergencies ([YD1](yd1-a-slow-clock-error-is-confirmed.md)): six windows in place of nine. The count begins only once both stretches are off, and by then the step that began the error has at most five windows left.

**Measured** with 6 of 40 areas 30 mHz off and no arrivals, in 30 runs for each cell. These runs chose the figure. The clocks' columns count the runs that were confirmed.

| Windows | A true island's median wait | Clocks that step, for good or for 30 s | By 38 mHz for 24 s | That go wrong over 20 s |
|---|---|---|---|---|
| 9 | 53 s | 0 | 0 | 0 |
| **6** | 41 s | 0 | 0 | 0 |
| 5 | 37 s | 0 | 0 | 30 |
| 4 | 29 s | 0 | 29 | 30 |
| 2 | 24 s | 29 | 30 | 30 |

One steadily wrong clock among ten areas never reached the count in 8 hours.

**Cost.** The false emergencies of [ES63](es63-changing-clock-error-splits-grid.md) come 6 s sooner. An error that takes over 20 s to build up was not tried, and may now be confirmed where it was not.

**What is left** cannot be removed. Until a small island has wandered by itself, it gives the samples of [clocks that have stepped](al30-new-clock-error-is-an-island.md#why-it-stays). It has its unconfirmed alert meanwhile.

**Test.** `test_je22_` in `tests/known/test_swings.py`.
