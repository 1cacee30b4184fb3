# NC8: one bad mail address flooded the good one

**Found by** a model that tested the clients. The good address got the same mail 19 times in 70 s, and none of the later changes.

**Cause.** Apprise fails a message if any address refuses it, and the route then sent it to all again.

**Fix.** Each address is tried and remembered by itself. Once another has taken the message, one that refuses gets three tries, and an error is logged. That address then misses the message. If all refuse, the route keeps trying.

**Test.** `test_nc8_*` in `tests/gateway/alarms/test_several_addresses.py`.
