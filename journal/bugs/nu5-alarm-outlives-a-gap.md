# NU5: an alarm never lapsed across a gap

**Found by** a model that studied made-up archives. Three recordings, days apart, each ended during a swing. They gave one emergency of 20 days.

**Cause.** An alarm lapsed only after 900 windows that saw the grid, however long those took to come.

**Fix.** Every swing's alarm now lapses once no record has shown anything for 30 minutes. The first record after such a gap does not count, so its swing gets a new alarm. A study gives records to the first 31 minutes of a gap, where it gave them to 15, so that the alarm ends within the gap. One run of `analyze` has no records in a gap, so there the alarm ends with the next recording.

**Test.** `test_nu5_*` in `tests/alarms/test_lapsing.py`.
