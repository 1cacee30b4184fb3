# IN72: a guessed date or a missed zone parted the files of one event

**Found by** the model that tested the third set of fixes to the readers.

**How it showed.** Consecutive files of 12/03/2024 and 13/03/2024 landed nine months apart, and one ringdown became two. Files under `Time (Eastern Standard Time)` and `Time (UTC)` landed five hours apart.

**Cause.** Each file's date order was guessed alone. Only abbreviations counted as zones.

**Fix.** If the other order would join files that the guess parts, the command is refused and names `--day-first`. A zone that is spelled out is refused as `(CST)` is, since Windows writes `Standard Time` in summer too. `utc+1` is read.

**Test.** `test_in72_*` in `tests/phasor/readers/test_doubtful_tables.py`.

**Cost.** Such files need an option. A file that names no zone, or only `local`, is still taken as UTC beside one that does, and the output says so.
