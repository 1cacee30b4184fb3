# NU5: an alarm never lapsed across a gap between recordings

**Found by** a model that studied made-up archives. Three recordings, days apart, each ended during a swing. They gave one emergency of 20 days.

**Cause.** An alarm lapses only after 900 windows that see the grid, however long those take to come.

**Fix.** In `analyze` and in a study, a swing's alarm now lapses 30 minutes into a gap that has no records. The first try let any blind half hour end an alarm. That broke a cluster's rule that blind time does not count towards a lapse, which `tests/alarms/test_rules.py` checks, so a cluster is unchanged.

**Test.** `test_nu5_*` in `tests/alarms/test_lapsing.py`.
