# QB10: one half of a pair stops the other's stream

**Found by** a model that tested the connectors with devices written from the standard.

**How it showed.** Stopping the standby cost the primary 5.9 s of a `tcp+udp` stream, and starting it 1.1 s more.

**Cause.** Each half sent STOP as it came and went, and the concentrator had one stream for both.

**Fix.** A device that sends to a set port gets no STOP, unless it fails to answer for its configuration. So it may go on sending after its stream has been removed.

**Tests.** `tests/phasor/test_udp_ports.py`.
