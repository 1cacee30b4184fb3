# QB5: a pause passes for a gap

**Found by** a model that tested the connectors with devices written from the standard.

**How it showed.** An area was paused for 6 s and lost no frame, but its `udp-listen` stream was unwatched until the next configuration.

**Cause.** A gap was judged by the time between two reads.

**Fix.** It is judged by the kernel's arrivals. Datagrams are handed over in bursts of at most 0.45 s.

**Tests.** `tests/phasor/test_udp_ports.py`.
