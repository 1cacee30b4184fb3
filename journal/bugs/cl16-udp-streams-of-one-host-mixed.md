# CL16: UDP streams of one host and IDCODE get each other's frames

**Found by** the model that tested the clients and connectors.

**How it showed.** Two UDP streams with the same host and IDCODE get each other's frames.

**Cause.** `DatagramPorts.facing` gives them one socket, which tells senders apart only by their host.

**Fix.** A `udp` stream with no `listen_port` has a socket of its own. A description in which two streams of one host and IDCODE come to one fixed port is refused. If they differ only in the host's name, or the folder is an old one, the second is not started and `status` says why. The sender's port was not used, because a device may send data from any port.

**Test.** `test_two_udp_streams_of_one_host_and_idcode_each_get_their_own_frames` and the test after it in `tests/phasor/test_stream_faults.py`.

**Cost.** One socket for each `udp` stream.
