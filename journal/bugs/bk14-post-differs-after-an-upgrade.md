# BK14: after an upgrade, a post is repeated with another body

**Found by** the tester of upgrades, a model.

**How it showed.** 0.6.0 posted a change and got no 2xx. After the upgrade, the same `Idempotency-Key` came with 1,133 bytes in place of 934.

**Cause.** The webhook encodes the logged change again, with the fields that the new release has added.

**Fix.** A change that another release logged is posted with just its logged fields. One that only a snapshot or an outbox still has is encoded again, as before.

**Test.** `test_bk14_*` in `tests/gateway/test_alarm_log_as_written.py`.
