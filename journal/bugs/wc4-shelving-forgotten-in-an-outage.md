# WC4: a gateway that restarts in an outage forgets the shelving

**Found by** the model that tested the clients and connectors.

**How it shows.** A band was shelved, and a swing of 16 mHz in it raised nothing. The ledger lost its quorum, and one gateway was restarted with its disk. It showed and posted an alert for the swing, while the other stayed silent. When records came, the alert was logged and then ended as `shelved`.

**Cause.** Only the ledger has the book, so `_judge_apart` in `gateway/alarms/service.py` starts from an empty one, with no shelving. AM1's doubled alarm has the same cause.

**Fix.** It is open. A copy of the shelving on the gateway's disk was weighed and not built. If the shelving was ended while that gateway was down, the copy would hide a true alarm, which is worse than one too many.

**Test.** `test_wc4_*` in `tests/known/test_alarms_in_outages.py`.
