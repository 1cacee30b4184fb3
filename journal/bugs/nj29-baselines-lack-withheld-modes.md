# NJ29: a gateway's baselines leave out a withheld mode

**Found by** [the work on studies](../study.md). A mode whose damping falls is often withheld, so its baseline is blank just then. A study has such ranges, but it judges no terminal's limit.

**Cause.** A gateway keeps only the certified figures of each ten minutes. A study keeps no band sizes.

**Open.** Use the study's rule in the gateway.

**Test.** `test_nj29_*` in `tests/known/test_studies.py`. The limits have none.
