# NC7: a route's late or changed secret is never read

**Found by** a model that tested the gateway from outside, on b56f6088.

**How it showed.** A route whose file came 20 s after the start, or got a new token, failed for good.

**Cause.** The files were read only at a start, and when the settings changed.

**Fix.** They are read every second while the route fails.

**Test.** `test_a_secret_that_comes_late_*` in `tests/gateway/alarms/test_call_outs.py`.
