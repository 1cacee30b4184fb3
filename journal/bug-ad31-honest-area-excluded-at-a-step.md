# AD31: an honest area is excluded when the damping steps

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** When a stabiliser drops out during a ringdown, an honest area can be excluded for `outlying_pull`. On 40 areas, that happened in one window of 8 seeded runs.

**Cause.** It has not been traced.

**Open.** No fix has been tried.

**Test.** `test_ad31_*` in `tests/known/test_admitted_estimates.py`, which is expected to fail.
