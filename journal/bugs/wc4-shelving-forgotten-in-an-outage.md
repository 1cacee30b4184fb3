# WC4: a gateway that restarts in an outage forgets the shelving

**Found by** the model that tested the clients and connectors.

**How it shows.** A band was shelved, and a swing of 16 mHz in it raised nothing. The ledger lost its quorum, and one gateway was restarted with its disk. It showed and posted an alert for the swing, while the other stayed silent. When records came, the alert was logged and then ended as `shelved`.

**Cause.** Only the ledger has the book, so `_judge_apart` in `gateway/alarms/service.py` starts from an empty one, with no shelving. AM1's doubled alarm has the same cause.

**Fix.** It takes the shelving from the newest of [the gateways' notes](wb10-emergency-logged-twice.md), so it also learns of one that was ended while it was down. A copy on its own disk could not tell that, and would hide a true alarm. With no note, it still knows no shelving.

**Test.** `test_wc4_*` in `tests/gateway/test_shared_alarms.py`.
