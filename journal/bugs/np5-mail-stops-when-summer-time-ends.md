# NP5: a mail route stops when summer time ends

**Found by** a model that tested the gateway from outside, on b56f6088.

**How it showed.** An emergency's mail had not come after 75 s.

**Cause.** Apprise paces a service by the difference of two local times, and waits out a negative one. The route kept one service for good.

**Fix.** Each message has a new one.

**Test.** `test_each_message_has_a_new_service_*` in `tests/gateway/alarms/test_call_outs.py`.
