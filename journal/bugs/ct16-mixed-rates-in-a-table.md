# CT16: a table of mixed rates hides fast swings

**Found by** the tester of streams and recordings, a model.

**How it showed.** In a CSV replay of streams with different rates, `analyze` misses the slower stream's fast swings.

**Cause.** The table has one grid, so the slower station seems to lack every other sample.

**Fix.** It is open. Each station could have the grid of its own rows.

**Tests.** `test_ct16_` in `tests/known/test_inputs.py`.
