# IN18: the file's time zone was missed

**Found by** the model that tried files as a user would make them.

**How it showed.** `Date/Time (EST)` and `Time (US/Eastern)` were read as UTC. `--from` was read as UTC too, and so chose another span.

**Cause.** Only the first candidate in a heading was tried, and `--from` knew only `--timezone`.

**Fix.** Every candidate is tried, and an unclear zone in brackets is refused. Day numbers get the zone too. `--from` and `--to` are in the files' zone. They are refused if they fit only as UTC, or if they are relative seconds for a dated file or a date for an undated one.

**Not changed.** A date that reads both ways, such as 01/02/2024, is still read by the documented rule, and the output says so. For one file it changes only the date, and a refusal would hit such files on 132 days of the year. With several files it could part one event, and so could a zone that was spelled out: IN72 has that.

**Test.** `test_in18_*` in `tests/offline/test_user_files.py`, and the neighbouring cases in `tests/phasor/readers/test_guesses.py`.

**Cost.** A script that gave `--from` in UTC for a file in local time must add `Z`.
