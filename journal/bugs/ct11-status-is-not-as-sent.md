# CT11: a table's status word is not as sent

**Fixed.** A table has the word as it was sent, and a column `STATION:GoodBits` with the map's bits, by which `analyze` reads each row. The test is in `tests/archive/test_remarks.py`.

The rest of this file is as of release 0.8.0.

**Found by** the tester of streams and recordings, a model.

**How it showed.** In a CSV or COMTRADE replay, the status word lacks the bits that the signal map calls good.

**Cause.** The table has the word that the area went by.

**Fix.** It is open. Writing it as sent would make `analyze` drop that station, so the table must carry the map's bits too.

**Tests.** `test_ct11_` in `tests/known/test_inputs.py`.
