# QC1: a webhook's token file that could not be read stopped both gateways

**Found by** a model that installed the release and followed the manual.

**How it showed.** `up --apply` took the setting, and both gateways then crashed at each start.

**Cause.** Routes outlasted such a file, but `webhook_url` had code of its own.

**Fix.** It is set up as a route is. It fails with a reason, and reads the file again until it can.

**Test.** `test_a_token_file_that_cannot_be_read_stops_only_the_webhook` in `tests/gateway/alarms/test_service.py`.
