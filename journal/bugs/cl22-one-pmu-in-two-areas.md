# CL22: one PMU may be listed under two areas

**Found by** the model that tested the clients and connectors.

**How it showed.** A PMU that is listed under two areas by mistake counts as two witnesses.

**Cause.** `_check_stations` looks only at streams for which some area gives `stations`.

**Fix.** A description is refused if two areas list one host, port and IDCODE without each giving its `stations`. Case does not matter in the host, and each machine has a loopback of its own. Two names for one host cannot be seen in a description.

**Test.** `test_streams_that_would_count_twice_or_mix_are_refused` in `tests/nodes/test_shared_streams.py`.

**Cost.** Two devices with the same address, port and IDCODE in separate networks now need different host names. Two that send one IDCODE from one address to two machines' `udp-listen` need different ports, as the refusal says: they look just like one PMU that sends to both.
