# NW5: no shipped example can be studied

**Found by** a model that used the console as an operator would. The example is refused, and an empty study is left behind.

**Cause.** The only example has no dates.

**Open.** Ship a small archive with dates.

**Test.** `test_nw5_*` in `tests/known/test_studies.py`.
