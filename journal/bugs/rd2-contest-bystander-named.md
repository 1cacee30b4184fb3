# RD2: a distant bystander was named as the source

**Found by** the model that compared 0.5.0 with 0.3.0 on public recordings.

**How it showed.** In case 10 of the 2021 IEEE-NASPI contest, the swing at 1.218 Hz comes from a bus with no PMU. Its event named area 6202, which is far away.

**Cause.** From 72 s the swing shrinks a little, and most areas then send no flows, as they take it for a ringdown. What they absorb had shown that the source is not metered. Without it, one small supplier won by a margin of 100. The short circuit had nothing to do with it.

**Fix.** No area is named while an area with a larger swing in MW sends no flows. That recording now names nobody.

**Test.** `test_rd2_*` in `tests/estimator/test_under_attack.py`. The recording itself is in `tests/offline/test_contest.py`, which skips without the contest's files.

**Cost.** See [PC5](pc5-neighbour-named-as-source.md).
