# NY2: a flood of probes starved every store

**Found by** a model that tested what lying areas can do, on a cluster of ten areas.

**How it showed.** The liar sent only 10-byte probes on 32 stripes. For the minute that was watched, no honest samples were acknowledged.

**Cause.** Probes are handled below TLS, where no allowance counted them, and each costs system calls. Tiny TLS records, pieces and parts of messages went uncounted in the same way.

**Fix.** A stream breaks if headers without a piece come faster than 80 a second. A link is dropped if its wrapping far outweighs its messages. Handshakes wait in line at every port.

**Test.** `tests/net/test_floods.py`.
