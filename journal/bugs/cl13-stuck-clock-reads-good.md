# CL13: a stream whose timestamp stands still reads as good

**Found by** the model that tested the clients and connectors.

**How it showed.** A stream whose timestamp stands still reads 100% good.

**Cause.** `DeliveryMeter.read` ends its minute at the newest stamp for as long as frames arrive.

**Fix.** If frames have come for 3 s without beginning a new second, the minute moves on by the area's clock, and the latency is the age of the stamp. Each reporting instant counts once, which also mends a device whose fraction of a second stands still.

**Test.** `test_frames_whose_stamps_do_not_move_on_are_not_good` in `tests/phasor/test_stream_faults.py`.

**Cost.** None.
