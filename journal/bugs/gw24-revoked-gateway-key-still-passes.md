# GW24: clients accepted a gateway's revoked key

**Found by** the model that mended GW13.

**How it showed.** A gateway's leaked key still passed for that gateway with clients, even after `init --rekey`.

**Cause.** Clients had no list of revoked certificates.

**Fix.** Once something is revoked, the cluster's `authority.pem` also holds a revocation list that the authority has signed. `watch`, `follow` and `status` check it. It is in that file because a client is given no other.

**Test.** `test_gw24_*` in `tests/gateway/api/test_access.py`: the old key is refused, and the new one is accepted.

**Cost.** Each client needs the new file, which `init` says. A client that keeps the old one cannot know of the revocation, as the authority is offline and whoever holds the key would not tell. Browsers read no such list, so the manual advises a certificate of the operator's own for them.
