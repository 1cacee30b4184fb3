# CT11: a table's status word is not as sent

**Fixed.** A table has the word as it was sent, and a column `STATION:GoodBits` with the map's bits, by which `analyze` reads each row. On a running cluster, a PMU sent 448 and the table had 448.

**Found by** the tester of streams and recordings, a model.

**How it showed.** In a CSV or COMTRADE replay, the status word lacked the bits that the signal map calls good.

**Cause.** The table had the word that the area went by.

**Why the column is needed.** Without the map's bits, `analyze` would drop a station whose word is as sent.

**Test.** `test_a_table_has_the_status_as_sent_and_is_read_as_the_area_read_it` in `tests/archive/test_remarks.py`.
