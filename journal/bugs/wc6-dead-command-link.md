# WC6: a dead command link blinds a `tcp+udp` stream for 30 s

**Found by** the model that tested the clients and connectors.

**How it shows.** The packets of the idle TCP connection were dropped, as by a firewall that has forgotten it. Datagrams and new connections worked. One station then raised its change bit. The area was `silent` in 13 first versions, `unseen` rose, and the emergency for another station's 80 MW came after 29 s in place of 18 s. Revisions had the swing.

**Cause.** Nothing is sent on the command link while data flows, and `connect` in `phasor/transport.py` sets no keepalive or timeout. While the configuration is wanted, `_wait` in `phasor/streams.py` allows 30 s, and not 5 s, even if TCP has not delivered the request.

**Fix.** The kernel gives up the link when a command has gone unacknowledged for 3 s, and the area dials again. A device that takes the command still has 30 s to answer.

**Rejected.** A shorter wait for the answer would never let a busy concentrator finish.

**Test.** `test_wc6_` in `tests/phasor/test_command_link.py`.

**Cost.** A cut of over 3 s during a request makes a new connection.
