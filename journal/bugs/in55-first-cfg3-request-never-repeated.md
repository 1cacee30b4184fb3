# IN55: a lost first request for CFG-3 was never repeated

**Found by** the second tester of the input fixes, a model, as a lead. The model that fixed the streams reproduced it.

**How it showed.** A device's phasors can be told apart only by its CFG-3. If the first request was lost, the stream was read with CFG-2, and so perhaps on the wrong phasor, until the area was restarted.

**Cause.** CFG-3 is optional and pypmu hangs up at the request, so a device was asked once, and silence was taken for a no.

**Fix.** A `udp` device is asked three times before it is started, and then every 30 s. Over TCP, a request that ended with the connection is made once more. One that is ignored on a connection that holds was not lost, and is not repeated.

**Test.** The first three tests in `tests/phasor/test_stream_faults.py`.

**Cost.** A `udp` device that has a choice of phasors and no CFG-3 starts 2 s later, once. One that hangs up is dialled once more.
