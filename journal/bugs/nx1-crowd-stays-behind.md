# NX1: a gateway's crowd stays behind after a cut

**Found by** a model that ran 1,000 areas on separate machines. After a cut of 30 to 60 s, 1,000 or more clients got `overdue` and `late` for minutes.

**Cause.** Each record is decoded, framed and written for each client apart, hardly faster than new ones come. All take turns, so nobody finishes. This was read from the code, and not profiled.

**Open.** Serve the clients at one position with the same bytes, and finish the nearest first.

**Test.** `test_nx1_*` in `tests/known/test_crowds.py`. It counts the decodings, and does not show the delay.
