# NC1: the Python client's `alarms()` fails

**Found by** a model that tested the gateway from outside, on b56f6088.

**How it showed.** It raised a validation error once the log held any area's unconfirmed alarm.

**Cause.** Such an alarm has tables by area. JSON's keys are text, and the client did not turn them into numbers.

**Fix.** One function reads every answer, and knows that.

**Test.** `test_every_table_can_be_read_*` in `tests/gateway/test_client.py`.
