# QA4: with all clocks a little slow, `overdue` comes late

**It is open.**

**Found by** a model that tested wrong clocks from outside.

**How it showed.** With every machine's clock 1.8 s slow, `status` said healthy, and the first word on a window came after 5.3 s (P3).

**Cause.** `compare` in `protocol/clock.py` takes samples that are up to 2 s ahead as timely. The gateways leave only 0.5 s to spare.

**Not tried.** Let the deadline go by the later of the cluster's time and what over f areas' samples have reached.

**Test.** `test_qa4_*` in `tests/known/test_short_pauses.py`.
