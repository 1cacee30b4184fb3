# TB2: a ledger member's revoked key still passes as that member

**Found by** the model that tested the operator's tools.

**How it showed.** After `init --rekey ledger-2`, the other nodes went on sending their requests to a stand-in that had the old key.

**Cause.** etcd checks its clients and peers against the list of revoked keys, but its own clients did not check it.

**Fix.** They check at the handshake and at each read, so a connection from before the revocation ends too. Giving OpenSSL the list would have covered only new connections. It costs a look in a short list for each read.

**Test.** `test_tb2_*` in `tests/ledger/test_revoked.py`.
