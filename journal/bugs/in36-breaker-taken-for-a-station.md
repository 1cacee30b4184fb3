# IN36: a breaker's state was taken for the name of a station

**Found by** the second tester of the input fixes, a model.

**How it showed.** In a table with two rows at a switching, six stations became twelve, such as `0 Ash` and `1 Ash`, and no window was certified. The fix for IN31 caused it.

**Cause.** A column was taken for ids if one single time had two of its values.

**Fix.** It must tell apart more rows than the 2% that may repeat a time anyway.

**Test.** `test_in36_*` in `tests/offline/test_user_files.py`.

**Cost.** None was seen.
