# AD41: old windows are not judged when the gateways start

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it showed.** A swing that was recorded an hour before any gateway started raises no alarm. One of 20 minutes before does.

**Cause.** `_read_records` in `alarms/service.py` reads the newest 2,400 records, and decides only on the last 1,200.

**Fix.** A gateway notes in the alarm log how far it has judged, at least every 1,000 records. One that starts goes on from there, up to 54,000 records back. If that leaves
some out, or old ones cannot be read for 20 s, it raises a `blind` alarm that names them. A log that only 0.5.0 has written has no such notes, and is taken as judged.

**Tried or considered.** The log's last change alone would not do: after a calm month, every start would judge that month again.

**Test.** `test_a_swing_of_an_hour_*`, `test_an_outage_after_a_long_calm_*` and `test_old_records_that_cannot_be_read_*` in `tests/gateway/alarms/test_restarts.py`.

**Cost.** A calm day adds 54 entries to the log. After an outage of all gateways, the newest windows wait until the older ones are judged.
