# IN18: the file's time zone is missed

**Found by** the model that tried files as a user would make them.

**How it shows.** The time zone in some headings is missed, `--from` ignores the file's zone, and an ambiguous date is guessed.

**Cause.** `Date/Time` is taken for a zone, `US/` is not matched, and `--from` knows only `--timezone`.

**Open.** No fix has been tried.

**Test.** `test_in18_*` in `tests/known/test_recordings.py`, which is expected to fail.
