# SS7: anyone could take a gateway's memory

**Found by** the model that ran the stress test.

**How it showed.** A thousand connections that each sent 120 long headers, and never finished, took a gateway from 92 to 2,573 MiB with no token.

**Cause.** Nothing counted connections or the bytes of a request, and the token was checked only once a request was whole.

**Fix.** `gateway/api/connections.py` accepts by itself, because a server of asyncio shows no connection until its TLS handshake is over. A connection that has
shown no right to read has one of 512 places, 10 s, 32 KiB and one answer. All connections together are bounded too, and the kernel ends any that takes nothing for 30 s.

Lowering aiohttp's limits on headers was rejected: browsers behind proxies send many, and the limits do not bound pipelined requests. Putting out the oldest stranger
at once was rejected too, since a thousand good clients that reconnect together would put each other out. So a stranger is safe for 2 s, and newcomers wait for a place. [GW25](gw25-flood-locks-clients-out.md) says how.

**Test.** `tests/gateway/api/test_bounds.py`, the first four tests.

**Cost.** With TLS, `/healthz` and each of the console's files take a new connection. A host that floods the port can delay new clients, though not those that are being served.
