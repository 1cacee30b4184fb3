# NI7: SCADA fillers count as MW

**Found by** a model that tested streams, recordings and tables as a user would.

**How it showed.** With -999 in 3% of the rows, a slope was half of the truth.

**Cause.** SCADA's own reader knew no fillers.

**Fix.** The recordings' reader drops the nines. Another stock value goes if it repeats and lies outside its column's range. 0 stays, as a plant may be off.

**Tests.** `tests/gateway/test_scada.py`.
