# IN22: `--from` removed the ambient series

**Found by** the trials of files as a user would make them, by a model.

**How it showed.** With `--from 10`, ten minutes of ambient noise lost their poorly damped mode and its alert.

**Cause.** The whole file was planned, and each record that began before `--from` was dropped. An ambient span reaches back 20 minutes.

**Fix.** The recording is cut first, and the records are planned from what is left. Samples outside the span are missing.

**Test.** `tests/offline/test_span.py`.

**Cost.** The first windows no longer use the seconds before `--from`.
