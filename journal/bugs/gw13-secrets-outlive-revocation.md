# GW13: secrets outlived their revocation

**Found by** the model that reviewed the gateway's code.

**How it showed.** After `init --rekey operator`, the leaked bundle's token still worked. A machine that stopped being a gateway kept the API's key and the webhook's token. An area's certificate passed for the gateway on its host.

**Cause.** The token was made once, only `certificates/` was pruned, and every certificate named its host.

**Fix.** Rekeying the operator replaces the token. `init` prunes every secret that it placed, and `node` does so on the machine, because copying a bundle deletes nothing.
Only a gateway's cluster certificate and a ledger member's ledger certificate name a host. Certificates that were issued earlier stay valid for up to two years, so our own clients also refuse
any certificate of the cluster's authority that is not a gateway's, before they send their token.

No client has the cluster's list of revoked certificates, so a gateway's own leaked key still passes for that host. That is a bug of its own, GW24.

**Test.** Two tests on tokens and secrets in `tests/cli/test_init.py`, and `test_an_areas_certificate_does_not_pass_for_a_gateways` in `tests/gateway/api/test_bounds.py`.

**Cost.** The next `init` issues most certificates again. Their keys stay, and the earlier ones keep working.
