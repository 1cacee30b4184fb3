# CL11: udp-listen keeps the address of the first route

**Found by** the model that tested the clients and connectors.

**How it showed.** A `udp-listen` stream never delivers if its area started before the link to its device was up.

**Cause.** It binds to the address that the route gives at that moment, and is never opened again.

**Fix.** While such a stream is silent, the area looks up the device's address and the route every 2 s, and listens afresh if either has changed. Listening on every interface was not taken, because it would open the port to other networks.

**Test.** `test_a_stream_delivers_once_the_link_to_its_device_is_up` in `tests/phasor/test_stream_faults.py`.

**Cost.** None.
