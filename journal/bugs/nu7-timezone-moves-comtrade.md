# NU7: `--timezone` moves COMTRADE files that state their own zone

**Found by** a model that tried a study as a reliability engineer would, on b56f6088.

**How it showed.** One swing gave events five hours apart.

**Cause.** The option came before the file's time code.

**Fix.** The file's code comes first, as a table's own offset does.

**Test.** `test_a_comtrade_files_own_zone_*` in `tests/phasor/readers/test_files.py`.

**Cost.** The option can no longer correct a file whose time code is wrong.
