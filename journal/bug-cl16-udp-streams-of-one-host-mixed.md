# CL16: UDP streams of one host and IDCODE get each other's frames

**Found by** the model that tested the clients and connectors.

**How it shows.** Two UDP streams with the same host and IDCODE get each other's frames.

**Cause.** `DatagramPorts.facing` gives them one socket, which tells senders apart only by their host.

**Open.** No fix has been tried.

**Test.** `test_cl16_*` in `tests/known/test_streams.py`, which is expected to fail.
