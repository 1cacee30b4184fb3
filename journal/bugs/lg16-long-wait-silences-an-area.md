# LG16: a wait of 2 s or more silences a late area

**Found by** the model that reviewed the ledger's code.

**How it showed.** With `sample_wait_s` of 2 s or more, an area whose stream is that late falls silent.

**Cause.** `Area.poll` moved to the next window before the wait for this one had run out, and the setting has no limit.

**Fix.** An area waits 1.9 s at most. The leader begins at 2 s whatever it has, so a longer wait gains nothing. Later samples go into revisions, as with any other setting.

**Test.** `test_an_area_closes_its_windows_whatever_the_wait_for_samples` in `tests/protocol/test_starts_and_waits.py`.

**Rejected.** Refusing the setting, as a folder of 0.5.0 may have it.

**Cost.** None is known.
