# ND2: SCADA rows that end in a comma name the wrong plant

**Found by** a model that reviewed the code.

**How it showed.** A damping that followed a dam was put down to a wind farm.

**Cause.** pandas shifts each heading by one when the rows have a further cell. SCADA tables had a reader of their own.

**Fix.** They go through the recordings' `SheetReader`, with every column of numbers taken for MW. That reader needs two rows, so a file with one is now named as unused.

**Tests.** `tests/gateway/test_scada.py`.
