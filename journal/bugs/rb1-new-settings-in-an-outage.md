# RB1: a gateway that takes new settings with no ledger forgets its alarms

**Found by** the model that checked clients' requests against the promises.

**How it showed.** A swing had a logged emergency, and the gateway was cut off from the ledger. A bundle then gave one area a label. For 6 s the emergency was in neither `/v1/swings` nor the overview. It then rose again under a second id, and so did `no_records`. With only new certificates, both alarms stayed as they were.

**Cause.** `Gateway._run_alarms` replaces the whole `AlarmService` at any change of the gateway's settings or of a label. `successor` hands on neither the book nor the evidence, and only the ledger can give them again. [AM1](am1-outbox-lost-with-its-disk.md) has a like effect, but needs a restart.

**Fix.** The alarm service takes new settings in place, where it used to be replaced by one that knew nothing. That also ends WC5 and RB6, and costs nothing.

**Test.** `test_rb1_*` in `tests/gateway/alarms/test_new_settings_alarms.py`.
