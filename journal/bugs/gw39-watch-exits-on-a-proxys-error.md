# GW39: `watch` exits on a proxy's 404 or 429

**Found by** a model that read the clients' code, as a lead.

**How it showed.** Behind a proxy that answered 429, or 404 while its gateway restarted, `watch` and `follow` stopped with "is not a swingwatch gateway".

**Cause.** Every answer below 500 that was not a stream counted as a wrong address.

**Fix.** 408, 425 and 429 are always tried again. Any other such answer is tried again if that address has given a stream before. A wrong address, a refused token, 409 and 410 still end the client once every address has refused.

**Test.** `test_gw39_*` in `tests/gateway/api/test_stream.py`.

**Cost.** If a gateway's address is given to another service, `watch` warns and says `OVERDUE`, and no longer exits.
