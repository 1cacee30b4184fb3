# CL13: a stream whose timestamp stands still reads as good

**Found by** the model that tested the clients and connectors.

**How it shows.** A stream whose timestamp stands still reads 100% good.

**Cause.** `DeliveryMeter.read` ends its minute at the newest stamp for as long as frames arrive.

**Open.** No fix has been tried.

**Test.** `test_cl13_*` in `tests/known/test_streams.py`, which is expected to fail.
