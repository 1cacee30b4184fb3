# NP4: a long guide stops a call

**Found by** a model that tested the gateway from outside, on b56f6088.

**How it showed.** With a guide of 2,400 characters, a chat service refused every try of an emergency's message.

**Cause.** Apprise sends a text whole unless it is told otherwise.

**Fix.** A message is split at the service's limit, unless the URL chooses to cut it.

**Test.** `test_each_message_has_a_new_service_*` in `tests/gateway/alarms/test_call_outs.py`.
