# NU15: a hole within a file is listed as shorter than it is

**Found by** a model that studied made-up archives. Holes of 13 and 45 s were listed as 4 and 36 s. Between two files they are listed whole.

**Cause.** The readers join spans that are under 60 s apart, and a window that sees the grid counts as watched for all its 20 s.

**Open.** Keep each file's holes in the catalogue.

**Test.** `test_nu15_*` in `tests/known/test_studies.py`.
