# NU6: a switched-out line raises a false emergency in a study

**Found by** a model that studied made-up archives. A line went out at 09:48, and its induced voltage raised an emergency at 10:00:02. One run of the same files raises none.

**Cause.** Each hour is worked out from the ten minutes before it, so it does not know that the voltage was once far higher.

**Open.** Keep each voltage's live level in the catalogue.

**Test.** `test_nu6_*` in `tests/known/test_studies.py`.
