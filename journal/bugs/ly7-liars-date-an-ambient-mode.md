# LY7: liars date a withheld ambient mode in the year 4419

**Found by** the model that tested lying areas.

**How it showed.** Two liars of 20 areas gave a local mode a date far ahead, and `/v1/modes` called it current.

**Cause.** The date was at least the (2f + 1)th oldest, which is a liar's among few votes.

**Fix.** It is the median. A listed mode has over 2f votes, and only f can be postdated. That costs nothing.

**Test.** `test_ly7_*` in `tests/estimator/ambient/test_certify.py`.
