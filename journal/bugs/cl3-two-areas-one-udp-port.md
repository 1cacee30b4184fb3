# CL3: two areas of one machine cannot share a UDP port

**Found by** the model that tested the clients and connectors.

**How it showed.** Two areas of one machine cannot listen on the same UDP port, so one stays silent.

**Cause.** A port is shared only within a process, each area is a process, and nothing checks the description for it.

**Fix.** Where several processes of a machine need one UDP port, its splitter reads those streams, and passes each on whole. Refusing such a description was not taken, because 4713 is the standard's port and many devices can send to no other. Sockets that share a port were not taken, because the kernel cannot tell two IDCODEs of one host apart.

**Test.** `test_two_areas_listen_on_one_udp_port` in `tests/nodes/test_shared_streams.py`.

**Cost.** Such a machine has one more process, which could forge each area that it feeds. A folder of 0.5.0 gets its splitter only when its description is applied again.
