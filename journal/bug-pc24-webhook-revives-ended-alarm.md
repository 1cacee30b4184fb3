# PC24: the webhook shows an ended no_records as active

**Found by** the model that checked clients' requests against every promise.

**How it shows.** If `no_records` is acknowledged just as it clears, the webhook's last word is that it is active.

**Cause.** The webhook posts the alarm's changes before they have their place in the log. `acknowledge` sees only the log, and `cleared` is then logged after it under an id that was already posted.

**Open.** No fix has been tried.

**Test.** `test_pc24_*` in `tests/known/test_alarms.py`, which is expected to fail.
