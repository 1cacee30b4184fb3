# GW30: `status --wait` passed a gateway that had fallen back to loopback

**Found by** the model that tested the gateway's fixes.

**How it showed.** With the operator's own certificate and no token left, no client could reach the gateway, and `status --wait` exited with 0. The fix of OP17 caused this.

**Cause.** The heartbeat knew nothing of where the gateway listens.

**Fix.** Such a gateway's heartbeat says that it does not serve.

**Test.** `test_a_gateway_that_falls_back_to_loopback_does_not_say_that_it_serves` in `tests/cluster/test_gateway_check.py`.

**Cost.** None.
