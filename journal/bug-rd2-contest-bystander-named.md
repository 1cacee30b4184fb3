# RD2: a distant bystander is named as the source

**Found by** the model that compared 0.5.0 with 0.3.0 on public recordings.

**How it shows.** In case 10 of the 2021 IEEE-NASPI contest, the swing at 1.218 Hz comes from bus 3931, which has no PMU. Its event names area 6202. 0.3.0 named 3906, which is near the source.

**Cause.** It has not been traced. The place of a short circuit may have been taken for the source.

**Open.** No fix has been tried. The test skips without the contest's recordings, and its file says where they are.

**Test.** `test_rd2_*` in `tests/known/test_admitted_contest.py`, which is expected to fail.
