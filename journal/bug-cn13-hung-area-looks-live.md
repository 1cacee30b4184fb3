# CN13: a hung area's figures look live

**Found by** the model that tried the console as an operator would.

**How it shows.** Twenty seconds after an area has hung, its page still gives its stream's latency and 100.0% of good frames, with no age.

**Cause.** `Roster.statuses` repeats an area's last word for as long as its link is up.

**Open.** No fix has been tried.

**Test.** `test_cn13_*` in `tests/known/test_console_screens.py`, which is expected to fail.
