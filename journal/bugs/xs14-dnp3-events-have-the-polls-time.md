# XS14: a DNP3 event has the time of the poll

**Found by** the model that read the code against the protocols and libraries that it uses.

**How it showed.** An event was stamped 8 s late. By the code, a point that changes and changes back between two polls has no event.

**Cause.** `gateway/outputs/dnp3.py` records events only when a request comes.

**Fix.** The points are looked at on every tick. That costs as much for each master as the IEC 104 output does.

**Test.** `test_xs14_*` in `tests/gateway/outputs/test_dnp3_masters.py`.
