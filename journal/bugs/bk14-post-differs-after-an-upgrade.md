# BK14: after an upgrade, a post is repeated with another body

**Fixed** by [one book of alarms](../one-book.md). The promise has changed: an id names one change, and its posts may differ in `valid_until` and in the fields that a new release adds. The rest of this file describes the earlier design.

**Found by** the tester of upgrades, a model.

**How it showed.** 0.6.0 posted a change and got no 2xx. After the upgrade, the same `Idempotency-Key` came with 1,133 bytes in place of 934.

**Cause.** The webhook encodes the logged change again, with the fields that the new release has added.

**Fix.** A change that another release logged is posted with just its logged fields. One that only a snapshot or an outbox still has is encoded again, as before.

**Still open.** The model that tested this fix found, as YL1, that the first case still shows: 947 bytes for 934. Every post has `earlier`, which 0.7.0 sent and 0.6.0 did not, and the log does not say which release wrote a change. `tests/known/test_webhook_after_an_upgrade.py` shows that.

**Test.** `test_bk14_*` in `tests/gateway/alarms/test_log_as_written.py`.
