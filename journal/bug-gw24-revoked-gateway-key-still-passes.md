# GW24: clients accept a gateway's revoked key

**Found by** the model that mended GW13.

**How it shows.** A gateway's leaked key still passes for that gateway with clients, even after `init --rekey`.

**Cause.** Clients have no list of revoked certificates.

**Open.** No fix has been tried.

**Test.** `test_gw24_*` in `tests/known/test_gateway.py`, which is expected to fail.
