# LI12: liars cost more answers than the method says

**Found by** the model that tested lying areas.

**How it shows.** Liars can cost more answers, and widen more intervals, than the method allows for. Eleven honest witnesses are too few where nine should do. No number is wrong.

**Cause.** `LocalEstimates.unknown` counts an `overloaded` report as missing although its votes are polled, and `_disturbed` in `certify/survey.py` does not allow for f.

**Open.** No fix has been tried.

**Test.** `test_li12_*` in `tests/known/test_liars.py`, which is expected to fail.
