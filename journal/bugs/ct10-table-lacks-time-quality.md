# CT10: a table does not say that a clock had failed

**Found by** the tester of streams and recordings, a model.

**How it showed.** A PMU reported a failed clock in its frames' time quality alone. `analyze` of the CSV replay found a false swing of 20 mHz.

**Cause.** The table had only STAT.

**Fix.** A table in which any clock has failed ends with a column `STATION:TimeQuality` for each station, which `analyze` reads as a flag.

**Other options.** Raising a bit in the status word would make it no longer as sent.

**Tests.** `test_ct10_` in `tests/phasor/test_every_phasor.py`.

**Cost.** An export reads its frames once more, without decoding them.
