# SS16: a device's garbage made an export take gigabytes

**Found by** the model that ran the stress test.

**How it showed.** One device sent ten configurations of 2,000 new stations each. A CSV export of 28 s then took over 2 GB of a gateway's memory.

**Cause.** A table was built ten seconds at a time, however wide it was.

**Fix.** That of [ST7](st7-later-frames-replace-samples.md): a table is built at most a million values at a time. The list of columns still grows with the number of stations.

**Test.** `test_a_wide_table_is_built_a_few_rows_at_a_time` in `tests/archive/test_whole_replays.py`.

**Cost.** None.
