# CT11: a table's status word is not as sent

**Found by** the tester of streams and recordings, a model.

**How it showed.** In a CSV or COMTRADE replay, the status word lacks the bits that the signal map calls good.

**Cause.** The table has the word that the area went by.

**Fix.** It is open. Writing it as sent would make `analyze` drop that station, so the table must carry the map's bits too.

**Tests.** `test_ct11_` in `tests/known/test_inputs.py`.
