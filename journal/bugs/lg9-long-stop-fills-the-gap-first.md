# LG9: the whole gap is filled before any current record

**Found by** the model that reviewed the ledger's code.

**How it showed.** After a stop of two weeks, nothing current is recorded for many minutes.

**Cause.** The leader and the ledger's chain wanted one record for each 2 s before any current one: 605,000 for two weeks, which every gateway then read.

**Fix.** In a gap of over an hour, one `missed_deadline` record stands for all but the last 10 minutes, to which areas can still add swings. Its new field `missed_from` is the first end of
that run, and the chain checks it against the window before. `Ledger.get` and `Ledger.between` give each window of the run the stored bytes with its own `window`, so every lookup still finds it, with the same bytes for ever.

**Tests.** `test_records_are_current_soon_after_any_stop_and_every_window_has_one` in `tests/protocol/test_starts_and_waits.py`, where records are current within 12 s of a start after two weeks, and `tests/ledger/test_missed_runs.py`.

**Rejected.** Sending each window of a run on the stream: current records would wait behind them again. Runs for short gaps: those fill in about a second, and programs then see no change.

**Cost.** The stream jumps over such a run, and 0.5.0's `audit` would call the chain broken there. A lookup that ends where no record is stored reads the ledger once more.
