# JS36: a client with the old authority accepts a revoked key

**Now.** What is left cannot be known to a client, and is among the README's limits. The list in `authority.pem` and the list that clients learn were the two attempts. A signer of short-lived certificates on the cluster's machines would be stolen with the key. `init --rekey` says what clients still risk, which `test_js36_` in `tests/cli/test_init.py` checks. The rest of this file describes 0.8.0.

**Found by** the model that read the journal for admitted flaws, and reproduced by the model that tested the operator's tools.

**How it showed.** After `init --rekey gateway-0`, curl with the old `authority.pem` accepted the revoked key. By the journal, browsers do too, and a replaced machine's keys stay valid until a rekey. Neither was tried.

**Cause.** The list of revoked certificates reached a client only in a new `authority.pem`.

**Fix.** It is fixed in part. A gateway serves its `authority.pem`. `follow` and `watch` ask each gateway for it with no token, before they send one and then every 30 s. They check the list's signature, and keep its serial numbers in the user's cache, where `download` and `status` heed them too. A connection that is already open is not ended.

We rekeyed a gateway of three machines on loopback, and ran a server with its old key. Each client had the old `authority.pem`:

| Client | It sent its token to the revoked key |
|---|---|
| `watch` before the fix, given that server and a sound gateway | yes |
| `watch`, given the same two | no |
| `watch` of the same user later, given that server alone | no |
| `watch` with an empty cache, given that server alone, or with a gateway that hangs | **yes** |
| curl | **yes** |

**What is open.** A client that hears only from the key's thief sees just what it saw before the revocation, so no check of its own can tell the two apart. Only certificates or lists that expire within hours could bound that, for curl and browsers too. They need an authority that signs all the time, and ours is kept off the cluster's machines. We did not build that.

**Cost.** With the cluster's own authority, a client starts one request later, or 1 s later if a gateway hangs. A gateway of 0.7.0 answers each such request with 401, and so notes a refusal in its security log until it is upgraded.

**Test.** `tests/gateway/api/test_revoked_keys.py`, and for what is open `test_js36_*` in `tests/known/test_access_keys.py`.
