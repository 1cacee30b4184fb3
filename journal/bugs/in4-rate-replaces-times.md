# IN4: `--rate` threw good times away

**Found by** the trials of files as a user would make them, by a model.

**How it showed.** A file with 8% of its rows absent gave 0.442 Hz for 0.400 Hz, once its true rate was given. A DataFrame's index of milliseconds was never a time.

**Cause.** With a rate, relative times were ignored and the rows were counted. Every integer index was dropped.

**Fix.** Times that can be read are always used, also those with only minutes and seconds. The rate can show that they are milliseconds, and a rate that relative times contradict is refused. A rising sample number in the first column gives the rows' positions. Any index but the default one is a column. Stamps without seconds cannot show absent rows, so those rows are still counted.

**Test.** The tests of rates and frames, and the seeded mix, in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** With `--rate`, a file now starts at its own first time and not at 0, which matters to `--from` and `--to`.
