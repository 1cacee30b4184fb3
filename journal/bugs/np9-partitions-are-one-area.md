# NP9: a Parquet archive that is partitioned by station is one area

**Found by** a model that read the code against the manuals of the services that it uses. The area is named after the files, and a swing at three PMUs is blamed on one.

**Cause.** The station is only in the folders' names, such as `station=Ash`, and each file is read alone.

**Open.** Add such names as columns.

**Test.** `test_np9_*` in `tests/known/test_studies.py`.
