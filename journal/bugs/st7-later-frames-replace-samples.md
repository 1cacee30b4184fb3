# ST7: later frames replaced acknowledged samples in an export

**Found by** the model that reviewed the storage code.

**How it showed.** After a PMU's clock stepped back 18 s, 540 of 600 rows of a CSV replay had the later measurements. An area could do the same on purpose.

**Cause.** A table had one row for each time, and the last frame won.

**Fix.** A time gets one row for each different frame that a stream sent for it, and `replay` names the span. An error was considered, but one hung device would then block the tables of its whole area. Tables are now built at most 600 rows or a million values at a time, since one time may have many rows.

**Test.** `test_different_frames_for_one_time_each_get_a_row` in `tests/archive/test_whole_replays.py`.

**Cost.** The time column can repeat. The API's download has the same rows, but no message.
