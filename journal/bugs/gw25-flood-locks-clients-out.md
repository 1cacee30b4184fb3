# GW25: silent connections locked new clients out

**Found by** the model that tested the gateway's fixes.

**How it showed.** With 2,500 silent connections from one host, `watch` got no record in 30 s. The fix of SS7 caused this.

**Cause.** The gateway stopped accepting while its strangers' places were full, so good clients waited behind the flood in the kernel's queue, whatever their address.

**Fix.** It always accepts. A connection takes a place only once it has sent something, each address has a queue of its own, and whatever runs short is taken from the address that has the most. A flood that sends bytes from the clients' own address, as through a shared proxy, still delays them, since nothing tells the two apart.

**Test.** `test_a_host_that_floods_the_port_keeps_no_client_out` in `tests/gateway/api/test_bounds.py`.

**Cost.** None was seen.
