# WA6: status channels are not used

**Found by** the tester of the clients and connectors, a model.

**How it showed.** Samples that `CEDAR:S:DTVLD` marked as invalid gave a swing.

**Cause.** The flag went to a station `CEDAR:S`, which had no channels.

**Fix.** It goes to the station whose name begins its own.

**Tests.** `test_wa6_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** None.
