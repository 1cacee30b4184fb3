# IN9: status columns were misread

**Found by** the trials of files as a user would make them, by a model.

**How it showed.** STAT in hexadecimal without `0x` hid a ringdown, because the trigger's 800 was read as decimal. OPC's 192 and 0 under `Status` kept the bad rows.

**Cause.** Each cell was read by itself, and 192 was known only under the heading `Quality`.

**Fix.** `readers/flags.py` judges the code once, from all the file's statuses. Cells are kept as text, since `21e0` is also a number. Digits alone are judged by the base in which they set few bits. Where that does not settle it and the choice matters, the file is refused, and the new option `--status` settles it. The summary gives the code and the count of bad values.

**Test.** The tests of statuses and the seeded mix in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** Some files with unusual decimal statuses now need `--status decimal`.
